//! The pools of named agents. The default agent uses the pools of the stages.

use kiln_protocol::DEFAULT_AGENT;
use kiln_protocol::node::Stage;
use kiln_protocol::worker::{AgentDescription, request};

use super::Scheduler;
use super::job::Job;
use super::pool::Pool;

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
    ) -> (usize, u32) {
        let Some(description) = description else {
            return (stage as usize, 0);
        };
        let (name, version) = (&description.id.name, description.id.version);
        let pool_index = self.get_pool_index(stage, Some(name));
        self.pools[pool_index].has_versions |= version > 0;
        (pool_index, version)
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
