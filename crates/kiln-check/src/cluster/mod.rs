//! Checks the calls of a running cluster as they end, on background threads.

mod packs;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use kiln_log::{CallLog, LogReader, ProtocolError, ReadError};
use kiln_protocol::record::{Record, record::Kind};
use kiln_protocol::{CallId, Message, Timestamp};

use self::packs::{DigestCache, PackScanner};
use crate::{CallObservation, FaultHistory, Findings, LoggedCall};

/// The interval at which an ended call's manifest is looked up.
const MANIFEST_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// After the settle timeout, how much longer a call's log may take to show the end of the call.
const LOG_END_TIMEOUT: Duration = Duration::from_secs(60);
const IDLE_INTERVAL: Duration = Duration::from_millis(100);
const MAX_THREAD_COUNT: usize = 8;

/// Reads calls back from a cluster and checks them. No method but [`Self::finish`] waits for I/O.
pub struct ClusterChecker {
    shared: Arc<SharedState>,
    threads: Mutex<Vec<JoinHandle<Result<Findings, ReadError>>>>,
    scanner_thread: Option<JoinHandle<()>>,
}

struct SharedState {
    reader: LogReader,
    digests: DigestCache,
    /// Ended calls, ordered by the time of their next lookup.
    queue: Mutex<VecDeque<(Instant, CallObservation)>>,
    faults: Mutex<FaultHistory>,
    /// After this time, calls are checked whether or not they are closed.
    settle_deadline: OnceLock<Instant>,
    is_stopped: AtomicBool,
}

impl ClusterChecker {
    /// Starts the threads. With `deletes_audio`, every pack that is archived from now on is
    /// deleted after 45 s, with the audio of all its calls: use that only on a benchmark cluster.
    pub fn start(reader: LogReader, deletes_audio: bool) -> Self {
        let mut scanner = PackScanner::new(reader.archive().clone(), deletes_audio);
        let shared = Arc::new(SharedState {
            reader,
            digests: DigestCache::default(),
            queue: Mutex::default(),
            faults: Mutex::default(),
            settle_deadline: OnceLock::new(),
            is_stopped: AtomicBool::new(false),
        });
        let thread_count = thread::available_parallelism()
            .map_or(1, usize::from)
            .clamp(2, MAX_THREAD_COUNT);
        let threads = (0..thread_count)
            .map(|_| Arc::clone(&shared))
            .map(|shared| thread::spawn(move || shared.check_queued_calls()))
            .collect();
        let scanner_state = Arc::clone(&shared);
        let scanner_thread = thread::spawn(move || {
            while !scanner_state.is_stopped.load(Ordering::Relaxed) {
                if let Err(error) = scanner.scan_packs(&scanner_state.digests, thread_count) {
                    tracing::debug!(%error, "cannot scan the archive's packs");
                }
                thread::park_timeout(scanner.get_scan_interval());
            }
        });
        Self {
            shared,
            threads: Mutex::new(threads),
            scanner_thread: Some(scanner_thread),
        }
    }

    /// Starts to digest the archived audio of an admitted call.
    pub fn register_call(&self, call_id: CallId) {
        self.shared.digests.register_call(call_id);
    }

    /// Checks a call that has ended for its caller, once its log is closed.
    pub fn submit_call(&self, observation: CallObservation) {
        self.shared.enqueue_call(observation);
    }

    /// Announces a fault that affects a gateway. Call it before the fault starts.
    pub fn record_gateway_fault(&self, period: Range<Timestamp>) {
        lock_mutex(&self.shared.faults).gateway_faults.push(period);
    }

    /// Waits up to `settle_timeout` for the submitted calls to close, checks the rest as they are,
    /// and returns the findings. A log that lacks the end of its call gets up to 60 s more, and
    /// then counts in [`Findings::unsettled_call_count`].
    pub fn finish(&self, settle_timeout: Duration) -> Result<Findings, ReadError> {
        self.shared
            .settle_deadline
            .get_or_init(|| Instant::now() + settle_timeout);
        let mut findings = Findings::default();
        for thread in lock_mutex(&self.threads).drain(..) {
            findings.merge(thread.join().expect("a checker thread panicked")?);
        }
        Ok(findings)
    }
}

impl Drop for ClusterChecker {
    fn drop(&mut self) {
        self.shared.is_stopped.store(true, Ordering::Relaxed);
        if let Some(scanner_thread) = self.scanner_thread.take() {
            scanner_thread.thread().unpark();
            drop(scanner_thread.join());
        }
    }
}

impl SharedState {
    fn enqueue_call(&self, observation: CallObservation) {
        lock_mutex(&self.queue).push_back((Instant::now() + MANIFEST_POLL_INTERVAL, observation));
    }

    fn check_queued_calls(&self) -> Result<Findings, ReadError> {
        let mut findings = Findings::default();
        while !self.is_stopped.load(Ordering::Relaxed) {
            let settle_deadline = self.settle_deadline.get();
            let Some((due_at, observation)) = lock_mutex(&self.queue).pop_front() else {
                if settle_deadline.is_some() {
                    break;
                }
                thread::sleep(IDLE_INTERVAL);
                continue;
            };
            thread::sleep(due_at.saturating_duration_since(Instant::now()));
            let log = match observation.call_id {
                None => None,
                Some(call_id) if settle_deadline.is_some_and(|deadline| due_at >= *deadline) => {
                    // Replicas that are behind return only a prefix of what is durable.
                    let result = self.reader.read_call(call_id);
                    if !matches!(&result, Ok(Some(log)) if has_line_closed(log)) {
                        if settle_deadline
                            .is_some_and(|deadline| Instant::now() < *deadline + LOG_END_TIMEOUT)
                        {
                            self.enqueue_call(observation);
                            continue;
                        }
                        findings.unsettled_call_count += 1;
                    }
                    result?
                }
                Some(call_id) => match self.reader.archive().read_manifest(call_id) {
                    Ok(Some(manifest)) => Some(manifest.into()),
                    // An error that persists is returned after the deadline.
                    Ok(None) | Err(_) => {
                        self.enqueue_call(observation);
                        continue;
                    }
                },
            };
            let logged_call = log.map(|log| self.load_call(&log)).transpose()?;
            let faults = lock_mutex(&self.faults).clone();
            findings.check_call(&observation, logged_call.as_ref(), &faults);
        }
        Ok(findings)
    }

    fn load_call(&self, log: &CallLog) -> Result<LoggedCall, ReadError> {
        let records = log
            .records
            .iter()
            .map(|record| Record::decode(record.body.clone()).map_err(ProtocolError::from));
        Ok(LoggedCall {
            call_id: log.call_id,
            records: records.collect::<Result<_, _>>()?,
            frames: self.digests.take_frames(log, self.reader.archive())?,
        })
    }
}

fn has_line_closed(log: &CallLog) -> bool {
    log.is_closed
        || log.records.iter().rev().any(|record| {
            Record::decode(record.body.clone())
                .is_ok_and(|record| matches!(record.kind, Some(Kind::LineClosed(_))))
        })
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a checker thread panicked")
}
