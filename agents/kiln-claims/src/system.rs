//! The stand-in claims system without I/O: idempotency keys, the concurrency limit, injected
//! faults and the business rules. The HTTP server and the simulator both drive it.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::api::{
    Claim, ClaimQuery, Cover, FieldUpdate, LedgerEntry, LedgerEvent, NewClaim, Note, Offer,
    Operation, Payment, PaymentReference, Policy, PolicyQuery, PolicyStatus, Report, Request,
    Response, is_number_presented,
};

const FIRST_PAYMENT_REFERENCE: u64 = 100_001;
/// A policy lookup lists the newest ones. The callers of a workload may share a policy.
const MAX_LISTED_CLAIMS: usize = 8;
const CLAIM_ID_PREFIX: &str = "claim-";
const OFFER_ID_PREFIX: &str = "offer-";

/// The latencies, error rates and concurrency limit of the stand-in claims system.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Behavior {
    /// `[p50, p99]` of every operation except a payout.
    pub lookup_latency_ms: [f64; 2],
    /// `[p50, p99]` of a payout.
    pub payout_latency_ms: [f64; 2],
    /// Probability that a request gets a retryable error and has no effect.
    pub error_probability: f64,
    /// Probability that a request is applied but never answered.
    pub lost_response_probability: f64,
    /// Concurrent requests; the excess gets status 429 at once.
    pub max_in_flight: usize,
    /// Seeds the latency and fault draws.
    pub seed: u64,
}

impl Default for Behavior {
    fn default() -> Self {
        Self {
            lookup_latency_ms: [400.0, 4000.0],
            payout_latency_ms: [900.0, 5000.0],
            error_probability: 0.0,
            lost_response_probability: 0.0,
            max_in_flight: 100,
            seed: 0,
        }
    }
}

/// A [`Behavior`] value that is out of range.
#[derive(Debug, thiserror::Error)]
#[error("{key}: expected {expected}")]
pub struct BehaviorError {
    key: &'static str,
    expected: &'static str,
}

impl Behavior {
    /// Checks every value's range.
    pub fn validate(&self) -> Result<(), BehaviorError> {
        let require = |is_valid: bool, key, expected| {
            is_valid
                .then_some(())
                .ok_or(BehaviorError { key, expected })
        };
        for (key, [p50, p99]) in [
            ("lookup_latency_ms", self.lookup_latency_ms),
            ("payout_latency_ms", self.payout_latency_ms),
        ] {
            let is_valid = 0.0 <= p50 && p50 <= p99 && p99 <= 3_600_000.0;
            require(is_valid, key, "[p50, p99] with 0 <= p50 <= p99 <= 3600000")?;
        }
        for (key, probability) in [
            ("error_probability", self.error_probability),
            ("lost_response_probability", self.lost_response_probability),
        ] {
            require(
                (0.0..=1.0).contains(&probability),
                key,
                "a probability from 0 to 1",
            )?;
        }
        require(self.max_in_flight > 0, "max_in_flight", "at least 1")
    }
}

/// What the driver does after [`ClaimsSystem::start_request`].
#[derive(Debug)]
pub enum Admission {
    /// Send the response once the ledger entry is durable.
    Answered(Response),
    /// Call [`ClaimsSystem::finish_request`] after this latency, even if the client disconnects.
    Running(Duration),
}

#[derive(Debug)]
struct KeyState {
    request_hash: u64,
    /// `None` while the request is running.
    response: Option<Response>,
}

#[derive(Debug)]
struct StoredClaim {
    caller_number: String,
    claim: Claim,
    /// Superseded offers that are still paid, as a faulty system would.
    payable_offers: Vec<Offer>,
}

/// The claims system's state. The driver appends each returned [`LedgerEntry`] to its ledger in
/// order, and sends a response only when that entry is durable.
#[derive(Debug)]
pub struct ClaimsSystem {
    behavior: Behavior,
    rng: SmallRng,
    added_latency: Duration,
    in_flight_count: usize,
    payment_count: u64,
    keys: FxHashMap<String, KeyState>,
    claims: FxHashMap<String, StoredClaim>,
    claim_ids_by_policy: FxHashMap<String, Vec<String>>,
    /// The keys are those of [`format_owner`].
    claim_ids_by_owner: FxHashMap<String, Vec<String>>,
}

