//! What the agent remembers about a call. It is sent with every attempt, so defaults are omitted.

use std::collections::BTreeMap;
use std::mem::discriminant;

use serde::{Deserialize, Serialize};

use super::dictations::Dictations;
use super::questionnaire::Questionnaire;
use crate::api::{Claim, Cover, NoteKind, Operation, is_default};
use crate::language::loss::quote_loss;
use crate::language::{Language, Text};

/// Bounds the state, whatever the caller or the interpreter does.
const MAX_REQUEST_COUNT: usize = 12;
const MAX_DESCRIPTION_BYTES: usize = 240;

/// The dialogue state.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct State {
    pub(super) phase: Phase,
    /// What the caller has asked for and not received, most urgent first.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) requests: Vec<Request>,
    /// The number that was last looked up.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) policy_number: String,
    /// Present if the caller may claim on `policy_number`.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) cover: Option<Cover>,
    /// The claims system did not answer, so a loss on `policy_number` becomes a report.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) is_policy_unchecked: bool,
    /// The caller confirmed all of `policy_number`, and has said no digits since.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) is_policy_confirmed: bool,
    #[serde(skip_serializing_if = "is_default")]
    pub(super) dictations: Dictations,
    #[serde(skip_serializing_if = "is_default")]
    pub(super) partial_number: Option<(NumberKind, String)>,
    /// The claims for which the claims system has verified the caller, oldest first. None is removed.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) claims: Vec<KnownClaim>,
    /// The index in `claims` of the one under discussion.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) claim_index: Option<usize>,
    /// The description of the claim that is being opened, or of the reports so far.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) submitted_description: String,
    /// The descriptions that have been filed as reports, by policy number.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) reported_losses: BTreeMap<String, String>,
    /// The statements since the caller's last turn, which she may not have heard.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) notices: Vec<Notice>,
    /// The turns that no note has yet.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) transcript: String,
    #[serde(skip_serializing_if = "is_default")]
    pub(super) interruption: Option<Interruption>,
    /// The caller's identity or bank details are in doubt, so only a person may pay.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) is_payout_blocked: bool,
    #[serde(skip_serializing_if = "is_default")]
    pub(super) counts: Counts,
    #[serde(skip_serializing_if = "is_default")]
    pub(super) scope: Scope,
    /// The turn that asked for the transfer that the last reply announces.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) transfer_turn: String,
    /// Present while a transfer is queued or announced.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) transfer: Option<Transfer>,
    #[serde(skip_serializing_if = "is_default")]
    pub(super) questionnaire: Option<Questionnaire>,
    /// The tag of the language that the caller has asked for.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) language: String,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Transfer {
    /// Starts the summary for the desk.
    pub reason: String,
    pub desk: Option<String>,
}

/// How far the caller's turns may concern a payout that another phone approved on her policy.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Scope {
    /// She has said only numbers and courtesies.
    #[default]
    Numbers,
    /// Her words count as an objection unless she has a claim of her own.
    FreeSpeech,
    /// She has objected, asked for a person or spoken of an approval, other than in known words at an offer of her own.
    Objection,
}

/// What the dialogue waits for.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Phase {
    #[default]
    PolicyNumber,
    SecurityCode,
    Loss,
    /// Any request.
    Idle,
    /// The answer to one of the insurer's own questions.
    Question,
    /// A yes or a no.
    Confirmation(Confirmation),
    /// The end of the announcement that follows a yes. Until then the caller can qualify it.
    Hold(Confirmation),
    /// The result of an action. For [`Operation::PayOffer`], the platform holds the conversation.
    Result(Operation),
}

/// A closed question about the first of [`State::requests`]. The numbers index [`State::claims`].
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Confirmation {
    Claim,
    Payout(usize),
    Cancellation(usize),
    Contact,
}

impl Confirmation {
    /// Returns `None` for a payout, which the platform announces and holds after its offer.
    pub fn get_announcement(self) -> Option<Text> {
        match self {
            Self::Claim => Some(Text::ClaimAnnouncement),
            Self::Payout(_) => None,
            Self::Cancellation(_) => Some(Text::CancellationAnnouncement),
            Self::Contact => Some(Text::ContactAnnouncement),
        }
    }
}

