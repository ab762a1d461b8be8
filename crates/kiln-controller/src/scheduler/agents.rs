//! The pools of named agents. The default agent uses the pools of the stages.

use kiln_protocol::DEFAULT_AGENT;
use kiln_protocol::node::Stage;
use kiln_protocol::worker::{AgentDescription, request};

use super::Scheduler;
use super::job::Job;
use super::pool::Pool;
use crate::error::ProtocolError;

/// A named agent gets no new call while this share of its slots is busy.
const MAX_UTILIZATION: f64 = 0.85;
/// Bounds the pools and the metrics that peers can cause.
const MAX_POOL_COUNT: usize = 512;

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

    /// Returns whether the `reasoning` workers of the named agent `name` can take another call.
    pub fn has_agent_capacity(&self, name: &str) -> bool {
        self.pools.iter().any(|pool| {
            (pool.stage, pool.agent_name.as_deref()) == (Stage::Reasoning, Some(name))
                && pool.get_available_count() > 0
                && pool.recent_utilization < MAX_UTILIZATION
        })
    }
}

impl Job {
    /// Returns the agent's version that wrote the state or the action of the request, if any did.
    pub(super) fn get_agent_version(&self) -> Option<u32> {
        match &self.request.kind {
            Some(request::Kind::Reasoning(input)) if input.state.is_empty() => None,
            _ => Some(self.request.agent.as_ref().map_or(0, |agent| agent.version)),
        }
    }
}
