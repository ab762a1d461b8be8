//! A `tool` worker. Each attempt is one connection to the claims system, in place of HTTP.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kiln_agent::{ToolCall, ToolOutcome};
use kiln_claims::tools::{build_request, parse_response};
use kiln_protocol::node::{Service, Stage};
use kiln_protocol::worker::{Request, ToolResponse, response};
use kiln_protocol::{ConnectionId, Timestamp};
use kiln_worker::{JobEvent, JobId, Model, build_tool_call};

use super::worker::WorkerProcess;
use super::{Context, Process};
use crate::network::{Input, Segment};
use crate::{NodeKind, TraceEvent};

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
struct QueuedToolModel {
    started_jobs: Vec<(JobId, ToolCall)>,
    events: VecDeque<JobEvent>,
}

impl Model for QueuedToolModel {
    fn stage(&self) -> Stage {
        Stage::Tool
    }

    fn slot_count(&self) -> u32 {
        64
    }

    fn start_job(&mut self, _now: Timestamp, job_id: JobId, request: Request) {
        self.started_jobs.push((job_id, build_tool_call(request)));
    }

    fn abort_job(&mut self, _now: Timestamp, _job_id: JobId) {}

    fn poll_event(&mut self, _now: Timestamp) -> Option<JobEvent> {
        self.events.pop_front()
    }

    fn poll_timeout(&self) -> Option<Timestamp> {
        None
    }
}

pub(super) struct ToolProcess {
    inner: WorkerProcess<QueuedToolModel>,
    /// The job, the deadline and the request of each attempt in progress.
    attempts: BTreeMap<ConnectionId, (JobId, Timestamp, kiln_claims::api::Request)>,
}

impl ToolProcess {
    pub(super) fn new(context: &mut Context) -> Self {
        Self {
            inner: WorkerProcess::new(context, Stage::Tool, QueuedToolModel::default()),
            attempts: BTreeMap::new(),
        }
    }

    fn finish_attempt(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        outcome: ToolOutcome,
    ) {
        let (job_id, ..) = self
            .attempts
            .remove(&connection)
            .expect("a closed connection has no further input");
        let response = ToolResponse::from(outcome);
        context.close_connection(connection);
        context
            .environment
            .record_event(context.node, TraceEvent::ToolFinished(response.status()));
        let events = [
            JobEvent::Output(job_id, response::Kind::Tool(response)),
            JobEvent::Finished(job_id, context.now),
        ];
        self.inner.worker.model_mut().events.extend(events);
    }
}

impl Process for ToolProcess {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        let outcome = match &input.segment {
            _ if input.service == Service::Worker => {
                return self.inner.handle_input(context, input);
            }
            Segment::Open(_) | Segment::Established => return,
            Segment::Message(payload) => parse_response(
                &self.attempts[&input.connection].2,
                &serde_json::from_slice(payload).expect("the claims system sends JSON"),
            ),
            Segment::Close => ToolOutcome::Retry,
        };
        self.finish_attempt(context, input.connection, outcome);
    }

    fn run_iteration(&mut self, context: &mut Context) -> Option<Timestamp> {
        while let Some((&connection, _)) = self
            .attempts
            .iter()
            .find(|(_, (_, deadline, _))| *deadline <= context.now)
        {
            self.finish_attempt(context, connection, ToolOutcome::Retry);
        }
        let deadline = self.inner.run_iteration(context)?;
        for (job_id, call) in self.inner.worker.model_mut().started_jobs.drain(..) {
            context
                .environment
                .record_event(context.node, TraceEvent::ToolStarted(call.tool.clone()));
            let request = build_request(call).expect("the Kinross agent uses only its own tools");
            let connection = context.open_connection(NodeKind::Claims, Service::Admin);
            context.send_message(
                connection,
                serde_json::to_vec(&request).expect("a request is valid JSON"),
            );
            self.attempts.insert(
                connection,
                (job_id, context.now + RESPONSE_TIMEOUT, request),
            );
        }
        Some(
            self.attempts
                .values()
                .map(|(_, deadline, _)| *deadline)
                .fold(deadline, Timestamp::min),
        )
    }

    fn describe_pending_work(&self, now: Timestamp) -> Option<String> {
        self.inner.describe_pending_work(now)
    }
}
