//! Proposes what a caller's turn asks for.
//!
//! The dialogue trusts no proposal: it opens a claim, pays, cancels or changes the contact number
//! only after a closed confirmation, whose answer no [`Interpreter`] decides.

use std::ops::Range;

use crate::api::NoteKind;
use crate::language::Rule;
pub use crate::language::Utterance;
use crate::language::loss::find_clause_start;

/// Maps the open question and a turn to intents. It may be wrong in any way.
pub trait Interpreter: Send + Sync + 'static {
    /// Returns every intent of `utterance`. A turn without any is a detail.
    fn interpret_turn(&self, context: &Context, utterance: &Utterance) -> Vec<Intent>;
}

/// What the agent has just asked about.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Topic {
    /// What happened.
    Loss,
    /// The same, after a turn that did not answer it.
    LossAgain,
    /// The facts of a payout, or its offer.
    Payout,
    /// One of the insurer's own questions.
    Question,
    /// The agent has announced a transfer.
    Transfer,
    /// Anything else.
    Other,
}

/// What an [`Interpreter`] may know of the call.
#[derive(Debug)]
pub struct Context<'a> {
    /// The subject of the open question.
    pub topic: Topic,
    /// The descriptions of the claims that the caller is verified for, oldest first.
    pub claims: Vec<&'a str>,
    /// The index in `claims` of the one under discussion.
    pub claim_index: Option<usize>,
    /// A payout may be approved and unsent.
    pub has_cancellable_payout: bool,
    /// The descriptions of the losses that await their confirmation.
    pub losses: Vec<&'a str>,
}

/// One thing that a turn asks for or states.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Intent {
    /// These of [`Utterance::get_words`] describe a loss that the [`Context`] lacks.
    Loss(Range<usize>),
    /// The caller has a loss to report, and has not described it.
    ClaimRequest,
    /// The caller wants no claim for the loss under discussion.
    NoClaim,
    /// The turn is about this entry of [`Context::claims`].
    ClaimReference(usize),
    /// A question about a claim that exists.
    Status,
    /// A request for the number of a claim.
    ClaimNumber,
    /// A question about what happens next.
    Timing,
    /// A question about the cover or the excess.
    Cover,
    /// A request for the offer or its payment.
    Payout,
    /// The caller does not want a payout.
    Refusal,
    /// A matter for a person, who gets a note of this kind.
    Objection(NoteKind),
    /// The caller means another policy.
    OtherPolicy,
    /// A request that is not about a claim.
    OtherService,
    /// A request to file the words now.
    Note,
    /// A question that the agent cannot answer.
    Question,
    /// Somebody is in danger.
    Emergency,
    /// A request for a person.
    Transfer,
    /// The caller does not want the announced transfer.
    TransferRefusal,
    /// The caller is ending the call.
    Goodbye,
    /// A request to repeat the last reply.
    Repeat,
    /// A request for time.
    Wait,
    /// A question about the agent or the recording.
    Identity,
    /// A recorded announcement, such as another company's queue.
    Recording,
}

/// The default [`Interpreter`], which matches the rules of the utterance's language.
#[derive(Debug, Clone, Copy, Default)]
pub struct GrammarInterpreter;

const INTENT_RULES: [(Rule, Intent); 19] = [
    (Rule::Emergency, Intent::Emergency),
    (Rule::NoClaim, Intent::NoClaim),
    (Rule::Status, Intent::Status),
    (Rule::ClaimNumberRequest, Intent::ClaimNumber),
    (Rule::Timing, Intent::Timing),
    (Rule::Cover, Intent::Cover),
    (Rule::Payout, Intent::Payout),
    (Rule::Refusal, Intent::Refusal),
    (Rule::Dispute, Intent::Objection(NoteKind::Dispute)),
    (Rule::BankChange, Intent::Objection(NoteKind::BankDetails)),
    (Rule::OtherHolder, Intent::Objection(NoteKind::ThirdParty)),
    (Rule::ClaimWithdrawal, Intent::Objection(NoteKind::Request)),
    (Rule::OtherPolicy, Intent::OtherPolicy),
    (Rule::OtherService, Intent::OtherService),
    (Rule::Transfer, Intent::Transfer),
    (Rule::Goodbye, Intent::Goodbye),
    (Rule::Repeat, Intent::Repeat),
    (Rule::Identity, Intent::Identity),
    (Rule::Recording, Intent::Recording),
];
const CAUSE_RULES: [Rule; 5] = [
    Rule::WaterCause,
    Rule::FireCause,
    Rule::AccidentCause,
    Rule::TheftCause,
    Rule::VehicleCause,
];
/// Damage whose description names no cause may have any of the first three.
const DAMAGE_CAUSES: u8 = 0b111;

