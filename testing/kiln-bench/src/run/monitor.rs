//! Follows a run in real time: the progress bar and the sampling schedule.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use indicatif::{ProgressBar, ProgressStyle};
use kiln_check::ClusterChecker;
use kiln_net::read_clock;
use kiln_protocol::Timestamp;

use super::load::Progress;
use super::sampler::Sampler;
use crate::metrics::{Merge, WINDOW};
use crate::schedule::Schedule;

const STATUS_INTERVAL_S: usize = 2;
const ABORT_CHECK_INTERVAL: Duration = Duration::from_millis(200);

pub(super) struct Monitor<'a> {
    schedule: &'a Schedule,
    is_aborted: &'a AtomicBool,
    /// One for each generator thread.
    pub progress: Vec<Mutex<Progress>>,
    pub progress_bar: ProgressBar,
}

impl<'a> Monitor<'a> {
    pub fn new(schedule: &'a Schedule, thread_count: u32, is_aborted: &'a AtomicBool) -> Self {
        let style = ProgressStyle::with_template("{bar:24} {pos}/{len} s  {wide_msg}")
            .expect("the template is valid");
        Self {
            schedule,
            is_aborted,
            progress: (0..thread_count).map(|_| Mutex::default()).collect(),
            progress_bar: ProgressBar::new(schedule.get_end().as_secs()).with_style(style),
        }
    }

    /// Updates the progress bar every second, or prints a line per window without a terminal.
    pub fn show_progress(&self, start: Timestamp, checker: &ClusterChecker) {
        for second in 1..=self.schedule.get_end().as_secs() {
            if !self.wait_until(start + Duration::from_secs(second)) {
                break;
            }
            let Progress {
                active_calls,
                turns,
                calls,
                ..
            } = self.sum_progress();
            let message = format!(
                "{active_calls} calls, {turns} turns, {} refused, {} dropped; {}",
                calls.refused,
                calls.dropped,
                checker.get_progress()
            );
            if self.progress_bar.is_hidden() && second % WINDOW.as_secs() == 0 {
                eprintln!("{second:6} s  {message}");
            }
            self.progress_bar.set_position(second);
            self.progress_bar.set_message(message);
        }
        self.progress_bar.finish_and_clear();
    }

    /// Samples usage once per window and at the ends of warm-up and the run, and status in between.
    pub fn sample_run(&self, start: Timestamp, sampler: &mut Sampler) -> Result<()> {
        let boundaries = [self.schedule.get_warm_up_end(), self.schedule.get_end()];
        let seconds = (0..boundaries[1].as_secs()).step_by(STATUS_INTERVAL_S);
        for time in seconds
            .map(Duration::from_secs)
            .chain(boundaries)
            .collect::<BTreeSet<_>>()
        {
            if !self.wait_until(start + time) {
                break;
            }
            if boundaries.contains(&time) || time.as_secs() % WINDOW.as_secs() == 0 {
                sampler.sample_usage(time, &self.sum_progress())?;
            } else {
                sampler.sample_status()?;
            }
            if time == boundaries[0] {
                sampler.end_warm_up();
            }
        }
        Ok(())
    }

    pub fn is_aborted(&self) -> bool {
        self.is_aborted.load(Ordering::Relaxed)
    }

    /// Sleeps until `deadline`. Returns false if the run is aborted first.
    pub fn wait_until(&self, deadline: Timestamp) -> bool {
        while !self.is_aborted() {
            match deadline - read_clock() {
                Duration::ZERO => return true,
                remaining => std::thread::sleep(remaining.min(ABORT_CHECK_INTERVAL)),
            }
        }
        false
    }

    fn sum_progress(&self) -> Progress {
        let mut total = Progress::default();
        for progress in &self.progress {
            total.merge(
                &progress
                    .lock()
                    .expect("no thread panics while it holds the lock"),
            );
        }
        total
    }
}
