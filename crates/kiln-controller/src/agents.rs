//! The agents that a controller serves: their numbers and their fixed prompts.

use std::collections::BTreeMap;

use kiln_call::{PromptKind, Prompts};
use kiln_liveness::Budget;
use kiln_protocol::dialogue::AgentId;
use kiln_protocol::node::{NodeStatus, Problem};
use kiln_protocol::record::{Record, record};
use kiln_protocol::worker::{Request, Response, request};
use kiln_protocol::{DEFAULT_AGENT, Timestamp, normalize_dialled_number};

use crate::admission::{Admission, AgentBudget};
use crate::prompts::PromptSynthesis;
use crate::scheduler::Scheduler;

/// The agent of one call. The default value is the default agent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct CallAgent {
    index: u32,
}

impl CallAgent {
    /// Returns the agent's bit in `Downlink::agent_mask`. Controllers with the same routes agree on it.
    pub fn get_mask(self) -> u64 {
        (self.index.checked_sub(1)).map_or(0, |index| 1u64.rotate_left(index))
    }
}

#[derive(Default)]
struct Agent {
    name: String,
    /// The texts of the worker that connected last.
    texts: Option<kiln_agent::Prompts>,
    /// `texts` has changed since the last synthesis started.
    needs_synthesis: bool,
    synthesis: Option<(PromptSynthesis, Prompts)>,
    has_prompts: bool,
    budget: AgentBudget,
    /// While the agent is selected, its prompts are in the calls' context instead.
    prompts: Prompts,
}

pub(crate) struct Agents {
    /// The default agent is first.
    agents: Vec<Agent>,
    /// By normalized number, and `*`.
    routes: BTreeMap<String, CallAgent>,
    selected_index: u32,
}

impl Agents {
    /// `routes` has agents' names by number.
    pub fn new(routes: BTreeMap<String, String>, default_texts: &kiln_agent::Prompts) -> Self {
        let default_agent = Agent {
            name: DEFAULT_AGENT.into(),
            texts: Some(default_texts.clone()),
            needs_synthesis: true,
            ..Default::default()
        };
        let mut agents = Self {
            agents: vec![default_agent],
            routes: BTreeMap::new(),
            selected_index: 0,
        };
        agents.routes = routes
            .into_iter()
            .map(|(number, name)| (number, agents.get_agent(&name)))
            .collect();
        agents
    }

    fn get_agent(&mut self, name: &str) -> CallAgent {
        let index = self
            .agents
            .iter()
            .position(|agent| agent.name == name)
            .unwrap_or_else(|| {
                self.agents.push(Agent {
                    name: name.into(),
                    ..Default::default()
                });
                self.agents.len() - 1
            });
        CallAgent {
            index: index as u32,
        }
    }

    /// Returns the agent's name, unless it is the default agent.
    pub fn get_name(&self, agent: CallAgent) -> Option<String> {
        (agent.index > 0).then(|| self.agents[agent.index as usize].name.clone())
    }

    pub fn has_default_prompts(&self) -> bool {
        self.agents[0].has_prompts
    }

    /// Returns the agent that answers `dialled_number`, or `None` if it cannot take a call.
    pub fn route_call(&mut self, dialled_number: &str, scheduler: &Scheduler) -> Option<CallAgent> {
        let route = self
            .routes
            .get(&normalize_dialled_number(dialled_number))
            .or(self.routes.get("*"));
        let route = route.copied().unwrap_or_default();
        let agent = &mut self.agents[route.index as usize];
        if route.index > 0 {
            agent
                .is_available(scheduler)
                .then(|| agent.budget.add_call())?;
        }
        Some(route)
    }

    /// Updates the named agents' budgets. `list_calls` returns the indexes of an agent's hosted calls.
    pub fn record_samples(
        &mut self,
        scheduler: &Scheduler,
        admission: &Admission,
        list_calls: impl Fn(CallAgent) -> Vec<usize>,
        now: Timestamp,
    ) {
        for (agent, index) in self.agents.iter_mut().zip(0..).skip(1) {
            let calls = (list_calls(CallAgent { index }).into_iter()).filter_map(|call_index| {
                Some((
                    call_index,
                    admission.reservations.is_established(call_index, now)?,
                ))
            });
            let mut sample =
                scheduler.sample_agent(&agent.name, admission.count_controllers(), calls);
            let ringing_calls =
                (admission.ringing_calls.iter()).filter(|call| call.agent.index == index);
            sample.call_count += ringing_calls.count() as u32;
            (agent.budget).record_sample(
                sample,
                admission.settings.planned_utilization,
                admission.compute_share(),
            );
        }
    }

    /// Lists the named agents whose pools cannot serve their calls.
    pub fn list_shortages(&self) -> Vec<(CallAgent, Budget)> {
        (self.agents.iter().zip(0..).skip(1))
            .map(|(agent, index)| (CallAgent { index }, agent.budget.get_budget()))
            .filter(|(_, budget)| budget.capacity < u32::MAX)
            .collect()
    }

