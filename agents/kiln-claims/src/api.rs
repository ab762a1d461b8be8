//! The claims system's HTTP interface. `docs/openapi/claims.yaml` describes the same messages.

pub use kiln_agent::spoken::Currency;
use serde::{Deserialize, Serialize};

/// The header that carries a request's idempotency key.
pub const IDEMPOTENCY_KEY_HEADER: &str = "idempotency-key";
/// The header that names the call behind a request. It is not part of the idempotent payload.
pub const CALL_ID_HEADER: &str = "kiln-call-id";

/// An operation of the claims system. Each is one tool of the agent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    /// [`PolicyQuery`] to [`Policy`].
    LookUpPolicy,
    /// [`NewClaim`] to [`Claim`].
    OpenClaim,
    /// [`ClaimQuery`] to [`Claim`].
    LookUpClaim,
    /// [`Offer`] to [`Payment`].
    PayOffer,
    /// [`Note`] to any object.
    AddNote,
    /// [`Offer`] to any object. Tells the caller that the offer's payout awaits an operator.
    NotifyCaller,
    /// [`Report`] to any object.
    FileReport,
    /// [`FieldUpdate`] to any object.
    SetFields,
}

impl Operation {
    /// Every operation.
    pub const ALL: [Self; 8] = [
        Self::LookUpPolicy,
        Self::OpenClaim,
        Self::LookUpClaim,
        Self::PayOffer,
        Self::AddNote,
        Self::NotifyCaller,
        Self::FileReport,
        Self::SetFields,
    ];

    /// Returns whether the operation changes nothing, so that it can fail without an unknown outcome.
    pub const fn is_lookup(self) -> bool {
        matches!(self, Self::LookUpPolicy | Self::LookUpClaim)
    }

    /// The name of the tool that performs the operation.
    pub const fn tool_name(self) -> &'static str {
        match self {
            Self::LookUpPolicy => "look_up_policy",
            Self::OpenClaim => "open_claim",
            Self::LookUpClaim => "look_up_claim",
            Self::PayOffer => "pay_offer",
            Self::AddNote => "add_note",
            Self::NotifyCaller => "notify_caller",
            Self::FileReport => "file_report",
            Self::SetFields => "set_fields",
        }
    }

    /// Returns the operation that the tool `name` performs.
    pub fn from_tool_name(name: &str) -> Option<Self> {
        Self::ALL
            .into_iter()
            .find(|operation| operation.tool_name() == name)
    }

    /// The URL path. Reads are `POST` requests too, which keeps policy numbers out of access logs.
    pub const fn path(self) -> &'static str {
        match self {
            Self::LookUpPolicy => "/v1/policies/lookup",
            Self::OpenClaim => "/v1/claims",
            Self::LookUpClaim => "/v1/claims/lookup",
            Self::PayOffer => "/v1/payouts",
            Self::AddNote => "/v1/notes",
            Self::NotifyCaller => "/v1/notifications",
            Self::FileReport => "/v1/reports",
            Self::SetFields => "/v1/fields",
        }
    }
}

/// Identifies a policy and the caller who asks about it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PolicyQuery {
    /// Ten digits.
    pub policy_number: String,
    /// The caller's phone number.
    pub caller_number: String,
    /// The six digits that the caller gave as a second factor.
    #[serde(default, skip_serializing_if = "is_default")]
    pub security_code: Option<String>,
}

/// The result of a policy lookup.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    /// The number that was looked up.
    pub policy_number: String,
    /// Whether the caller may claim on it.
    #[serde(flatten)]
    pub status: PolicyStatus,
    /// The claims for which the caller is verified, newest first: those that the caller's number
    /// opened, or all of them with an accepted security code.
    #[serde(default, skip_serializing_if = "is_default")]
    pub claims: Vec<Claim>,
    /// The query had the policy's security code.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_code_accepted: bool,
}

