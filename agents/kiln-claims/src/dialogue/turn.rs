//! Applies the caller's words: as the answer to the pending confirmation, or else as free speech.

use kiln_agent::{Ending, HeardHistory, Trigger};

use super::Step;
use super::confirmation::Answer;
use super::limits::{MAX_CODE_ATTEMPT_COUNT, MAX_UNCLEAR_ANSWER_COUNT};
use super::notes::append_text;
use super::state::{Confirmation, Interruption, Notice, Payout, Phase, Request};
use crate::api::{NoteKind, Operation};
use crate::interpreter::{Context, Intent, Topic};
use crate::language::{Rule, Text, Utterance};

const MAX_TRANSFER_KEY_COUNT: usize = 5;
/// In a shorter turn, any missing word is likely to change the meaning.
const MIN_FRAGMENT_WORD_COUNT: usize = 4;

impl Step<'_> {
    pub(super) fn apply_words(&mut self) {
        let input = self.input;
        if input.trigger() == Trigger::ActionResult {
            self.apply_refusal_words(&input.transcript);
            return self.restore_ending();
        }
        let has_missed_referral = self.state.interruption.take() == Some(Interruption::Emergency)
            && !input.has_heard(self.language.get_text(Text::EmergencyNumber));
        self.state
            .remove_requests(|request| *request == Request::Repetition);
        self.apply_refusal_words(input.refusal_transcript());
        let mut text = input.transcript.as_str();
        // The star key clears what was typed before it.
        if let Some((_, rest)) = text.rsplit_once('*') {
            (text, self.state.partial_number) = (rest, None);
        }
        let failure_count = self.state.counts.failure;
        self.apply_turn(&Utterance::parse(self.language, text));
        if self.state.counts.failure == failure_count && self.state.has_policy() {
            self.state.counts.failure = 0;
        }
        self.state.notices.clear();
        if has_missed_referral {
            self.state.interruption = Some(Interruption::Emergency);
        }
    }

    /// Applies the words with which the caller refused an offer, or her last words before a hang-up.
    fn apply_refusal_words(&mut self, text: &str) {
        if text.is_empty() {
            return;
        }
        let utterance = Utterance::parse(self.language, text);
        let mut intents = self.interpret_turn(&utterance);
        let is_stored = self
            .state
            .get_claim()
            .is_some_and(|known| known.payout == Payout::Refused);
        intents.retain(|intent| {
            *intent != Intent::Payout && !(is_stored && *intent == Intent::Refusal)
        });
        // A key press among the refusal's words is a digit, which speech spells out.
        if (utterance.words.iter())
            .filter(|word| word.parse::<u64>().is_ok())
            .eq(["0"])
        {
            intents.push(Intent::Transfer);
        }
        let text = self.mask_numbers(&utterance, 0..utterance.words.len());
        self.apply_intents(&intents, &utterance, &text);
        if !self.input.has_gap {
            self.apply_number(&utterance);
        } else if !self.state.has_policy() {
            self.apply_damaged_number(&utterance);
        }
        self.file_turn(&text);
    }

    /// Keeps the transfer or the hang-up that a late result follows.
    fn restore_ending(&mut self) {
        let request = match self.input.pending_ending() {
            Ending::Continue => return,
            Ending::Transfer => Request::Transfer,
            Ending::HangUp => Request::HangUp,
        };
        self.drop_requests();
        self.state.add_request(request);
    }

    fn apply_turn(&mut self, utterance: &Utterance) {
        let text = self.mask_numbers(utterance, 0..utterance.words.len());
        let confirmation = match self.state.phase {
            Phase::Confirmation(confirmation) => Some(confirmation),
            _ => None,
        };
        let answer = confirmation
            .map(|confirmation| (confirmation, self.find_answer(confirmation, utterance)));
        match (answer, self.output.withdrawn_claim_index) {
            (Some((confirmation, answer @ (Answer::Yes | Answer::No))), _) => {
                self.apply_closed_answer(confirmation, answer, utterance)
            }
            (_, Some(index)) if self.is_offer_remark(utterance) => {
                self.state
                    .remove_requests(|request| matches!(request, Request::Payout(_)));
                self.offer_payout(index);
            }
            _ => {
                let request = self.state.requests.first().cloned();
                let is_answer_attempt = self.apply_free_speech(utterance, &text);
                if matches!(answer, Some((_, Answer::Unclear))) && is_answer_attempt {
                    self.count_unclear_answer(request);
                }
            }
        }
        self.file_turn(&text);
    }

    fn apply_closed_answer(
        &mut self,
        confirmation: Confirmation,
        answer: Answer,
        utterance: &Utterance,
    ) {
        let intents = self.interpret_turn(utterance);
        self.state.counts.unclear_answer = 0;
        self.state.phase = Phase::Idle;
        match answer {
            Answer::Yes => self.apply_yes(confirmation),
            _ => self.apply_no(confirmation),
        }
        for intent in intents {
            match (intent, confirmation, answer) {
                (Intent::Goodbye, ..) => self.add_ending(Request::HangUp),
                (Intent::Payout, Confirmation::Claim, Answer::Yes) => {
                    self.state.add_request(Request::Payout(Vec::new()))
                }
                (Intent::Timing, Confirmation::Claim, Answer::Yes) => {
                    self.state.add_request(Request::Status)
                }
                _ => {}
            }
        }
    }

    /// Returns whether the turn that interrupted an offer is no free speech, so that the confirmation stands.
    fn is_offer_remark(&self, utterance: &Utterance) -> bool {
        !self.input.has_gap
            && self.input.refusal_transcript().is_empty()
            && !self.state.is_payout_blocked
            && utterance.matches(Rule::OfferRemark)
            && (!utterance.matches(Rule::Goodbye) || utterance.matches(Rule::LeadingYes))
    }

    /// Asks for a yes or a no, or gives up, if `request` is still the next one.
    fn count_unclear_answer(&mut self, request: Option<Request>) {
        let state = &mut *self.state;
        if state.requests.first().map(std::mem::discriminant)
            != request.as_ref().map(std::mem::discriminant)
        {
            return;
        }
        state.counts.unclear_answer += 1;
        if state.counts.unclear_answer < MAX_UNCLEAR_ANSWER_COUNT {
            self.output.remark = Some(Text::AnswerHint);
        } else if !state.requests.is_empty() {
            let request = state.requests.remove(0);
            self.report_dropped_request(&request);
            self.output.remark = None;
        }
    }

    fn interpret_turn(&self, utterance: &Utterance) -> Vec<Intent> {
        let state = &*self.state;
        let topic = match state.phase {
            _ if self.input.pending_ending() == Ending::Transfer => Topic::Transfer,
            _ if self
                .input
                .results
                .iter()
                .any(|result| result.tool == Operation::PayOffer.tool_name()) =>
            {
                Topic::Payout
            }
            Phase::Confirmation(Confirmation::Payout(_)) => Topic::Payout,
            Phase::Loss if state.counts.failure > 0 => Topic::LossAgain,
            Phase::Loss => Topic::Loss,
            _ => Topic::Other,
        };
        let submitted = Some(&*state.submitted_description).filter(|text| !text.is_empty());
        let context = Context {
            topic,
            claims: Vec::from_iter(state.claims.iter().map(|known| &*known.claim.description)),
            claim_index: state.claim_index,
            losses: Vec::from_iter(submitted.into_iter().chain(state.iter_losses())),
        };
        self.interpreter.interpret_turn(&context, utterance)
    }

    /// Returns whether the turn may have been meant as an answer, unlike a request or a number.
    fn apply_free_speech(&mut self, utterance: &Utterance, text: &str) -> bool {
        let input = self.input;
        let mut intents = match self.is_transfer_key(utterance) {
            true => vec![Intent::Transfer],
            false => self.interpret_turn(utterance),
        };
        if input.has_gap {
            return self.apply_fragment(intents, utterance, text);
        }
        if input.pending_ending() == Ending::Transfer && intents.is_empty() {
            intents.push(Intent::Transfer);
        }
        self.state
            .remove_requests(|request| *request == Request::HangUp);
        if intents.contains(&Intent::Goodbye) && !utterance.matches(Rule::LeadingYes) {
            self.drop_requests();
        }
        self.apply_intents(&intents, utterance, text);
        let has_number = !intents.contains(&Intent::Transfer) && self.apply_number(utterance);
        if has_number {
            self.state
                .interruption
                .take_if(|interruption| *interruption == Interruption::Pause);
        } else if self.state.phase == Phase::SecurityCode
            && !(intents.iter())
                .any(|intent| matches!(intent, Intent::Wait | Intent::Repeat | Intent::Question))
        {
            self.state.counts.code_attempt = MAX_CODE_ATTEMPT_COUNT;
        } else if intents
            .iter()
            .all(|intent| matches!(intent, Intent::Note | Intent::ClaimReference(_)))
        {
            self.apply_remark(utterance, text);
        }
        !has_number
            && (intents.is_empty()
                || utterance.matches(Rule::LeadingYes)
                || utterance.matches(Rule::LeadingNo))
    }

    /// Returns whether the turn is key 0, pressed up to [`MAX_TRANSFER_KEY_COUNT`] times, and no part of a number.
    fn is_transfer_key(&self, utterance: &Utterance) -> bool {
        let key_count = (utterance.words.iter().rev())
            .take_while(|word| *word == "0")
            .count();
        (1..=MAX_TRANSFER_KEY_COUNT).contains(&key_count)
            && (self.state.partial_number.as_ref())
                .is_none_or(|(_, digits)| digits.trim_matches('0').is_empty())
            && match utterance.words.len() - key_count {
                0 => self.input.trigger() == Trigger::Keypad,
                word_count => utterance.matches_in(Rule::SmallTalk, 0..word_count),
            }
    }

    /// Applies a turn of which the line lost a part. A short gap hides a word at most, which can do
    /// no harm to a lookup, a detail or anything that the caller must confirm.
    fn apply_fragment(&mut self, intents: Vec<Intent>, utterance: &Utterance, text: &str) -> bool {
        use Intent::{ClaimReference, Cover, Loss, Note, Payout, Question, Status, Timing};
        let is_detail = matches!(self.state.phase, Phase::Idle | Phase::Result(_))
            && self.state.claim_index.is_some()
            && self.output.withdrawn_claim_index.is_none()
            && !utterance.matches(Rule::CardContext);
        let is_usable = self.input.is_gap_short()
            && (intents.iter()).all(|intent| {
                matches!(
                    intent,
                    Loss(_)
                        | ClaimReference(_)
                        | Status
                        | Timing
                        | Cover
                        | Payout
                        | Note
                        | Question
                )
            })
            && match self.apply_damaged_number(utterance) {
                Some(is_whole) => is_whole,
                None if intents.is_empty() && !is_detail => false,
                None => {
                    utterance.words.len() >= MIN_FRAGMENT_WORD_COUNT
                        && !utterance.is_unintelligible()
                }
            };
        let is_confirming = matches!(self.state.phase, Phase::Confirmation(_));
        if is_usable {
            self.apply_intents(&intents, utterance, text);
            if intents.is_empty() && self.state.phase == Phase::Idle {
                self.output.remark = Some(Text::FragmentNoted);
            }
        } else if intents.contains(&Intent::Emergency) {
            self.state.interruption = Some(Interruption::Emergency);
        } else {
            if !self.input.is_gap_short() {
                self.state.partial_number = None;
            }
            self.add_notice(Notice::Text(Text::LineFault));
            self.state.add_request(Request::Repetition);
            self.output.remark =
                (self.state.phase == Phase::PolicyNumber).then_some(Text::KeypadHint);
        }
        if is_confirming && utterance.words.len() < MIN_FRAGMENT_WORD_COUNT {
            self.output.remark = Some(Text::AnswerHint);
        }
        false
    }

    /// Applies a turn without a request or a number.
    fn apply_remark(&mut self, utterance: &Utterance, text: &str) {
        let is_small_talk = utterance.matches(Rule::SmallTalk);
        if !is_small_talk {
            self.count_repetition(text);
        }
        let state = &mut *self.state;
        let is_no = is_small_talk && utterance.matches(Rule::LeadingNo);
        let idle_question = self.language.get_text(Text::IdleQuestion);
        match state.phase {
            Phase::Result(_) => {}
            Phase::Confirmation(confirmation) => {
                if let (Confirmation::Claim, Some(Request::Claim(description)), false) =
                    (confirmation, state.requests.first_mut(), is_small_talk)
                {
                    append_text(description, text);
                }
            }
            _ if self.output.withdrawn_claim_index.is_some() => {}
            _ if utterance.is_unintelligible() => {
                state.add_request(Request::Repetition);
                self.reject_turn(Text::Unintelligible);
            }
            Phase::Idle if is_no && self.input.has_heard_before_turn(idle_question) => {
                state.add_request(Request::HangUp)
            }
            Phase::Loss if is_no => {
                state.remove_requests(|request| matches!(request, Request::Loss(_)))
            }
            Phase::PolicyNumber if is_small_talk => self.reject_turn(Text::KeypadHint),
            Phase::PolicyNumber => self.reject_turn(Text::Thanks),
            _ if is_small_talk => self.reject_turn(Text::Listening),
            _ if state.claim_index.is_none() => self.reject_turn(Text::Thanks),
            _ => self.output.remark = Some(Text::DetailNoted),
        }
    }

    /// Queues what `intents` ask for. `text` is the turn without its card numbers.
    fn apply_intents(&mut self, intents: &[Intent], utterance: &Utterance, text: &str) {
        // The other intents apply to the claim that the turn names, and follow a loss that it retracts.
        for intent in intents {
            match *intent {
                Intent::ClaimReference(index) if index < self.state.claims.len() => {
                    self.select_claim(index);
                    self.output.named_claim_index = Some(index);
                    self.state
                        .remove_requests(|request| matches!(request, Request::Loss(_)));
                }
                Intent::NoClaim => {
                    let requests = &mut self.state.requests;
                    let index = requests.iter().position(|request| {
                        matches!(request, Request::Claim(_) | Request::Loss(_))
                    });
                    if let Some(request) = index.map(|index| requests.remove(index)) {
                        self.report_dropped_request(&request);
                    }
                }
                _ => {}
            }
        }
        for intent in intents {
            self.apply_intent(intent, utterance, text);
        }
        // These override every other request of the turn.
        for intent in intents {
            match *intent {
                Intent::Refusal => self.apply_refusal(text),
                Intent::Objection(kind) => self.hand_over(kind, text.into()),
                Intent::Goodbye => self.add_ending(Request::HangUp),
                _ => {}
            }
        }
        if intents.contains(&Intent::Transfer) && !intents.contains(&Intent::TransferRefusal) {
            self.drop_requests();
            self.state.add_request(Request::Transfer);
        }
    }

    fn apply_intent(&mut self, intent: &Intent, utterance: &Utterance, text: &str) {
        let state = &mut *self.state;
        let has_loss = state.iter_losses().next().is_some()
            || state.phase == Phase::Result(Operation::OpenClaim);
        match intent {
            Intent::Loss(range) if !range.is_empty() && range.end <= utterance.words.len() => {
                let mut description = String::new();
                append_text(
                    &mut description,
                    &self.mask_numbers(utterance, range.clone()),
                );
                // The earlier turns belong to the current claim, and this one may belong to the next.
                if self.state.claim_index.is_some() && !has_loss {
                    self.send_transcript();
                }
                self.state
                    .remove_requests(|request| matches!(request, Request::Loss(_)));
                self.state.add_request(Request::Claim(description));
                self.output.remark = (!self.state.has_policy()).then_some(Text::LossDeferred);
            }
            Intent::ClaimRequest if !has_loss => state.add_request(Request::Loss(String::new())),
            Intent::Status | Intent::Timing => {
                if *intent == Intent::Status && state.claims.is_empty() && !has_loss {
                    state.add_request(Request::Verification);
                }
                self.defer_request(Request::Status);
            }
            Intent::Cover => state.add_request(Request::Cover),
            Intent::Payout
                if !state
                    .requests
                    .iter()
                    .any(|request| matches!(request, Request::Payout(_))) =>
            {
                self.defer_request(Request::Payout(Vec::new()))
            }
            Intent::OtherPolicy if !matches!(state.phase, Phase::Result(_)) => {
                if state.has_policy_claim() {
                    self.send_note(NoteKind::Request, text);
                }
                (self.state.cover, self.state.is_policy_confirmed) = (None, false);
                if !has_loss {
                    self.state.add_request(Request::Loss(String::new()));
                }
            }
            Intent::OtherService => self.output.remark = Some(Text::OtherService),
            Intent::Identity => self.output.remark = Some(Text::Identity),
            Intent::Question if state.has_policy() => {
                self.output.remark = Some(Text::QuestionNoted)
            }
            Intent::Note => self.output.is_note_requested = true,
            Intent::Emergency => state.interruption = Some(Interruption::Emergency),
            Intent::Wait => _ = state.interruption.get_or_insert(Interruption::Pause),
            Intent::Repeat => self.repeat_notices(),
            Intent::Recording => self.count_recording(),
            _ => {}
        }
    }

    /// Queues a request about a claim, which may have yet to be described.
    fn defer_request(&mut self, request: Request) {
        let state = &*self.state;
        if state.claims.is_empty() && matches!(state.phase, Phase::PolicyNumber | Phase::Loss) {
            self.output.remark = Some(Text::RequestDeferred);
        }
        // She has not described the further loss that the agent asked for, so she means a known claim.
        if self.state.phase == Phase::Loss && self.state.has_policy_claim() {
            self.state
                .remove_requests(|request| matches!(request, Request::Loss(_)));
        }
        self.state.add_request(request);
    }

    fn add_ending(&mut self, ending: Request) {
        self.state
            .remove_requests(|request| matches!(request, Request::Loss(_)));
        self.state.add_request(ending);
    }

    /// Stops asking for a payout, and asks whether to cancel any that may be approved.
    fn apply_refusal(&mut self, text: &str) {
        self.decline_offer();
        let state = &mut *self.state;
        state.remove_requests(|request| matches!(request, Request::Payout(_)));
        if state.claims.is_empty() {
            state.add_request(Request::Verification);
        }
        state.add_request(Request::Note(NoteKind::Request, text.into()));
        self.request_cancellation();
    }

    fn request_cancellation(&mut self) {
        if !(self.state.requests.iter()).any(|request| matches!(request, Request::Cancellation(_)))
        {
            self.state.add_request(Request::Cancellation(Vec::new()));
        }
    }

    /// Sends a note and transfers the call, after asking whether to cancel any payout that may be approved.
    pub(super) fn hand_over(&mut self, kind: NoteKind, text: String) {
        self.decline_offer();
        let requests = std::mem::take(&mut self.state.requests);
        for request in requests {
            match request {
                Request::Policy(_) | Request::Note(..) | Request::Cancellation(_) => {
                    self.state.requests.push(request)
                }
                _ => self.report_dropped_request(&request),
            }
        }
        self.state.is_payout_blocked |=
            matches!(kind, NoteKind::BankDetails | NoteKind::ThirdParty);
        // Only a confirmation changes the contact number.
        let kind = if kind == NoteKind::ContactNumber {
            NoteKind::Request
        } else {
            kind
        };
        self.state.add_request(Request::Note(kind, text));
        self.request_cancellation();
        self.state.add_request(Request::Transfer);
    }

    /// Tells the platform that the caller no longer wants an offer that she interrupted, which it would park.
    pub(super) fn decline_offer(&mut self) {
        if let Some(known) =
            (self.state.claims.iter_mut()).find(|known| known.payout == Payout::Withdrawn)
        {
            known.payout = Payout::Idle;
            self.output.declined_claim_id = Some(known.claim.claim_id.clone());
        }
    }
}
