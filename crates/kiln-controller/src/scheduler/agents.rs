//! Named pools: those of named agents, and those of `asr` and `tts`. The default agent uses the pools of the stages.

use kiln_protocol::node::Stage;
use kiln_protocol::worker::{AgentDescription, request};
use kiln_protocol::{DEFAULT_AGENT, Timestamp};

use super::Scheduler;
use super::job::Job;
use super::pool::Pool;
use super::worker::Worker;
use crate::admission::{AgentSample, ControllerCounts};
use crate::error::ProtocolError;

/// Bounds the pools and the metrics that peers can cause.
const MAX_POOL_COUNT: usize = 512;

impl Scheduler {
    /// Returns the index of the pool of `stage` with `name`, and creates it if needed.
    pub(super) fn get_pool_index(&mut self, stage: Stage, name: Option<&str>) -> usize {
        let Some(name) = name.filter(|name| match stage {
            Stage::Reasoning | Stage::Tool => *name != DEFAULT_AGENT,
            _ => stage != Stage::TurnDetector,
        }) else {
            return stage as usize;
        };
        self.find_pool_index(stage, name).unwrap_or_else(|| {
            let mut pool = Pool::new(stage, &self.settings);
            pool.name = Some(name.into());
            self.pools.push(pool);
            self.pools.len() - 1
        })
    }

    /// Returns the pool and the agent's version of a worker whose first message has `description` and `pool_name`.
    pub(super) fn register_worker(
        &mut self,
        stage: Stage,
        description: Option<AgentDescription>,
        pool_name: Option<String>,
    ) -> Result<(usize, u32), ProtocolError> {
        if matches!(stage, Stage::Asr | Stage::Tts) {
            (pool_name.iter()).try_for_each(|name| self.check_agent_name(name))?;
            return Ok((self.get_pool_index(stage, pool_name.as_deref()), 0));
        }
        let Some(description) = description else {
            return Ok((stage as usize, 0));
        };
        let id = &description.id;
        self.check_agent_name(&id.name)?;
        if stage == Stage::Reasoning {
            let prompts = kiln_agent::Prompts::from_description(&description)?;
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
                .any(|pool| pool.name.as_deref().unwrap_or(DEFAULT_AGENT) == name);
        (has_room && kiln_protocol::is_valid_agent_name(name))
            .then_some(())
            .ok_or_else(|| ProtocolError::InvalidAgent(name.into()))
    }

    pub fn poll_declared_prompts(&mut self) -> Option<(String, kiln_agent::Prompts)> {
        self.declared_prompts.pop_front()
    }

    /// Returns whether the named agent `name` has an available worker of each of its stages.
    /// It needs `tool` workers once it has had one, or has requested a tool.
    pub fn reaches_agent(&self, name: &str) -> bool {
        let mut pools = (self.pools.iter()).filter(|pool| pool.get_agent_name() == Some(name));
        pools.clone().any(|pool| pool.stage == Stage::Reasoning)
            && pools.all(|pool| pool.get_available_count() > 0)
    }

    fn find_pool_index(&self, stage: Stage, name: &str) -> Option<usize> {
        (self.pools.iter())
            .position(|pool| pool.stage == stage && pool.name.as_deref() == Some(name))
    }

    /// Returns whether the pool of `stage` with `name` has an available worker.
    pub fn reaches_pool(&self, stage: Stage, name: &str) -> bool {
        (self.find_pool_index(stage, name))
            .is_some_and(|index| self.pools[index].get_available_count() > 0)
    }

    /// Samples the pool of `stage` with `name`. `calls` has the index of each of its calls, and
    /// whether that is established.
    pub fn sample_named_pool(
        &self,
        stage: Stage,
        name: &str,
        controller_counts: ControllerCounts,
        calls: impl Iterator<Item = (usize, bool)>,
    ) -> AgentSample {
        let mut sample = AgentSample::default();
        let pool_index = self.find_pool_index(stage, name);
        if let Some(pool) = pool_index.map(|index| &self.pools[index]) {
            sample.slot_count = pool.estimate_cluster_slots(controller_counts);
            sample.utilization = pool.recent_utilization;
        }
        for (call_index, is_established) in calls {
            sample.call_count += 1;
            if is_established {
                let jobs = (self.jobs_by_call.get(&call_index).into_iter().flatten())
                    .map(|(_, job_index)| &self.jobs[*job_index])
                    .filter(|job| Some(job.pool_index) == pool_index && !job.dispatches.is_empty());
                sample.established_count += 1;
                sample.established_request_count += jobs.count() as f64;
            }
        }
        sample
    }
}

impl Pool {
    /// Returns the named agent whose pool this is.
    pub(super) fn get_agent_name(&self) -> Option<&str> {
        (self.name.as_deref()).filter(|_| matches!(self.stage, Stage::Reasoning | Stage::Tool))
    }

    /// For a `tool` pool, returns its agent's name and the newest version that has an available worker.
    pub(super) fn find_tool_version(&self) -> Option<(String, u32)> {
        let version = (self.workers.iter())
            .filter(|(_, worker)| self.stage == Stage::Tool && worker.is_available())
            .map(|(_, worker)| worker.agent_version)
            .max()?;
        Some((
            self.name.as_deref().unwrap_or(DEFAULT_AGENT).into(),
            version,
        ))
    }

    /// Chooses a worker of `version` or a newer one. An older one could misread the state or the arguments.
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
        let has_failed = self.build_retry_filter(job);
        // A call stays with its version while that has room, so that the first new worker is not swamped.
        choose_if(&|worker| {
            worker.agent_version == version && worker.has_spare_slots() && !has_failed(worker)
        })
        // Nothing migrates a tool's arguments, so neither load nor an unknown outcome moves them to a newer version.
        .or_else(|| {
            choose_if(&|worker| {
                job.stage == Stage::Tool && worker.agent_version == version && !has_failed(worker)
            })
        })
        .or_else(|| {
            choose_if(&|worker| {
                job.stage == Stage::Tool
                    && worker.agent_version == version
                    && !job.budget.has_failures()
            })
        })
        .or_else(|| choose_if(&|worker| worker.agent_version >= version && !has_failed(worker)))
        .or_else(|| choose_if(&|worker| worker.agent_version >= version))
    }
}

impl Job {
    pub(super) fn get_pool_name(&self) -> Option<&str> {
        match (&self.request.agent, &self.request.speech) {
            (Some(agent), _) => Some(&agent.name),
            (None, speech) => speech.as_ref()?.pool.as_deref(),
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
