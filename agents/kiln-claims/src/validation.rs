//! Validates the claims system's responses. The agent reads only bodies that passed here.

use std::collections::BTreeMap;

use kiln_agent::ToolOutcome;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use crate::api::{
    Claim, ClaimQuery, ClaimStatus, Currency, NewClaim, Offer, Operation, Payment, Policy,
    PolicyQuery, Request, Response,
};

const MAX_REFERENCE_DIGITS: usize = 255;

/// Why a body is invalid. It never quotes the body, which may hold personal data.
type Defect = &'static str;

/// Converts the claims system's `response` to `request` into the attempt's outcome.
pub fn parse_response(request: &Request, response: &Response) -> ToolOutcome {
    let body = parse_body(&response.body);
    let is_payout = request.operation == Operation::PayOffer;
    let defect = match response.status {
        200 | 201 if is_payout && body["status"] == "pending" => return ToolOutcome::Retry,
        // A body that is not JSON comes from a proxy, or is truncated.
        200 | 201 if body.is_null() => return ToolOutcome::Retry,
        200 | 201 => match validate_body(request, &body) {
            Ok(result) => return ToolOutcome::Succeeded(result),
            Err(defect) => defect,
        },
        // Only the claims system can name the offer. A proxy's error says nothing about an earlier attempt.
        400 | 402 | 404 | 410
            if body["error"].is_string() && is_rejection_definite(request, &body) =>
        {
            return ToolOutcome::Rejected(response.body.clone());
        }
        // A proxy has no route during a deployment.
        404 if !body["error"].is_string() => return ToolOutcome::Retry,
        401 | 403 | 407..=409 | 421 | 423 | 425 | 429 => return ToolOutcome::Retry,
        400..500 => "the request was refused",
        _ => return ToolOutcome::Retry,
    };
    let (operation, call_id) = (request.operation.tool_name(), &request.call_id);
    tracing::warn!(
        operation,
        call_id,
        status = response.status,
        defect,
        "invalid claims response"
    );
    match request.operation.is_lookup() {
        true => build_lookup_failure(defect),
        false => ToolOutcome::NeedsOperator,
    }
}

pub(crate) fn build_lookup_failure(error: &str) -> ToolOutcome {
    ToolOutcome::Rejected(json!({ "error": error }).to_string())
}

/// Returns null if `text` is not JSON.
pub(crate) fn parse_body(text: &str) -> Value {
    let mut body = serde_json::from_str(text).unwrap_or_default();
    restore_references(&mut body, text);
    body
}

/// Replaces each `reference` in `value` that the parser may have rounded with its digits in `text`.
fn restore_references(value: &mut Value, text: &str) -> Option<()> {
    if !value["reference"].is_f64() && !value["payment"]["reference"].is_f64() {
        return None;
    }
    let fields: BTreeMap<String, &RawValue> = serde_json::from_str(text).ok()?;
    if value["payment"].is_object() {
        return restore_references(&mut value["payment"], fields.get("payment")?.get());
    }
    let literal = fields.get("reference")?.get();
    let digits = match literal.split_once('.') {
        _ if literal.contains(['e', 'E']) => value["reference"].as_f64()?.to_string(),
        Some((whole, fraction)) if fraction.trim_matches('0').is_empty() => whole.into(),
        _ => literal.into(),
    };
    value["reference"] = digits.parse::<u64>().map_or(digits.into(), Value::from);
    Some(())
}

fn is_rejection_definite(request: &Request, body: &Value) -> bool {
    match request.operation {
        Operation::PayOffer => {
            parse_request::<Offer>(request).is_ok_and(|offer| body["offer_id"] == offer.offer_id)
        }
        // The caller has been promised these, so an operator must deliver them.
        Operation::AddNote
        | Operation::NotifyCaller
        | Operation::FileReport
        | Operation::SetFields => false,
        Operation::LookUpPolicy | Operation::OpenClaim | Operation::LookUpClaim => true,
    }
}

