//! What the platform says about consent, and how much of it the caller has heard.

use kiln_consent::{MAX_REQUEST_COUNT, Script, Template};
use kiln_protocol::dialogue::{ActionId, AnswerKind, Ending, Plan, StepInput, Trigger};
use kiln_protocol::record::{
    ConsentMark, ConsentPlayed, ConsentStep, ConsentStepKind, PlayoutPosition, StepCommitted,
};

use crate::commit::{StepId, count_words};
use crate::heard::Reply;

/// The end of a reply that comes from templates.
#[derive(Debug)]
pub(crate) struct TemplateReply {
    text: String,
    pub step: ConsentStep,
}

impl TemplateReply {
    /// Renders `step`, and adds to it what follows from the text. It asks for the amount only if `script` has one.
    pub fn new(mut step: ConsentStep, script: &Script) -> Self {
        use Template::*;
        let is_request = step.kind() == ConsentStepKind::Request;
        let asks_amount = is_request
            && !step.omits_terms()
            && step.asks_amount()
            && script.get_amount().is_some();
        let question = match (step.is_deferral(), asks_amount, step.invites_key) {
            (true, _, false) => DeferralQuestion,
            (true, _, true) => DeferralKeyQuestion,
            (false, true, false) => AmountQuestion,
            (false, true, true) => AmountKeyQuestion,
            (false, false, false) => Question,
            (false, false, true) => KeyQuestion,
        };
        let (preface, last): (&[_], _) = match (step.kind(), step.is_deferral()) {
            (ConsentStepKind::Request, _) if step.omits_terms() => (&[], question),
            (ConsentStepKind::Request, false) => (&[Instruction, Terms], question),
            (ConsentStepKind::Request, true) => (&[DeferralTerms], question),
            (ConsentStepKind::KeyRequest, _) => (&[], question),
            (ConsentStepKind::Announcement, false) => (&[], Announcement),
            (ConsentStepKind::Announcement, true) => (&[], Deferred),
            (ConsentStepKind::Acknowledgement, false) => (&[], Acknowledgement),
            (ConsentStepKind::Acknowledgement, true) => (&[], Farewell),
            (ConsentStepKind::Transfer, _) => (&[], Transfer),
        };
        let rendered = script.render_question(preface, last);
        step.question_word_count = rendered.question_word_count * u32::from(is_request);
        step.asks_amount = asks_amount.then_some(true);
        Self {
            text: rendered.text,
            step,
        }
    }

    pub fn prepend_sentence(&mut self, sentence: &str) {
        self.text = format!("{sentence} {}", self.text);
    }

    /// Appends the text to `reply`, and sets what `plan` expects after it.
    pub fn complete_step(self, reply: &mut String, plan: &mut Plan) -> ConsentStep {
        if !reply.is_empty() {
            reply.push(' ');
        }
        reply.push_str(&self.text);
        plan.expectation = Default::default();
        match self.step.kind() {
            ConsentStepKind::Request | ConsentStepKind::KeyRequest => {
                plan.expectation.set_kind(AnswerKind::YesNo)
            }
            ConsentStepKind::Transfer => plan.set_ending(Ending::Transfer),
            _ if self.step.is_deferral() => plan.set_ending(Ending::HangUp),
            ConsentStepKind::Announcement | ConsentStepKind::Acknowledgement => {}
        }
        self.step
    }
}

/// Returns the action whose request for consent `step` omits, because the call is about to end.
pub(crate) fn find_unspoken_request(step: &StepCommitted) -> Option<ActionId> {
    match (step.consent, &step.plan.consent) {
        (Some(consent), _) => (consent.kind() == ConsentStepKind::Transfer).then_some(consent.id),
        (None, Some(request)) if !request.is_refused() => {
            step.iter_actions().last().map(|(id, _)| id)
        }
        (None, _) => None,
    }
}

/// A word whose playout the evidence needs.
#[derive(Clone, Copy, Debug, serde::Deserialize, serde::Serialize)]
pub(crate) struct PendingMark {
    pub action_id: ActionId,
    pub mark: ConsentMark,
    pub step_id: StepId,
    pub word_count: u32,
}

#[derive(Debug, Default, serde::Deserialize, serde::Serialize)]
pub(crate) struct Speech {
    /// In order of playout.
    marks: Vec<PendingMark>,
    logged_mark_count: usize,
    /// The words of the last request before its terms.
    preface_word_count: u32,
    /// The last frame at which the client had yet to play all of those.
    terms_start_frame: Option<u32>,
    /// The business key of the last request, and its requests since the last decision.
    requested_key: String,
    request_count: u32,
    /// The requests that `request_count` omits, because a turn for the agent ended them,
    /// or the hold after their key was not heard in full.
    uncounted_request_count: u32,
    /// The agent has had no turn since the last request.
    is_request_open: bool,
    /// The outcome that precedes the agent's last reply.
    pub outcome_text: String,
    /// The caller's words from a refusal on, which templates answered and the agent has not received.
    pub refusal_text: String,
    /// A request that the caller refused has a result, and the agent has had no step since.
    pub is_refusal_unreported: bool,
}

