//! Keeps an event loop running while the core of its thread is stalled.
//!
//! A host deschedules each virtual core separately, and Linux cannot move a thread off a core that does
//! not run. So standby threads wait on separate cores, and one continues a loop that is overdue. Writes are
//! most of an iteration and run outside the lock, so only a stall between two writes is not covered.
//! `journal/gateway-standby.md` has the measurements.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use kiln_net::{read_clock, read_thread_cpu_time};
use kiln_protocol::Timestamp;
use parking_lot::{Mutex, MutexGuard};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// How overdue an iteration is when each standby runs it, within the 40 ms that a caller does not hear.
/// With three standbys, two stalled cores leave one running. A longer delay takes fewer wake-ups.
const TAKEOVER_DELAYS: [Duration; 3] = [
    Duration::from_millis(12),
    Duration::from_millis(18),
    Duration::from_millis(24),
];
/// The same for the standby that ran the previous iteration. It lets a recovered primary go first.
const CONTINUATION_DELAY: Duration = Duration::from_millis(1);

/// How long a thread that has sent a write waits for another to release the lock.
const RELOCK_INTERVAL: Duration = Duration::from_micros(200);

/// What an iteration knows of the threads.
#[derive(Clone, Copy, Default)]
pub(super) struct ThreadUsage {
    /// The CPU time of all threads that have run iterations.
    pub cpu_time: Duration,
    pub standby_iteration_count: u64,
}

/// What a loop does next.
pub(super) enum Step<W> {
    Write(W),
    WaitUntil(Timestamp),
    Exit,
}

/// An event loop whose iterations any thread can continue at a write.
pub(super) trait SteppedLoop: Send {
    type Write;

    /// Starts or continues an iteration. Other threads' writes may be unfinished.
    fn run_step(&mut self, usage: ThreadUsage) -> anyhow::Result<Step<Self::Write>>;
    fn send_write(write: &Self::Write);
    fn finish_write(&mut self, write: Self::Write);
}

struct State<'a, L> {
    event_loop: &'a mut L,
    step_count: u64,
    usage: ThreadUsage,
    result: anyhow::Result<()>,
}

struct SharedLoop<'a, L> {
    state: Mutex<State<'a, L>>,
    /// When the next step is due, in microseconds.
    due_us: AtomicU64,
    is_finished: AtomicBool,
}

/// Runs `event_loop` until it exits or fails. The calling thread is the primary, and waits with `sleep`.
pub(super) fn run_with_standbys(
    sleep: impl FnMut(Duration),
    event_loop: &mut impl SteppedLoop,
) -> anyhow::Result<()> {
    let shared = SharedLoop {
        state: Mutex::new(State {
            event_loop,
            step_count: 0,
            usage: ThreadUsage::default(),
            result: Ok(()),
        }),
        due_us: AtomicU64::new(read_clock().as_micros()),
        is_finished: AtomicBool::new(false),
    };
    let core_sets = partition_cores(&sched_getaffinity(None)?);
    thread::scope(|scope| {
        let _guard = FinishGuard(&shared.is_finished);
        for (index, cores) in core_sets.iter().enumerate() {
            let shared = &shared;
            let builder = thread::Builder::new().name(format!("standby-{index}"));
            builder.spawn_scoped(scope, move || {
                shared.run_standby(cores, TAKEOVER_DELAYS[index])
            })?;
        }
        shared.run_primary(sleep);
        anyhow::Ok(())
    })?;
    shared.state.into_inner().result
}

/// Ends the other threads when one ends, also by a panic.
struct FinishGuard<'a>(&'a AtomicBool);

impl Drop for FinishGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl<'a, L: SteppedLoop> SharedLoop<'a, L> {
    fn is_finished(&self) -> bool {
        self.is_finished.load(Ordering::Relaxed)
    }

    fn read_due_time(&self) -> Timestamp {
        Timestamp::from_micros(self.due_us.load(Ordering::Relaxed))
    }