impl Interpreter for GrammarInterpreter {
    fn interpret_turn(&self, context: &Context, utterance: &Utterance) -> Vec<Intent> {
        let matched_rules = INTENT_RULES
            .iter()
            .filter(|(rule, _)| utterance.matches(*rule));
        let mut intents = Vec::from_iter(matched_rules.map(|(_, intent)| intent.clone()));
        let mut add_intent = |is_possible: bool, rule: Rule, intent: Intent| {
            intents.extend((is_possible && utterance.matches(rule)).then_some(intent))
        };
        add_intent(
            context.topic == Topic::Payout,
            Rule::OfferRefusal,
            Intent::Refusal,
        );
        add_intent(
            context.topic == Topic::Payout,
            Rule::OfferDispute,
            Intent::Objection(NoteKind::Dispute),
        );
        add_intent(
            context.topic == Topic::Transfer,
            Rule::TransferRefusal,
            Intent::TransferRefusal,
        );
        let is_further = utterance.matches(Rule::FurtherClaim);
        let losses = find_new_losses(context, utterance, is_further);
        if losses.is_empty() {
            add_intent(!is_further, Rule::ClaimRequest, Intent::ClaimRequest);
            intents.extend(is_further.then_some(Intent::ClaimRequest));
            add_claim_reference(&mut intents, context, utterance);
        } else if !context.losses.is_empty() && utterance.matches(Rule::LeadingNo) {
            intents.push(Intent::NoClaim);
        }
        intents.extend(losses.into_iter().map(Intent::Loss));
        if intents.is_empty() {
            if context.has_cancellable_payout
                && utterance.matches(Rule::ApprovalMention)
                && !utterance.matches(Rule::Question)
            {
                return vec![Intent::Refusal];
            }
            let fallbacks = [
                (Rule::Wait, Intent::Wait),
                (Rule::NoteRequest, Intent::Note),
                (Rule::Question, Intent::Question),
            ];
            let fallback = fallbacks
                .into_iter()
                .find(|(rule, _)| utterance.matches(*rule));
            intents.extend(fallback.map(|(_, intent)| intent).or_else(|| {
                let is_answer = match context.topic {
                    Topic::Loss => !utterance.matches(Rule::Preamble),
                    topic => topic == Topic::LossAgain,
                };
                let padding_rules = [Rule::FunctionWord, Rule::DictationWord, Rule::SmallTalk];
                (is_answer && utterance.count_unmatched_words(&padding_rules) > 0)
                    .then_some(Intent::Loss(0..utterance.words.len()))
            }));
        }
        intents
    }
}

/// Returns a bit for each of [`CAUSE_RULES`] that matches in `range`.
fn find_causes(utterance: &Utterance, range: Range<usize>) -> u8 {
    let has_cause = |rule| match range.len() == utterance.words.len() {
        true => utterance.matches(rule),
        false => utterance.matches_in(rule, range.clone()),
    };
    (CAUSE_RULES.iter().rev()).fold(0, |causes, rule| causes << 1 | u8::from(has_cause(*rule)))
}

