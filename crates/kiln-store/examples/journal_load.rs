//! Measures append-to-sync latency, throughput and CPU of several journals on one disk.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Parser;
use hdrhistogram::Histogram;
use kiln_store::{Event, IoMode, Journal, Settings};
use rustix::time::{ClockId, clock_gettime};

#[derive(Parser)]
struct Arguments {
    /// Parent of the temporary journal directories.
    #[arg(long, default_value = ".")]
    directory: PathBuf,
    #[arg(long, default_value_t = 6)]
    journals: usize,
    /// Offered load of all journals together.
    #[arg(long, default_value_t = 1128.0)]
    megabytes_per_second: f64,
    #[arg(long, default_value_t = 5)]
    commit_interval_ms: u64,
    #[arg(long, default_value_t = 6)]
    duration_s: u64,
    /// Segments that each journal keeps. A large value disables recycling.
    #[arg(long, default_value_t = 2)]
    retained_segments: u32,
    #[arg(long)]
    buffered: bool,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let mut latencies = Histogram::<u64>::new(3)?;
    let mut synced_bytes = 0;
    thread::scope(|scope| -> Result<()> {
        let threads: Vec<_> = (0..arguments.journals)
            .map(|_| scope.spawn(|| load_journal(&arguments)))
            .collect();
        for thread in threads {
            let (histogram, bytes) = thread.join().expect("load thread panicked")?;
            latencies.add(histogram)?;
            synced_bytes += bytes;
        }
        Ok(())
    })?;
    let seconds = arguments.duration_s as f64;
    let cpu_seconds = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime))?.as_secs_f64();
    let [p50, p90, p99, max] =
        [0.5, 0.9, 0.99, 1.0].map(|quantile| latencies.value_at_quantile(quantile) as f64 / 1e3);
    println!(
        "{:.0} MB/s synced, {:.2} cores, latency p50 {p50:.1} p90 {p90:.1} p99 {p99:.1} max {max:.1} ms",
        synced_bytes as f64 / 1e6 / seconds,
        cpu_seconds / seconds,
    );
    Ok(())
}

/// Returns the latencies in microseconds from each blob's scheduled time, and the bytes synced.
fn load_journal(arguments: &Arguments) -> Result<(Histogram<u64>, u64)> {
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let io_mode = if arguments.buffered {
        IoMode::Buffered
    } else {
        IoMode::Direct
    };
    let settings = Settings {
        directory: directory.path().into(),
        io_mode,
        ..Settings::default()
    };
    let thread = thread::current();
    let (mut journal, _) = Journal::open(&settings, move || thread.unpark(), |_, _| {})?;

    let interval = Duration::from_millis(arguments.commit_interval_ms);
    let blob_bytes =
        arguments.megabytes_per_second * 1e6 * interval.as_secs_f64() / arguments.journals as f64;
    let blob: Vec<u8> = rand::random_iter().take(blob_bytes as usize).collect();
    let mut latencies = Histogram::new(3)?;
    let mut unsynced = VecDeque::new();
    let mut next_append = Instant::now();
    let deadline = next_append + Duration::from_secs(arguments.duration_s);
    while Instant::now() < deadline {
        while next_append <= Instant::now() && !journal.usage().is_over_limit() {
            unsynced.push_back((journal.append(&[&blob]).end(), next_append));
            next_append += interval;
        }
        journal.commit();
        thread::park_timeout(
            next_append
                .checked_duration_since(Instant::now())
                .unwrap_or(interval),
        );
        while let Some(event) = journal.poll_event() {
            let position = match event {
                Event::Synced(position) => position,
                Event::Read(..) => continue,
                Event::Failed(error) => return Err(error.into()),
            };
            while let Some((_, scheduled)) = unsynced.pop_front_if(|(end, _)| *end <= position) {
                latencies.record(scheduled.elapsed().as_micros() as u64)?;
            }
            journal.delete_segments_before(
                position.segment.saturating_sub(arguments.retained_segments),
            );
        }
    }
    let synced_bytes = latencies.len() * blob.len() as u64;
    Ok((latencies, synced_bytes))
}
