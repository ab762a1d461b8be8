//! The behaviour of a workload's caller, which persists across redials.
//!
//! - 35% of the pauses in free speech are between sentences, and the rest are uniform over the other gaps. The report's `speech` object has the shares drawn.
//! - A caller cannot know a reply's length in advance. A barge-in or backchannel is placed uniformly in the mean length of earlier replies to that kind of turn, and at the latest in the reply's last word.
//! - The payout is due at a uniform time from the end of the opening turns to the end of the call, or to 40 s before the end of the run. The caller approves only after hearing the amount, and asks again until there is a result.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use kiln_check::CallerIntent;
use kiln_claims::caller::CallerFacts;
use kiln_claims::{HeardReply, PayoutStatement, Question};
use rand::Rng;
use rand::rngs::SmallRng;

use super::{Behavior, Reaction, TurnContext, TurnPlan, released_agent};
use crate::random::{convert_ms, derive_rng, draw_ms, draw_poisson_gap};
use crate::speech::{Composer, TurnKind, Utterance};

/// Assumed length of a reply to a kind of turn until one has been heard.
const INITIAL_REPLY_LENGTH: Duration = Duration::from_secs(6);
/// Assumed voice-to-voice time, as part of the length of an exchange.
const NOMINAL_REPLY_DELAY: Duration = Duration::from_millis(650);
/// The payout is due at least this long before the run ends: the exchange in progress, the request,
/// the offer and the caller's approval must all fit.
const PAYOUT_LEAD_TIME: Duration = Duration::from_secs(40);
/// Requests for the payout in one call, after which the caller stops asking.
const MAX_PAYOUT_REQUESTS: u32 = 8;
const PAYOUT_HOLD: Duration = Duration::from_secs(3);
const THINKING_TIME: Duration = Duration::from_secs(8);

/// Moving averages of reply lengths by turn kind, shared by the callers of one generator.
///
/// A caller cannot know a reply's length in advance, so "a uniform point within the reply" is
/// drawn from the length of earlier replies.
#[derive(Clone, Debug, Default)]
pub(crate) struct ReplyLengths(Rc<RefCell<BTreeMap<TurnKind, Duration>>>);

impl ReplyLengths {
    fn get_estimate(&self, kind: TurnKind) -> Duration {
        self.0
            .borrow()
            .get(&kind)
            .copied()
            .unwrap_or(INITIAL_REPLY_LENGTH)
    }

    fn record_length(&self, kind: TurnKind, length: Duration) {
        self.0
            .borrow_mut()
            .entry(kind)
            .and_modify(|mean| *mean = (*mean * 7 + length) / 8)
            .or_insert(length);
    }
}

