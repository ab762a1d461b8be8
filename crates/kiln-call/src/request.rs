//! Requests to the worker stages.

use std::time::Duration;

use kiln_protocol::dialogue::{AnswerKind, StepInput};
use kiln_protocol::node::Stage;
use kiln_protocol::worker::{
    AsrRequest, EarlierUtterance, Priority, Request, TtsRequest, TurnDetectorRequest, request,
};
use kiln_protocol::{CallId, Epoch, Timestamp};

use crate::recognizer::TurnAudio;
use crate::{CommittedAction, Context, Output};

/// Identifies a request among those of one [`crate::Call`] value. It is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u32);

/// A request for the host to place on a worker.
#[derive(Clone, Debug)]
pub struct StageRequest {
    /// Names the request in later outputs and inputs.
    pub id: RequestId,
    /// The epoch that the request belongs to.
    pub epoch: Epoch,
    /// The turn that the request belongs to.
    pub turn: u32,
    /// Committed if the input is final, otherwise speculative.
    pub priority: Priority,
    /// The estimated probability that the result will be used.
    pub confidence: f32,
    /// For `tts`, the audio that is queued ahead of this clause. Otherwise zero.
    pub slack: Duration,
    /// For `reasoning` and a first clause, when the reply should start to play. Otherwise [`Timestamp::MAX`].
    pub reply_due: Timestamp,
    /// For `asr`, what the agent has asked for.
    pub expected_answer: AnswerKind,
    /// For `asr`, the caller may dictate digits unasked.
    pub may_dictate_number: bool,
    /// For `reasoning`, the version of the agent that wrote the state. For `tool`, the version that
    /// planned the action.
    pub agent_version: u32,
    /// For `asr` and `tts`, the language that a plan has switched to.
    pub language: Option<String>,
    /// The stage and its input.
    pub body: RequestBody,
}

/// The input of a stage.
#[derive(Clone, Debug)]
pub enum RequestBody {
    /// Opens a stream for one utterance, which follows these in its turn.
    Asr(Vec<EarlierUtterance>),
    /// Scores a pause.
    TurnDetector(TurnDetectorRequest),
    /// Runs a dialogue step.
    Reasoning {
        /// The step's input.
        input: StepInput,
        /// The logged start of the reply, which the worker must continue.
        reply_prefix: Option<String>,
    },
    /// Synthesizes a clause.
    Tts(TtsRequest),
    /// Runs an action. The host sends it once and never hedges it.
    Tool(CommittedAction),
}

impl StageRequest {
    /// Returns the stage that serves this request.
    pub fn get_stage(&self) -> Stage {
        match self.body {
            RequestBody::Asr(_) => Stage::Asr,
            RequestBody::TurnDetector(_) => Stage::TurnDetector,
            RequestBody::Reasoning { .. } => Stage::Reasoning,
            RequestBody::Tts(_) => Stage::Tts,
            RequestBody::Tool(_) => Stage::Tool,
        }
    }

    /// Converts to the message for a worker connection on which the request is `request_id`.
    pub fn into_message(self, call_id: CallId, request_id: u64) -> Request {
        let mut reply_prefix = None;
        let has_slack = !self.slack.is_zero()
            || matches!(&self.body, RequestBody::Tts(clause) if clause.step > 0 || clause.first_word_index > 0);
        let kind = match self.body {
            RequestBody::Asr(earlier_utterances) => request::Kind::Asr(AsrRequest {
                earlier_utterances,
                is_single_utterance: true,
                expected_answer: Some(self.expected_answer.into()),
                may_dictate_number: Some(self.may_dictate_number),
            }),
            RequestBody::TurnDetector(body) => request::Kind::TurnDetector(body),
            RequestBody::Reasoning {
                input,
                reply_prefix: prefix,
            } => {
                reply_prefix = prefix;
                request::Kind::Reasoning(input)
            }
            RequestBody::Tts(body) => request::Kind::Tts(body),
            RequestBody::Tool(action) => request::Kind::Tool(action.into_request()),
        };
        Request {
            request_id,
            call_id,
            epoch: self.epoch,
            turn: self.turn,
            priority: self.priority.into(),
            confidence: self.confidence,
            kind: Some(kind),
            slack_ms: has_slack.then_some(self.slack.as_millis() as u32),
            reply_prefix,
            ..Default::default()
        }
    }
}

/// How a request should be scheduled. The fields are those of [`StageRequest`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct Urgency {
    /// `Some` makes the request speculative.
    pub confidence: Option<f32>,
    pub slack: Duration,
    pub reply_due: Timestamp,
}

impl Urgency {
    pub const COMMITTED: Self = Self {
        confidence: None,
        slack: Duration::ZERO,
        reply_due: Timestamp::MAX,
    };
}

/// Tags each request of a call with a new id, the live epoch and the turn.
#[derive(Debug)]
pub(crate) struct Requester {
    pub epoch: Epoch,
    /// The turn whose reply the live epoch carries.
    pub turn: u32,
    /// What the agent had asked for when the newest utterance began.
    pub expected_answer: AnswerKind,
    /// That of [`StageRequest`].
    language: Option<String>,
    pub turn_audio: TurnAudio,
    request_count: u32,
}

impl Requester {
    pub fn new(epoch: Epoch) -> Self {
        Self {
            epoch,
            turn: 0,
            expected_answer: AnswerKind::Open,
            language: None,
            turn_audio: TurnAudio::default(),
            request_count: 0,
        }
    }

    pub fn set_language(&mut self, language: Option<&str>) {
        if self.language.as_deref() != language {
            self.language = language.map(String::from);
        }
    }

    /// Starts a `tts` request, whose reply may switch to `language` before it is committed.
    pub fn start_synthesis(
        &mut self,
        body: TtsRequest,
        language: Option<String>,
        urgency: Urgency,
        context: &mut Context,
    ) -> RequestId {
        let call_language = std::mem::replace(&mut self.language, language);
        let id = self.start_with_urgency(RequestBody::Tts(body), urgency, context);
        self.language = call_language;
        id
    }

    /// Starts a request whose input is final.
    pub fn start_request(&mut self, body: RequestBody, context: &mut Context) -> RequestId {
        self.start_with_urgency(body, Urgency::COMMITTED, context)
    }

    pub fn start_with_urgency(
        &mut self,
        body: RequestBody,
        Urgency {
            confidence,
            slack,
            reply_due,
        }: Urgency,
        context: &mut Context,
    ) -> RequestId {
        self.request_count += 1;
        let id = RequestId(self.request_count);
        let prompts = context.prompts.get_translation(self.language.as_deref());
        let may_dictate_number = prompts.lexicon.number_length > 0;
        context.outputs.push(Output::Start(Box::new(StageRequest {
            id,
            epoch: self.epoch,
            turn: self.turn,
            priority: confidence.map_or(Priority::Committed, |_| Priority::Speculative),
            confidence: confidence.unwrap_or(1.0),
            slack,
            reply_due,
            expected_answer: self.expected_answer,
            may_dictate_number,
            language: self.language.clone(),
            agent_version: match &body {
                RequestBody::Reasoning { input, .. } => input.state_version(),
                RequestBody::Tool(action) => action.agent_version,
                _ => 0,
            },
            body,
        })));
        id
    }
}
