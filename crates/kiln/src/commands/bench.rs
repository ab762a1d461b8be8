//! `kiln bench`: plays a workload, checks its history and reports.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use kiln_bench::host::{HostMeasurements, MonitorOptions, monitor_host};
use kiln_bench::report::{Measurements, Report};
use kiln_bench::run::{RunOptions, run_benchmark};

#[derive(clap::Args)]
#[command(
    after_help = "Exit status: 0 for a valid run with no violations, 1 for a violation, 2 for bad input or an invalid run."
)]
pub(crate) struct Arguments {
    /// Writes the report as JSON
    #[arg(long, value_name = "FILE", conflicts_with = "shard")]
    report: Option<PathBuf>,
    /// Writes the raw measurements, for --merge
    #[arg(long, value_name = "FILE")]
    measurements: Option<PathBuf>,
    /// Plays nothing, and reports on the measurements of several shards, monitors or seeds
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["RunOptions", "MonitorOptions", "measurements"])]
    merge: Vec<PathBuf>,
    #[command(flatten)]
    options: RunOptions,
    #[command(flatten)]
    monitor_options: MonitorOptions,
}

pub(crate) fn run(arguments: Arguments) -> Result<ExitCode> {
    ensure!(
        arguments.options.shard.is_none() || arguments.measurements.is_some(),
        "--shard needs --measurements FILE, which --merge turns into a report"
    );
    // A long run must not end in an unwritable file.
    arguments
        .report
        .iter()
        .chain(&arguments.measurements)
        .try_for_each(|path| check_writable(path))?;

    if let (Some(host), Some(path)) = (&arguments.monitor_options.monitor, &arguments.measurements)
    {
        let measurements = monitor_host(host, &arguments.options, &arguments.monitor_options)?;
        write_file(path, serde_json::to_string(&measurements)?)?;
        return Ok(ExitCode::SUCCESS);
    }

    let (mut parts, mut hosts) = (Vec::new(), Vec::new());
    if arguments.merge.is_empty() {
        let save_measurements = |measurements: &Measurements| match &arguments.measurements {
            Some(path) => write_file(path, serde_json::to_string(measurements)?),
            None => Ok(()),
        };
        let measurements = run_benchmark(&arguments.options, &save_measurements)?;
        save_measurements(&measurements)?;
        if measurements.is_partial() {
            measurements
                .list_problems()
                .iter()
                .for_each(|problem| println!("Invalid: {problem}"));
            println!(
                "Result of this shard: {:?}. Pass all shards' measurements to --merge for the report.",
                measurements.get_verdict()
            );
            return Ok(ExitCode::from(measurements.get_verdict() as u8));
        }
        parts.push(measurements);
    }
    for path in &arguments.merge {
        read_measurements(path, &mut parts, &mut hosts)?;
    }

    let report = Report::with_hosts(parts, hosts)?;
    if let Some(path) = &arguments.report {
        write_file(path, serde_json::to_string_pretty(&report.to_json())?)?;
    }
    println!("\n{report}");
    Ok(ExitCode::from(report.get_verdict() as u8))
}

/// Checks that `path` can be written, and leaves it as it was.
pub(super) fn check_writable(path: &Path) -> Result<()> {
    let is_new = path.symlink_metadata().is_err();
    std::fs::File::options()
        .append(true)
        .create(true)
        .open(path)
        .with_context(|| format!("cannot write {}", path.display()))?;
    if is_new {
        std::fs::remove_file(path)?;
    }
    Ok(())
}

fn write_file(path: &Path, json: String) -> Result<()> {
    std::fs::write(path, json + "\n").with_context(|| format!("cannot write {}", path.display()))
}

/// Appends the file at `path` to `parts` if a generator wrote it, or to `hosts` if a monitor did.
fn read_measurements(
    path: &Path,
    parts: &mut Vec<Measurements>,
    hosts: &mut Vec<HostMeasurements>,
) -> Result<()> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    match serde_json::from_slice(&bytes) {
        Ok(host) => hosts.push(host),
        Err(_) => parts
            .push(serde_json::from_slice(&bytes).with_context(|| {
                format!("{} was not written by --measurements", path.display())
            })?),
    }
    Ok(())
}
