//! Model checks of the media paths. `input` and `ownership` run the production code of `kiln-media`,
//! and `fence` that of `kiln-client` and `kiln-call`.
//!
//! Usage: `kiln-media-model [DEPTH]`, where `DEPTH` limits the steps in an execution of `ownership`. `fence` takes two fewer, and at least 8. The others are exhaustive.

mod fence;
mod input;
mod log;
mod ownership;
mod search;
mod signalling;

use std::fmt::Debug;
use std::hash::Hash;
use std::process::ExitCode;

use stateright::{Expectation, Model};

/// Checks `model` up to `depth` steps. Without `expected_violations`, every safety property must hold
/// and every coverage property must be reached. Returns whether the result is as expected.
fn check_model<M>(
    name: &str,
    model: M,
    depth: usize,
    expected_violations: impl IntoIterator<Item = &'static str>,
) -> bool
where
    M: Model<State: Clone + Hash + Sync, Action: Clone + Debug + Send + Sync> + Sync,
{
    let expected_violations: Vec<_> = expected_violations.into_iter().collect();
    let properties = model.properties();
    let result = search::search_model(&model, depth);
    println!("{name}: {} states", result.state_count);
    let mut is_expected = true;
    for property in properties {
        let trace = result.traces.get(property.name);
        let needs_trace = match property.expectation {
            Expectation::Always => expected_violations.contains(&property.name),
            _ if !expected_violations.is_empty() => continue,
            _ => true,
        };
        if trace.is_some() != needs_trace || expected_violations.contains(&property.name) {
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
    let Ok(depth) = std::env::args()
        .nth(1)
        .map_or(Ok(8_usize), |text| text.parse())
    else {
        eprintln!("usage: kiln-media-model [DEPTH]");
        return ExitCode::from(2);
    };
    let is_expected = input::check_variants()
        & fence::check_variants(depth.max(10) - 2)
        & ownership::check_variants(depth)
        & signalling::check_variants();
    ExitCode::from(u8::from(!is_expected))
}