/// Something to do for the caller.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Request {
    /// Look up this number.
    Policy(String),
    Note(NoteKind, String),
    /// Ask for the security code, unless a claim is known.
    Verification,
    /// Ask about each claim that may have an approval, except these.
    Cancellation(Vec<usize>),
    /// Ask the insurer's own questions.
    Questions,
    /// Confirm and open a claim with this description.
    Claim(String),
    Cover,
    /// Ask what happened. The text is a description that the caller rejected, perhaps for its policy number.
    Loss(String),
    /// Confirm and store this phone number.
    Contact(String),
    Status,
    ClaimNumber,
    /// Offer a claim other than these.
    Payout(Vec<usize>),
    /// Ask for the turn that the line lost.
    Repetition,
    Transfer,
    HangUp,
}

impl Request {
    pub fn needs_lookup(&self) -> bool {
        matches!(
            self,
            Self::Verification | Self::Cover | Self::Status | Self::ClaimNumber | Self::Payout(_)
        )
    }

    fn get_rank(&self) -> u8 {
        match self {
            Self::Policy(_) => 0,
            Self::Note(..) => 1,
            Self::Verification => 2,
            Self::Cancellation(_) => 3,
            Self::Questions => 4,
            Self::Claim(_) => 5,
            Self::Cover => 6,
            Self::Loss(_) => 7,
            Self::Contact(_) => 8,
            Self::Status => 9,
            Self::ClaimNumber => 10,
            Self::Payout(_) => 11,
            Self::Repetition => 12,
            Self::Transfer => 13,
            Self::HangUp => 14,
        }
    }
}

/// Suspends the dialogue until the caller's next turn.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Interruption {
    Pause,
    Emergency,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum NumberKind {
    Policy,
    Contact,
    SecurityCode,
}

/// A statement that the caller must hear. One about a claim is rendered from the claim's present
/// state, so a repetition is never out of date.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Notice {
    Text(Text),
    /// The cover of this claim, or else of the policy.
    Cover(Option<usize>),
    Existence(usize),
    Status(usize),
    /// Whether the claim is paid.
    Outcome(usize),
    ClaimNumber(usize),
    /// [`Questionnaire::response`].
    Answer,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct KnownClaim {
    /// Its `description` is shortened, and `is_existing` says that an earlier call opened it.
    pub claim: Claim,
    /// The words by which the agent names it.
    pub quote: String,
    #[serde(default, skip_serializing_if = "is_default")]
    pub payout: Payout,
    /// The requests for consent and the cancellations that have no final result. A result does not
    /// name its claim, so at most one claim has any.
    #[serde(default, skip_serializing_if = "is_default")]
    pub open_action_count: u8,
}

/// This call's progress toward paying a claim. A completed payment is in [`Claim::payment`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Payout {
    #[default]
    Idle,
    /// The caller answered the offer with other words. Nothing was sent.
    Withdrawn,
    /// The platform has a request for consent, or its outcome is unknown.
    Unconfirmed,
    /// The caller's refusal is stored, or the platform is storing it.
    Refused,
    /// This call or another has sent the payout, and its outcome is unknown.
    Sent,
    /// The claims system refused the payment.
    Rejected,
}

impl KnownClaim {
    pub fn new(language: &Language, mut claim: Claim) -> Self {
        let quote = quote_loss(language, &claim.description);
        let description = std::mem::take(&mut claim.description);
        let mut known = Self {
            claim,
            quote,
            payout: Payout::Idle,
            open_action_count: 0,
        };
        known.extend_description(&description);
        if !known.claim.description.contains(&known.quote) {
            known.extend_description(&known.quote.clone());
        }
        known
    }

    /// Adds the start of `text` to the words by which the interpreter recognizes the claim.
    pub fn extend_description(&mut self, text: &str) {
        let description = &mut self.claim.description;
        if description.len() < MAX_DESCRIPTION_BYTES {
            let separator = if description.is_empty() { "" } else { " " };
            description.extend([
                separator,
                &text[..text.floor_char_boundary(MAX_DESCRIPTION_BYTES / 2)],
            ]);
        }
    }

    fn has_unpaid_offer(&self) -> bool {
        self.claim.offer.is_some() && self.claim.payment.is_none() && !self.claim.is_payment_pending
    }

    pub fn is_payable(&self) -> bool {
        self.has_unpaid_offer()
            && self.open_action_count == 0
            && matches!(
                self.payout,
                Payout::Idle | Payout::Withdrawn | Payout::Refused
            )
    }

    /// Returns whether an approval may stand that a refusal would void.
    pub fn is_cancellable(&self) -> bool {
        self.has_unpaid_offer()
            && match self.payout {
                Payout::Idle | Payout::Withdrawn => self.claim.is_existing,
                payout => payout == Payout::Unconfirmed,
            }
    }

    pub fn is_sent(&self) -> bool {
        self.claim.payment.is_some() || self.claim.is_payment_pending || self.payout == Payout::Sent
    }
}

