//! `kiln claims-conformance`: tests an insurer's claims system.

use std::process::ExitCode;

use anyhow::Result;
use kiln_claims::ClaimsClient;
use kiln_claims::api::{Offer, PolicyQuery};
use kiln_claims::conformance::{Fixture, run_checks};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The base URL of a TEST system: the checks open three claims and pay two
    #[arg(long, value_name = "URL")]
    test_system: String,
    /// The bearer token
    #[arg(long, env = "KILN_CLAIMS_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// A policy on which every new claim gets an offer
    #[arg(long, value_name = "NUMBER")]
    policy_number: String,
    /// The phone number of its holder
    #[arg(long, value_name = "NUMBER")]
    caller_number: String,
    /// The policy's security code
    #[arg(long, value_name = "DIGITS")]
    security_code: Option<String>,
    /// An unpaid offer that a later one has replaced
    #[arg(long, value_name = "ID=AMOUNT", value_parser = parse_offer)]
    superseded_offer: Option<Offer>,
    /// An answer to one of your `[[claims.question]]` tables, such as is_habitable=false; repeatable
    #[arg(long = "field", value_name = "NAME=VALUE", value_parser = parse_field)]
    fields: Vec<(String, serde_json::Value)>,
}

/// A value that is not JSON is a string.
fn parse_field(text: &str) -> Result<(String, serde_json::Value), &'static str> {
    let (name, value) = text.split_once('=').ok_or("expected NAME=VALUE")?;
    Ok((
        name.into(),
        serde_json::from_str(value).unwrap_or(value.into()),
    ))
}

fn parse_offer(text: &str) -> Result<Offer, &'static str> {
    text.rsplit_once('=')
        .and_then(|(id, amount)| {
            Some(Offer {
                offer_id: id.into(),
                amount: amount.parse().ok()?,
            })
        })
        .ok_or("expected ID=AMOUNT")
}

pub(crate) fn run(arguments: Arguments) -> Result<ExitCode> {
    let Arguments {
        test_system,
        token,
        policy_number,
        caller_number,
        security_code,
        superseded_offer,
        fields,
    } = arguments;
    let client = ClaimsClient::new(&test_system, token)?;
    let fixture = Fixture {
        holder: PolicyQuery {
            policy_number,
            caller_number,
            security_code,
        },
        superseded_offer,
        fields: fields.into_iter().collect(),
    };
    let results = tokio::runtime::Runtime::new()?.block_on(run_checks(&client, &fixture));
    for result in &results {
        match &result.failure {
            None => println!("passed   {}", result.rule),
            Some(failure) => println!("FAILED   {}: {failure}", result.rule),
        }
    }
    if fixture.holder.security_code.is_none() {
        println!("skipped  the security code verifies another number: needs --security-code");
    }
    if fixture.superseded_offer.is_none() {
        println!("skipped  a superseded offer is rejected: needs --superseded-offer");
    }
    if fixture.fields.is_empty() {
        println!("skipped  fields are stored: needs --field");
    }
    Ok(ExitCode::from(u8::from(
        results.iter().any(|result| result.failure.is_some()),
    )))
}