/// Checks the body of a successful response against `request`, and returns its canonical form.
pub(crate) fn validate_body(request: &Request, body: &Value) -> Result<String, Defect> {
    require(body.is_object(), "the body is not a JSON object")?;
    require(
        body["error"].is_null(),
        "a successful response has an `error`",
    )?;
    let mut body = body.clone();
    normalize_integers(&mut body);
    let result = match request.operation {
        Operation::LookUpPolicy => {
            let claims = body
                .as_object_mut()
                .and_then(|fields| fields.remove("claims"));
            let claims: Option<Vec<Value>> = parse_value(&claims.unwrap_or_default())?;
            let (query, mut policy): (PolicyQuery, Policy) =
                (parse_request(request)?, parse_value(&body)?);
            for claim in claims.iter().flatten() {
                let claim = validate_claim(claim)?;
                require_same_policy(&claim.policy_number, &query.policy_number)?;
                policy.claims.push(claim);
            }
            require_same_policy(&policy.policy_number, &query.policy_number)?;
            serde_json::to_string(&Policy {
                policy_number: query.policy_number,
                ..policy
            })
        }
        Operation::OpenClaim => {
            let (new_claim, claim): (NewClaim, _) =
                (parse_request(request)?, validate_claim(&body)?);
            require_same_policy(&claim.policy_number, &new_claim.policy_number)?;
            require(
                !new_claim.distinct_from.contains(&claim.claim_id),
                "`claim_id` is in `distinct_from`",
            )?;
            serde_json::to_string(&Claim {
                policy_number: new_claim.policy_number,
                ..claim
            })
        }
        Operation::LookUpClaim => {
            let (query, claim): (ClaimQuery, _) = (parse_request(request)?, validate_claim(&body)?);
            require(
                claim.claim_id == query.claim_id,
                "`claim_id` differs from the request's",
            )?;
            serde_json::to_string(&claim)
        }
        Operation::PayOffer => {
            let (offer, payment): (Offer, _) = (parse_request(request)?, validate_payment(&body)?);
            let is_same_offer =
                payment.offer_id == offer.offer_id && payment.amount == offer.amount;
            require(
                is_same_offer,
                "`offer_id` or `amount` differs from the request's",
            )?;
            serde_json::to_string(&payment)
        }
        Operation::AddNote
        | Operation::NotifyCaller
        | Operation::FileReport
        | Operation::SetFields => Ok("{}".into()),
    };
    Ok(result.expect("the API's types have string keys"))
}

/// Converts whole numbers such as `2400.0`, which JSON Schema counts as integers, if `f64` holds them exactly.
fn normalize_integers(value: &mut Value) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(normalize_integers),
        Value::Object(fields) => fields.values_mut().for_each(normalize_integers),
        _ => {
            let exact_range = 0.0..(1_u64 << f64::MANTISSA_DIGITS) as f64;
            if let Some(number) = value
                .as_f64()
                .filter(|number| number.fract() == 0.0 && exact_range.contains(number))
            {
                *value = (number as u64).into();
            }
        }
    }
}

fn validate_claim(body: &Value) -> Result<Claim, Defect> {
    let mut claim: Claim = parse_value(body)?;
    require(
        (1..=255).contains(&claim.claim_id.len()) && !claim.claim_id.contains(char::is_control),
        "`claim_id` is not a valid key",
    )?;
    require(
        (claim.account_last_digits.as_ref()).is_none_or(|digits| {
            (2..=4).contains(&digits.len()) && digits.bytes().all(|byte| byte.is_ascii_digit())
        }),
        "`account_last_digits` is not two to four digits",
    )?;
    // Without a number that can be read out, the caller hears the id.
    (claim.claim_number).take_if(|number| {
        number.len() > MAX_REFERENCE_DIGITS || !number.contains(char::is_alphanumeric)
    });
    claim.is_payment_pending = body["payment"]["status"] == "pending";
    if claim.is_payment_pending {
        claim.payment = None;
    } else if claim.payment.is_some() {
        validate_payment(&body["payment"])?;
    }
    for field in ["cover", "offer", "payment"] {
        if let Some(currency) = parse_value::<Option<Currency>>(&body[field]["currency"])? {
            require(
                *claim.currency.get_or_insert(currency) == currency,
                "the claim has two currencies",
            )?;
        }
    }
    claim
        .offer
        .take_if(|offer| offer.amount == 0 || claim.status != ClaimStatus::Accepted);
    match &claim.offer {
        Some(offer) => require(
            is_valid_key(&offer.offer_id),
            "`offer_id` is not a valid key",
        )?,
        // Without a status, only an offer or a payment shows that the claim was accepted.
        None if body["status"].is_null() && body["payment"].is_null() => {
            claim.status = ClaimStatus::UnderReview
        }
        None => {}
    }
    Ok(claim)
}

