//! Applies the caller's words: as the answer to the pending confirmation, or else as free speech.

use kiln_agent::{Ending, HeardHistory, Trigger};

use super::Step;
use super::confirmation::Answer;
use super::limits::{MAX_CODE_ATTEMPT_COUNT, MAX_UNCLEAR_ANSWER_COUNT};
use super::notes::append_text;
use super::state::{Confirmation, Interruption, KnownClaim, Notice, Payout, Phase, Request};
use crate::interpreter::{GrammarInterpreter, Intent, Interpreter};
use crate::language::{Rule, Text, Utterance};

/// A turn that begins after at most this many words of a reply continues the previous turn.
const MAX_WORDS_BEFORE_CONTINUATION: u32 = 2;
const MAX_TRANSFER_KEY_COUNT: usize = 5;
/// In a shorter turn, any missing word is likely to change the meaning.
const MIN_FRAGMENT_WORD_COUNT: usize = 4;
/// At this detail, and then at every second one, the agent lists the other requests that it serves.
const DETAIL_COUNT_FOR_OPTIONS: u8 = 4;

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
        match self.output.is_language_request {
            true if input.pending_ending() == Ending::Transfer => self.restore_ending(),
            true => {}
            false => self.apply_turn(&Utterance::parse(self.language, text)),
        }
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
        self.extend_scope(&intents, &utterance);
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
                self.output.remark =
                    (self.input.trigger() == Trigger::Keypad).then_some(Text::VoiceHint);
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
        // The grammar has matched every word of the turn.
        let intents = GrammarInterpreter.interpret_turn(&self.build_context(), utterance);
        self.close_last_answer();
        self.state.counts.unclear_answer = 0;
        self.state.phase = Phase::Idle;
        match answer {
            Answer::Yes if confirmation.get_announcement().is_some() => {
                self.state.phase = Phase::Hold(confirmation)
            }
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
            && (utterance.matches(Rule::OfferRemark) || utterance.words == ["1"])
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

    /// Returns whether the turn may have been meant as an answer, unlike a request or a number.
    fn apply_free_speech(&mut self, utterance: &Utterance, text: &str) -> bool {
        let input = self.input;
        let mut intents = match self.is_transfer_key(utterance) {
            true => vec![Intent::Transfer],
            false => self.interpret_turn(utterance),
        };
        self.extend_scope(&intents, utterance);
        let is_transfer_due =
            input.pending_ending() == Ending::Transfer && !self.is_transfer_retracted(text);
        if input.has_gap {
            return self.apply_fragment(intents, utterance, text);
        }
        let is_answer = self.apply_answer(&mut intents, utterance);
        // A correction withdraws the transfer that its answer had caused.
        if is_transfer_due && intents.is_empty() && (!is_answer || self.state.transfer.is_some()) {
            intents.push(Intent::Transfer);
        }
        self.state
            .remove_requests(|request| *request == Request::HangUp);
        if intents.contains(&Intent::Goodbye) && !is_answer && !utterance.matches(Rule::LeadingYes)
        {
            self.drop_requests();
        }
        self.apply_intents(&intents, utterance, text);
        let is_number_named =
            || utterance.matches(Rule::PolicyContext) || utterance.matches(Rule::ContactContext);
        if (is_answer || self.state.phase == Phase::Question)
            && self.state.partial_number.is_none()
            && !is_number_named()
        {
            return false;
        }
        let has_number = !intents.contains(&Intent::Transfer) && self.apply_number(utterance);
        if has_number {
            self.state
                .interruption
                .take_if(|interruption| *interruption == Interruption::Pause);
        } else if self.state.phase == Phase::SecurityCode
            && (!utterance.matches(Rule::SmallTalk) || utterance.matches(Rule::LeadingNo))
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

    pub(super) fn is_continuation(&self) -> bool {
        (self.input.heard.iter())
            .all(|reply| reply.heard_word_count <= MAX_WORDS_BEFORE_CONTINUATION)
    }

    /// Returns whether `text` continues a turn that asked for a person only because it was cut off.
    fn is_transfer_retracted(&mut self, text: &str) -> bool {
        let start = std::mem::take(&mut self.state.transfer_turn);
        let asks_for_person = |text: &str| {
            let utterance = Utterance::parse(self.language, text);
            self.interpret_turn(&utterance).contains(&Intent::Transfer)
        };
        self.is_continuation()
            && asks_for_person(&start)
            && !asks_for_person(&format!("{start} {text}"))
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
        use Intent::{
            ClaimNumber, ClaimReference, Cover, Loss, Note, Payout, Question, Status, Timing,
        };
        let is_detail = matches!(self.state.phase, Phase::Idle | Phase::Result(_))
            && (self.state.claim_index.is_some() || self.state.is_policy_unchecked)
            && self.output.withdrawn_claim_index.is_none()
            && !utterance.matches(Rule::CardContext);
        let is_usable = self.input.is_gap_short()
            && (intents.iter()).all(|intent| {
                matches!(
                    intent,
                    Loss(_)
                        | ClaimReference(_)
                        | Status
                        | ClaimNumber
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
            Phase::Hold(_) | Phase::Result(_) | Phase::Question => {}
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
            Phase::Loss if is_no => state.remove_loss_question(),
            Phase::PolicyNumber if is_small_talk => self.reject_turn(Text::KeypadHint),
            Phase::PolicyNumber => self.reject_turn(Text::Thanks),
            _ if is_small_talk => self.reject_turn(Text::Listening),
            _ if state.claim_index.is_none() && !state.is_policy_unchecked => {
                self.reject_turn(Text::Thanks)
            }
            // She may have objected in words that the interpreter does not know.
            _ if state.get_claim().is_some_and(KnownClaim::is_cancellable) => {
                self.output.remark = Some(Text::DetailOnlyNoted)
            }
            _ => {
                state.counts.detail += 1;
                self.output.remark = Some(Text::DetailNoted);
                if state.counts.detail >= DETAIL_COUNT_FOR_OPTIONS {
                    state.counts.detail = DETAIL_COUNT_FOR_OPTIONS - 2;
                    self.output.remark = Some(Text::DetailNotedWithOptions);
                }
            }
        }
    }
}
