//! Model checks of the media paths. `input` and `ownership` run the production code of `kiln-media`.
//!
//! Usage: `kiln-media-model [DEPTH]`, where `DEPTH` limits the executions of `ownership`. The others are exhaustive.

mod input;
mod log;
mod ownership;
mod signalling;

use std::fmt::Debug;
use std::hash::Hash;
use std::process::ExitCode;

use stateright::{Checker, Expectation, HasDiscoveries, Model};

/// Checks `model` up to `depth` steps. Without an `expected_violation`, every safety property must hold
/// and every coverage property must be reached. Returns whether the result is as expected.
fn check_model<M>(
    name: &str,
    model: M,
    depth: usize,
    expected_violation: Option<&'static str>,
) -> bool
where
    M: Model<
            State: Clone + Debug + Hash + PartialEq + Send + Sync,
            Action: Clone + Debug + PartialEq + Send + Sync,
        > + Send
        + Sync
        + 'static,
{
    let properties = model.properties();
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
    let checker = (model.checker().threads(thread_count.min(4)))
        .target_max_depth(depth)
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_bfs()
        .join();
    println!("{name}: {} states", checker.unique_state_count());
    let mut is_expected = true;
    for property in properties {
        let trace = checker
            .discovery(property.name)
            .map(|path| path.into_actions());
        let needs_trace = match property.expectation {
            Expectation::Always => expected_violation == Some(property.name),
            _ if expected_violation.is_some() => continue,
            _ => true,
        };
        if trace.is_some() != needs_trace || expected_violation == Some(property.name) {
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
    let Ok(depth) = std::env::args().nth(1).map_or(Ok(8), |text| text.parse()) else {
        eprintln!("usage: kiln-media-model [DEPTH]");
        return ExitCode::from(2);
    };
    let is_expected =
        input::check_variants() & ownership::check_variants(depth) & signalling::check_variants();
    ExitCode::from(u8::from(!is_expected))
}
