//! Tests a claims system against the rules of `docs/openapi/claims.yaml`.
//!
//! The checks open three claims and pay two of them, so the system must be a test system.

use std::time::Duration;

use kiln_agent::ToolOutcome;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::ClaimsClient;
use crate::api::{
    Claim, ClaimQuery, FieldUpdate, NewClaim, Note, NoteKind, Offer, Operation, Payment, Policy,
    PolicyQuery, PolicyStatus, Report, Request, Response,
};
use crate::tools::RESPONSE_TIMEOUT;
use crate::validation::{parse_body, parse_response, validate_body};

const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// Long enough to deliver a request on an open connection, and shorter than a typical payout.
const DISCONNECT_DELAY: Duration = Duration::from_millis(50);
/// The claims of earlier runs that a run skips at most.
const MAX_EXISTING_CLAIMS: usize = 300;
/// A number that is reserved for fiction, so it has opened no claim.
const OTHER_CALLER_NUMBER: &str = "+447700900999";

/// What the test system must contain.
#[derive(Debug, Clone)]
pub struct Fixture {
    /// A policy on which every claim gets an offer, its holder's number, and perhaps its security code.
    pub holder: PolicyQuery,
    /// An unpaid offer that a later one has replaced.
    pub superseded_offer: Option<Offer>,
    /// A value for the field of each `[[claims.question]]`. Without questions, the system needs no fields.
    pub fields: serde_json::Map<String, Value>,
}

/// The result of one check.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CheckResult {
    /// The rule that was checked.
    pub rule: &'static str,
    /// How the system broke the rule.
    pub failure: Option<String>,
}

/// Runs every check for which `fixture` has the data.
pub async fn run_checks(client: &ClaimsClient, fixture: &Fixture) -> Vec<CheckResult> {
    let mut checker = Checker {
        client,
        holder: &fixture.holder,
        claim_ids: Vec::new(),
    };
    let mut results = vec![
        (
            "the holder's policy is verified",
            checker.check_policy().await,
        ),
        (
            "a key that is reused with another body gets 422",
            checker.check_key_conflict().await,
        ),
        (
            "a redial finds the same claim and offer, which accept a note and a notification",
            checker.check_claim().await,
        ),
        (
            "the number that opened a claim gets it in a policy lookup, with its account's last digits",
            checker
                .check_listed_claim(&fixture.holder.caller_number, None)
                .await,
        ),
        (
            "another number, a withheld number and a wrong security code get no claim",
            checker.check_hidden_claims().await,
        ),
        (
            "a report is stored on any policy, can be repeated, and opens no claim",
            checker.check_report().await,
        ),
        (
            "concurrent and repeated payouts with one key pay once",
            checker.check_concurrent_payouts().await,
        ),
        (
            "a payout whose client disconnects pays once",
            checker.check_disconnected_payout().await,
        ),
        (
            "an unknown offer is rejected with its offer_id",
            checker
                .check_rejection(&Offer {
                    offer_id: draw_key(),
                    amount: 1,
                })
                .await,
        ),
    ];
    if let Some(code) = &fixture.holder.security_code {
        results.push((
            "the security code verifies another number",
            checker
                .check_listed_claim(OTHER_CALLER_NUMBER, Some(code))
                .await,
        ));
    }
    if !fixture.fields.is_empty() {
        results.push((
            "fields and unanswered ones are stored for a claim and for a report, and can be repeated",
            checker.check_fields(&fixture.fields).await,
        ));
    }
    if let Some(offer) = &fixture.superseded_offer {
        results.push((
            "a superseded offer is rejected with its offer_id",
            checker.check_rejection(offer).await,
        ));
    }
    results
        .into_iter()
        .map(|(rule, result)| CheckResult {
            rule,
            failure: result.err(),
        })
        .collect()
}

struct Checker<'a> {
    client: &'a ClaimsClient,
    holder: &'a PolicyQuery,
    /// The holder's claims so far.
    claim_ids: Vec<String>,
}