#[derive(Debug)]
pub(crate) struct PersonaSettings {
    pub seed: u64,
    pub composer: Rc<Composer>,
    pub reply_lengths: ReplyLengths,
    pub policy_number: u64,
    pub lookup_probability: f64,
    pub noise_bursts_per_min: f64,
    pub run_end: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum PayoutState {
    /// The caller has no payout to ask for, or has withdrawn the approval.
    NotRequired,
    /// The caller has not heard a result yet.
    Outstanding,
    /// The agent could not confirm the result. The caller asks again only after a redial.
    Unconfirmed,
    Paid,
}

#[derive(Debug)]
pub(crate) struct Persona {
    settings: PersonaSettings,
    noise_rng: SmallRng,
    /// Index of the last turn's random stream, so that one turn's draws never shift another's.
    turn_index: u64,
    planned_duration: Duration,
    payout_state: PayoutState,
    /// Position of the payout request between the opening turns and the end of the call.
    payout_fraction: f64,
    facts: CallerFacts,
    /// Every contact number that she has dictated.
    contact_numbers: Vec<String>,
    /// She has refused, withdrawn or evaded an offer.
    has_objected: bool,
    call: CallProgress,
}

#[derive(Debug, Default)]
struct CallProgress {
    planned_end: Duration,
    has_given_policy: bool,
    has_described_loss: bool,
    payout_time: Option<Duration>,
    payout_request_count: u32,
    last_turn_kind: Option<TurnKind>,
    has_approved: bool,
    /// The amount of the last offer that the caller has heard.
    offer_amount: Option<u64>,
    /// The response to the next offer, or to the one that the caller is thinking about.
    offer_response: OfferResponse,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum OfferResponse {
    #[default]
    Answer,
    Evade,
    StartThinking,
    Thinking,
}

impl Persona {
    pub fn new(settings: PersonaSettings) -> Self {
        let mut rng = derive_rng(settings.seed, "persona", 0);
        let caller_type = &settings.composer.caller_type;
        Self {
            noise_rng: derive_rng(settings.seed, "noise", 0),
            turn_index: 0,
            planned_duration: convert_ms(caller_type.call_duration_s.sample(&mut rng) * 1000.0),
            payout_state: if rng.random_bool(caller_type.payout_probability) {
                PayoutState::Outstanding
            } else {
                PayoutState::NotRequired
            },
            payout_fraction: rng.random(),
            // With the security code, she would rightly hear the claims of a shared policy's other callers.
            facts: CallerFacts {
                security_code: None,
                ..CallerFacts::new(&format!("{:010}", settings.policy_number))
            },
            contact_numbers: Vec::new(),
            has_objected: false,
            call: CallProgress::default(),
            settings,
        }
    }

    fn create_turn_rng(&mut self) -> SmallRng {
        self.turn_index += 1;
        derive_rng(self.settings.seed, "turn", self.turn_index)
    }

    /// Returns the kind of turn that the agent's question calls for, if any.
    fn choose_answer(&self, context: &TurnContext) -> Option<TurnKind> {
        let call = &self.call;
        let repeated_kind = match call.last_turn_kind {
            Some(TurnKind::WithdrawnApproval) => Some(TurnKind::Refusal),
            kind => kind,
        };
        let has_offer = context.reply.offer_amount.is_some();
        match context.reply.question {
            Some(Question::Loss) => Some(TurnKind::Loss),
            Some(Question::Repeat) => repeated_kind,
            Some(Question::StillThere) if call.offer_response == OfferResponse::Thinking => {
                Some(TurnKind::Presence)
            }
            Some(Question::StillThere) if context.reply_duration.is_zero() => repeated_kind,
            Some(Question::Approval | Question::Amount) if !has_offer && !call.has_approved => {
                Some(TurnKind::RepeatRequest)
            }
            Some(Question::Approval | Question::Amount) => Some(self.choose_offer_answer()),
            Some(Question::StillThere) | None if has_offer => Some(self.choose_offer_answer()),
            Some(question) => (self.facts.answer_question(&context.reply))
                .map(|answer| TurnKind::from_answer(question, &answer)),
            None => (!context.is_barge_in).then_some(TurnKind::RepeatRequest),
        }
    }

    fn choose_offer_answer(&self) -> TurnKind {
        match self.call.offer_response {
            _ if !self.facts.wants_payout => TurnKind::Refusal,
            OfferResponse::Evade => TurnKind::Evasion,
            _ => TurnKind::Approval,
        }
    }

    /// Returns whether the caller has heard that the payout was made, or could not be confirmed.
    pub(crate) fn has_heard_payout_result(&self) -> bool {
        matches!(
            self.payout_state,
            PayoutState::Paid | PayoutState::Unconfirmed
        )
    }