fn validate_payment(body: &Value) -> Result<Payment, Defect> {
    require(
        body["status"].is_null() || body["status"] == "paid",
        "the payment's `status` is not \"paid\"",
    )?;
    let is_number = |text: &str| {
        (1..=MAX_REFERENCE_DIGITS).contains(&text.len())
            && text.bytes().all(|byte| byte.is_ascii_digit())
    };
    require(
        body["reference"].as_str().is_none_or(is_number),
        "`reference` is not a whole number",
    )?;
    parse_value(body)
}

/// Separators, letters and leading zeros may differ.
fn require_same_policy(returned: &str, requested: &str) -> Result<(), Defect> {
    let digits: String = returned
        .matches(|character: char| character.is_ascii_digit())
        .collect();
    require(
        digits.trim_start_matches('0') == requested.trim_start_matches('0'),
        "`policy_number` differs from the request's",
    )
}

fn is_valid_key(id: &str) -> bool {
    (1..=255).contains(&id.len())
        && !id.contains(|character: char| {
            character.is_control() || !character.is_ascii() || character == '"'
        })
}

fn require(condition: bool, defect: Defect) -> Result<(), Defect> {
    condition.then_some(()).ok_or(defect)
}

fn parse_request<T: DeserializeOwned>(request: &Request) -> Result<T, Defect> {
    serde_json::from_str(&request.body).map_err(|_| "the request does not match its schema")
}

