//! Asks the interpreter about a turn, and queues the requests that it proposes.

use kiln_agent::Ending;

use super::Step;
use super::notes::append_text;
use super::state::{Confirmation, Interruption, KnownClaim, Notice, Payout, Phase, Request, Scope};
use crate::api::{NoteKind, Operation};
use crate::interpreter::{Context, Intent, Topic};
use crate::language::{Rule, Text, Utterance};

const MAX_TRANSFER_TURN_BYTES: usize = 200;
/// An objection at an offer is about that offer alone if these match all its words.
const OWN_OFFER_RULES: [Rule; 8] = [
    Rule::Refusal,
    Rule::OfferRefusal,
    Rule::Dispute,
    Rule::OfferDispute,
    Rule::BankChange,
    Rule::Transfer,
    Rule::CorrectionMarker,
    Rule::FunctionWord,
];

impl Step<'_> {
    fn get_topic(&self) -> Topic {
        let payout_tool = Operation::PayOffer.tool_name();
        match self.state.phase {
            _ if self.input.pending_ending() == Ending::Transfer => Topic::Transfer,
            _ if (self.input.results.iter()).any(|result| result.tool == payout_tool) => {
                Topic::Payout
            }
            Phase::Confirmation(Confirmation::Payout(_)) => Topic::Payout,
            Phase::Loss if self.state.counts.failure > 0 => Topic::LossAgain,
            Phase::Loss => Topic::Loss,
            Phase::Question => Topic::Question,
            _ => Topic::Other,
        }
    }

    pub(super) fn extend_scope(&mut self, intents: &[Intent], utterance: &Utterance) {
        let has_objection = intents.iter().any(|intent| match intent {
            Intent::Refusal | Intent::Objection(_) | Intent::Transfer => true,
            Intent::Status => self.state.claims.is_empty() && self.state.phase == Phase::Loss,
            _ => false,
        }) || (utterance.matches(Rule::ApprovalMention)
            && !intents.contains(&Intent::Payout));
        let names_unknown_claim = self.state.claims.len() < 2
            && (utterance.matches(Rule::OtherClaim) || utterance.matches(Rule::FirstClaim));
        let may_concern_other_payout = match self.get_topic() {
            Topic::Payout => {
                (has_objection || utterance.matches(Rule::LeadingNo))
                    && utterance.count_unmatched_words(&OWN_OFFER_RULES) > 0
            }
            _ => has_objection,
        };
        if names_unknown_claim || may_concern_other_payout {
            self.state.scope = Scope::Objection;
        } else if self.state.scope == Scope::Numbers
            && (self.input.has_gap || utterance.count_unmatched_words(&[Rule::DictationWord]) > 0)
        {
            self.state.scope = Scope::FreeSpeech;
        }
    }

    pub(super) fn interpret_turn(&self, utterance: &Utterance) -> Vec<Intent> {
        self.interpreter
            .interpret_turn(&self.build_context(), utterance)
    }

    pub(super) fn build_context(&self) -> Context<'_> {
        let (state, topic) = (&*self.state, self.get_topic());
        let submitted = Some(&*state.submitted_description).filter(|text| !text.is_empty());
        Context {
            topic,
            claims: Vec::from_iter(state.claims.iter().map(|known| &*known.claim.description)),
            claim_index: state.claim_index,
            has_cancellable_payout: state.phase == Phase::Idle
                && topic == Topic::Other
                && state.claims.iter().any(KnownClaim::is_cancellable),
            losses: Vec::from_iter(submitted.into_iter().chain(state.iter_losses())),
        }
    }

    /// Queues what `intents` ask for. `text` is the turn without its card numbers.
    pub(super) fn apply_intents(&mut self, intents: &[Intent], utterance: &Utterance, text: &str) {
        self.add_safety_advice(intents, utterance);
        // The other intents apply to the claim that the turn names, and follow a loss that it retracts.
        for intent in intents {
            match *intent {
                Intent::ClaimReference(index) if index < self.state.claims.len() => {
                    self.select_claim(index);
                    self.output.named_claim_index = Some(index);
                    self.state.remove_loss_question();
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
            self.state
                .request_transfer("The caller asked for a person", None);
            self.state.transfer_turn =
                text[..text.floor_char_boundary(MAX_TRANSFER_TURN_BYTES)].into();
        }
    }

    /// Repeats the greeting's advice if the turn has an unknown word (a request may have one), unless
    /// it mentions no person and is about property or answers one of the insurer's questions.
    fn add_safety_advice(&mut self, intents: &[Intent], utterance: &Utterance) {
        let has_request = (intents.iter()).any(|intent| !matches!(intent, Intent::Loss(_)));
        let has_other_subject =
            self.state.phase == Phase::Question || utterance.matches(Rule::LossSubject);
        if (!has_other_subject || utterance.matches(Rule::Person))
            && utterance.count_unmatched_words(&[Rule::SafeWord])
                > usize::from(has_request) + self.output.answer_word_count
            && !intents.contains(&Intent::Emergency)
        {
            self.add_notice(Notice::Text(Text::SafetyAdvice));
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
                self.state.remove_loss_question();
                self.state.add_request(Request::Claim(description));
                self.output.remark = (!self.state.has_policy()).then_some(Text::LossDeferred);
            }
            Intent::ClaimRequest if !has_loss => state.add_request(Request::Loss(String::new())),
            Intent::Status | Intent::Timing | Intent::ClaimNumber => {
                if *intent != Intent::Timing && state.claims.is_empty() && !has_loss {
                    state.add_request(Request::Verification);
                }
                self.defer_request(match intent {
                    Intent::ClaimNumber => Request::ClaimNumber,
                    _ => Request::Status,
                });
            }
            Intent::Cover => state.add_request(Request::Cover),
            Intent::Payout => self.defer_request(Request::Payout(Vec::new())),
            Intent::OtherPolicy if !matches!(state.phase, Phase::Result(_)) => {
                if state.has_policy_claim() {
                    self.send_note(NoteKind::Request, text);
                }
                self.state.forget_policy();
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
            self.state.remove_loss_question();
        }
        self.state.ensure_request(request);
    }

    pub(super) fn add_ending(&mut self, ending: Request) {
        self.state.remove_loss_question();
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
        self.state.ensure_request(Request::Cancellation(Vec::new()));
    }

    /// Sends a note and transfers the call, after asking whether to cancel any payout that may be approved.
    pub(super) fn hand_over(&mut self, kind: NoteKind, text: String) {
        self.decline_offer();
        self.close_last_answer();
        self.drop_requests_except(|request| {
            matches!(
                request,
                Request::Policy(_) | Request::Note(..) | Request::Cancellation(_)
            )
        });
        self.state.is_payout_blocked |=
            matches!(kind, NoteKind::BankDetails | NoteKind::ThirdParty);
        // Only a confirmation changes the contact number.
        let kind = if kind == NoteKind::ContactNumber {
            NoteKind::Request
        } else {
            kind
        };
        let reason = match kind {
            NoteKind::Dispute => "The caller complains or disputes the offer",
            NoteKind::BankDetails => "The bank details may be wrong",
            NoteKind::ThirdParty => "The caller may not be the policyholder",
            _ => "The agent cannot serve the caller's request",
        };
        self.state.transfer = None;
        (self.state).request_transfer(
            &format!(
                "{reason}: {}",
                &text[..text.floor_char_boundary(MAX_TRANSFER_TURN_BYTES)]
            ),
            None,
        );
        self.state.add_request(Request::Note(kind, text));
        self.state.ensure_request(Request::Cancellation(Vec::new()));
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
