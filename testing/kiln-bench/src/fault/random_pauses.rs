//! Pauses nodes at random, as a hypervisor does when it steals a virtual machine's cores.
//!
//! Threads are stopped with `ptrace`. Unlike SIGSTOP it can stop single threads, and it does not
//! wake a process that a `pause` fault has frozen. A busy loop would not do: the scheduler would
//! move the thread to another core, which a guest cannot do for a stolen one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use kiln_cluster::{NodeKind, NodeSpec};
use kiln_protocol::ZONE_COUNT;
use nix::errno::Errno;
use nix::sys::ptrace;
use nix::sys::wait::{Id, WaitPidFlag, WaitStatus, waitid, waitpid};
use nix::unistd::Pid;
use rustix::thread::CpuSet;
use serde::Deserialize;

use super::cores::list_cores;
use super::table::FaultRole;
use crate::LatencyHistogram;
use crate::interruptions::Interruptions;
use crate::random::derive_rng;
use crate::schedule::get_length;

/// A thread in uninterruptible sleep stops only when it wakes, so its release is retried.
const RETRY_INTERVAL: Duration = Duration::from_millis(1);
const MAX_SLEEP: Duration = Duration::from_millis(200);

/// One `[[random_pause]]` table. Each process is paused independently.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RandomPause {
    /// The role of the processes.
    pub role: FaultRole,
    /// Their zone, or every zone.
    pub zone: Option<u32>,
    /// What one pause stops.
    pub unit: PauseUnit,
    /// The frequency and length of each unit's pauses.
    pub pauses: Interruptions,
}

/// What one pause stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PauseUnit {
    /// Every thread of a process.
    Process,
    /// The threads of a process that last ran on one core.
    Core,
}

impl RandomPause {
    pub(crate) fn includes_node(&self, node: &NodeSpec) -> bool {
        self.role.includes_kind(node.kind) && self.zone.is_none_or(|zone| zone == node.zone)
    }

    pub(crate) fn validate(&self) -> Result<()> {
        ensure!(
            !matches!(self.role, FaultRole::Trunk | FaultRole::Archive),
            "role: `trunk` and `archive` have no process to pause"
        );
        ensure!(
            self.zone.is_none_or(|zone| zone < ZONE_COUNT),
            "zone must be 0, 1 or 2"
        );
        self.pauses.validate().context("pauses")
    }
}

/// A process, or its threads on `core`.
struct Target<'a> {
    node: &'a NodeSpec,
    core: Option<usize>,
    pauses: Interruptions,
}

/// The nodes of this machine.
pub(crate) struct PausedNodes<'a> {
    pub nodes: &'a [NodeSpec],
    pub get_cores: &'a dyn Fn(NodeKind) -> CpuSet,
    pub find_pid: &'a dyn Fn(&NodeSpec) -> Option<u32>,
}

impl PausedNodes<'_> {
    /// Applies `tables` from `start` until `is_finished` returns true. Returns the pauses' measured lengths.
    pub fn run_pauses(
        &self,
        tables: &[RandomPause],
        seed: u64,
        start: Instant,
        is_finished: impl Fn() -> bool,
    ) -> Result<LatencyHistogram> {
        let targets = self.list_targets(tables);
        let mut rng = derive_rng(seed, "random pauses", 0);
        // The next pause of each target, by its start.
        let mut schedule = BTreeMap::new();
        let mut schedule_pause = |schedule: &mut BTreeMap<_, _>, index: usize, time| {
            let interval = targets[index].pauses.draw_after(time, &mut rng);
            schedule.insert((interval.start, index), interval);
        };
        (0..targets.len()).for_each(|index| schedule_pause(&mut schedule, index, Duration::ZERO));
        let mut threads = StoppedThreads::default();
        while !is_finished() {
            threads.release_due_threads();
            let mut wake_time = Instant::now() + MAX_SLEEP;
            match schedule.first_entry() {
                Some(entry) if start + entry.get().start <= Instant::now() => {
                    let ((_, index), interval) = entry.remove_entry();
                    let target = &targets[index];
                    if let Some(pid) = (self.find_pid)(target.node) {
                        threads.stop_threads(pid, target.core, get_length(&interval))?;
                    }
                    schedule_pause(&mut schedule, index, interval.end);
                    continue;
                }
                Some(entry) => wake_time = wake_time.min(start + entry.get().start),
                None => {}
            }
            let wake_time = threads.get_deadline().unwrap_or(wake_time).min(wake_time);
            std::thread::sleep(wake_time.saturating_duration_since(Instant::now()));
        }
        // The kernel releases the remaining threads when this one ends.
        Ok(threads.lengths)
    }

    fn list_targets(&self, tables: &[RandomPause]) -> Vec<Target<'_>> {
        let mut targets = Vec::new();
        for table in tables {
            for node in self.nodes.iter().filter(|node| table.includes_node(node)) {
                let node_cores = list_cores(&(self.get_cores)(node.kind));
                let cores = match table.unit {
                    PauseUnit::Process => vec![None],
                    PauseUnit::Core => node_cores.into_iter().map(Some).collect(),
                };
                let pauses = table.pauses;
                targets.extend(cores.into_iter().map(|core| Target { node, core, pauses }));
            }
        }
        targets
    }
}

struct StoppedThread {
    is_main_thread: bool,
    stop_time: Instant,
    release_time: Instant,
}