impl Checker<'_> {
    async fn check_policy(&self) -> Result<(), String> {
        let policy = self.fetch_policy(&self.holder.caller_number, None).await?;
        require(
            matches!(policy.status, PolicyStatus::Verified(_)),
            format!("the status is {:?}", policy.status),
        )
    }

    async fn fetch_policy(
        &self,
        caller_number: &str,
        code: Option<&str>,
    ) -> Result<Policy, String> {
        let query = PolicyQuery {
            policy_number: self.holder.policy_number.clone(),
            caller_number: caller_number.into(),
            security_code: code.map(String::from),
        };
        self.fetch_result(&build_request(Operation::LookUpPolicy, &query))
            .await
    }

    /// Requires that the lookup lists the newest claim first.
    async fn check_listed_claim(
        &self,
        caller_number: &str,
        code: Option<&str>,
    ) -> Result<(), String> {
        let policy = self.fetch_policy(caller_number, code).await?;
        require(
            policy.is_code_accepted == code.is_some(),
            format!("`is_code_accepted` is {}", policy.is_code_accepted),
        )?;
        let claim = (policy.claims.first())
            .filter(|claim| Some(&claim.claim_id) == self.claim_ids.last())
            .ok_or("`claims` does not start with the newest claim")?;
        require(
            claim.account_last_digits.is_some(),
            "the claim has no `account_last_digits`".into(),
        )
    }

    async fn check_hidden_claims(&self) -> Result<(), String> {
        let is_zero = self.holder.security_code.as_deref() == Some("000000");
        let wrong_code = if is_zero { "000001" } else { "000000" };
        for (caller_number, code) in [
            (OTHER_CALLER_NUMBER, None),
            ("anonymous", None),
            (OTHER_CALLER_NUMBER, Some(wrong_code)),
        ] {
            let policy = self.fetch_policy(caller_number, code).await?;
            require(
                policy.claims.is_empty() && !policy.is_code_accepted,
                format!("caller_number {caller_number:?} with security_code {code:?} is verified"),
            )?;
        }
        Ok(())
    }

    async fn check_key_conflict(&self) -> Result<(), String> {
        let mut request = self.build_note_request(None, "first");
        self.fetch_result::<Value>(&request).await?;
        request.body = self.build_note_request(None, "second").body;
        let status = self.fetch_response(&request).await?.status;
        require(status == 422, format!("the status is {status}"))
    }

    async fn check_claim(&mut self) -> Result<(), String> {
        let (claim, offer, mut request) = self.open_new_claim().await?;
        request.idempotency_key = draw_key();
        let found: Claim = self.fetch_result(&request).await?;
        let expected = Claim {
            is_existing: true,
            ..claim
        };
        require(
            found == expected,
            format!("expected {expected:?}, found {found:?}"),
        )?;
        require(
            !found.description.is_empty(),
            "the claim has no `description`".into(),
        )?;
        self.fetch_result::<Value>(&self.build_note_request(Some(found.claim_id), "a detail"))
            .await?;
        self.fetch_result::<Value>(&build_request(Operation::NotifyCaller, &offer))
            .await
            .map(drop)
    }

    async fn check_report(&self) -> Result<(), String> {
        let caller_number = &self.holder.caller_number;
        let expected = self.fetch_policy(caller_number, None).await?.claims;
        for policy_number in [&*self.holder.policy_number, "0000000000"] {
            let report = Report {
                policy_number: policy_number.into(),
                caller_number: caller_number.clone(),
                description: "conformance test: a fence blew down".into(),
            };
            let request = build_request(Operation::FileReport, &report);
            let first: Value = self
                .fetch_response(&request)
                .await
                .map(|response| parse_body(&response.body))?;
            self.fetch_result::<Value>(&request).await?;
            let repeated = parse_body(&self.fetch_response(&request).await?.body);
            require(
                first == repeated,
                format!("a repeated report got {repeated} after {first}"),
            )?;
        }
        let found = self.fetch_policy(caller_number, None).await?.claims;
        require(
            found == expected,
            format!("expected the claims {expected:?}, found {found:?}"),
        )
    }

    async fn check_fields(&self, values: &serde_json::Map<String, Value>) -> Result<(), String> {
        let claim_id = self.claim_ids.last().ok_or("no claim was opened")?;
        let nulls = values
            .keys()
            .map(|name| (name.clone(), Value::Null))
            .collect();
        for (claim_id, fields) in [
            (Some(claim_id), &nulls),
            (Some(claim_id), values),
            (None, values),
        ] {
            let update = FieldUpdate {
                policy_number: self.holder.policy_number.clone(),
                caller_number: self.holder.caller_number.clone(),
                claim_id: claim_id.cloned(),
                fields: fields.clone(),
            };
            let request = build_request(Operation::SetFields, &update);
            self.fetch_result::<Value>(&request).await?;
            self.fetch_result::<Value>(&request).await?;
        }
        Ok(())
    }

    async fn check_concurrent_payouts(&mut self) -> Result<(), String> {
        let (claim, offer, _) = self.open_new_claim().await?;
        let request = build_payout_request(&offer);
        let (first, second) =
            tokio::try_join!(self.fetch_result(&request), self.fetch_result(&request))?;
        self.require_one_payment(claim, &[first, second, self.fetch_result(&request).await?])
            .await
    }

    async fn check_disconnected_payout(&mut self) -> Result<(), String> {
        let (claim, offer, _) = self.open_new_claim().await?;
        let request = build_payout_request(&offer);
        drop(self.client.send_request(&request, DISCONNECT_DELAY).await);
        let payments = [
            self.fetch_result(&request).await?,
            self.fetch_result(&request).await?,
        ];
        self.require_one_payment(claim, &payments).await
    }

    async fn check_rejection(&self, offer: &Offer) -> Result<(), String> {
        let request = build_payout_request(offer);
        let response = self.fetch_response(&request).await?;
        let is_rejected = matches!(
            parse_response(&request, &response),
            ToolOutcome::Rejected(_)
        );
        require(
            is_rejected,
            format!("the response is {} {}", response.status, response.body),
        )
    }

    async fn require_one_payment(&self, claim: Claim, payments: &[Payment]) -> Result<(), String> {
        let query = ClaimQuery {
            claim_id: claim.claim_id,
        };
        let Claim {
            payment: first_payment,
            ..
        } = self
            .fetch_result(&build_request(Operation::LookUpClaim, &query))
            .await?;
        require(
            payments
                .iter()
                .all(|payment| Some(payment) == first_payment.as_ref()),
            format!("the claim has {first_payment:?}, and the responses have {payments:?}"),
        )
    }

    async fn open_new_claim(&mut self) -> Result<(Claim, Offer, Request), String> {
        while self.claim_ids.len() <= MAX_EXISTING_CLAIMS {
            let new_claim = NewClaim {
                policy_number: self.holder.policy_number.clone(),
                caller_number: self.holder.caller_number.clone(),
                description: "conformance test: a pipe burst".into(),
                distinct_from: self.claim_ids.clone(),
            };
            let request = build_request(Operation::OpenClaim, &new_claim);
            let claim: Claim = self.fetch_result(&request).await?;
            self.claim_ids.push(claim.claim_id.clone());
            if !claim.is_existing {
                let offer = claim.offer.clone().ok_or("the new claim has no offer")?;
                return Ok((claim, offer, request));
            }
        }
        Err(format!(
            "the policy has over {MAX_EXISTING_CLAIMS} claims; use another"
        ))
    }

    fn build_note_request(&self, claim_id: Option<String>, text: &str) -> Request {
        let PolicyQuery {
            policy_number,
            caller_number,
            ..
        } = self.holder.clone();
        let text = format!("conformance test: {text}");
        build_request(
            Operation::AddNote,
            &Note {
                policy_number,
                caller_number,
                claim_id,
                kind: NoteKind::Detail,
                text,
            },
        )
    }

    /// Returns the validated body of a successful response.
    async fn fetch_result<T: DeserializeOwned>(&self, request: &Request) -> Result<T, String> {
        let Response { status, body } = self.fetch_response(request).await?;
        let result = match status {
            200 | 201 => validate_body(request, &parse_body(&body)),
            _ => Err("expected status 200"),
        };
        let result = result.map_err(|defect| {
            format!(
                "{} answered {status} {body}: {defect}",
                request.operation.path()
            )
        })?;
        serde_json::from_str(&result).map_err(|error| error.to_string())
    }

    /// Sends `request` until the response is not a temporary one.
    async fn fetch_response(&self, request: &Request) -> Result<Response, String> {
        let deadline = Instant::now() + RESPONSE_TIMEOUT;
        loop {
            let response = self
                .client
                .send_request(request, RESPONSE_TIMEOUT)
                .await
                .map_err(|error| error.to_string())?;
            if !matches!(response.status, 202 | 409 | 429 | 503) || Instant::now() >= deadline {
                return Ok(response);
            }
            sleep(RETRY_INTERVAL).await;
        }
    }
}

fn require(condition: bool, failure: String) -> Result<(), String> {
    condition.then_some(()).ok_or(failure)
}

fn draw_key() -> String {
    format!("{:032x}", rand::random::<u128>())
}

fn build_request(operation: Operation, body: &impl Serialize) -> Request {
    Request {
        operation,
        idempotency_key: draw_key(),
        call_id: draw_key(),
        body: json!(body).to_string(),
    }
}

fn build_payout_request(offer: &Offer) -> Request {
    Request {
        idempotency_key: offer.offer_id.clone(),
        ..build_request(Operation::PayOffer, offer)
    }
}