    /// The primary may run on any core, so that the kernel still balances the load.
    fn run_primary(&self, mut sleep: impl FnMut(Duration)) {
        let mut counted_cpu_time = Duration::ZERO;
        while !self.is_finished() {
            // A blocked thread can be handed the lock while its core is stalled.
            let Some(state) = self.state.try_lock() else {
                sleep(TAKEOVER_DELAYS[0]);
                continue;
            };
            if self.read_due_time() <= read_clock() {
                self.run_iteration(state, &mut counted_cpu_time);
            } else {
                drop(state);
            }
            sleep(self.read_due_time() - read_clock());
        }
    }

    fn run_standby(&self, cores: &CpuSet, takeover_delay: Duration) {
        let _guard = FinishGuard(&self.is_finished);
        if let Err(error) = sched_setaffinity(None, cores) {
            tracing::warn!(%error, "cannot pin a standby thread, so it may stall with the primary");
        }
        let (mut counted_cpu_time, mut own_due_at) = (Duration::ZERO, None);
        while !self.is_finished() {
            let (due_at, now) = (self.read_due_time(), read_clock());
            let delay = match own_due_at == Some(due_at) {
                true => CONTINUATION_DELAY,
                false => takeover_delay,
            };
            if now < due_at + delay {
                thread::sleep(due_at + delay - now);
            } else if let Some(mut state) = self.state.try_lock() {
                if self.read_due_time() == due_at {
                    state.usage.standby_iteration_count += 1;
                    own_due_at = self.run_iteration(state, &mut counted_cpu_time);
                }
            } else {
                thread::sleep(takeover_delay);
            }
        }
    }

    /// Returns when the next iteration is due, unless the loop has ended or another thread has taken over.
    /// `counted_cpu_time` is the part of this thread's CPU time that `state.usage` includes.
    fn run_iteration<'s>(
        &'s self,
        mut state: MutexGuard<'s, State<'a, L>>,
        counted_cpu_time: &mut Duration,
    ) -> Option<Timestamp> {
        let cpu_time = read_thread_cpu_time();
        state.usage.cpu_time += cpu_time - std::mem::replace(counted_cpu_time, cpu_time);
        while !self.is_finished() {
            state.step_count += 1;
            let (step_count, usage) = (state.step_count, state.usage);
            match state.event_loop.run_step(usage) {
                Ok(Step::Write(write)) => {
                    (self.due_us).store(read_clock().as_micros(), Ordering::Relaxed);
                    drop(state);
                    L::send_write(&write);
                    state = loop {
                        match self.state.try_lock() {
                            Some(state) => break state,
                            None => thread::sleep(RELOCK_INTERVAL),
                        }
                    };
                    state.event_loop.finish_write(write);
                    if state.step_count != step_count {
                        break;
                    }
                }
                Ok(Step::WaitUntil(due_at)) => {
                    self.due_us.store(due_at.as_micros(), Ordering::Relaxed);
                    return Some(due_at);
                }
                result => {
                    state.result = result.map(drop);
                    self.is_finished.store(true, Ordering::Relaxed);
                }
            }
        }
        None
    }
}