fn parse_value<T: DeserializeOwned>(value: &Value) -> Result<T, Defect> {
    T::deserialize(value).map_err(|_| "the body does not match its schema")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_exchange(
        operation: Operation,
        arguments: Value,
        status: u16,
        body: Value,
    ) -> ToolOutcome {
        let request = Request {
            operation,
            idempotency_key: "key".into(),
            call_id: String::new(),
            body: arguments.to_string(),
        };
        parse_response(
            &request,
            &Response {
                status,
                body: body.to_string(),
            },
        )
    }

    fn merge_fields(mut base: Value, fields: Value) -> Value {
        base.as_object_mut()
            .unwrap()
            .extend(fields.as_object().unwrap().clone());
        base
    }

    #[test]
    fn whole_floats_and_any_claim_id_are_valid() {
        for (amount, is_valid) in [(2400.0, true), (2400.5, false), (1e19, false)] {
            let claim = json!({
                "claim_id": "schäden/7", "policy_number": "1", "cover": {"cover_limit": 1e4, "excess": 50.0},
                "offer": {"offer_id": "o-1", "amount": amount},
                "payment": {"offer_id": "o-1", "amount": amount, "reference": 7.0},
            });
            let outcome = parse_exchange(
                Operation::LookUpClaim,
                json!({"claim_id": "schäden/7"}),
                200,
                claim,
            );
            assert_eq!(
                matches!(outcome, ToolOutcome::Succeeded(_)),
                is_valid,
                "{amount}"
            );
        }
    }

    #[test]
    fn reference_beyond_64_bits_keeps_its_digits() {
        for (literal, expected) in [
            ("2e19", "20000000000000000000"),
            ("123456789012345678901234567", "123456789012345678901234567"),
            ("9007199254740993.0", "9007199254740993"),
        ] {
            let payment = format!(r#"{{"offer_id":"o","amount":5,"reference":{literal}}}"#);
            let claim = format!(
                r#"{{"claim_id":"c","policy_number":"1","cover":{{"cover_limit":1,"excess":1}},"payment":{payment}}}"#
            );
            for (operation, body) in [
                (Operation::PayOffer, payment),
                (Operation::LookUpClaim, claim),
            ] {
                let request = Request {
                    operation,
                    idempotency_key: "key".into(),
                    call_id: String::new(),
                    body: json!({"offer_id": "o", "amount": 5, "claim_id": "c"}).to_string(),
                };
                let outcome = parse_response(&request, &Response { status: 200, body });
                assert!(
                    matches!(&outcome, ToolOutcome::Succeeded(result) if result.contains(expected)),
                    "{outcome:?}"
                );
            }
        }
    }

    #[test]
    fn payout_has_a_definite_outcome_only_with_proof() {
        let offer = json!({"offer_id": "o-1", "amount": 2400});
        let parse_payout =
            |status, body| parse_exchange(Operation::PayOffer, offer.clone(), status, body);
        let build_payment =
            |fields| merge_fields(merge_fields(offer.clone(), json!({"reference": 7})), fields);
        assert!(matches!(
            parse_payout(200, build_payment(json!({}))),
            ToolOutcome::Succeeded(_)
        ));
        assert!(matches!(
            parse_payout(404, json!({"error": "superseded", "offer_id": "o-1"})),
            ToolOutcome::Rejected(_)
        ));
        for (status, body, expected) in [
            (
                201,
                build_payment(json!({"status": "pending"})),
                ToolOutcome::Retry,
            ),
            (202, build_payment(json!({})), ToolOutcome::Retry),
            (504, json!({"error": "timeout"}), ToolOutcome::Retry),
            (404, json!({"message": "no route"}), ToolOutcome::Retry),
            (
                200,
                build_payment(json!({"status": "failed"})),
                ToolOutcome::NeedsOperator,
            ),
            (
                200,
                build_payment(json!({"amount": 1800})),
                ToolOutcome::NeedsOperator,
            ),
            (
                200,
                json!({"error": "insufficient funds"}),
                ToolOutcome::NeedsOperator,
            ),
            (
                404,
                json!({"error": "not found"}),
                ToolOutcome::NeedsOperator,
            ),
            (
                400,
                json!({"error": "bad gateway"}),
                ToolOutcome::NeedsOperator,
            ),
            (400, json!("bad request"), ToolOutcome::NeedsOperator),
            (402, json!({}), ToolOutcome::NeedsOperator),
        ] {
            assert_eq!(
                parse_payout(status, body.clone()),
                expected,
                "{status} {body}"
            );
        }
    }

    #[test]
    fn reformatted_policy_number_is_restored_and_another_is_refused() {
        let look_up_policy = |returned| {
            let query = json!({"policy_number": "4821930775", "caller_number": "1"});
            parse_exchange(
                Operation::LookUpPolicy,
                query,
                200,
                json!({"policy_number": returned, "status": "unknown"}),
            )
        };
        assert!(
            matches!(look_up_policy("KM 482-193-0775"), ToolOutcome::Succeeded(body) if body.contains("4821930775"))
        );
        assert!(matches!(
            look_up_policy("4821930776"),
            ToolOutcome::Rejected(_)
        ));
    }

    #[test]
    fn claim_keeps_only_a_payable_offer_in_a_known_currency() {
        let look_up_claim = |fields| {
            let base = json!({"claim_id": "c", "policy_number": "1", "cover": {"cover_limit": 1, "excess": 1}});
            validate_claim(&merge_fields(base, fields))
        };
        let claim = look_up_claim(json!({"offer": {"offer_id": "o", "amount": 0}})).unwrap();
        assert_eq!(
            (claim.status, claim.offer),
            (ClaimStatus::UnderReview, None)
        );
        let claim =
            look_up_claim(json!({"status": "declined", "offer": {"offer_id": "o", "amount": 5}}))
                .unwrap();
        assert_eq!((claim.status, claim.offer), (ClaimStatus::Declined, None));
        let build_offer =
            |currency| json!({"offer": {"offer_id": "o", "amount": 5, "currency": currency}});
        assert_eq!(
            look_up_claim(build_offer("EUR")).unwrap().get_currency(),
            Currency::Eur
        );
        assert!(look_up_claim(build_offer("JPY")).is_err());
    }
}
