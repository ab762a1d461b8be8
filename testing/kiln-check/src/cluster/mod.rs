//! Checks the calls of a running cluster as they end, on background threads.
//!
//! A call can commit requests after its line has closed, so the checker waits for each
//! log to close. Failed reads are retried. Each timeout but the last makes the run invalid.
//!
//! | Wait | Timeout | Then |
//! |---|---|---|
//! | The transport releases every call | 60 s after the last phase | Its calls are unchecked |
//! | A log closes | 75 s after the load or the last checked call, up to 285 s | It is checked as it is, and the run is valid if it shows the end of the call |
//! | The logs can be read | 15 s more, or up to 300 s while a call is checked every 15 s | The other calls are unchecked |
//! | The ledger can be read | 60 s | Only the logs' violations are reported |
//! | Shard 0 waits for the other shards | 30 s | Packs remain in the archive |

mod digests;
mod exchange;
mod progress;
mod scan;
mod scanner;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use kiln_log::{CallLog, LogReader, ProtocolError, ReadError};
use kiln_protocol::record::{Record, record::Kind};
use kiln_protocol::{CallId, Message, Timestamp};

pub use self::progress::CheckProgress;
use self::progress::ErrorLog;
use self::scan::Scan;
pub use self::scan::ScanSettings;
use self::scanner::Scanner;
use crate::{CallObservation, FaultHistory, Findings, GatewayFaultKind, LoggedCall, ViolationKey};

/// The interval at which an ended call's manifest is looked up.
const MANIFEST_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Multiples of the settle timeout. Open logs are awaited until none has closed for the first, which
/// exceeds a request's timeout. The check ends at the second, or one settle timeout after both the
/// first and the last checked call.
const LOG_END_TIMEOUT_FACTOR: u32 = 5;
const CHECK_TIMEOUT_FACTOR: u32 = 20;
const IDLE_INTERVAL: Duration = Duration::from_millis(100);
const MAX_LOCAL_THREAD_COUNT: usize = 8;
/// The threads of a sharded run mostly wait for the network.
const SHARDED_THREAD_COUNT: usize = 16;

/// Reads calls back from a cluster and checks them. Failed reads are retried. Only
/// [`Self::finish`] and [`Self::release_audio`] wait for I/O.
pub struct ClusterChecker {
    shared: Arc<SharedState>,
    scanner: Scanner,
}

struct SharedState {
    reader: LogReader,
    scan: Arc<Scan>,
    errors: Arc<ErrorLog>,
    /// Ended calls, ordered by the time of their next lookup.
    queue: Mutex<VecDeque<(Instant, CallObservation)>>,
    submitted_call_count: AtomicU64,
    checked_call_count: AtomicU64,
    findings: Mutex<Findings>,
    faults: Mutex<FaultHistory>,
    /// From its start, closed logs are read from the replicas too, and from its end open ones.
    log_end_period: Mutex<Option<Range<Instant>>>,
    is_stopped: AtomicBool,
}

impl ClusterChecker {
    /// Starts the threads.
    pub fn start(reader: LogReader, settings: ScanSettings) -> Self {
        let shared = Arc::new(SharedState {
            scan: Arc::new(Scan::new(reader.archive().clone(), settings)),
            reader,
            errors: Arc::default(),
            queue: Mutex::default(),
            submitted_call_count: AtomicU64::new(0),
            checked_call_count: AtomicU64::new(0),
            findings: Mutex::default(),
            faults: Mutex::default(),
            log_end_period: Mutex::default(),
            is_stopped: AtomicBool::new(false),
        });
        for _ in 0..choose_thread_count(&settings) {
            let shared = Arc::clone(&shared);
            thread::Builder::new()
                .name("check-calls".to_owned())
                .spawn(move || shared.check_queued_calls())
                .expect("cannot start the checker's threads");
        }
        let scanner = Scanner::start(Arc::clone(&shared.scan), Arc::clone(&shared.errors));
        Self { shared, scanner }
    }

    /// Starts to digest the archived audio of an admitted call.
    pub fn register_call(&self, call_id: CallId) {
        self.shared.scan.digests.register_call(call_id);
    }

