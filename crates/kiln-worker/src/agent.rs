//! The `reasoning` stage for an agent that runs at its own speed, on a Tokio side thread.

use std::io;
use std::time::Instant;

use kiln_agent::{AnyAgent, Speech, StepError};
use kiln_endpoint::{Capacity, NoCapacity};
use kiln_net::NodeHandle;
use kiln_protocol::Timestamp;
use kiln_protocol::node::Stage;
use kiln_protocol::worker::{FailureReason, ReplyWords, Request, request, response};

use crate::keepalive::Keepalive;
use crate::{JobEvent, JobId, JobTasks, Model, build_failure};

/// A slot costs one task, which mostly waits for a language model.
const SLOT_COUNT: u32 = 256;

/// The [`Model`] that runs an [`AnyAgent`].
pub struct AgentModel {
    agent: AnyAgent,
    capacity: Option<Capacity>,
    tasks: JobTasks,
    node: NodeHandle,
}

impl AgentModel {
    /// Starts the thread that runs `agent`. Each response wakes `node`.
    pub fn new(agent: AnyAgent, node: NodeHandle) -> io::Result<Self> {
        let handle = node.clone();
        Ok(Self {
            agent,
            capacity: None,
            tasks: JobTasks::new("agent", move || handle.wake())?,
            node,
        })
    }

    /// Takes the slots from the `capacity` of the agent's endpoints, if it has any, and measures an unknown limit.
    #[must_use]
    pub fn with_capacity(self, capacity: Option<Capacity>) -> Self {
        if let Some(capacity) = &capacity {
            let node = self.node.clone();
            capacity.set_listener(move || node.wake());
            let unix_time = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
            self.tasks
                .spawn_task(capacity.clone().measure_limit(unix_time));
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
        let agent = self.agent.clone();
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
        self.tasks.spawn_job(job_id, |output| async move {
            let word_output = output.clone();
            let mut speech = Speech::new(request.reply_prefix(), move |text| {
                word_keepalive.record_words(Instant::now());
                word_output.send_response(build_words(text, None))
            })
            .with_timeout_listener(move |timeout| {
                timeout_keepalive.extend_timeout(timeout, Instant::now())
            });
            let Some(request::Kind::Reasoning(input)) = &request.kind else {
                unreachable!("the worker checks the request's stage")
            };
            let send_keepalive = || output.send_response(build_words(String::new(), None));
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
            output.send_response(response);
        });
    }

    fn abort_job(&mut self, _now: Timestamp, job_id: JobId) {
        self.tasks.abort_job(job_id);
    }

    fn poll_event(&mut self, now: Timestamp) -> Option<JobEvent> {
        self.tasks.poll_event(now)
    }

    fn poll_timeout(&self) -> Option<Timestamp> {
        None
    }
}