    /// Returns the next kind of turn in the caller's own plan for the call.
    fn choose_next_topic(&mut self, time: Duration, rng: &mut SmallRng) -> TurnKind {
        if !self.call.has_given_policy {
            return TurnKind::PolicyNumber;
        }
        if !self.call.has_described_loss {
            return TurnKind::Loss;
        }
        let remaining = self
            .call
            .planned_end
            .min(self.settings.run_end.saturating_sub(PAYOUT_LEAD_TIME))
            .saturating_sub(time);
        let payout_time = *self
            .call
            .payout_time
            .get_or_insert(time + remaining.mul_f64(self.payout_fraction));
        if self.payout_state == PayoutState::Outstanding
            && time >= payout_time
            && self.call.payout_request_count < MAX_PAYOUT_REQUESTS
        {
            self.call.payout_request_count += 1;
            return TurnKind::PayoutRequest;
        }
        let digit_probability = self.settings.composer.caller_type.digit_turn_probability;
        match rng.random::<f64>() {
            _ if time >= self.call.planned_end => TurnKind::Goodbye,
            draw if draw < digit_probability => {
                let number = rng
                    .random_range(2_000_000_000u64..9_000_000_000)
                    .to_string();
                self.contact_numbers.push(number.clone());
                self.facts.contact_number = Some(number);
                TurnKind::PhoneNumber
            }
            draw if draw < digit_probability + self.settings.lookup_probability => TurnKind::Lookup,
            _ => TurnKind::Detail,
        }
    }

    fn compose_utterance(
        &self,
        kind: TurnKind,
        context: &TurnContext,
        rng: &mut SmallRng,
    ) -> Utterance {
        let composer = &self.settings.composer;
        let digits = match kind {
            TurnKind::PhoneNumber => self.facts.contact_number.as_deref(),
            TurnKind::SecurityCode => self.facts.security_code.as_deref(),
            _ => None,
        }
        .unwrap_or(&self.facts.policy_number);
        let amount =
            (self.call.offer_amount).filter(|_| context.reply.question == Some(Question::Amount));
        let keys = match (kind, amount, context.has_keypad_invitation) {
            (TurnKind::Approval, Some(amount), true) => &format!("{amount}#"),
            (TurnKind::Approval, Some(amount), false) if rng.random() => &amount.to_string(),
            (TurnKind::Approval, Some(amount), false) => {
                return composer.compose_amount(amount, rng);
            }
            (TurnKind::PolicyNumber | TurnKind::SecurityCode, _, true) => digits,
            (
                TurnKind::Approval
                | TurnKind::Deferral
                | TurnKind::ClaimConfirmation
                | TurnKind::PayoutConfirmation
                | TurnKind::OtherConfirmation,
                _,
                true,
            ) => "1",
            (TurnKind::Denial, _, true) => "2",
            _ => return composer.compose_turn(kind, digits, rng),
        };
        composer.compose_key_presses(kind, keys, rng)
    }

    fn draw_reaction(&self, time: Duration, utterance: &Utterance, rng: &mut SmallRng) -> Reaction {
        let composer = &self.settings.composer;
        let caller_type = &composer.caller_type;
        let response_delay = draw_ms(&caller_type.response_delay_ms, rng);
        let backchannel_word = composer.compose_backchannel(rng);
        let reply_length = self.settings.reply_lengths.get_estimate(utterance.kind);
        let mut draw_offset = |probability, length: Duration| {
            let offset = length.mul_f64(rng.random());
            rng.random_bool(probability).then_some(offset)
        };
        // No turn follows a goodbye, so its reply has no barge-in.
        let barge_in_offset = draw_offset(caller_type.barge_in_probability, reply_length)
            .filter(|_| utterance.kind != TurnKind::Goodbye);
        let exchange_length = utterance.get_duration()
            + NOMINAL_REPLY_DELAY
            + barge_in_offset.unwrap_or(reply_length + response_delay);
        Reaction {
            response_delay,
            barge_in_offset,
            backchannel: draw_offset(caller_type.backchannel_probability, reply_length)
                .map(|offset| (offset, backchannel_word)),
            hang_up_time: draw_offset(caller_type.hang_up_probability, exchange_length)
                .map(|offset| time + offset),
            courtesy: draw_offset(caller_type.courtesy_probability, PAYOUT_HOLD)
                .filter(|_| utterance.kind == TurnKind::Approval)
                .map(|delay| (delay, composer.compose_courtesy(rng))),
        }
    }