/// Whether a caller may claim on a policy.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum PolicyStatus {
    /// The policy exists and the caller's number is registered on it.
    Verified(Cover),
    /// The policy exists but the caller's number is not registered on it.
    NotHolder,
    /// No policy has that number.
    Unknown,
}

/// The terms of a policy.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cover {
    /// The cover limit, in the claim's currency.
    pub cover_limit: u64,
    /// The excess, in the claim's currency.
    pub excess: u64,
}

/// Opens a claim, or finds the one that this caller already has on the policy.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewClaim {
    /// Ten digits.
    pub policy_number: String,
    /// The caller's phone number.
    pub caller_number: String,
    /// The loss in the caller's words.
    pub description: String,
    /// The claims from which the caller has said that this loss differs. None of them is returned.
    #[serde(default, skip_serializing_if = "is_default")]
    pub distinct_from: Vec<String>,
}

/// A loss that the caller reported while the claims system did not answer, or whose confirmation the
/// call's end interrupted. A handler checks it, and it opens no claim.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// Ten digits. The policy may not exist, or may be someone else's.
    pub policy_number: String,
    /// The caller's phone number.
    pub caller_number: String,
    /// The loss in the caller's words. It may already have a claim.
    pub description: String,
}

/// The caller's answers to the insurer's own questions. Each replaces any earlier value of its field.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FieldUpdate {
    /// Ten digits.
    pub policy_number: String,
    /// The caller's phone number.
    pub caller_number: String,
    /// The claim. Without it, the fields are about the call's [`Report`].
    #[serde(default, skip_serializing_if = "is_default")]
    pub claim_id: Option<String>,
    /// A boolean, a number, a string, or null if the caller gave no answer.
    pub fields: serde_json::Map<String, serde_json::Value>,
}

/// Something that the caller said, for the claim's handler.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    /// The policy. The text says so if the caller has not confirmed it.
    pub policy_number: String,
    /// The caller's phone number.
    pub caller_number: String,
    /// The claim, if the call has one.
    #[serde(default, skip_serializing_if = "is_default")]
    pub claim_id: Option<String>,
    /// What the note is about.
    pub kind: NoteKind,
    /// The caller's words, without card and account numbers.
    pub text: String,
}

/// The subject of a [`Note`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NoteKind {
    /// The caller's turns, word for word.
    Detail,
    /// A number on which to call back. The text is its digits.
    ContactNumber,
    /// A complaint, or a dispute of the offer.
    Dispute,
    /// The bank details on the policy may be wrong.
    BankDetails,
    /// The caller is not the policyholder.
    ThirdParty,
    /// A request that the agent cannot serve, such as withdrawing the claim.
    Request,
}

/// Identifies a claim.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimQuery {
    /// [`Claim::claim_id`].
    pub claim_id: String,
}

/// A claim's current state.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// The claim's identifier, which is the business key of its payout.
    pub claim_id: String,
    /// What the agent reads to a caller who asks for the claim's number, if not `claim_id`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub claim_number: Option<String>,
    /// The policy that the claim is on.
    pub policy_number: String,
    /// The insurer's decision.
    #[serde(default, skip_serializing_if = "is_default")]
    pub status: ClaimStatus,
    /// The description with which the claim was opened.
    #[serde(default, skip_serializing_if = "is_default")]
    pub description: String,
    /// In a response to [`NewClaim`]: an earlier request opened this claim.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_existing: bool,
    /// The currency of every amount; pounds if absent.
    #[serde(default, skip_serializing_if = "is_default")]
    pub currency: Option<Currency>,
    /// The policy's current terms.
    pub cover: Cover,
    /// The last two to four digits of the account into which an offer is paid.
    #[serde(default, skip_serializing_if = "is_default")]
    pub account_last_digits: Option<String>,
    /// The current settlement offer, which keeps its id across calls.
    pub offer: Option<Offer>,
    /// The first payment of any of the claim's offers.
    pub payment: Option<Payment>,
    /// The response's payment has the status `pending`, so `payment` is `None`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_payment_pending: bool,
}

