//! Measures call settings on a workload in virtual time, with the benchmark's callers.
//!
//! Each call has its own simulated workers, so the figures include no queueing.

#[expect(dead_code, reason = "only the tests inject faults")]
#[path = "../../tests/call/host/mod.rs"]
mod host;
mod transport;

use std::path::PathBuf;

use anyhow::Context as _;
use clap::Parser;
use kiln_bench::metrics::{Merge, Metrics};
use kiln_bench::{Generator, GeneratorSettings, Schedule, Shard, Workload};
use kiln_call::Settings;
use kiln_models::Profile;
use kiln_protocol::Timestamp;
use kiln_protocol::node::Stage;

use crate::transport::{SlotTime, VirtualTransport};

const CALLS_PER_SHARD: u32 = 10;

/// Prints one CSV row for each set of call settings.
#[derive(Parser)]
struct Arguments {
    /// The workload file.
    #[arg(long, default_value = "workloads/peak.toml")]
    workload: PathBuf,
    /// Concurrent calls.
    #[arg(long, default_value_t = 4000)]
    calls: u32,
    /// Seeds the callers and the models.
    #[arg(long, default_value_t = 1)]
    seed: u16,
    /// Threads.
    #[arg(long, default_value = "8")]
    threads: std::num::NonZeroUsize,
    /// Comma-separated TOML assignments, such as 'turn.preset="fast",commit_lead_ms=40'.
    #[arg(default_value = "")]
    settings: Vec<String>,
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let workload = Workload {
        seed: arguments.seed.into(),
        ..Workload::load(&arguments.workload)?
    };
    println!(
        "turns,p50_ms,p90_ms,p99_ms,over_700_ms_percent,cut_off_percent,early_start_percent,stutter_percent,reasoning_ms_per_turn,tts_ms_per_turn,dead_work_percent,settings"
    );
    for text in &arguments.settings {
        let settings: Settings = toml::from_str(&text.replace(',', "\n"))
            .with_context(|| format!("invalid settings {text:?}"))?;
        settings.validate()?;
        let shard_count = arguments.calls.div_ceil(CALLS_PER_SHARD);
        let run_shards = |first_index: u32| -> Vec<_> {
            let indexes = (first_index..shard_count).step_by(arguments.threads.get());
            indexes
                .map(|index| {
                    run_shard(
                        &workload,
                        arguments.calls,
                        Shard {
                            index,
                            count: shard_count,
                        },
                        &settings,
                    )
                })
                .collect()
        };
        let results: Vec<_> = std::thread::scope(|scope| {
            let threads: Vec<_> = (0..arguments.threads.get() as u32)
                .map(|index| scope.spawn(move || run_shards(index)))
                .collect();
            threads
                .into_iter()
                .flat_map(|thread| thread.join().expect("no shard panics"))
                .collect()
        });
        print_row(&results, text);
    }
    Ok(())
}

fn run_shard(
    workload: &Workload,
    call_count: u32,
    shard: Shard,
    settings: &Settings,
) -> (Metrics, SlotTime) {
    let (profile, start) = (Profile::reference(), Timestamp::from_millis(100_000));
    let mut generator = Generator::new(&GeneratorSettings {
        workload: workload.clone(),
        schedule: Schedule::new(workload, call_count, 1.0),
        scores: profile.end_of_turn_score.clone(),
        start,
        shard,
        number_prefix: 555,
    });
    let seed = workload.seed << 20 | u64::from(shard.index);
    let mut transport = VirtualTransport::new(settings.clone(), profile, seed, start);
    while !generator.is_finished() {
        transport.advance_clock(generator.get_deadline());
        generator.advance(&mut transport);
        while generator.poll_output().is_some() {}
    }
    (generator.get_metrics().clone(), transport.slot_time)
}

fn print_row(results: &[(Metrics, SlotTime)], settings: &str) {
    let mut metrics = Metrics::default();
    results
        .iter()
        .for_each(|(shard_metrics, _)| metrics.merge(shard_metrics));
    let turns = &metrics.steady_turns;
    let get_latency_ms = |quantile| {
        turns
            .voice_to_voice
            .get_quantile_ms(quantile)
            .unwrap_or(f64::INFINITY)
    };
    let [p50, p90, p99] = [0.5, 0.9, 0.99].map(get_latency_ms);
    let late = (0..10_000)
        .filter(|index| get_latency_ms(f64::from(*index) / 1e4) > 700.0)
        .count() as f64
        / 100.0;
    let [cut_off, early_start, stutter] = [turns.cut_offs, turns.early_starts, turns.stutters]
        .map(|count| 100.0 * count as f64 / turns.count as f64);
    let busy_us = [Stage::Reasoning, Stage::Tts].map(|stage| {
        results
            .iter()
            .map(|(_, time)| time.busy_us[stage as usize])
            .sum::<u64>() as f64
    });
    let dead = 100.0 * results.iter().map(|(_, time)| time.dead_us).sum::<u64>() as f64
        / busy_us.iter().sum::<f64>();
    let [reasoning, tts] =
        busy_us.map(|busy_us| busy_us / 1e3 / metrics.get_all_turns().count as f64);
    println!(
        "{},{p50:.0},{p90:.0},{p99:.0},{late:.2},{cut_off:.2},{early_start:.2},{stutter:.2},{reasoning:.0},{tts:.0},{dead:.2},{}",
        turns.count,
        settings.replace(',', " ").replace('"', "")
    );
}
