//! Plays calls of the given minutes in virtual time, and reports what the log writes for them.
//!
//! Usage: `long_calls MINUTES [CALL_COUNT]`. A controller is killed shortly before the end.

use std::time::Duration;

use kiln_bench::Workload;
use kiln_models::{LogNormal, Profile};
use kiln_protocol::Message;
use kiln_sim::{Action, Fault, Scenario, Target, Trigger, run_scenario};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1).map(|text| text.parse::<u32>());
    let minutes = arguments
        .next()
        .ok_or("usage: long_calls MINUTES [CALL_COUNT]")??;
    let duration = Duration::from_secs(60) * minutes;
    let mut scenario = Scenario::new(1, duration);
    scenario.call_count = arguments.next().unwrap_or(Ok(10))?;
    scenario.profile = Profile::reference().into();
    scenario.workload.caller_types = Workload::get_stock("peak").ok_or("no `peak`")?.caller_types;
    for caller in scenario.workload.caller_types.values_mut() {
        let duration_s = 2.0 * duration.as_secs_f64() + 600.0;
        caller.call_duration_s = LogNormal::new(duration_s, duration_s)?;
        caller.hang_up_probability = 0.0;
    }
    scenario.faults.push(Fault {
        trigger: Trigger::Start,
        delay: duration - Duration::from_secs(5),
        duration: Duration::from_secs(5),
        action: Action::Kill,
        target: Target::BusiestController,
    });
    let outcome = run_scenario(&scenario);
    let call_seconds = outcome.coverage.0["checked.caller_frames"] / 50;
    for name in ["log.journal_bytes", "log.checkpoint_bytes"] {
        let byte_count = outcome.coverage.0[name];
        println!("{name}: {} a call-second", byte_count / call_seconds);
    }
    let longest = outcome.records.values().max_by_key(|records| records.len());
    let longest = longest.ok_or("no call was logged")?;
    println!(
        "{} calls; the longest has {} records of {} bytes",
        outcome.records.len(),
        longest.len(),
        longest.iter().map(Message::encoded_len).sum::<usize>()
    );
    if let Some(failure) = outcome.failures.first() {
        return Err(format!("{}: {}", failure.check, failure.evidence).into());
    }
    Ok(())
}