impl Claim {
    /// Returns the currency of the claim's amounts.
    pub fn get_currency(&self) -> Currency {
        self.currency.unwrap_or(Currency::Gbp)
    }
}

/// The insurer's decision about a claim.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClaimStatus {
    /// The claim will be paid.
    #[default]
    Accepted,
    /// There is no decision yet.
    UnderReview,
    /// The claim will not be paid.
    Declined,
}

/// A settlement offer. It is also the whole body of the request that pays it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// The offer's identifier, which is the idempotency key of its payout.
    pub offer_id: String,
    /// The amount in whole units of the claim's currency.
    pub amount: u64,
}

/// A completed payout.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payment {
    /// The offer that was paid.
    pub offer_id: String,
    /// The offer's amount.
    pub amount: u64,
    /// The reference that the agent reads to the caller.
    pub reference: PaymentReference,
}

/// A whole number of any length.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum PaymentReference {
    /// It fits in 64 bits.
    Number(u64),
    /// The decimal digits of one that a JSON parser would round.
    Digits(String),
}

impl std::fmt::Display for PaymentReference {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Self::Number(number) => number.fmt(formatter),
            Self::Digits(digits) => digits.fmt(formatter),
        }
    }
}

impl PartialEq<PaymentReference> for u64 {
    fn eq(&self, other: &PaymentReference) -> bool {
        *other == PaymentReference::Number(*self)
    }
}

/// Returns false for a withheld number, such as "anonymous", which verifies nobody.
pub(crate) fn is_number_presented(caller_number: &str) -> bool {
    caller_number.contains(|character: char| matches!(character, '1'..='9'))
}

pub(crate) fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// One request as the claims system received it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// The operation that the URL path names.
    pub operation: Operation,
    /// The value of [`IDEMPOTENCY_KEY_HEADER`].
    pub idempotency_key: String,
    /// The value of [`CALL_ID_HEADER`], or empty.
    pub call_id: String,
    /// The JSON body, byte for byte.
    pub body: String,
}

/// An HTTP response.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Response {
    /// The HTTP status code.
    pub status: u16,
    /// The JSON body.
    pub body: String,
}

/// One line of the ledger.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerEntry {
    /// The request.
    pub request: Request,
    /// The caller whose policy or claim the request names, or empty if it names none.
    pub caller_number: String,
    /// What the claims system did.
    pub event: LedgerEvent,
}

impl LedgerEntry {
    /// Returns the payment if this entry moved money.
    pub fn parse_payment(&self) -> Option<Payment> {
        match (&self.event, self.request.operation) {
            (LedgerEvent::Applied(response), Operation::PayOffer) if response.status == 200 => {
                serde_json::from_str(&response.body).ok()
            }
            _ => None,
        }
    }
}

/// What the claims system did with a request.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LedgerEvent {
    /// Execution started. A second entry records its end, unless the server crashes first.
    Started,
    /// The request was executed, and the response is stored under its idempotency key.
    Applied(Response),
    /// The stored response was returned.
    Replayed,
    /// The request had no effect, and was answered with this HTTP status code.
    Rejected(u16),
}

/// The body of `POST /v1/ledger/search?offset=N`. An entry matches if either list contains its value.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LedgerFilter {
    /// Values of [`Request::call_id`].
    pub call_ids: Vec<String>,
    /// Values of [`LedgerEntry::caller_number`].
    pub caller_numbers: Vec<String>,
}

/// The response of `GET /v1/ledger?offset=N` and of a search.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerPage {
    /// Durable entries in order. Empty at the end of the ledger.
    pub entries: Vec<LedgerEntry>,
    /// The `offset` of the next page.
    pub next_offset: u64,
}

/// The body of `PUT /faults/latency`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LatencyFault {
    /// Milliseconds added to each request's execution. Zero ends the fault.
    pub added_latency_ms: u32,
}