impl ClaimsSystem {
    /// Creates an empty system.
    pub fn new(behavior: Behavior) -> Result<Self, BehaviorError> {
        behavior.validate()?;
        Ok(Self {
            rng: SmallRng::seed_from_u64(behavior.seed),
            behavior,
            added_latency: Duration::ZERO,
            in_flight_count: 0,
            payment_count: 0,
            keys: FxHashMap::default(),
            claims: FxHashMap::default(),
            claim_ids_by_policy: FxHashMap::default(),
            claim_ids_by_owner: FxHashMap::default(),
        })
    }

    /// Adds `latency` to every request that starts from now on.
    pub fn set_added_latency(&mut self, latency: Duration) {
        self.added_latency = latency;
    }

    /// Replaces the offer of `claim_id` with one of `amount` under a new id, until a restart. With
    /// `keeps_old_offer`, the superseded offer can still be paid, against the API's rules.
    pub fn revise_offer(&mut self, claim_id: &str, amount: u64, keeps_old_offer: bool) {
        if let Some(stored) = self.claims.get_mut(claim_id)
            && let Some(offer) = &mut stored.claim.offer
        {
            stored
                .payable_offers
                .extend(keeps_old_offer.then(|| offer.clone()));
            *offer = Offer {
                offer_id: format!("{}.{amount}", offer.offer_id),
                amount,
            };
        }
    }

    /// Applies the effect of `entry`. After a restart, call it for each durable entry in order.
    pub fn apply_entry(&mut self, entry: &LedgerEntry) {
        let LedgerEvent::Applied(response) = &entry.event else {
            return;
        };
        let state = KeyState {
            request_hash: hash_request(&entry.request),
            response: Some(response.clone()),
        };
        self.keys
            .insert(entry.request.idempotency_key.clone(), state);
        if let Some(payment) = entry.parse_payment() {
            self.payment_count += 1;
            if let Some(stored) = self.claims.get_mut(&derive_claim_id(&payment.offer_id)) {
                stored.claim.payment.get_or_insert(payment);
            }
        } else if entry.request.operation == Operation::OpenClaim
            && let Ok(claim) = serde_json::from_str::<Claim>(&response.body)
            && !self.claims.contains_key(&claim.claim_id)
        {
            let owner = format_owner(&claim.policy_number, &entry.caller_number);
            for claim_ids in [
                (self.claim_ids_by_policy).entry(claim.policy_number.clone()),
                self.claim_ids_by_owner.entry(owner),
            ] {
                claim_ids.or_default().push(claim.claim_id.clone());
            }
            let stored = StoredClaim {
                caller_number: entry.caller_number.clone(),
                // An older ledger's claims lack the account.
                claim: Claim {
                    account_last_digits: Some(derive_account_digits(&claim.policy_number)),
                    ..claim
                },
                payable_offers: Vec::new(),
            };
            self.claims.insert(stored.claim.claim_id.clone(), stored);
        }
    }

    /// Handles the arrival of `request`.
    pub fn start_request(&mut self, request: &Request) -> (LedgerEntry, Admission) {
        let request_hash = hash_request(request);
        let reject = |status, message| {
            (
                LedgerEvent::Rejected(status),
                Admission::Answered(build_error(status, message)),
            )
        };
        let (event, admission) = match self.keys.get(&request.idempotency_key) {
            _ if request.idempotency_key.is_empty() => {
                reject(400, "the Idempotency-Key header is missing")
            }
            Some(state) if state.request_hash != request_hash => {
                reject(422, "the Idempotency-Key was used with a different request")
            }
            Some(KeyState {
                response: Some(response),
                ..
            }) => (LedgerEvent::Replayed, Admission::Answered(response.clone())),
            Some(_) => reject(409, "a request with this Idempotency-Key is running"),
            None if self.in_flight_count >= self.behavior.max_in_flight => {
                reject(429, "max_in_flight requests are running")
            }
            None => {
                self.in_flight_count += 1;
                self.keys.insert(
                    request.idempotency_key.clone(),
                    KeyState {
                        request_hash,
                        response: None,
                    },
                );
                (
                    LedgerEvent::Started,
                    Admission::Running(self.draw_latency(request.operation)),
                )
            }
        };
        (self.build_entry(request.clone(), event), admission)
    }