    /// Checks a registered call that has ended for its caller, once its log is closed.
    pub fn submit_call(&self, observation: CallObservation) {
        self.shared
            .submitted_call_count
            .fetch_add(1, Ordering::SeqCst);
        self.shared.enqueue_call(observation);
    }

    /// Announces a fault of the gateway whose listener is `address`. Call it before the fault starts.
    pub fn record_gateway_fault(
        &self,
        address: SocketAddr,
        period: Range<Timestamp>,
        kind: GatewayFaultKind,
    ) {
        lock_mutex(&self.shared.faults).record_gateway_fault(address, period, kind);
    }

    /// Declares that a network that can hold packets lies between the carrier and the gateways.
    pub fn record_carrier_network(&self) {
        lock_mutex(&self.shared.faults).has_carrier_network = true;
    }

    /// Returns the current state of the check.
    pub fn get_progress(&self) -> CheckProgress {
        let shared = &self.shared;
        let checked_call_count = shared.checked_call_count.load(Ordering::SeqCst);
        CheckProgress {
            checked_call_count,
            pending_call_count: shared.submitted_call_count.load(Ordering::SeqCst)
                - checked_call_count,
            retained_pack_count: shared.scan.count_retained_packs(),
            slowest_shard: self
                .scanner
                .get_slowest_shard()
                .filter(|_| shared.scan.settings.shard_count > 1),
            errors: shared.errors.get_errors(),
        }
    }

    /// Waits up to `settle_timeout` for the submitted calls to be archived, reads the rest from the
    /// replicas, and returns the findings. A log that is open or cannot be read gets more time. If it
    /// still lacks the end of its call, it appears in [`Findings::list_problems`].
    pub fn finish(&self, settle_timeout: Duration) -> Findings {
        let started_at = Instant::now();
        let mut log_end_deadline = started_at + settle_timeout * LOG_END_TIMEOUT_FACTOR;
        let (mut checked_call_count, mut progressed_at) = (0, log_end_deadline);
        while progressed_at.elapsed() < settle_timeout
            && started_at.elapsed() < settle_timeout * CHECK_TIMEOUT_FACTOR
        {
            *lock_mutex(&self.shared.log_end_period) =
                Some(started_at + settle_timeout..log_end_deadline);
            let progress = self.get_progress();
            if progress.pending_call_count == 0 {
                break;
            }
            if progress.checked_call_count > checked_call_count {
                checked_call_count = progress.checked_call_count;
                log_end_deadline = started_at
                    + extend_log_end_timeout(
                        log_end_deadline - started_at,
                        started_at.elapsed(),
                        settle_timeout,
                    );
                progressed_at = Instant::now().max(log_end_deadline);
            }
            thread::sleep(IDLE_INTERVAL);
        }
        self.shared.is_stopped.store(true, Ordering::Relaxed);
        let mut findings = lock_mutex(&self.shared.findings);
        findings
            .unchecked_calls
            .extend(self.shared.scan.digests.list_calls());
        std::mem::take(&mut findings)
    }

    /// Announces that this shard needs no more audio. Shard 0 also waits for the others to do so,
    /// and deletes what is left. Returns `false` if that takes longer than `timeout`.
    pub fn release_audio(&self, timeout: Duration) -> bool {
        let started_at = Instant::now();
        while !self.scanner.poll_finish() {
            if started_at.elapsed() >= timeout {
                return false;
            }
            thread::sleep(IDLE_INTERVAL);
        }
        true
    }
}

/// Does not join the threads, which may be blocked in a request.
impl Drop for ClusterChecker {
    fn drop(&mut self) {
        self.shared.is_stopped.store(true, Ordering::Relaxed);
    }
}

impl SharedState {
    fn enqueue_call(&self, observation: CallObservation) {
        lock_mutex(&self.queue).push_back((Instant::now() + MANIFEST_POLL_INTERVAL, observation));
    }