impl Speech {
    /// `business_key` and `terms` are those of the action that `step` speaks about.
    pub fn add_step(&mut self, step: &StepCommitted, business_key: &str, terms: &str) {
        let is_agent_turn =
            step.step == 0 && (step.consent.is_none() || step.plan.consent.is_some());
        if is_agent_turn && std::mem::take(&mut self.is_request_open) {
            self.discount_request();
        }
        self.marks.clear();
        self.logged_mark_count = 0;
        let Some(consent) = step.consent else {
            return;
        };
        let word_count = step.reply.split_whitespace().count() as u32;
        let step_id = StepId {
            turn: step.turn,
            step: step.step,
        };
        let build_mark = |mark, word_count| PendingMark {
            action_id: consent.id,
            mark,
            step_id,
            word_count,
        };
        if self.requested_key != business_key {
            (self.requested_key, self.request_count) = (business_key.into(), 0);
        }
        match consent.kind() {
            ConsentStepKind::Request => {
                let terms_end_index = word_count - consent.question_word_count;
                (self.request_count, self.is_request_open) = (self.request_count + 1, true);
                self.preface_word_count = terms_end_index.saturating_sub(count_words(terms));
                self.terms_start_frame = None;
                self.marks.extend([
                    build_mark(ConsentMark::Terms, terms_end_index),
                    build_mark(ConsentMark::Question, word_count),
                ]);
            }
            ConsentStepKind::KeyRequest => self.request_count += 1,
            ConsentStepKind::Announcement => self
                .marks
                .push(build_mark(ConsentMark::Announcement, word_count)),
            ConsentStepKind::Acknowledgement | ConsentStepKind::Transfer => {}
        }
    }

    /// Takes the last request off the count towards the transfer, a limited number of times.
    pub fn discount_request(&mut self) {
        if self.uncounted_request_count < MAX_REQUEST_COUNT {
            self.uncounted_request_count += 1;
            self.request_count = self.request_count.saturating_sub(1);
        }
    }

    pub fn add_refusal_words(&mut self, transcript: &str) {
        if !self.refusal_text.is_empty() {
            self.refusal_text.push(' ');
        }
        self.refusal_text.push_str(transcript);
    }

    pub fn has_unreported_refusal(&self) -> bool {
        self.is_refusal_unreported || !self.refusal_text.is_empty()
    }

    pub fn add_agent_step(&mut self, step: &StepCommitted) {
        let input = &step.input;
        if !step.is_abandoned() {
            self.refusal_text.clear();
            self.is_refusal_unreported = false;
        }
        let text = self.build_outcome_text(input);
        if !text.is_empty() || input.trigger() != Trigger::ActionResult {
            self.outcome_text = text;
        }
    }

    /// Returns what precedes the agent's reply to `input`: a new outcome, or one that the caller
    /// talked over.
    pub fn build_outcome_text(&self, input: &StepInput) -> String {
        let mut texts: Vec<_> = input
            .results
            .iter()
            .filter_map(|result| result.spoken_text.as_deref())
            .collect();
        let word_count = self.outcome_text.split_whitespace().count() as u32;
        if texts.is_empty()
            && input.trigger() != Trigger::ActionResult
            && (input.heard.iter()).any(|reply| {
                reply.heard_word_count < word_count && reply.text.starts_with(&self.outcome_text)
            })
        {
            texts.push(&self.outcome_text);
        }
        texts.dedup();
        texts.join(" ")
    }

    pub fn get_next_mark(&self) -> Option<PendingMark> {
        self.marks.get(self.logged_mark_count).copied()
    }

    /// Returns the next mark if the client, which is at `played` in `reply` by `frame_count`, has reached it.
    pub fn poll_mark(
        &mut self,
        reply: &Reply,
        played: PlayoutPosition,
        frame_count: u32,
    ) -> Option<ConsentPlayed> {
        let pending = self.get_next_mark()?;
        if reply.count_possibly_heard_words(played) < self.preface_word_count {
            self.terms_start_frame = Some(frame_count);
        }
        (reply.count_heard_words(played) >= pending.word_count).then(|| ConsentPlayed {
            id: pending.action_id,
            mark: pending.mark.into(),
            terms_start_frame: (self.terms_start_frame)
                .filter(|_| pending.mark == ConsentMark::Terms),
        })
    }

    pub fn advance_mark(&mut self) {
        self.logged_mark_count += 1;
    }

    /// Checks an unfinished request's terms again, because their audio may have been invalid.
    pub fn handle_stage_failure(&mut self) {
        if self.logged_mark_count < self.marks.len() {
            self.logged_mark_count = 0;
        }
    }

    pub fn reset_request_count(&mut self) {
        (self.request_count, self.uncounted_request_count) = (0, 0);
        self.is_request_open = false;
    }

    /// Returns `kind`, or a transfer if the caller has had the last request for `business_key`.
    pub fn limit_requests(&self, kind: ConsentStepKind, business_key: &str) -> ConsentStepKind {
        if self.requested_key == business_key && self.request_count >= MAX_REQUEST_COUNT {
            ConsentStepKind::Transfer
        } else {
            kind
        }
    }
}
