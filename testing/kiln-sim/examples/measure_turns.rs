//! Measures a workload in virtual time, on the profile's whole fleet and with the real scheduler.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use clap::Parser;
use kiln_bench::metrics::{Merge, Metrics, TurnMetrics};
use kiln_bench::{LatencyHistogram, Schedule, Workload};
use kiln_controller::Settings;
use kiln_models::Profile;
use kiln_protocol::node::Stage;
use kiln_sim::{Coverage, Scenario, run_scenarios};

const PAYOUT_COUNT_NAMES: [&str; 2] = ["payouts.approved", "payouts.paid"];

/// Prints the figures of all seeds together.
#[derive(Parser)]
struct Arguments {
    /// The workload file. Each of its faults stands for the silent loss of a zone.
    #[arg(long, default_value = "workloads/peak.toml")]
    workload: PathBuf,
    /// The model profile.
    #[arg(long, default_value = "profiles/reference.toml")]
    profile: PathBuf,
    /// Concurrent calls. A thousand take about 3 GB of memory.
    #[arg(long, default_value_t = 1000)]
    calls: u32,
    /// One run for each.
    #[arg(long, default_value = "1", value_delimiter = ',')]
    seeds: Vec<u64>,
    /// The median delay of each message. Separate virtual machines have about 5.
    #[arg(long, default_value_t = 0)]
    hop_ms: u64,
    /// Runs at a time.
    #[arg(long, default_value = "3")]
    threads: NonZeroUsize,
    /// Lines of the cluster file's `[controller]` table, such as 'call.turn.preset="fast"'.
    settings: Vec<String>,
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let workload = Workload::load(&arguments.workload)?;
    let profile = Profile::load(Some(&arguments.profile))?;
    let settings: Settings = toml::from_str(&arguments.settings.join("\n"))?;
    settings.validate()?;
    let scenarios = arguments.seeds.iter().map(|&seed| {
        let workload = Workload {
            seed,
            faults: Vec::new(),
            ..workload.clone()
        };
        Scenario::for_benchmark(
            workload,
            profile.clone(),
            arguments.calls,
            Duration::from_millis(arguments.hop_ms),
            settings.clone(),
        )
    });
    let scenarios = scenarios.map(|scenario| {
        (workload.faults.iter()).fold(scenario, |scenario, fault| {
            let [start, duration] = [fault.at_s, fault.duration_s].map(Duration::from_secs_f64);
            scenario.add_zone_loss(start, duration)
        })
    });
    let (mut metrics, mut counts) = (Metrics::default(), Coverage::default());
    run_scenarios(scenarios, arguments.threads, |outcome| {
        metrics.merge(&outcome.metrics);
        for (name, count) in &outcome.measured_counts.0 {
            counts.add_count(name, *count);
        }
        for name in PAYOUT_COUNT_NAMES {
            counts.add_count(name, outcome.coverage.0.get(name).copied().unwrap_or(0));
        }
        // The simulator's rule for progress expects callers after `fault_period`.
        for failure in (outcome.failures.iter()).filter(|failure| failure.check != "no_progress") {
            println!("seed {}: {failure}", outcome.seed);
        }
    });
    print_figures(&metrics);
    let [approved_count, paid_count] =
        PAYOUT_COUNT_NAMES.map(|name| counts.0.get(name).copied().unwrap_or(0));
    println!("payouts: {approved_count} approved, {paid_count} paid");
    print_stages(&metrics, &counts, &profile, &arguments, &workload);
    Ok(())
}

fn format_quantiles(histogram: &LatencyHistogram) -> String {
    let [p50, p90, p99] = [0.5, 0.9, 0.99]
        .map(|quantile| histogram.get_quantile_ms(quantile).unwrap_or(f64::INFINITY));
    format!("p50 {p50:.0}, p90 {p90:.0}, p99 {p99:.0}")
}

fn print_turns(name: &str, turns: &TurnMetrics) {
    let [cut_offs, early_starts, overlaps, stutters] = [
        turns.cut_offs,
        turns.early_starts,
        turns.overlaps,
        turns.stutters,
    ]
    .map(|count| 100.0 * count as f64 / turns.count as f64);
    println!(
        "{name}: {} turns, {}, mean {:.0} ms, cut off {cut_offs:.2}%, early start {early_starts:.2}%, overlap {overlaps:.2}%, stutter {stutters:.2}%",
        turns.count,
        format_quantiles(&turns.voice_to_voice),
        turns.voice_to_voice.get_mean_ms().unwrap_or(f64::NAN),
    );
}

fn print_figures(metrics: &Metrics) {
    print_turns("steady", &metrics.steady_turns);
    print_turns("free speech", &metrics.free_speech_turns);
    if metrics.fault_turns.count > 0 {
        print_turns("fault", &metrics.fault_turns);
        let dead_air = format_quantiles(&metrics.dead_air_after_fault);
        println!("dead air after the fault: {dead_air}");
    }
    let (turns, calls) = (metrics.get_all_turns(), &metrics.calls);
    println!(
        "answer: {}; {:.1} words a reply; {} calls, {} refused, {} dropped",
        format_quantiles(&metrics.steady_turns.answer),
        turns.reply_words as f64 / turns.complete_replies as f64,
        calls.offered,
        calls.refused,
        calls.dropped,
    );
}

fn print_stages(
    metrics: &Metrics,
    counts: &Coverage,
    profile: &Profile,
    arguments: &Arguments,
    workload: &Workload,
) {
    let schedule = Schedule::new(workload, arguments.calls, 1.0);
    let measured_ms = (schedule.get_end() - schedule.get_warm_up_end()).as_millis() as f64
        * arguments.seeds.len() as f64;
    let turn_count = (metrics.steady_turns.count + metrics.fault_turns.count) as f64;
    let get_count = |name: String| counts.0.get(&name).copied().unwrap_or(0) as f64;
    let worker_counts = profile.size_fleet(arguments.calls).to_array();
    for (stage, slots_per_worker) in [
        (Stage::Reasoning, profile.reasoning.slots_per_worker),
        (Stage::Tts, profile.tts.slots_per_worker),
    ] {
        let slot_count = worker_counts[stage as usize] * slots_per_worker.get();
        let stage = stage.name();
        let [requests, hedges, resends] = ["requests", "hedges", "resends"]
            .map(|name| get_count(format!("controller.{name}{{stage=\"{stage}\"}}")) / turn_count);
        let busy_ms = get_count(format!("worker.busy_ms.{stage}"));
        println!(
            "{stage}: {:.1}% busy; for each turn {:.2} requests, {:.2} of them duplicates, and {:.0} slot ms",
            100.0 * busy_ms / measured_ms / f64::from(slot_count),
            requests + hedges + resends,
            hedges + resends,
            busy_ms / turn_count,
        );
    }
    let [synthesized_ms, discarded_ms] = ["synthesized_frames", "discarded_frames"]
        .map(|name| get_count(format!("controller.{name}")) * 20.0 / turn_count);
    println!("audio for each turn: {synthesized_ms:.0} ms, {discarded_ms:.0} ms of it discarded");
}