    fn check_queued_calls(&self) {
        while !self.is_stopped.load(Ordering::Relaxed) {
            let Some((due_at, observation)) = lock_mutex(&self.queue).pop_front() else {
                thread::sleep(IDLE_INTERVAL);
                continue;
            };
            thread::sleep(due_at.saturating_duration_since(Instant::now()));
            let result = self.try_check_call(&observation, due_at);
            let Ok(Some(call_findings)) = result.map_err(|error| self.errors.record_error(error))
            else {
                self.enqueue_call(observation);
                continue;
            };
            // Under one lock, so that `finish` sees each call as either checked or registered.
            let mut findings = lock_mutex(&self.findings);
            findings.merge(call_findings);
            if let Some(call_id) = observation.call_id {
                self.scan.digests.unregister_call(call_id);
            }
            self.checked_call_count.fetch_add(1, Ordering::SeqCst);
        }
    }

    /// Returns `None` if the call's log is not ready for the lookup that was due at `due_at`.
    fn try_check_call(
        &self,
        observation: &CallObservation,
        due_at: Instant,
    ) -> Result<Option<Findings>, ReadError> {
        let mut findings = Findings::default();
        let log_end_period = lock_mutex(&self.log_end_period)
            .clone()
            .filter(|period| due_at >= period.start);
        let log = match (observation.call_id, log_end_period) {
            (None, _) => None,
            (Some(call_id), None) => match self.reader.archive().read_manifest(call_id)? {
                Some(manifest) => Some(manifest.into()),
                None => return Ok(None),
            },
            (Some(call_id), Some(period)) => {
                // Replicas that are behind return only a prefix of what is durable.
                let log = self.reader.read_call(call_id)?;
                // Until its log closes, a call can commit requests that the ledger would then have.
                if !log.as_ref().is_some_and(|log| log.is_closed) && Instant::now() < period.end {
                    return Ok(None);
                }
                if !log.as_ref().is_some_and(has_line_closed) {
                    findings.unsettled_call_count += 1;
                }
                log
            }
        };
        let logged_call = log
            .map(|log| self.load_call(&log, &mut findings))
            .transpose()?;
        let faults = lock_mutex(&self.faults).clone();
        findings.check_call(observation, logged_call.as_ref(), &faults);
        Ok(Some(findings))
    }

    /// Unreadable audio is a violation by itself, because an exemption could hide the missing frames.
    fn load_call(&self, log: &CallLog, findings: &mut Findings) -> Result<LoggedCall, ReadError> {
        let records = log
            .records
            .iter()
            .map(|record| Record::decode(record.body.clone()).map_err(ProtocolError::from));
        let (frames, data_loss) = self
            .scan
            .digests
            .collect_frames(log, self.reader.archive())?;
        if let Some(error) = data_loss {
            let explanation = format!(
                "only {} of {} logged frames can be read back: {error}",
                frames.len(),
                log.length.frame_count
            );
            findings
                .violations
                .add(ViolationKey::FramesLost, 1, log.call_id, explanation);
        }
        Ok(LoggedCall {
            call_id: log.call_id,
            records: records.collect::<Result<_, _>>()?,
            frames,
        })
    }
}

/// Returns the new `timeout` for open logs, after another call was checked at `elapsed`. A slow
/// claims system closes the logs one by one, and an action in its queue is not missing.
fn extend_log_end_timeout(
    timeout: Duration,
    elapsed: Duration,
    settle_timeout: Duration,
) -> Duration {
    if elapsed >= timeout {
        return timeout;
    }
    (elapsed + settle_timeout * LOG_END_TIMEOUT_FACTOR)
        .min(settle_timeout * (CHECK_TIMEOUT_FACTOR - 1))
}

fn has_line_closed(log: &CallLog) -> bool {
    log.is_closed
        || log.records.iter().rev().any(|record| {
            Record::decode(record.body.clone())
                .is_ok_and(|record| matches!(record.kind, Some(Kind::LineClosed(_))))
        })
}

fn choose_thread_count(settings: &ScanSettings) -> usize {
    match settings.shard_count {
        1 => thread::available_parallelism()
            .map_or(1, usize::from)
            .clamp(2, MAX_LOCAL_THREAD_COUNT),
        _ => SHARDED_THREAD_COUNT,
    }
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a checker thread panicked")
}
