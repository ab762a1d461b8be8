//! `kiln simulate`.

use std::io::Write;
use std::num::{NonZeroU64, NonZeroUsize};
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use kiln_sim::{Coverage, Outcome, Scenario, run_scenarios};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Number of consecutive seeds to run
    #[arg(long, default_value = "100")]
    seeds: NonZeroU64,
    /// The first seed
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// Seeds to run at once [default: the number of cores]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Give every seed a carrier, more calls and more gateway faults
    #[arg(long)]
    stress_gateways: bool,
    /// Add short random pauses of every node, and delay spikes between a SIP carrier and the gateways
    #[arg(long)]
    noisy_machines: bool,
    /// Add log hosts that join and leave, and so form and retire several log groups
    #[arg(long)]
    log_pool: bool,
    /// Add shortages of capacity, in which the controllers shed calls
    #[arg(long)]
    shortages: bool,
    /// Start no further seed after a failure
    #[arg(long)]
    fail_fast: bool,
    /// Print each seed's faults, log records, claims requests and conversation instead of the coverage
    #[arg(long)]
    trace: bool,
}

pub(crate) fn run(arguments: Arguments) -> Result<ExitCode> {
    let Arguments {
        seeds,
        first_seed,
        threads,
        stress_gateways,
        noisy_machines,
        log_pool,
        shortages,
        fail_fast,
        trace,
    } = arguments;
    let last_seed = first_seed
        .checked_add(seeds.get() - 1)
        .context("--first-seed plus --seeds exceeds 2^64")?;
    let core_count = std::thread::available_parallelism()?;
    let is_stopping = AtomicBool::new(false);
    let scenarios = (first_seed..=last_seed)
        .take_while(|_| !is_stopping.load(Ordering::Relaxed))
        .map(match stress_gateways {
            true => Scenario::with_gateway_stress,
            false => Scenario::from_seed,
        })
        .map(|scenario| match noisy_machines {
            true => scenario.add_machine_noise(),
            false => scenario,
        })
        .map(|scenario| match log_pool {
            true => scenario.add_log_pool(),
            false => scenario,
        })
        .map(|scenario| match shortages {
            true => scenario.add_shortages(),
            false => scenario,
        });

    let progress = ProgressBar::new(seeds.get());
    let mut summary = Summary::default();
    let mut print_result = Ok(());
    run_scenarios(
        scenarios,
        threads.unwrap_or(core_count).min(core_count),
        |outcome| {
            if print_result.is_ok() && (trace || !outcome.failures.is_empty()) {
                print_result = progress.suspend(|| print_outcome(&outcome, trace));
            }
            is_stopping.fetch_or(
                print_result.is_err() || (fail_fast && !outcome.failures.is_empty()),
                Ordering::Relaxed,
            );
            summary.add_outcome(&outcome);
            progress.inc(1);
        },
    );
    progress.finish_and_clear();
    print_result?;

    let mut output = std::io::stdout().lock();
    if !trace {
        summary.print_coverage(&mut output)?;
    }
    let (failed_count, elapsed_s) = (
        summary.failed_seeds.len() as u64,
        progress.elapsed().as_secs_f64(),
    );
    writeln!(
        output,
        "{} seeds passed, {failed_count} failed, in {elapsed_s:.1} s",
        summary.seed_count - failed_count
    )?;
    let Some(seed) = summary.failed_seeds.iter().min() else {
        return Ok(ExitCode::SUCCESS);
    };
    let flags = [
        (stress_gateways, " --stress-gateways"),
        (noisy_machines, " --noisy-machines"),
        (log_pool, " --log-pool"),
        (shortages, " --shortages"),
    ];
    let flags: String = (flags
        .iter()
        .filter_map(|(is_set, flag)| is_set.then_some(*flag)))
    .collect();
    writeln!(
        output,
        "Replay the first failure: kiln simulate{flags} --first-seed {seed} --seeds 1 --trace"
    )?;
    Ok(ExitCode::FAILURE)
}

fn print_outcome(outcome: &Outcome, includes_trace: bool) -> std::io::Result<()> {
    let mut output = std::io::stdout().lock();
    let Outcome {
        seed,
        class,
        digest,
        ..
    } = outcome;
    if includes_trace {
        writeln!(
            output,
            "seed {seed} ({class:?}), message digest {digest:016x}"
        )?;
        outcome
            .format_trace()
            .try_for_each(|line| writeln!(output, "{line}"))?;
    }
    outcome
        .failures
        .iter()
        .try_for_each(|failure| writeln!(output, "seed {seed} ({class:?}) failed {failure}"))
}

#[derive(Default)]
struct Summary {
    seed_count: u64,
    failed_seeds: Vec<u64>,
    event_counts: Coverage,
    /// The number of seeds in which each event occurred.
    seed_counts: Coverage,
}

impl Summary {
    fn add_outcome(&mut self, outcome: &Outcome) {
        self.seed_count += 1;
        if !outcome.failures.is_empty() {
            self.failed_seeds.push(outcome.seed);
        }
        for (name, &count) in &outcome.coverage.0 {
            self.event_counts.add_count(name, count);
            self.seed_counts.add_count(name, count.min(1));
        }
    }

    fn print_coverage(&self, output: &mut impl Write) -> std::io::Result<()> {
        writeln!(output, "{:>14} {:>7}  event", "count", "seeds")?;
        for (name, count) in &self.event_counts.0 {
            writeln!(output, "{count:14} {:7}  {name}", self.seed_counts.0[name])?;
        }
        Ok(())
    }
}
