//! The agents that a controller serves: their numbers, voices and fixed prompts.

use std::collections::BTreeMap;

use kiln_call::{PromptKind, Prompts};
use kiln_liveness::Budget;
use kiln_protocol::dialogue::AgentId;
use kiln_protocol::node::{NodeStatus, Problem, Stage};
use kiln_protocol::record::{Record, record};
use kiln_protocol::worker::{Request, Response, SpeechOptions, request};
use kiln_protocol::{DEFAULT_AGENT, Timestamp, normalize_dialled_number};

use crate::AgentVoices;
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
    voices: AgentVoices,
    /// The language in which calls start, as declared by the worker that connected last.
    language: Option<String>,
    /// The named pools that calls start with, as indexes into `Agents::speech_pools`.
    speech_pool_indexes: Vec<usize>,
    has_prompts: bool,
    budget: AgentBudget,
    /// While the agent is selected, its prompts are in the calls' context instead.
    prompts: Prompts,
}

/// The fixed prompts of one agent in one language.
struct PromptSet {
    agent: CallAgent,
    texts: kiln_agent::Prompts,
    /// `texts` has changed since the last synthesis started.
    needs_synthesis: bool,
    synthesis: Option<(PromptSynthesis, Prompts)>,
}

/// A named `asr` or `tts` pool, which limits the calls of the named agents that start with it.
struct SpeechPool {
    stage: Stage,
    name: String,
    budget: AgentBudget,
}

pub(crate) struct Agents {
    /// The default agent is first.
    agents: Vec<Agent>,
    /// By normalized number, and `*`.
    routes: BTreeMap<String, CallAgent>,
    selected_index: u32,
    prompt_sets: Vec<PromptSet>,
    speech_pools: Vec<SpeechPool>,
}

impl Agents {
    /// `routes` has agents' names by number.
    pub fn new(
        routes: BTreeMap<String, String>,
        voices: BTreeMap<String, AgentVoices>,
        default_texts: &kiln_agent::Prompts,
    ) -> Self {
        let mut agents = Self {
            agents: Vec::new(),
            routes: BTreeMap::new(),
            selected_index: 0,
            prompt_sets: Vec::new(),
            speech_pools: Vec::new(),
        };
        agents.declare_prompts(DEFAULT_AGENT, default_texts.clone());
        agents.routes = routes
            .into_iter()
            .map(|(number, name)| (number, agents.get_agent(&name)))
            .collect();
        for (name, voices) in voices {
            agents.set_voices(&name, voices);
        }
        agents
    }

    fn set_voices(&mut self, name: &str, voices: AgentVoices) {
        let index = self.get_agent(name).index as usize;
        let (agent, pools) = (&mut self.agents[index], &mut self.speech_pools);
        let voice = voices.get_voice(voices.get_first_language(None));
        for (stage, name) in [(Stage::Asr, &voice.asr_pool), (Stage::Tts, &voice.tts_pool)] {
            let Some(name) = name.clone() else { continue };
            let index = (pools.iter()).position(|pool| pool.stage == stage && pool.name == name);
            agent.speech_pool_indexes.push(index.unwrap_or_else(|| {
                let budget = AgentBudget::default();
                pools.push(SpeechPool {
                    stage,
                    name,
                    budget,
                });
                pools.len() - 1
            }));
        }
        agent.voices = voices;
    }

