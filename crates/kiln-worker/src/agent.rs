//! The `reasoning` stage for an agent that runs at its own speed, on a Tokio side thread.

use std::io;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Instant;

use kiln_agent::{AnyAgent, Speech, StepError};
use kiln_endpoint::{Capacity, NoCapacity};
use kiln_net::NodeHandle;
use kiln_protocol::Timestamp;
use kiln_protocol::node::Stage;
use kiln_protocol::worker::{FailureReason, ReplyWords, Request, request, response};
use rustc_hash::FxHashMap;
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

use crate::keepalive::Keepalive;
use crate::{JobEvent, JobId, Model, build_failure};

/// A slot costs one task, which mostly waits for a language model.
const SLOT_COUNT: u32 = 256;

/// The [`Model`] that runs an [`AnyAgent`].
pub struct AgentModel {
    agent: AnyAgent,
    capacity: Option<Capacity>,
    runtime: Runtime,
    tasks: FxHashMap<JobId, JoinHandle<()>>,
    queue: EventQueue,
    receiver: Receiver<(JobId, Option<response::Kind>)>,
}

/// Carries each job's responses, and then `None`.
#[derive(Clone)]
struct EventQueue {
    sender: Sender<(JobId, Option<response::Kind>)>,
    node: NodeHandle,
}

impl EventQueue {
    fn push_event(&self, job_id: JobId, response: Option<response::Kind>) {
        if self.sender.send((job_id, response)).is_ok() {
            self.node.wake();
        }
    }
}

/// Frees the job's slot when its task ends or is aborted.
struct SlotGuard(EventQueue, JobId);

impl Drop for SlotGuard {
    fn drop(&mut self) {
        self.0.push_event(self.1, None);
    }
}

impl AgentModel {
    /// Starts the thread that runs `agent`. Each response wakes `node`.
    pub fn new(agent: AnyAgent, node: NodeHandle) -> io::Result<Self> {
        let (sender, receiver) = channel();
        let runtime = crate::tool::build_runtime("agent")?;
        Ok(Self {
            agent,
            capacity: None,
            runtime,
            tasks: FxHashMap::default(),
            queue: EventQueue { sender, node },
            receiver,
        })
    }

    /// Takes the slots from the `capacity` of the agent's endpoints, if it has any.
    #[must_use]
    pub fn with_capacity(self, capacity: Option<Capacity>) -> Self {
        if let Some(capacity) = &capacity {
            let node = self.queue.node.clone();
            capacity.set_listener(move || node.wake());
        }
        Self { capacity, ..self }
    }
}

impl Model for AgentModel {
    fn stage(&self) -> Stage {
        Stage::Reasoning
    }

    fn slot_count(&self) -> u32 {
        (self.capacity.as_ref()).map_or(SLOT_COUNT, Capacity::count_slots)
    }

    fn start_job(&mut self, _now: Timestamp, job_id: JobId, request: Request) {
        let (agent, queue) = (self.agent.clone(), self.queue.clone());
        let guard = SlotGuard(queue.clone(), job_id);
        let can_continue = agent.can_continue().then_some(true);
        let build_words = move |text, plan| {
            response::Kind::Words(ReplyWords {
                text,
                plan,
                can_continue,
                ..Default::default()
            })
        };
        let keepalive = Keepalive::new(Instant::now());
        let (word_keepalive, timeout_keepalive) = (keepalive.clone(), keepalive.clone());
        let mut speech = Speech::new(request.reply_prefix(), move |text| {
            word_keepalive.record_words(Instant::now());
            queue.push_event(job_id, Some(build_words(text, None)))
        })
        .with_timeout_listener(move |timeout| {
            timeout_keepalive.extend_timeout(timeout, Instant::now())
        });
        let task = self.runtime.spawn(async move {
            let Some(request::Kind::Reasoning(input)) = &request.kind else {
                unreachable!("the worker checks the request's stage")
            };
            let send_keepalive = || guard.0.push_event(job_id, Some(build_words(String::new(), None)));
            let result = tokio::select! {
                result = agent.run_step(input, &mut speech) => result,
                never = keepalive.run_timer(send_keepalive) => match never {},
            };
            let response = match result {
                Ok((text, plan)) => build_words(text, Some(plan)),
                Err(StepError::Agent(error)) if error.is::<NoCapacity>() => build_failure(FailureReason::QueueFull),
                Err(error) => {
                    tracing::warn!(call_id = %request.call_id, turn = request.turn, %error, "dialogue step failed");
                    build_failure(FailureReason::Error)
                }
            };
            guard.0.push_event(job_id, Some(response));
            drop(guard);
        });
        self.tasks.insert(job_id, task);
    }

    fn abort_job(&mut self, _now: Timestamp, job_id: JobId) {
        if let Some(task) = self.tasks.get(&job_id) {
            task.abort();
        }
    }

    fn poll_event(&mut self, now: Timestamp) -> Option<JobEvent> {
        Some(match self.receiver.try_recv().ok()? {
            (job_id, Some(response)) => JobEvent::Output(job_id, response),
            (job_id, None) => {
                self.tasks.remove(&job_id);
                JobEvent::Finished(job_id, now)
            }
        })
    }

    fn poll_timeout(&self) -> Option<Timestamp> {
        None
    }
}