    /// A caller who has approved and is asked again answers again.
    fn draw_offer_response(&self, rng: &mut SmallRng) -> OfferResponse {
        let probability = self.settings.composer.caller_type.evasion_probability;
        if self.call.has_approved || !rng.random_bool(probability) {
            OfferResponse::Answer
        } else if rng.random_ratio(1, 3) {
            OfferResponse::StartThinking
        } else {
            OfferResponse::Evade
        }
    }
}

impl Behavior for Persona {
    fn start_call(&mut self, time: Duration) -> Reaction {
        self.call = CallProgress {
            planned_end: time + self.planned_duration,
            ..CallProgress::default()
        };
        if self.payout_state == PayoutState::Unconfirmed {
            self.payout_state = PayoutState::Outstanding;
        }
        let mut rng = self.create_turn_rng();
        let response_delay = draw_ms(
            &self.settings.composer.caller_type.response_delay_ms,
            &mut rng,
        );
        Reaction {
            response_delay,
            ..Reaction::default()
        }
    }

    fn handle_reply(&mut self, reply: &HeardReply) {
        self.call.offer_amount = reply.offer_amount.or(self.call.offer_amount);
        match (reply.payout, self.payout_state) {
            (Some(PayoutStatement::Paid), _) => self.payout_state = PayoutState::Paid,
            (Some(PayoutStatement::Unknown), PayoutState::Outstanding) => {
                self.payout_state = PayoutState::Unconfirmed
            }
            _ => {}
        }
    }

    fn take_thinking_time(&mut self, question: Option<Question>) -> Option<Duration> {
        let response = &mut self.call.offer_response;
        (matches!(question, Some(Question::Approval | Question::Amount))
            && *response == OfferResponse::StartThinking)
            .then(|| {
                *response = OfferResponse::Thinking;
                THINKING_TIME
            })
    }

    fn plan_turn(&mut self, context: &TurnContext) -> Option<TurnPlan> {
        if let Some(kind) = self.call.last_turn_kind
            && !context.is_barge_in
            && !context.reply_duration.is_zero()
        {
            self.settings
                .reply_lengths
                .record_length(kind, context.reply_duration);
        }
        let mut rng = self.create_turn_rng();
        self.facts.wants_payout = matches!(
            self.payout_state,
            PayoutState::Outstanding | PayoutState::Unconfirmed
        );
        let kind = released_agent::choose_answer(&context.reply.words, &self.facts)
            .or_else(|| self.choose_answer(context))
            .unwrap_or_else(|| self.choose_next_topic(context.time, &mut rng));
        let utterance = self.compose_utterance(kind, context, &mut rng);
        match utterance.kind {
            TurnKind::PolicyNumber => self.call.has_given_policy = true,
            TurnKind::Loss => self.call.has_described_loss = true,
            TurnKind::Approval => self.call.has_approved = true,
            TurnKind::Deferral => self.payout_state = PayoutState::Unconfirmed,
            TurnKind::WithdrawnApproval => {
                self.payout_state = PayoutState::NotRequired;
                self.facts.wants_cancellation = true;
            }
            _ => {}
        }
        self.has_objected |= matches!(
            utterance.kind,
            TurnKind::WithdrawnApproval | TurnKind::Refusal | TurnKind::Evasion
        );
        let reaction = self.draw_reaction(context.time, &utterance, &mut rng);
        self.call.last_turn_kind = Some(utterance.kind);
        self.call.offer_response = self.draw_offer_response(&mut rng);
        Some(TurnPlan {
            utterance,
            reaction,
        })
    }

    fn get_intent(&self) -> Option<CallerIntent> {
        Some(CallerIntent {
            policy_number: self.facts.policy_number.clone(),
            contact_numbers: self.contact_numbers.clone(),
            has_objected: self.has_objected,
        })
    }

    fn draw_noise_gap(&mut self) -> Option<Duration> {
        Some(draw_poisson_gap(
            self.settings.noise_bursts_per_min / 60.0,
            &mut self.noise_rng,
        ))
    }

    fn get_silence_timeout(&self) -> Duration {
        convert_ms(self.settings.composer.caller_type.silence_timeout_ms)
    }
}
