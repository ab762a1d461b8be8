//! The behaviour of a workload's caller, which persists across her redials.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use kiln_claims::{HeardReply, PayoutStatement, Question};
use rand::Rng;
use rand::rngs::SmallRng;

use super::{Behavior, Reaction, TurnContext, TurnPlan};
use crate::random::{convert_ms, derive_rng, draw_ms, draw_poisson_gap};
use crate::speech::{Composer, TurnKind, Utterance};

/// Assumed length of a reply to a kind of turn until one has been heard.
const INITIAL_REPLY_LENGTH: Duration = Duration::from_secs(6);
/// Assumed voice-to-voice time, as part of the length of an exchange.
const NOMINAL_REPLY_DELAY: Duration = Duration::from_millis(650);
/// The payout is due at least this long before the run ends: the exchange in progress, the request,
/// the offer and her approval must all fit.
const PAYOUT_LEAD_TIME: Duration = Duration::from_secs(40);
/// Requests for the payout in one call, after which the caller stops asking.
const MAX_PAYOUT_REQUESTS: u32 = 8;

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
    /// She has no payout to ask for, or has withdrawn her approval.
    NotRequired,
    /// She has not heard a result yet.
    Outstanding,
    /// The agent could not confirm the result. She asks again only after a redial.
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
        match context.reply.question {
            Some(Question::PolicyNumber) => Some(TurnKind::PolicyNumber),
            Some(Question::Loss) => Some(TurnKind::Loss),
            Some(Question::Repeat) => self.call.last_turn_kind,
            Some(Question::StillThere) if context.reply_duration.is_zero() => {
                self.call.last_turn_kind
            }
            Some(Question::AnythingElse) => None,
            Some(Question::Approval) if context.reply.offer_amount.is_none() => {
                Some(TurnKind::RepeatRequest)
            }
            _ if context.reply.offer_amount.is_some() => Some(match self.payout_state {
                PayoutState::Outstanding | PayoutState::Unconfirmed => TurnKind::Approval,
                PayoutState::NotRequired | PayoutState::Paid => TurnKind::Refusal,
            }),
            None if !context.is_barge_in => Some(TurnKind::RepeatRequest),
            _ => None,
        }
    }

    /// Returns the next kind of turn in her own plan for the call.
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
            draw if draw < digit_probability => TurnKind::PhoneNumber,
            draw if draw < digit_probability + self.settings.lookup_probability => TurnKind::Lookup,
            _ => TurnKind::Detail,
        }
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
        match (reply.payout, self.payout_state) {
            (Some(PayoutStatement::Paid), _) => self.payout_state = PayoutState::Paid,
            (Some(PayoutStatement::Unknown), PayoutState::Outstanding) => {
                self.payout_state = PayoutState::Unconfirmed
            }
            _ => {}
        }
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
        let kind = self
            .choose_answer(context)
            .unwrap_or_else(|| self.choose_next_topic(context.time, &mut rng));
        let utterance =
            self.settings
                .composer
                .compose_turn(kind, self.settings.policy_number, &mut rng);
        match utterance.kind {
            TurnKind::PolicyNumber => self.call.has_given_policy = true,
            TurnKind::Loss => self.call.has_described_loss = true,
            TurnKind::WithdrawnApproval => self.payout_state = PayoutState::NotRequired,
            _ => {}
        }
        let reaction = self.draw_reaction(context.time, &utterance, &mut rng);
        self.call.last_turn_kind = Some(utterance.kind);
        Some(TurnPlan {
            utterance,
            reaction,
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
