//! Runs one generator on a thread with real sockets.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, OnceLock};
use std::time::Duration;

use anyhow::Result;
use kiln_check::ClusterChecker;
use kiln_net::read_clock;
use kiln_protocol::Timestamp;

use super::dump::CallHistory;
use crate::generator::{Generator, GeneratorOutput, GeneratorSettings, Shard};
use crate::metrics::{CallCounts, Metrics, define_mergeable};
use crate::report::Examples;
use crate::transport::NetworkTransport;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
/// The time after the last phase within which the transport must release every call.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(60);

define_mergeable! {
    /// A generator's state, for the progress bar and the usage samples.
    pub struct Progress {
        pub active_calls: u64,
        pub turns: u64,
        pub calls: CallCounts,
        pub cpu_s: f64,
    }
}

/// State shared by the generator threads of a run.
pub(super) struct LoadContext<'a> {
    /// Set when every thread has connected.
    pub settings: OnceLock<GeneratorSettings>,
    pub is_aborted: AtomicBool,
    pub checker: &'a ClusterChecker,
    pub keeps_histories: bool,
}

#[derive(Default)]
pub(super) struct LoadResult {
    pub metrics: Metrics,
    pub examples: Examples,
    pub histories: Vec<CallHistory>,
    /// Why the thread stopped before all its calls were released.
    pub problem: Option<String>,
}

/// Plays `shard` until all its calls are released.
pub(super) fn generate_load(
    context: &LoadContext,
    shard: Shard,
    transport: &mut dyn NetworkTransport,
    progress: &Mutex<Progress>,
) -> Result<LoadResult> {
    let mut result = LoadResult::default();
    let (mut generator, release_deadline) = loop {
        if context.is_aborted.load(Ordering::Relaxed) {
            return Ok(result);
        }
        if let Some(settings) = context.settings.get() {
            let generator = Generator::new(&GeneratorSettings {
                shard,
                ..settings.clone()
            });
            break (
                generator,
                settings.start + settings.schedule.get_end() + RELEASE_TIMEOUT,
            );
        }
        transport.exchange_io(read_clock() + Duration::from_millis(10))?;
    };

    let mut next_progress = Timestamp::ZERO;
    while !generator.is_finished() && !context.is_aborted.load(Ordering::Relaxed) {
        if next_progress > release_deadline {
            result.problem = Some(format!(
                "a generator thread had unreleased calls {RELEASE_TIMEOUT:?} after the last phase"
            ));
            break;
        }
        if let Err(error) = transport.exchange_io(generator.get_deadline().min(next_progress)) {
            result.problem = Some(format!("a generator thread failed: {error:#}"));
            break;
        }
        generator.advance(transport);
        while let Some(output) = generator.poll_output() {
            match output {
                GeneratorOutput::Admitted(call_id) => context.checker.register_call(call_id),
                GeneratorOutput::Finished(call) => {
                    for key in call
                        .timeline
                        .iter()
                        .filter_map(|(_, event)| event.get_anomaly_key())
                    {
                        result.examples.add_call(key, call.call_id);
                    }
                    context.checker.submit_call(call.observation);
                    if context.keeps_histories {
                        result.histories.push(CallHistory {
                            call_id: call.call_id,
                            answer_time: call.answer_time,
                            timeline: call.timeline,
                        });
                    }
                }
            }
        }
        let now = read_clock();
        if now >= next_progress || generator.is_finished() {
            next_progress = now + PROGRESS_INTERVAL;
            *progress
                .lock()
                .expect("no thread panics while it holds the lock") = measure_progress(&generator);
        }
    }
    result.metrics = generator.get_metrics().clone();
    Ok(result)
}

fn measure_progress(generator: &Generator) -> Progress {
    let metrics = generator.get_metrics();
    let cpu_time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    Progress {
        active_calls: generator.get_active_count() as u64,
        turns: metrics.warm_up_turns.count + metrics.steady_turns.count + metrics.fault_turns.count,
        calls: metrics.calls.clone(),
        cpu_s: cpu_time.tv_sec as f64 + cpu_time.tv_nsec as f64 / 1e9,
    }
}