    /// Returns the bits of the named agents whose calls can be served.
    pub fn compute_reachable_mask(&self, scheduler: &Scheduler) -> u64 {
        (self.agents.iter().zip(0..).skip(1))
            .filter(|(agent, _)| scheduler.reaches_agent(&agent.name))
            .fold(0, |mask, (_, index)| mask | CallAgent { index }.get_mask())
    }

    /// Puts the prompts of `agent` in `active_prompts`.
    #[inline]
    pub fn select_prompts(&mut self, agent: CallAgent, active_prompts: &mut Prompts) {
        if agent.index != self.selected_index {
            for index in [
                std::mem::replace(&mut self.selected_index, agent.index),
                agent.index,
            ] {
                std::mem::swap(&mut self.agents[index as usize].prompts, active_prompts);
            }
        }
    }

    /// Updates a call's `agent` from its next record.
    pub fn apply_record(&mut self, agent: &mut CallAgent, record: &Record) {
        if let Some(record::Kind::CallOpened(opened)) = &record.kind {
            *agent = self.get_agent(opened.agent.as_deref().unwrap_or(DEFAULT_AGENT))
        }
    }

    /// Addresses a call's `reasoning` or `tool` request to `version` of its agent.
    pub fn address_request(&self, agent: CallAgent, version: u32, mut request: Request) -> Request {
        match &mut request.kind {
            _ if agent == CallAgent::default() && version == 0 => return request,
            Some(request::Kind::Reasoning(input)) => input.state_version = Some(version),
            Some(request::Kind::Tool(_)) => {}
            _ => return request,
        }
        request.agent = Some(AgentId {
            name: self.agents[agent.index as usize].name.clone(),
            version,
        });
        request
    }

    /// Starts to synthesize the prompts that new workers have declared, or whose `tts` worker has left.
    pub fn advance_synthesis(&mut self, scheduler: &mut Scheduler, now: Timestamp) {
        while let Some((name, texts)) = scheduler.poll_declared_prompts() {
            let index = self.get_agent(&name).index as usize;
            let agent = &mut self.agents[index];
            agent.needs_synthesis |= agent.texts.as_ref() != Some(&texts);
            agent.texts = Some(texts);
        }
        let is_outdated = scheduler.prompt_sources.poll_outdated(now);
        for (index, agent) in self.agents.iter_mut().enumerate() {
            agent.needs_synthesis |= is_outdated;
            if let (true, None, Some(texts)) =
                (agent.needs_synthesis, &agent.synthesis, &agent.texts)
            {
                let synthesis =
                    PromptSynthesis::start(texts, index * PromptKind::ALL.len(), scheduler, now);
                // Empty texts need no request.
                agent.has_prompts |= synthesis.is_complete();
                agent.synthesis =
                    (!synthesis.is_complete()).then(|| (synthesis, Prompts::default()));
                agent.needs_synthesis = false;
            }
        }
    }

    /// Handles a `tts` response. An agent's prompts are replaced once all the new ones are complete.
    pub fn handle_prompt_response(
        &mut self,
        response: Response,
        active_prompts: &mut Prompts,
        scheduler: &mut Scheduler,
        now: Timestamp,
    ) {
        let index = response.request_id as usize / PromptKind::ALL.len();
        self.select_prompts(
            CallAgent {
                index: index as u32,
            },
            active_prompts,
        );
        let agent = &mut self.agents[index];
        if let Some((synthesis, prompts)) = &mut agent.synthesis {
            synthesis.handle_response(response, prompts, scheduler, now);
        }
        if let Some((_, prompts)) = agent
            .synthesis
            .take_if(|(synthesis, _)| synthesis.is_complete())
        {
            (*active_prompts, agent.has_prompts) = (prompts, true);
        }
    }

    /// Reports the budget of each named agent that has a number, and whether its calls are refused.
    pub fn write_status(&self, scheduler: &Scheduler, status: &mut NodeStatus) {
        for (agent, index) in self.agents.iter().zip(0..).skip(1) {
            if !self.routes.values().any(|route| route.index == index) {
                continue;
            }
            let budget = agent.budget.get_budget();
            let name = format!("agent_call_budget{{agent={:?}}}", agent.name);
            status.gauges.insert(name, budget.limit.into());
            if !agent.is_available(scheduler) {
                status.problems.push(Problem {
                    kind: "agent_unavailable".into(),
                    subject: agent.name.clone(),
                    detail: "calls to its numbers are refused, because its workers or its model's endpoints are absent, failing or full".into(),
                });
            }
        }
    }
}

impl Agent {
    fn is_available(&self, scheduler: &Scheduler) -> bool {
        self.has_prompts && scheduler.reaches_agent(&self.name) && self.budget.has_room()
    }
}
