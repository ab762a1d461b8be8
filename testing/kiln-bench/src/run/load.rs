//! Runs one generator on a thread with real sockets.

use std::collections::BTreeMap;
use std::net::IpAddr;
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
        pub call_age_sum_s: f64,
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
    pub sent_packets: BTreeMap<IpAddr, u64>,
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
        // The checker deletes the archived audio of unregistered calls unread, so a call must be
        // registered before its first frame. A starved thread can spend seconds in `advance`.
        generator.handle_events(transport);
        handle_outputs(context, &mut generator, &mut result);
        generator.advance(transport);
        handle_outputs(context, &mut generator, &mut result);
        let now = read_clock();
        if now >= next_progress || generator.is_finished() {
            next_progress = now + PROGRESS_INTERVAL;
            *progress
                .lock()
                .expect("no thread panics while it holds the lock") = measure_progress(&generator);
        }
    }
    result.sent_packets = transport.count_sent_packets();
    result.metrics = generator.get_metrics().clone();
    Ok(result)
}

fn handle_outputs(context: &LoadContext, generator: &mut Generator, result: &mut LoadResult) {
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
}

fn measure_progress(generator: &Generator) -> Progress {
    let metrics = generator.get_metrics();
    let cpu_time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    Progress {
        active_calls: generator.get_active_count() as u64,
        call_age_sum_s: generator.sum_call_ages(read_clock()).as_secs_f64(),
        turns: metrics.warm_up_turns.count + metrics.steady_turns.count + metrics.fault_turns.count,
        calls: metrics.calls.clone(),
        cpu_s: cpu_time.tv_sec as f64 + cpu_time.tv_nsec as f64 / 1e9,
    }
}

#[cfg(test)]
mod tests {
    use kiln_archive::Archive;
    use kiln_check::ScanSettings;
    use kiln_log::LogReader;
    use kiln_protocol::{Audio, CallId};

    use super::*;
    use crate::schedule::Schedule;
    use crate::transport::{CallKey, Disconnection, Transport, TransportEvent, TransportEventKind};
    use crate::workload::Workload;

    /// Answers one call, so late that its first frame is already due, and aborts at that frame.
    struct LateTransport<'a> {
        context: &'a LoadContext<'a>,
        answer: Option<TransportEvent>,
        problems_at_first_frame: Vec<String>,
    }

    impl Transport for LateTransport<'_> {
        fn dial(&mut self, call: CallKey, _caller_number: &str, _zone: u32) {
            let (time, kind) = (
                read_clock(),
                TransportEventKind::Answered(CallId::from_u128(1)),
            );
            self.answer = Some(TransportEvent { call, time, kind });
        }

        fn send_frame(&mut self, _now: Timestamp, _call: CallKey, _audio: Option<&Audio>) -> bool {
            if !self.context.is_aborted.swap(true, Ordering::Relaxed) {
                let findings = self.context.checker.finish(Duration::ZERO);
                self.problems_at_first_frame = findings.list_problems();
            }
            true
        }

        fn disconnect(&mut self, _call: CallKey, _disconnection: Disconnection) {}

        fn poll_event(&mut self) -> Option<TransportEvent> {
            self.answer.take()
        }
    }

    impl NetworkTransport for LateTransport<'_> {
        fn set_dialled_number(&mut self, _number: &str) {}

        fn exchange_io(&mut self, _deadline: Timestamp) -> Result<()> {
            std::thread::sleep(Duration::from_millis(100));
            Ok(())
        }
    }

    #[test]
    fn call_is_registered_with_the_checker_before_its_first_frame() {
        let reader = LogReader::new(&Default::default(), Archive::in_memory());
        let scan_settings = ScanSettings {
            start_unix_ms: 0,
            shard_index: 0,
            shard_count: 1,
            deletion_age: None,
        };
        let workload = Workload::get_stock("peak").unwrap();
        let settings = GeneratorSettings {
            schedule: Schedule::new(&workload, 100, 1.0),
            workload,
            scores: kiln_models::profile::Profile::reference().end_of_turn_score,
            start: read_clock(),
            shard: Shard::ALL,
            number_prefix: 0,
        };
        let context = LoadContext {
            settings: settings.into(),
            is_aborted: AtomicBool::new(false),
            checker: &ClusterChecker::start(reader, scan_settings),
            keeps_histories: false,
        };
        let mut transport = LateTransport {
            context: &context,
            answer: None,
            problems_at_first_frame: Vec::new(),
        };
        generate_load(&context, Shard::ALL, &mut transport, &Mutex::default()).unwrap();
        assert!(
            transport
                .problems_at_first_frame
                .concat()
                .starts_with("1 calls are unchecked")
        );
    }
}