/// The threads that the current thread traces, by thread id.
#[derive(Default)]
struct StoppedThreads {
    threads: BTreeMap<Pid, StoppedThread>,
    lengths: LatencyHistogram,
}

impl StoppedThreads {
    /// Stops the threads of `pid` for `length`: all of them, or those that last ran on `core`.
    fn stop_threads(&mut self, pid: u32, core: Option<usize>, length: Duration) -> Result<()> {
        let stop_time = Instant::now();
        for thread_id in list_threads(pid, core) {
            if let Some(thread) = self.threads.get_mut(&thread_id) {
                thread.release_time = thread.release_time.max(stop_time + length);
                continue;
            }
            match ptrace::seize(thread_id, ptrace::Options::empty()) {
                Ok(()) => drop(ptrace::interrupt(thread_id)),
                // The thread has ended since it was listed.
                Err(_) if !list_threads(pid, None).contains(&thread_id) => continue,
                Err(error) => return Err(error).context("random_pause: ptrace failed"),
            }
            let thread = StoppedThread {
                is_main_thread: thread_id.as_raw() as u32 == pid,
                stop_time,
                release_time: stop_time + length,
            };
            self.threads.insert(thread_id, thread);
        }
        Ok(())
    }

    fn get_deadline(&self) -> Option<Instant> {
        (self.threads.values().map(|thread| thread.release_time)).min()
    }

    fn release_due_threads(&mut self) {
        let now = Instant::now();
        self.threads.retain(|&thread_id, thread| {
            if thread.release_time > now {
                return true;
            }
            let is_released = try_release_thread(thread_id, thread.is_main_thread);
            if is_released {
                self.lengths.record(now - thread.stop_time);
            }
            thread.release_time = now + RETRY_INTERVAL;
            !is_released
        });
    }
}

/// Lists the live threads of `pid`, except the kernel's workers for io_uring, which cannot be traced.
fn list_threads(pid: u32, core: Option<usize>) -> BTreeSet<Pid> {
    let tasks = procfs::process::Process::new(pid as i32).and_then(|process| process.tasks());
    (tasks.into_iter().flatten().flatten())
        .filter_map(|task| task.stat().ok())
        .filter(|stat| !matches!(stat.state, 'Z' | 'X') && !stat.comm.starts_with("iou-"))
        .filter(|stat| core.is_none_or(|core| stat.processor == Some(core as i32)))
        .map(|stat| Pid::from_raw(stat.pid))
        .collect()
}

/// Returns false if the thread has neither stopped nor ended yet.
fn try_release_thread(thread_id: Pid, is_main_thread: bool) -> bool {
    let flags = WaitPidFlag::WNOHANG | WaitPidFlag::__WALL;
    let peek_flags = flags | WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT;
    match waitid(Id::Pid(thread_id), peek_flags) {
        Ok(WaitStatus::StillAlive) => false,
        Ok(WaitStatus::PtraceEvent(_, signal, event)) => {
            // Without an event, the stop intercepted a signal, which must still be delivered.
            ptrace::detach(thread_id, (event == 0).then_some(signal)) != Err(Errno::ESRCH)
        }
        // The tracer must reap a killed thread, and the supervisor reaps the process.
        Ok(_) if !is_main_thread => waitpid(thread_id, Some(flags)).is_ok(),
        Ok(_) | Err(_) => true,
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;

    use nix::sys::signal::{Signal, kill};

    use super::*;
    use crate::fault::cores::build_core_set;

    fn wait_for_state(pid: u32, expected_state: char) {
        let process = procfs::process::Process::new(pid as i32).unwrap();
        let deadline = Instant::now() + Duration::from_secs(60);
        while process.stat().unwrap().state != expected_state {
            assert!(Instant::now() < deadline, "no state {expected_state}");
            std::thread::sleep(RETRY_INTERVAL);
        }
    }

    fn release_all_threads(threads: &mut StoppedThreads) {
        while threads.get_deadline().is_some() {
            threads.release_due_threads();
        }
    }

    #[test]
    fn pause_stops_only_the_threads_on_its_core_and_keeps_signals() {
        let core = list_cores(&rustix::thread::sched_getaffinity(None).unwrap())[0];
        rustix::thread::sched_setaffinity(None, &build_core_set(&[core])).unwrap();
        let mut child = Command::new("sleep").arg("600").spawn().unwrap();
        let (pid, mut threads) = (child.id(), StoppedThreads::default());
        let send_signal = |signal| kill(Pid::from_raw(pid as i32), signal).unwrap();

        (threads.stop_threads(pid, Some(core + 1), Duration::ZERO)).unwrap();
        assert!(threads.get_deadline().is_none());
        (threads.stop_threads(pid, Some(core), Duration::ZERO)).unwrap();
        wait_for_state(pid, 't');
        release_all_threads(&mut threads);
        wait_for_state(pid, 'S');

        send_signal(Signal::SIGSTOP);
        threads.stop_threads(pid, None, Duration::ZERO).unwrap();
        release_all_threads(&mut threads);
        wait_for_state(pid, 'T');
        send_signal(Signal::SIGCONT);

        threads.stop_threads(pid, None, Duration::ZERO).unwrap();
        send_signal(Signal::SIGTERM);
        release_all_threads(&mut threads);
        assert_eq!(child.wait().unwrap().signal(), Some(Signal::SIGTERM as i32));
    }
}
