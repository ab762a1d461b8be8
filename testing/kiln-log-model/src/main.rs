//! Checks a model exhaustively: `kiln-log-model MAX_TERM MAX_RESTART_COUNT` for one call, or
//! `kiln-log-model restarts|handover MAX_FAULT_COUNT` for a disposable group.

use std::fmt::Debug;
use std::hash::Hash;

use kiln_log_model::{GroupModel, LogModel};
use stateright::{Checker, Model};

const USAGE: &str = "expected MAX_TERM (1 to 3) and MAX_RESTART_COUNT (0 to 7), or `restarts` or `handover` and MAX_FAULT_COUNT (0 to 2)";

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [first, second] = &arguments[..] else {
        return Err(USAGE.into());
    };
    match (first.as_str(), second.parse()?) {
        ("restarts" | "handover", max_fault_count @ 0..=2) => check_model(GroupModel {
            max_fault_count,
            has_handover: first == "handover",
            defect: None,
        }),
        ("1" | "2" | "3", max_restart_count @ 0..=7) => check_model(LogModel {
            max_term: first.parse()?,
            max_restart_count,
            defect: None,
        }),
        _ => Err(USAGE.into()),
    }
}

fn check_model<M>(model: M) -> Result<(), Box<dyn std::error::Error>>
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq + Send + Sync,
{
    let checker = model
        .checker()
        .threads(std::thread::available_parallelism()?.get())
        // The queue of a breadth-first search exceeds 32 GB with two restarts.
        .spawn_dfs()
        .report(&mut stateright::report::WriteReporter::new(
            &mut std::io::stderr(),
        ))
        .join();
    checker.assert_properties();
    println!("{} states, no violation", checker.unique_state_count());
    Ok(())
}
