//! The simulated workers and the claims system behind one call.

use std::sync::Arc;
use std::time::Duration;

use kiln_agent::{Agent, ToolCall};
use kiln_call::{Prompt, PromptKind, Prompts};
use kiln_claims::KinrossAgent;
use kiln_claims::api::{LedgerEntry, Request};
use kiln_claims::system::{Admission, Behavior, ClaimsSystem};
use kiln_claims::tools::{build_request, parse_response};
use kiln_models::script::{AgentWordFrame, ScriptEncoder, ScriptFrame, WordText};
use kiln_models::{Profile, SimulatedModel};
use kiln_protocol::node::Stage;
use kiln_protocol::worker::{Response, ToWorker, ToolRequest, response};
use kiln_protocol::{CallId, ConnectionId, Timestamp};
use kiln_worker::Worker;

pub const MODEL_STAGES: [Stage; 4] = [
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
}

pub enum ToolProgress {
    Answered(response::Kind),
    Running(Duration, Request),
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
        }
    }

    pub fn set_agent(&mut self, agent: impl Agent) {
        let model = SimulatedModel::new(Stage::Reasoning, self.profile.clone(), Arc::new(agent), 0);
        let worker = &mut self.workers[Stage::Reasoning as usize];
        *worker = Worker::new(model, 0);
        worker.handle_connected(CONNECTION);
    }

    pub fn send_message(&mut self, stage: Stage, now: Timestamp, message: ToWorker) {
        if let Some(worker) = self.workers.get_mut(stage as usize) {
            worker.handle_message(
                now,
                CONNECTION,
                ToWorker {
                    clock_us: now.as_micros(),
                    ..message
                },
            );
        }
    }

    pub fn get_deadline(&self) -> Timestamp {
        self.workers
            .iter()
            .filter_map(Worker::poll_timeout)
            .min()
            .unwrap_or(Timestamp::MAX)
    }

    pub fn poll_responses(&mut self, now: Timestamp) -> Vec<Response> {
        let mut responses = Vec::new();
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

    pub fn start_tool(&mut self, call_id: CallId, request: ToolRequest) -> ToolProgress {
        if request.tool.starts_with("test_") {
            self.test_requests.push(request);
            let outcome = kiln_agent::ToolOutcome::Succeeded(r#"{"reference": 77}"#.into());
            return ToolProgress::Answered(response::Kind::Tool(outcome.into()));
        }
        let ToolRequest {
            tool,
            arguments,
            idempotency_key,
            ..
        } = request;
        let request = build_request(ToolCall {
            call_id: call_id.to_string(),
            tool,
            arguments,
            idempotency_key,
        })
        .unwrap();
        let (entry, admission) = self.claims.start_request(&request);
        self.ledger.push(entry);
        match admission {
            Admission::Answered(answer) => ToolProgress::Answered(response::Kind::Tool(
                parse_response(&request, &answer).into(),
            )),
            Admission::Running(latency) => ToolProgress::Running(latency, request),
        }
    }

    pub fn finish_tool(&mut self, request: Request) -> Option<response::Kind> {
        let (entry, answer) = self.claims.finish_request(request.clone());
        self.ledger.push(entry);
        answer.map(|answer| response::Kind::Tool(parse_response(&request, &answer).into()))
    }
}

pub fn get_prompt_text(kind: PromptKind) -> String {
    let texts = KinrossAgent.prompts();
    match kind {
        PromptKind::Greeting => texts.greeting,
        PromptKind::Filler => texts.filler,
        PromptKind::StillThere => texts.still_there,
        PromptKind::SayAgain => texts.say_again,
        PromptKind::Transfer => texts.transfer,
        PromptKind::TransferFailed => texts.transfer_failed,
        PromptKind::Goodbye => texts.goodbye,
    }
}

pub fn synthesize_prompts() -> Prompts {
    const WORD_FRAMES: u8 = 18;
    let mut encoder = ScriptEncoder::new(0);
    let mut prompts = Prompts::default();
    for kind in PromptKind::ALL {
        let text = get_prompt_text(kind);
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
        let word_frame_counts = text.split(' ').map(|_| WORD_FRAMES.into()).collect();
        prompts.set_prompt(
            kind,
            Prompt {
                text,
                word_frame_counts,
                audio: audio.into(),
            },
        );
    }
    prompts
}
