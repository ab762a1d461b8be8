//! The `tool` stage: runs the agent's tools on a Tokio side thread.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use kiln_agent::{ToolCall, ToolOutcome, Toolbox};
use kiln_net::NodeHandle;
use kiln_protocol::Timestamp;
use kiln_protocol::node::Stage;
use kiln_protocol::worker::{Request, ToolResponse, request, response};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;

use crate::{JobEvent, JobId, Model};

/// A slot costs one task, so this only bounds memory. Tools enforce their own concurrency limits.
const SLOT_COUNT: u32 = 512;
/// A tool may queue background requests, so they get only this many slots. The call repeats the rest.
const BACKGROUND_SLOT_COUNT: usize = 384;

/// The [`Model`] of the `tool` stage.
pub struct ToolModel {
    toolbox: Toolbox,
    node: NodeHandle,
    runtime: Runtime,
    background_slots: Arc<Semaphore>,
    /// Has room for every slot, so sending never blocks.
    sender: SyncSender<(JobId, ToolResponse)>,
    receiver: Receiver<(JobId, ToolResponse)>,
    /// The job whose output was the previous event.
    finished_job: Option<JobId>,
}

impl ToolModel {
    /// Starts the thread that runs `toolbox`. Each response wakes `node`.
    pub fn new(toolbox: Toolbox, node: NodeHandle) -> io::Result<Self> {
        let runtime = build_runtime("tool")?;
        let (sender, receiver) = sync_channel(SLOT_COUNT as usize);
        Ok(Self {
            toolbox,
            node,
            runtime,
            background_slots: Arc::new(Semaphore::new(BACKGROUND_SLOT_COUNT)),
            sender,
            receiver,
            finished_job: None,
        })
    }
}

/// Builds the runtime on which an agent's own code runs.
pub(crate) fn build_runtime(thread_name: &str) -> io::Result<Runtime> {
    Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name(thread_name)
        .on_thread_start(kiln_agent::mark_agent_thread)
        .enable_all()
        .build()
}

impl Model for ToolModel {
    fn stage(&self) -> Stage {
        Stage::Tool
    }

    fn slot_count(&self) -> u32 {
        SLOT_COUNT
    }

    fn start_job(&mut self, _now: Timestamp, job_id: JobId, request: Request) {
        let background_slot =
            matches!(&request.kind, Some(request::Kind::Tool(tool)) if tool.is_background())
                .then(|| Arc::clone(&self.background_slots).try_acquire_owned());
        let call = build_tool_call(request);
        let (toolbox, sender, node) =
            (self.toolbox.clone(), self.sender.clone(), self.node.clone());
        self.runtime.spawn(async move {
            let response = match &background_slot {
                Some(Err(_)) => ToolOutcome::Retry.into(),
                _ => toolbox.invoke(call).await,
            };
            if sender.send((job_id, response)).is_ok() {
                node.wake();
            }
        });
    }

    /// A request that may have been sent cannot be recalled. It runs to its own timeout, so that it
    /// keeps counting against the external system's concurrency limit.
    fn abort_job(&mut self, _now: Timestamp, _job_id: JobId) {}

    fn poll_event(&mut self, now: Timestamp) -> Option<JobEvent> {
        if let Some(job_id) = self.finished_job.take() {
            return Some(JobEvent::Finished(job_id, now));
        }
        let (job_id, response) = self.receiver.try_recv().ok()?;
        self.finished_job = Some(job_id);
        Some(JobEvent::Output(job_id, response::Kind::Tool(response)))
    }

    fn poll_timeout(&self) -> Option<Timestamp> {
        None
    }
}

/// Converts a request that a `tool` model was given to the agent's call.
///
/// # Panics
/// If `request` is for another stage.
pub fn build_tool_call(request: Request) -> ToolCall {
    let Some(request::Kind::Tool(input)) = request.kind else {
        unreachable!("the worker checks the request's stage")
    };
    ToolCall {
        call_id: request.call_id.to_string(),
        tool: input.tool,
        arguments: input.arguments,
        idempotency_key: input.idempotency_key,
    }
}