/// The counters behind [`super::limits`].
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Counts {
    /// Consecutive turns that the agent could not use.
    #[serde(skip_serializing_if = "is_default")]
    pub failure: u8,
    /// Questions since the dialogue last advanced.
    #[serde(skip_serializing_if = "is_default")]
    pub question: u8,
    /// Likewise, those that followed a line fault or an interrupted reply.
    #[serde(skip_serializing_if = "is_default")]
    pub retry: u8,
    /// Consecutive turns with a line fault.
    #[serde(skip_serializing_if = "is_default")]
    pub line_fault: u8,
    /// Unclear answers to the pending confirmation.
    #[serde(skip_serializing_if = "is_default")]
    pub unclear_answer: u8,
    /// Consecutive details that repeat earlier ones word for word.
    #[serde(skip_serializing_if = "is_default")]
    pub repetition: u8,
    #[serde(skip_serializing_if = "is_default")]
    pub recording: u8,
    #[serde(skip_serializing_if = "is_default")]
    pub code_attempt: u8,
    /// Details that count toward the next list of the other requests.
    #[serde(skip_serializing_if = "is_default")]
    pub detail: u8,
    /// Limits that the call has reached.
    #[serde(skip_serializing_if = "is_default")]
    pub stall: u8,
}

impl State {
    pub(super) fn has_policy(&self) -> bool {
        self.cover.is_some() || self.is_policy_unchecked
    }

    pub(super) fn may_object(&self) -> bool {
        self.scope == Scope::Objection
            || (self.scope == Scope::FreeSpeech && !self.has_policy_claim())
    }

    pub(super) fn forget_policy(&mut self) {
        self.cover = None;
        (self.is_policy_unchecked, self.is_policy_confirmed) = (false, false);
    }

    pub(super) fn get_claim(&self) -> Option<&KnownClaim> {
        self.claim_index.map(|index| &self.claims[index])
    }

    /// Returns the claims on [`Self::policy_number`], with their indexes.
    pub(super) fn iter_policy_claims(&self) -> impl Iterator<Item = (usize, &KnownClaim)> {
        (self.claims.iter().enumerate())
            .filter(|(_, known)| known.claim.policy_number == self.policy_number)
    }

    pub(super) fn has_policy_claim(&self) -> bool {
        self.iter_policy_claims().next().is_some()
    }

    /// Returns the first claim that satisfies `predicate`: the current one, and then the newest.
    pub(super) fn find_claim_index(
        &self,
        excluded: &[usize],
        predicate: fn(&KnownClaim) -> bool,
    ) -> Option<usize> {
        (self
            .claim_index
            .into_iter()
            .chain((0..self.claims.len()).rev()))
        .find(|index| !excluded.contains(index) && predicate(&self.claims[*index]))
    }

    /// Queues `request`. It replaces one of its kind, except that there may be several claims and notes.
    pub(super) fn add_request(&mut self, request: Request) {
        let is_repeatable = matches!(request, Request::Claim(_) | Request::Note(..));
        if is_repeatable && self.requests.len() >= MAX_REQUEST_COUNT {
            return;
        }
        self.remove_requests(|other| {
            *other == request || (!is_repeatable && discriminant(other) == discriminant(&request))
        });
        let index = (self.requests).partition_point(|other| other.get_rank() <= request.get_rank());
        self.requests.insert(index, request);
    }

    /// Queues a transfer. One that is queued or announced keeps its reason, unless this one has a `desk`.
    pub(super) fn request_transfer(&mut self, reason: &str, desk: Option<String>) {
        if self.transfer.is_none() || desk.is_some() {
            self.transfer = Some(Transfer {
                reason: reason.into(),
                desk,
            });
        }
        self.add_request(Request::Transfer);
    }

    pub(super) fn remove_loss_question(&mut self) {
        self.remove_requests(|request| matches!(request, Request::Loss(_)));
    }

    /// Queues `request` unless one of its kind is waiting, which keeps its progress.
    pub(super) fn ensure_request(&mut self, request: Request) {
        if self
            .requests
            .iter()
            .all(|other| other.get_rank() != request.get_rank())
        {
            self.add_request(request);
        }
    }

    pub(super) fn remove_requests(&mut self, predicate: impl Fn(&Request) -> bool) {
        self.requests.retain(|request| !predicate(request));
    }

    /// Returns the descriptions that await their confirmation.
    pub(super) fn iter_losses(&self) -> impl Iterator<Item = &str> {
        self.requests.iter().filter_map(|request| match request {
            Request::Claim(description) => Some(description.as_str()),
            _ => None,
        })
    }
}