    /// Notes the texts of the agent `name` in each of its languages.
    fn declare_prompts(&mut self, name: &str, mut texts: kiln_agent::Prompts) {
        let agent = self.get_agent(name);
        let language = &mut self.agents[agent.index as usize].language;
        let is_language_new =
            language.replace(texts.language.clone()).as_ref() != Some(&texts.language);
        let translations = std::mem::take(&mut texts.translations);
        for texts in std::iter::once(texts).chain(translations) {
            match (self.prompt_sets.iter_mut())
                .find(|set| set.agent == agent && set.texts.language == texts.language)
            {
                Some(set) => {
                    set.needs_synthesis |= is_language_new || set.texts != texts;
                    set.texts = texts;
                }
                None => self.prompt_sets.push(PromptSet {
                    agent,
                    texts,
                    needs_synthesis: true,
                    synthesis: None,
                }),
            }
        }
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
            (agent.is_available(&self.speech_pools, scheduler)).then(|| agent.budget.add_call())?;
            for &index in &agent.speech_pool_indexes {
                self.speech_pools[index].budget.add_call();
            }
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
        let record_sample = |budget: &mut AgentBudget, stage, name: &str, agents: &[CallAgent]| {
            let calls = (agents.iter().copied().flat_map(&list_calls)).filter_map(|call_index| {
                Some((
                    call_index,
                    admission.reservations.is_established(call_index, now)?,
                ))
            });
            let mut sample =
                scheduler.sample_named_pool(stage, name, admission.count_controllers(), calls);
            let ringing_calls =
                (admission.ringing_calls.iter()).filter(|call| agents.contains(&call.agent));
            sample.call_count += ringing_calls.count() as u32;
            budget.record_sample(
                sample,
                admission.settings.planned_utilization,
                admission.compute_share(),
            );
        };
        for (agent, index) in self.agents.iter_mut().zip(0..).skip(1) {
            let agents = [CallAgent { index }];
            record_sample(&mut agent.budget, Stage::Reasoning, &agent.name, &agents);
        }
        for (pool_index, pool) in self.speech_pools.iter_mut().enumerate() {
            let agents = (self.agents.iter().zip(0..))
                .filter(|(agent, _)| agent.speech_pool_indexes.contains(&pool_index))
                .map(|(_, index)| CallAgent { index });
            record_sample(
                &mut pool.budget,
                pool.stage,
                &pool.name,
                &Vec::from_iter(agents),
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
            .filter(|(agent, _)| agent.is_reachable(&self.speech_pools, scheduler))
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

    /// Addresses a call's `reasoning` or `tool` request to `version` of its agent, and gives an `asr` or
    /// `tts` request the agent's options for the `language` that a plan has switched to.
    pub fn address_request(
        &self,
        agent: CallAgent,
        version: u32,
        language: Option<String>,
        mut request: Request,
    ) -> Request {
        let build_options =
            |stage| self.agents[agent.index as usize].build_options(stage, language.as_deref());
        match request.kind {
            Some(request::Kind::Asr(_)) => request.speech = build_options(Stage::Asr),
            Some(request::Kind::Tts(_)) => request.speech = build_options(Stage::Tts),
            _ => {}
        }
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
            self.declare_prompts(&name, texts);
        }
        let is_outdated = scheduler.prompt_sources.poll_outdated(now);
        for (index, set) in self.prompt_sets.iter_mut().enumerate() {
            set.needs_synthesis |= is_outdated;
            if set.synthesis.is_none() && std::mem::take(&mut set.needs_synthesis) {
                let agent = &mut self.agents[set.agent.index as usize];
                let options = agent.build_options(Stage::Tts, Some(&set.texts.language));
                let first_request_id = index * PromptKind::ALL.len();
                let synthesis =
                    PromptSynthesis::start(&set.texts, options, first_request_id, scheduler, now);
                // Empty texts need no request.
                agent.has_prompts |= synthesis.is_complete() && agent.starts_with(set);
                set.synthesis = (!synthesis.is_complete()).then(|| (synthesis, Prompts::default()));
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
        self.select_prompts(self.prompt_sets[index].agent, active_prompts);
        let set = &mut self.prompt_sets[index];
        if let Some((synthesis, prompts)) = &mut set.synthesis {
            synthesis.handle_response(response, prompts, scheduler, now);
        }
        if let Some((_, mut prompts)) =
            (set.synthesis).take_if(|(synthesis, _)| synthesis.is_complete())
        {
            let (agent, language) = (
                &mut self.agents[set.agent.index as usize],
                &set.texts.language,
            );
            if agent.starts_with(set) {
                prompts.translations = std::mem::take(&mut active_prompts.translations);
                prompts.translations.remove(language);
                (*active_prompts, agent.has_prompts) = (prompts, true);
            } else {
                (active_prompts.translations).insert(language.clone(), prompts);
            }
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
            if !agent.is_available(&self.speech_pools, scheduler) {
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
    /// `language` is one of those that the agent has declared, or `None` for the first.
    fn build_options(&self, stage: Stage, language: Option<&str>) -> Option<Box<SpeechOptions>> {
        let declared = self.language.as_deref();
        let language = language.filter(|_| language != declared);
        (self.voices).build_options(
            stage,
            language.unwrap_or(self.voices.get_first_language(declared)),
        )
    }

    fn starts_with(&self, set: &PromptSet) -> bool {
        self.language.as_ref() == Some(&set.texts.language)
    }

    fn is_reachable(&self, pools: &[SpeechPool], scheduler: &Scheduler) -> bool {
        let mut pools = self.speech_pool_indexes.iter().map(|index| &pools[*index]);
        scheduler.reaches_agent(&self.name)
            && pools.all(|pool| scheduler.reaches_pool(pool.stage, &pool.name))
    }

    fn is_available(&self, pools: &[SpeechPool], scheduler: &Scheduler) -> bool {
        self.has_prompts
            && self.is_reachable(pools, scheduler)
            && self.budget.has_room()
            && (self.speech_pool_indexes.iter()).all(|index| pools[*index].budget.has_room())
    }
}