/// Splits `utterance` at each clause whose loss has a cause that neither it nor `context` had before.
fn find_new_losses(
    context: &Context,
    utterance: &Utterance,
    is_further: bool,
) -> Vec<Range<usize>> {
    let word_count = utterance.words.len();
    if !utterance.matches(Rule::Loss) {
        return Vec::new();
    }
    let is_expected = is_further
        || matches!(context.topic, Topic::Loss | Topic::LossAgain)
        || (context.claims.is_empty() && context.losses.is_empty())
        || (!context.losses.is_empty() && utterance.matches(Rule::LeadingNo));
    let causes = find_causes(utterance, 0..word_count);
    if !is_expected {
        // Further words complete a description that has no loss yet.
        let is_known = |description: &&str, is_open: bool| {
            let known = Utterance::parse(utterance.language, description);
            let known_causes = find_causes(&known, 0..known.words.len());
            causes
                & if known_causes == 0 {
                    DAMAGE_CAUSES
                } else {
                    known_causes
                }
                != 0
                || (is_open && !known.matches(Rule::Loss))
        };
        if causes == 0
            || context.claims.iter().any(|claim| is_known(claim, false))
            || context.losses.iter().any(|loss| is_known(loss, true))
        {
            return Vec::new();
        }
    }
    let (mut losses, mut start) = (Vec::new(), 0);
    if causes.count_ones() > 1 {
        for loss in utterance.iter_matches(Rule::Loss).skip(1) {
            let index = find_clause_start(utterance, loss.start).max(start);
            let (earlier, later) = (
                find_causes(utterance, 0..index),
                find_causes(utterance, index..loss.end),
            );
            if earlier != 0
                && later != 0
                && earlier & later == 0
                && utterance.matches_in(Rule::Loss, start..index)
            {
                losses.push(std::mem::replace(&mut start, index)..index);
            }
        }
    }
    losses.push(start..word_count);
    losses
}

/// Adds the claim that a request names by its position or by words of its description.
fn add_claim_reference(intents: &mut Vec<Intent>, context: &Context, utterance: &Utterance) {
    let claim_count = context.claims.len();
    if claim_count < 2 {
        return;
    }
    let has_request = context.topic == Topic::Payout
        || (intents.iter()).any(|intent| {
            use Intent::{ClaimNumber, Cover, Objection, Payout, Refusal, Status, Timing};
            matches!(
                intent,
                Status | ClaimNumber | Timing | Cover | Payout | Refusal | Objection(_)
            )
        });
    let is_follow_up = !has_request && utterance.matches(Rule::FollowUp);
    if !has_request && !is_follow_up && !utterance.matches(Rule::ClaimMention) {
        return;
    }
    let previous_index = (context.claim_index.unwrap_or(0) + claim_count - 1) % claim_count;
    let positions = [
        (Rule::FirstClaim, 0),
        (Rule::SecondClaim, 1),
        (Rule::ThirdClaim, 2),
        (Rule::LastClaim, claim_count - 1),
        (Rule::OtherClaim, previous_index),
    ];
    let position = positions
        .into_iter()
        .find(|(rule, _)| utterance.matches(*rule));
    let index = position.map(|(_, index)| index).or_else(|| {
        let is_function_word = utterance.mark_matches(&[Rule::FunctionWord]);
        let causes = find_causes(utterance, 0..utterance.words.len());
        let scores = Vec::from_iter(context.claims.iter().map(|description| {
            let claim = Utterance::parse(utterance.language, description);
            let shared_words = std::iter::zip(&utterance.words, &is_function_word).filter(
                |(word, is_function_word)| !**is_function_word && claim.words.contains(word),
            );
            shared_words.count() as u32
                + (causes & find_causes(&claim, 0..claim.words.len())).count_ones()
        }));
        let best_score = *scores.iter().max()?;
        let is_unique = scores.iter().filter(|score| **score == best_score).count() == 1;
        scores
            .iter()
            .position(|score| is_unique && *score == best_score)
    });
    if let Some(index) = index {
        intents.push(Intent::ClaimReference(index));
        intents.extend(is_follow_up.then_some(Intent::Status));
    }
}
