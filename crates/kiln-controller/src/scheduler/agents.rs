//! The pools of named agents. The default agent uses the pools of the stages.

use std::time::Duration;

use kiln_protocol::node::Stage;
use kiln_protocol::worker::{AgentDescription, ReplyWords, request, response};
use kiln_protocol::{DEFAULT_AGENT, Timestamp};

use super::Scheduler;
use super::job::Job;
use super::pool::Pool;
use super::worker::Worker;
use crate::error::ProtocolError;

/// A named agent gets no new call while this share of its slots is busy.
const MAX_UTILIZATION: f64 = 0.85;
/// Bounds the pools and the metrics that peers can cause.
const MAX_POOL_COUNT: usize = 512;
/// A version that has no worker for this long is taken to be rolled back rather than restarting.
/// It is below the call's `reply_timeout_ms`.
const ROLLBACK_DELAY: Duration = Duration::from_secs(30);

impl Scheduler {
    /// Returns the index of the pool that runs `stage` for the agent `name`, and creates it if needed.
    pub(super) fn get_pool_index(&mut self, stage: Stage, name: Option<&str>) -> usize {
        let Some(name) = name.filter(|name| {
            *name != DEFAULT_AGENT && matches!(stage, Stage::Reasoning | Stage::Tool)
        }) else {
            return stage as usize;
        };
        let index = self
            .pools
            .iter()
            .position(|pool| pool.stage == stage && pool.agent_name.as_deref() == Some(name));
        index.unwrap_or_else(|| {
            let mut pool = Pool::new(stage, &self.settings);
            pool.agent_name = Some(name.into());
            self.pools.push(pool);
            self.pools.len() - 1
        })
    }

    /// Returns the pool and the agent's version of a worker whose first message has `description`.
    pub(super) fn register_agent(
        &mut self,
        stage: Stage,
        description: Option<AgentDescription>,
    ) -> Result<(usize, u32), ProtocolError> {
        let Some(AgentDescription {
            id,
            prompts,
            word_lists,
        }) = description
        else {
            return Ok((stage as usize, 0));
        };
        self.check_agent_name(&id.name)?;
        if stage == Stage::Reasoning {
            let mut prompts = kiln_agent::Prompts::from_texts(&prompts)?;
            prompts.word_lists = word_lists.unwrap_or(prompts.word_lists);
            self.declared_prompts.push_back((id.name.clone(), prompts));
        }
        let pool_index = self.get_pool_index(stage, Some(&id.name));
        self.pools[pool_index].has_versions |= id.version > 0;
        Ok((pool_index, id.version))
    }

    /// Checks a name from a peer, which becomes a metric's label.
    pub fn check_agent_name(&self, name: &str) -> Result<(), ProtocolError> {
        let has_room = self.pools.len() < MAX_POOL_COUNT
            || self
                .pools
                .iter()
                .any(|pool| pool.agent_name.as_deref().unwrap_or(DEFAULT_AGENT) == name);
        (has_room && kiln_protocol::is_valid_agent_name(name))
            .then_some(())
            .ok_or_else(|| ProtocolError::InvalidAgent(name.into()))
    }

    pub fn poll_declared_prompts(&mut self) -> Option<(String, kiln_agent::Prompts)> {
        self.declared_prompts.pop_front()
    }

    /// Returns whether the workers of the named agent `name` can take another call. An agent needs
    /// `tool` workers once it has had one, or has requested a tool.
    pub fn has_agent_capacity(&self, name: &str) -> bool {
        let mut pools = (self.pools.iter()).filter(|pool| pool.agent_name.as_deref() == Some(name));
        pools.clone().any(|pool| pool.stage == Stage::Reasoning)
            && pools.all(|pool| {
                pool.get_available_count() > 0 && pool.recent_utilization < MAX_UTILIZATION
            })
    }
}

impl Pool {
    /// Chooses a worker of `version` or a newer one.
    pub(super) fn choose_versioned_worker(
        &self,
        job: &Job,
        version: u32,
        now: Timestamp,
    ) -> Option<usize> {
        let choose_if = |is_eligible: &dyn Fn(&Worker) -> bool| {
            self.choose_worker(now, |index| {
                job.find_dispatch(index).is_some() || !is_eligible(&self.workers[index])
            })
        };
        let has_failed = |worker: &Worker| job.budget.last_worker == Some(worker.connection);
        // A call stays with its version while that has room, so that the first new worker is not swamped.
        choose_if(&|worker| {
            worker.agent_version == version && worker.has_spare_slots() && !has_failed(worker)
        })
        // Nothing migrates a tool's arguments, so load alone does not move them to a newer version.
        .or_else(|| {
            choose_if(&|worker| {
                job.stage == Stage::Tool && worker.agent_version == version && !has_failed(worker)
            })
        })
        .or_else(|| choose_if(&|worker| worker.agent_version >= version && !has_failed(worker)))
        .or_else(|| choose_if(&|worker| worker.agent_version >= version))
    }

    pub(super) fn record_missing_version(&mut self, version: u32, now: Timestamp) {
        let is_usable = |worker: &Worker| worker.agent_version >= version && worker.is_available();
        // While no worker is available, nothing shows which versions will return.
        if self.get_available_count() > 0
            && !self.workers.iter().any(|(_, worker)| is_usable(worker))
        {
            self.missing_versions.entry(version).or_insert(now);
        }
    }

    /// Returns whether the requests of `version` may go to an older one.
    pub(super) fn is_rolled_back(&self, version: u32, now: Timestamp) -> bool {
        (self.missing_versions.get(&version)).is_some_and(|since| now - *since >= ROLLBACK_DELAY)
    }
}

impl Job {
    /// Stops an older worker from lowering the state's version, which would migrate the state twice.
    pub(super) fn keep_state_version(&self, response: &mut response::Kind) {
        if let response::Kind::Words(ReplyWords {
            plan: Some(plan), ..
        }) = response
        {
            plan.agent_version = plan
                .agent_version
                .map(|version| version.max(self.get_agent_version().unwrap_or(0)));
        }
    }

    /// Returns the agent's version that wrote the state or the action of the request, if any did.
    pub(super) fn get_agent_version(&self) -> Option<u32> {
        match &self.request.kind {
            Some(request::Kind::Reasoning(input)) if input.state.is_empty() => None,
            _ => Some(self.request.agent.as_ref().map_or(0, |agent| agent.version)),
        }
    }
}
