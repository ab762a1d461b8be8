//! The simulated workers and the claims system behind one call.

use std::collections::BTreeMap;
use std::sync::Arc;

use kiln_agent::{Agent, ToolOutcome};
use kiln_call::{Prompt, PromptKind, Prompts};
use kiln_call_host::{build_prompts, select_prompt_text};
use kiln_claims::KinrossAgent;
use kiln_claims::api::{LedgerEntry, Request};
use kiln_claims::system::{Admission, Behavior, ClaimsSystem};
use kiln_claims::tools::{build_request, parse_response};
use kiln_models::script::{AgentWordFrame, ScriptEncoder, ScriptFrame, WordText, decode_frame};
use kiln_models::{Profile, SimulatedModel};
use kiln_protocol::node::Stage;
use kiln_protocol::worker::{self, Response, ToWorker, ToolRequest, request, response};
use kiln_protocol::{Audio, ConnectionId, Timestamp};
use kiln_worker::{Worker, build_tool_call};

const MODEL_STAGES: [Stage; 4] = [
    Stage::Asr,
    Stage::TurnDetector,
    Stage::Reasoning,
    Stage::Tts,
];
const CONNECTION: ConnectionId = ConnectionId::new(0, 0);

pub struct Stages {
    pub workers: [Worker<SimulatedModel>; 4],
    pub claims: ClaimsSystem,
    pub ledger: Vec<LedgerEntry>,
    /// The requests for the tools of test agents, which succeed at once.
    pub test_requests: Vec<ToolRequest>,
    profile: Arc<Profile>,
    /// The claims system's unfinished requests, by their end time and request id.
    running_tools: BTreeMap<(Timestamp, u64), Request>,
    tool_responses: Vec<Response>,
}

impl Stages {
    pub fn new(profile: Profile, claims: Behavior, seed: u64) -> Self {
        let profile = Arc::new(profile);
        let workers = MODEL_STAGES.map(|stage| {
            let model = SimulatedModel::new(
                stage,
                profile.clone(),
                Arc::new(KinrossAgent),
                seed * 4 + stage as u64,
            );
            let mut worker = Worker::new(model, seed);
            worker.handle_connected(CONNECTION);
            worker
        });
        Self {
            workers,
            claims: ClaimsSystem::new(claims).unwrap(),
            ledger: Vec::new(),
            test_requests: Vec::new(),
            profile,
            running_tools: BTreeMap::new(),
            tool_responses: Vec::new(),
        }
    }

    pub fn set_agent(&mut self, agent: impl Agent) {
        let model = SimulatedModel::new(Stage::Reasoning, self.profile.clone(), Arc::new(agent), 0);
        let worker = &mut self.workers[Stage::Reasoning as usize];
        *worker = Worker::new(model, 0);
        worker.handle_connected(CONNECTION);
    }

    fn start_tool(&mut self, now: Timestamp, message: worker::Request) {
        let request_id = message.request_id;
        if let Some(request::Kind::Tool(request)) = &message.kind
            && request.tool.starts_with("test_")
        {
            self.test_requests.push(request.clone());
            let outcome = ToolOutcome::Succeeded(r#"{"reference": 77}"#.into());
            return self.queue_tool_response(request_id, outcome);
        }
        let request = build_request(build_tool_call(message)).unwrap();
        let (entry, admission) = self.claims.start_request(&request);
        self.ledger.push(entry);
        match admission {
            Admission::Answered(answer) => {
                self.queue_tool_response(request_id, parse_response(&request, &answer))
            }
            Admission::Running(latency) => {
                self.running_tools
                    .insert((now + latency, request_id), request);
            }
        }
    }

    fn finish_tools(&mut self, now: Timestamp) {
        while let Some(entry) =
            (self.running_tools.first_entry()).filter(|entry| entry.key().0 <= now)
        {
            let ((_, request_id), request) = entry.remove_entry();
            let (entry, answer) = self.claims.finish_request(request.clone());
            self.ledger.push(entry);
            if let Some(answer) = answer {
                self.queue_tool_response(request_id, parse_response(&request, &answer));
            }
        }
    }

    fn queue_tool_response(&mut self, request_id: u64, outcome: ToolOutcome) {
        self.tool_responses.push(Response {
            request_id,
            kind: Some(response::Kind::Tool(outcome.into())),
            ..Default::default()
        });
    }
}

impl kiln_call_host::Stages for Stages {
    type WordFrame = AgentWordFrame;

    fn send_message(&mut self, stage: Stage, now: Timestamp, mut message: ToWorker) {
        message.clock_us = now.as_micros();
        match self.workers.get_mut(stage as usize) {
            Some(worker) => worker.handle_message(now, CONNECTION, message),
            None => {
                (message.requests.into_iter()).for_each(|request| self.start_tool(now, request))
            }
        }
    }

    fn get_deadline(&self) -> Timestamp {
        self.workers
            .iter()
            .filter_map(Worker::poll_timeout)
            .chain(self.running_tools.keys().next().map(|key| key.0))
            .min()
            .unwrap_or(Timestamp::MAX)
    }

    fn poll_responses(&mut self, now: Timestamp) -> Vec<Response> {
        self.finish_tools(now);
        let mut responses = std::mem::take(&mut self.tool_responses);
        for worker in &mut self.workers {
            if worker
                .poll_timeout()
                .is_some_and(|deadline| deadline <= now)
            {
                worker.handle_timeout(now);
            }
            while let Some((_, message)) = worker.poll_transmit() {
                responses.extend(message.responses);
            }
        }
        responses
    }

    fn decode_frame(audio: &Audio) -> AgentWordFrame {
        match decode_frame(audio) {
            ScriptFrame::Agent(word) => word,
            frame => panic!("the client played {frame:?}, expected agent audio"),
        }
    }
}

pub fn get_prompt_text(kind: PromptKind) -> String {
    select_prompt_text(&KinrossAgent.prompts(), kind).into()
}

pub fn synthesize_prompts() -> Prompts {
    const WORD_FRAMES: u8 = 18;
    let mut encoder = ScriptEncoder::new(0);
    build_prompts(&KinrossAgent.prompts(), &mut |text| {
        let mut audio = Vec::new();
        for (word, word_index) in text.split(' ').zip(0..) {
            for position in 0..WORD_FRAMES {
                audio.push(encoder.encode_frame(&ScriptFrame::Agent(AgentWordFrame {
                    text: WordText::new(word),
                    word_index,
                    position,
                    frame_count: WORD_FRAMES,
                    frame_index: audio.len() as u32,
                    is_fixed_prompt: true,
                    ..Default::default()
                })));
            }
        }
        Prompt {
            text: text.into(),
            word_frame_counts: text.split(' ').map(|_| WORD_FRAMES.into()).collect(),
            audio: audio.into(),
        }
    })
}