    /// Executes a request that [`Self::start_request`] admitted. The response is `None` if it is lost.
    pub fn finish_request(&mut self, request: Request) -> (LedgerEntry, Option<Response>) {
        self.in_flight_count -= 1;
        if self.rng.random_bool(self.behavior.error_probability) {
            self.keys.remove(&request.idempotency_key);
            let response = build_error(503, "temporary failure; the request had no effect");
            return (
                self.build_entry(request, LedgerEvent::Rejected(503)),
                Some(response),
            );
        }
        let response = self
            .compute_response(&request)
            .unwrap_or_else(|error| build_error(400, &format!("invalid request body: {error}")));
        let entry = self.build_entry(request, LedgerEvent::Applied(response.clone()));
        self.apply_entry(&entry);
        let is_lost = self
            .rng
            .random_bool(self.behavior.lost_response_probability);
        (entry, (!is_lost).then_some(response))
    }

    fn draw_latency(&mut self, operation: Operation) -> Duration {
        const P99_Z_SCORE: f64 = 2.326_347_874;
        let [p50, p99] = match operation {
            Operation::PayOffer => self.behavior.payout_latency_ms,
            _ => self.behavior.lookup_latency_ms,
        };
        if p50 == 0.0 {
            return self.added_latency;
        }
        let z_score: f64 = self.rng.sample(StandardNormal);
        let latency_ms = (p50 * (p99 / p50).powf(z_score / P99_Z_SCORE)).min(2.0 * p99);
        Duration::from_secs_f64(latency_ms / 1000.0) + self.added_latency
    }

    fn compute_response(&self, request: &Request) -> serde_json::Result<Response> {
        let body = match request.operation {
            Operation::LookUpPolicy => {
                let query: PolicyQuery = serde_json::from_str(&request.body)?;
                let status = look_up_policy(&query.policy_number);
                let is_code_accepted = matches!(status, PolicyStatus::Verified(_))
                    && query.security_code == Some(derive_security_code(&query.policy_number));
                let is_presented = is_number_presented(&query.caller_number);
                let claim_ids = match is_code_accepted {
                    true => self.claim_ids_by_policy.get(&query.policy_number),
                    false => (self.claim_ids_by_owner)
                        .get(&format_owner(&query.policy_number, &query.caller_number))
                        .filter(|_| is_presented),
                };
                let claims = (claim_ids.into_iter().flatten().rev())
                    .take(MAX_LISTED_CLAIMS)
                    .map(|claim_id| self.claims[claim_id].claim.clone());
                serde_json::to_string(&Policy {
                    claims: claims.collect(),
                    is_code_accepted,
                    policy_number: query.policy_number,
                    status,
                })?
            }
            Operation::OpenClaim => {
                let new_claim: NewClaim = serde_json::from_str(&request.body)?;
                let PolicyStatus::Verified(cover) = look_up_policy(&new_claim.policy_number) else {
                    return Ok(build_error(
                        404,
                        "the caller holds no policy with this policy_number",
                    ));
                };
                let claim = derive_claim(new_claim, cover);
                serde_json::to_string(&match self.claims.get(&claim.claim_id) {
                    Some(stored) => Claim {
                        is_existing: true,
                        ..stored.claim.clone()
                    },
                    None => claim,
                })?
            }
            Operation::LookUpClaim => {
                let query: ClaimQuery = serde_json::from_str(&request.body)?;
                match self.claims.get(&query.claim_id) {
                    Some(stored) => serde_json::to_string(&stored.claim)?,
                    None => return Ok(build_error(404, "no claim has this claim_id")),
                }
            }
            // There is deliberately no check for an earlier payment: a second key pays again.
            Operation::PayOffer => {
                let offer: Offer = serde_json::from_str(&request.body)?;
                let stored = self.claims.get(&derive_claim_id(&offer.offer_id));
                if !stored.is_some_and(|stored| {
                    stored.claim.offer.as_ref() == Some(&offer)
                        || stored.payable_offers.contains(&offer)
                }) {
                    let error = "no current offer has this offer_id and amount";
                    let body = serde_json::json!({ "error": error, "offer_id": offer.offer_id });
                    return Ok(Response {
                        status: 404,
                        body: body.to_string(),
                    });
                }
                let reference =
                    PaymentReference::Number(FIRST_PAYMENT_REFERENCE + self.payment_count);
                serde_json::to_string(&Payment {
                    offer_id: offer.offer_id,
                    amount: offer.amount,
                    reference,
                })?
            }
            // The ledger is the only store of fields, reports, notes and notifications.
            Operation::SetFields => {
                serde_json::from_str::<FieldUpdate>(&request.body).map(|_| "{}".into())?
            }
            Operation::FileReport => {
                serde_json::from_str::<Report>(&request.body).map(|_| "{}".into())?
            }
            Operation::AddNote => {
                serde_json::from_str::<Note>(&request.body).map(|_| "{}".into())?
            }
            Operation::NotifyCaller => {
                serde_json::from_str::<Offer>(&request.body).map(|_| "{}".into())?
            }
        };
        Ok(Response { status: 200, body })
    }

