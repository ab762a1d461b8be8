//! An exhaustive check of everything that can happen to one business key. It runs the production
//! rules of `kiln_consent::sequence`, and then shows that each simpler rule breaks a property.

mod model;
mod sequence;

use std::process::ExitCode;

use stateright::{Checker, Expectation, HasDiscoveries, Model};

use self::model::{Payout, Simplification};

/// Returns whether `expected_violation` is found or, without one, every safety property holds and
/// every coverage property is reached.
fn check_model(model: Payout, expected_violation: Option<&'static str>) -> bool {
    let last_discovery = expected_violation.map_or(HasDiscoveries::All, |name| {
        HasDiscoveries::AllOf([name].into())
    });
    let checker = model
        .checker()
        .finish_when(last_discovery)
        .spawn_bfs()
        .join();
    println!("{:?}: {} states", model.0, checker.unique_state_count());
    let mut is_expected = true;
    for property in model.properties() {
        let trace = (checker.discovery(property.name)).map(|path| path.into_actions());
        let needs_trace = match expected_violation {
            Some(name) if name != property.name => continue,
            Some(_) => true,
            None => property.expectation == Expectation::Sometimes,
        };
        if trace.is_some() != needs_trace || expected_violation.is_some() {
            println!("  {}: {trace:?}", property.name);
        }
        is_expected &= trace.is_some() == needs_trace;
    }
    if !is_expected {
        println!("  UNEXPECTED RESULT");
    }
    is_expected
}

fn main() -> ExitCode {
    use Simplification::*;
    let mut is_expected = check_model(Payout(None), None);
    for (simplification, violation) in [
        (CallSendsAfterHangUp, model::RESPECTS_OBJECTIONS),
        (CallNeverRetracts, model::KEY_IS_NOT_BLOCKED),
        (ExecutorIgnoresAnswer, model::RESPECTS_OBJECTIONS),
        (ExecutorChecksOnce, model::RESPECTS_OBJECTIONS),
        (ExecutorNeverRetracts, model::KEY_IS_NOT_BLOCKED),
        (AttemptsShareId, model::CANCELLED_IS_NOT_SENT),
        (ReleaseIsReusedWithoutResend, model::PAID_ONCE),
        (ResendIgnoresRefusals, model::CANCELLED_IS_NOT_SENT),
    ] {
        is_expected &= check_model(Payout(Some(simplification)), Some(violation));
    }
    ExitCode::from(u8::from(!is_expected))
}