/// Splits `allowed_cores` into a set for each standby. A single core gets no standby.
fn partition_cores(allowed_cores: &CpuSet) -> Vec<CpuSet> {
    let core_count = allowed_cores.count() as usize;
    if core_count < 2 {
        return Vec::new();
    }
    let mut sets = vec![CpuSet::new(); core_count.min(TAKEOVER_DELAYS.len())];
    let cores = (0..CpuSet::MAX_CPU).filter(|core| allowed_cores.is_set(*core));
    for (position, core) in cores.enumerate() {
        let set_index = position * sets.len() / core_count;
        sets[set_index].set(core);
    }
    sets
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(30);

    /// A write is a function to call outside the lock.
    type Write = Box<dyn Fn()>;

    /// The closure also gets the number of finished writes.
    struct ClosureLoop<F>(F, u32);

    impl<F: FnMut(ThreadUsage, u32) -> anyhow::Result<Step<Write>> + Send> SteppedLoop
        for ClosureLoop<F>
    {
        type Write = Write;

        fn run_step(&mut self, usage: ThreadUsage) -> anyhow::Result<Step<Write>> {
            self.0(usage, self.1)
        }

        fn send_write(write: &Write) {
            write();
        }

        fn finish_write(&mut self, _: Write) {
            self.1 += 1;
        }
    }

    fn run_closure(
        sleep: impl FnMut(Duration),
        run_step: impl FnMut(ThreadUsage, u32) -> anyhow::Result<Step<Write>> + Send,
    ) -> anyhow::Result<()> {
        run_with_standbys(sleep, &mut ClosureLoop(run_step, 0))
    }

    fn build_core_set(cores: &[usize]) -> CpuSet {
        let mut set = CpuSet::new();
        cores.iter().for_each(|core| set.set(*core));
        set
    }

    #[test]
    fn standbys_have_disjoint_cores() {
        for (allowed, expected) in [
            (&[5][..], &[][..]),
            (&[0, 1], &[&[0][..], &[1]]),
            (&[2, 3, 8, 9], &[&[2, 3], &[8], &[9]]),
        ] {
            let expected = Vec::from_iter(expected.iter().map(|cores| build_core_set(cores)));
            assert_eq!(partition_cores(&build_core_set(allowed)), expected);
        }
    }

    #[test]
    fn standby_runs_iterations_on_schedule_until_the_stalled_primary_returns() {
        if sched_getaffinity(None).unwrap().count() < 2 {
            return eprintln!("skipped: a standby needs two cores");
        }
        let (primary, (sender, receiver)) = (thread::current().id(), mpsc::channel());
        let (mut stall, mut due_at, mut standby_count) = (Some(receiver), Timestamp::ZERO, 0);
        let sleep = |duration| match stall.take() {
            Some(receiver) => receiver.recv_timeout(TIMEOUT).expect("no standby ran"),
            None => thread::sleep(duration),
        };
        run_closure(sleep, |usage, _| {
            assert!(read_clock() >= due_at);
            let is_primary = thread::current().id() == primary;
            standby_count += u64::from(!is_primary);
            assert_eq!(usage.standby_iteration_count, standby_count);
            if standby_count >= 5 && is_primary {
                return Ok(Step::Exit);
            } else if standby_count == 5 {
                sender.send(()).unwrap();
            }
            due_at = read_clock() + Duration::from_millis(4);
            Ok(Step::WaitUntil(due_at))
        })
        .unwrap();
    }

    #[test]
    fn another_thread_continues_while_a_write_is_stalled() {
        if sched_getaffinity(None).unwrap().count() < 2 {
            return eprintln!("skipped: a standby needs two cores");
        }
        let (sender, receiver) = mpsc::channel();
        let (mut stall, mut step_count) = (Some(receiver), 0);
        run_closure(thread::sleep, |_, finished_write_count| {
            if let Some(receiver) = stall.take() {
                let wait = move || receiver.recv_timeout(TIMEOUT).expect("no other thread ran");
                return Ok(Step::Write(Box::new(wait)));
            }
            step_count += 1;
            if finished_write_count == 1 {
                assert!(step_count > 5);
                return Ok(Step::Exit);
            } else if step_count == 5 {
                sender.send(()).unwrap();
            }
            Ok(Step::WaitUntil(read_clock() + Duration::from_millis(4)))
        })
        .unwrap();
    }

    #[test]
    fn error_of_an_iteration_ends_every_thread() {
        let result = run_closure(thread::sleep, |_, _| anyhow::bail!("poll failed"));
        assert_eq!(result.unwrap_err().to_string(), "poll failed");
    }
}
