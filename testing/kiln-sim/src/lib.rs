//! Deterministic simulation of a whole cluster under faults.
//!
//! The production client, gateway, controller, log replica and worker state machines exchange encoded
//! messages over a simulated network, with simulated disks and clocks. The benchmark's callers
//! place the calls and the history checker judges them. A [`Scenario`] determines everything, so
//! a seed replays exactly.
//!
//! One client with 1 to 4 calls, three controllers, one log group, three workers of each stage, the
//! archive and the claims system. In half the seeds the callers use a SIP or Twilio carrier and three gateways,
//! and in half of those the carrier sends redundant media. It delays and rejects some re-INVITEs.
//! Only log hosts join and leave, no client crashes, and the clocks of the client and the gateways run at the true rate.
//!
//! # Faults
//!
//! | Kind | Faults |
//! |---|---|
//! | Process | Kill, power loss (peers are not told; also the whole cluster at once), pause, drain, a starved gateway |
//! | Disk | Every crash drops or tears unsynced writes. Wipe, rollback by up to 10 s, a corrupt byte, slow syncs, no space |
//! | Network | Partition (both ways, inbound or outbound), one blocked link, connection reset, delay, packet loss |
//! | Other | Wall-clock step, archive outage, claims brownout |
//! | With `--noisy-machines`, throughout | Pauses of 30 to 300 ms, for up to 6% of each node's time. Clocks within 3 s of each other. With SIP, spikes of up to 300 ms to the gateways and 900 ms from them. Without a copy, also losses of up to 300 ms and reordering by up to 300 ms toward them |
//!
//! A second disk is not damaged until the first, or a slot that is handed over, has recovered, which is the log's stated assumption.
//! Each seed has one class:
//!
//! | Class | Seeds | Schedule |
//! |---|---|---|
//! | `SingleZone` | 20% | 60 s of faults, one at a time, each in one zone |
//! | `Overlapping` | 40% | 65 s of faults anywhere, often without a quorum. Half also have worse lines, models and claims errors |
//! | `LogStress` | 40% | 15 s with dozens of short faults, mostly on controllers and replicas. Half stall the replicas' votes while one of them restarts or loses data |
//!
//! Each overlapping schedule uses a random subset of the faults. They come in bursts, and some are
//! triggered by a payout, a takeover or a replica's restart. Callers continue for 25 s after the last fault.
//!
//! # Checks
//!
//! | Check | Fails if |
//! |---|---|
//! | The nine violation keys | The callers' records, the archived logs and the ledger show a broken promise |
//! | `log_no_quorum` | After any step, two voting replicas lack an entry that a controller regards as durable |
//! | `log_group_retired` | A call with a durable entry is neither archived nor in a group that readers ask |
//! | `log_two_owners` | Two controllers own the same term of a call |
//! | `log_incomplete_term` | A replica's log had a term without all the entries that the term adopted |
//! | `log_truncated` | The archived log lacks what was durable in an earlier term |
//! | `no_progress` | A `SingleZone` seed drops a call; any seed drops a call or leaves a turn unanswered from 13 s after the last fault; or the agent never speaks after it |
//! | `not_settled` | 120 s after the last fault, a call is not archived, a slot is busy or a node is not ready |
//! | `archive_unreadable`, `protocol_error` | An archived call cannot be read, or a replica or the client rejects a message |
//!
//! Only the death of every gateway that got a frame excuses its loss.
//! A panic names its seed in the thread name, and ends the run in a release build.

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
