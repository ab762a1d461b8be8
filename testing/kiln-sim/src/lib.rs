//! Deterministic simulation of a whole cluster under faults.
//!
//! The production client, gateway, controller, log replica and worker state machines exchange encoded
//! messages over a simulated network, with simulated disks and clocks. The benchmark's callers
//! place the calls and the history checker judges them. A [`Scenario`] determines everything, so
//! a seed replays exactly. `docs/simulation.md` describes the faults and the checks.

mod benchmark;
mod carrier;
mod clock;
mod environment;
mod fault;
mod fault_schedule;
mod injection;
mod log_invariant;
mod log_pool;
mod network;
mod outcome;
mod process;
mod scenario;
mod topology;
mod verdict;
mod world;

use std::num::NonZeroUsize;
use std::sync::{Mutex, mpsc};
use std::thread;

pub use benchmark::Benchmark;
pub use fault::{Action, Fault, Target, Trigger};
pub use log_pool::{HostPlan, LogPool};
pub use outcome::{Coverage, Failure, Outcome, TraceEntry, TraceEvent};
pub use scenario::{Protocol, Scenario, ScenarioClass};
pub use topology::NodeKind;

/// Runs `scenario` to its end and checks the result.
pub fn run_scenario(scenario: &Scenario) -> Outcome {
    world::World::new(scenario).run_to_end()
}

/// Runs `scenarios`, `thread_count` at a time, and passes each outcome to `on_outcome` as it ends.
///
/// Each scenario has a thread named after its seed, so a panic message names the seed.
pub fn run_scenarios(
    scenarios: impl Iterator<Item = Scenario> + Send,
    thread_count: NonZeroUsize,
    on_outcome: impl FnMut(Outcome),
) {
    let scenarios = Mutex::new(scenarios);
    let take_scenario = || {
        scenarios
            .lock()
            .expect("generating a scenario does not panic")
            .next()
    };
    let (sender, receiver) = mpsc::sync_channel(thread_count.get());
    thread::scope(|scope| {
        for sender in std::iter::repeat_n(sender, thread_count.get()) {
            scope.spawn(move || {
                while let Some(scenario) = take_scenario() {
                    let (seed, class) = (scenario.seed, scenario.class);
                    let thread = thread::Builder::new()
                        .name(format!("seed {seed}"))
                        .spawn(move || run_scenario(&scenario));
                    let outcome = thread
                        .expect("cannot start a simulation thread")
                        .join()
                        .unwrap_or_else(|_| {
                            let mut outcome = Outcome::new(seed, class);
                            outcome.add_failure("panic", "see the panic message".to_owned());
                            outcome
                        });
                    if sender.send(outcome).is_err() {
                        return;
                    }
                }
            });
        }
        receiver.into_iter().for_each(on_outcome);
    });
}
