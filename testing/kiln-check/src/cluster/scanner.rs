//! Runs the tasks of a [`Scan`] on background threads.

use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use kiln_archive::Error;

use super::scan::{Cataloger, PackDeleter, PartReader, Scan};
use super::{ErrorLog, choose_thread_count, lock_mutex};

/// The period of each task in a run with one shard, and in one where each step costs requests.
const LOCAL_INTERVAL: Duration = Duration::from_millis(250);
const SHARDED_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Scanner {
    state: Arc<ScannerState>,
    threads: Vec<JoinHandle<()>>,
}

struct ScannerState {
    scan: Arc<Scan>,
    errors: Arc<ErrorLog>,
    /// This shard needs no more audio.
    is_finishing: AtomicBool,
    is_stopped: AtomicBool,
    /// Known to shard 0 only, until every shard has finished.
    slowest_shard: Mutex<Option<u32>>,
}

impl Scanner {
    pub fn start(scan: Arc<Scan>, errors: Arc<ErrorLog>) -> Self {
        let is_first_shard = scan.settings.shard_index == 0;
        let mut deleter = PackDeleter::new(&scan);
        let mut scanner = Self {
            state: Arc::new(ScannerState {
                scan,
                errors,
                is_finishing: AtomicBool::new(false),
                is_stopped: AtomicBool::new(false),
                slowest_shard: Mutex::new(is_first_shard.then_some(0)),
            }),
            threads: Vec::new(),
        };
        let mut reader = PartReader::default();
        scanner.spawn_task("check-read", move |state| {
            while !state.is_finishing.load(Ordering::Relaxed) {
                if !reader.read_catalog(&state.scan)? {
                    return Ok(ControlFlow::Continue(()));
                }
            }
            reader
                .release_all_packs(&state.scan)
                .map(ControlFlow::Break)
        });
        if is_first_shard {
            let mut cataloger = Cataloger::default();
            scanner.spawn_task("check-catalog", move |state| {
                cataloger.publish_catalog(&state.scan)?;
                Ok(state.break_if_all_finished())
            });
            scanner.spawn_task("check-delete", move |state| {
                let slowest_shard = deleter.delete_read_packs(&state.scan)?;
                *lock_mutex(&state.slowest_shard) = slowest_shard;
                Ok(state.break_if_all_finished())
            });
        }
        scanner
    }

    pub fn get_slowest_shard(&self) -> Option<u32> {
        *lock_mutex(&self.state.slowest_shard)
    }

    /// Releases this shard's packs, and returns whether the tasks have ended. Those of shard 0 end
    /// when every shard has done so.
    pub fn poll_finish(&self) -> bool {
        self.state.is_finishing.store(true, Ordering::Relaxed);
        self.threads.iter().all(JoinHandle::is_finished)
    }

    /// Repeats `run_step` until it breaks. Each task has its own thread pool, so that one task's
    /// backlog does not delay another.
    fn spawn_task(
        &mut self,
        name: &'static str,
        mut run_step: impl FnMut(&ScannerState) -> Result<ControlFlow<()>, Error> + Send + 'static,
    ) {
        let state = Arc::clone(&self.state);
        let interval = match state.scan.settings.shard_count {
            1 => LOCAL_INTERVAL,
            _ => SHARDED_INTERVAL,
        };
        let pool = rayon::ThreadPoolBuilder::new()
            .num_threads(choose_thread_count(&state.scan.settings))
            .thread_name(move |_| name.to_owned())
            .build()
            .expect("cannot start the checker's threads");
        self.threads.push(thread::spawn(move || {
            while !state.is_stopped.load(Ordering::Relaxed) {
                let started_at = Instant::now();
                match pool.install(|| run_step(&state)) {
                    Ok(ControlFlow::Break(())) => break,
                    Ok(ControlFlow::Continue(())) => {}
                    Err(error) => state.errors.record_error(error),
                }
                thread::sleep(interval.saturating_sub(started_at.elapsed()));
            }
        }));
    }
}

impl ScannerState {
    fn break_if_all_finished(&self) -> ControlFlow<()> {
        match *lock_mutex(&self.slowest_shard) {
            Some(_) => ControlFlow::Continue(()),
            None => ControlFlow::Break(()),
        }
    }
}

/// Does not join the threads, which may be blocked in a request.
impl Drop for Scanner {
    fn drop(&mut self) {
        self.state.is_stopped.store(true, Ordering::Relaxed);
    }
}