    fn build_entry(&self, request: Request, event: LedgerEvent) -> LedgerEntry {
        let caller_number = self.find_caller_number(&request.body).unwrap_or_default();
        LedgerEntry {
            request,
            caller_number,
            event,
        }
    }

    fn find_caller_number(&self, body: &str) -> Option<String> {
        #[derive(Deserialize)]
        struct Identifiers {
            caller_number: Option<String>,
            claim_id: Option<String>,
            offer_id: Option<String>,
        }
        let Identifiers {
            caller_number,
            claim_id,
            offer_id,
        } = serde_json::from_str(body).ok()?;
        caller_number.or_else(|| {
            let claim_id = claim_id.or_else(|| offer_id.as_deref().map(derive_claim_id))?;
            Some(self.claims.get(&claim_id)?.caller_number.clone())
        })
    }
}

/// Every ten-digit policy exists and is the caller's, except those with the prefixes 00 and 99.
fn look_up_policy(policy_number: &str) -> PolicyStatus {
    let is_well_formed =
        policy_number.len() == 10 && policy_number.bytes().all(|byte| byte.is_ascii_digit());
    if !is_well_formed || policy_number.starts_with("00") {
        return PolicyStatus::Unknown;
    }
    if policy_number.starts_with("99") {
        return PolicyStatus::NotHolder;
    }
    let hash = xxh3_64(policy_number.as_bytes());
    PolicyStatus::Verified(Cover {
        cover_limit: 10_000 * (2 + hash % 7),
        excess: 50 * (2 + hash % 5),
    })
}

/// Returns the stand-in's security code of a policy: its last six digits, reversed.
pub fn derive_security_code(policy_number: &str) -> String {
    policy_number.chars().rev().take(6).collect()
}

/// Returns the last digits of the stand-in's account of a policy: its first three digits, reversed.
pub fn derive_account_digits(policy_number: &str) -> String {
    (policy_number.get(..3).unwrap_or("000").chars().rev()).collect()
}

fn format_owner(policy_number: &str, caller_number: &str) -> String {
    format!("{policy_number}/{caller_number}")
}

/// Returns the first claim in the caller's sequence on the policy that `new_claim` does not exclude.
fn derive_claim(new_claim: NewClaim, cover: Cover) -> Claim {
    let owner = format_owner(&new_claim.policy_number, &new_claim.caller_number);
    let (claim_id, hash) = (0..)
        .map(|loss_index| xxh3_64_with_seed(owner.as_bytes(), loss_index))
        .map(|hash| (format!("{CLAIM_ID_PREFIX}{hash:016x}"), hash))
        .find(|(claim_id, _)| !new_claim.distinct_from.contains(claim_id))
        .expect("distinct_from is finite");
    Claim {
        claim_id,
        claim_number: Some((10_000_000 + hash % 90_000_000).to_string()),
        offer: Some(Offer {
            offer_id: format!("{OFFER_ID_PREFIX}{hash:016x}"),
            amount: 100 * (5 + hash % 90),
        }),
        account_last_digits: Some(derive_account_digits(&new_claim.policy_number)),
        policy_number: new_claim.policy_number,
        description: new_claim.description,
        cover,
        ..Claim::default()
    }
}

fn derive_claim_id(offer_id: &str) -> String {
    let first_offer_id = offer_id
        .split_once('.')
        .map_or(offer_id, |(first, _)| first);
    first_offer_id.replacen(OFFER_ID_PREFIX, CLAIM_ID_PREFIX, 1)
}

fn hash_request(request: &Request) -> u64 {
    xxh3_64_with_seed(request.body.as_bytes(), request.operation as u64)
}

pub(crate) fn build_error(status: u16, message: &str) -> Response {
    Response {
        status,
        body: serde_json::json!({ "error": message }).to_string(),
    }
}
