//! Process-wide set-up: logging, the descriptor limit, scheduling and the tie to a supervisor.

use std::io::IsTerminal;
use std::num::NonZeroU64;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Resource, Rlimit, Signal};
use rustix::thread::CapabilitySet;
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

/// How late a simulated model's timer may fire. See `journal/worker-wake-ups.md`.
const BATCH_TIMER_SLACK_NS: u64 = 2_000_000;
/// More than the sockets of a gateway with 10,000 SIP calls. The table takes 256 KiB.
const DESCRIPTOR_TABLE_SIZE: u64 = 1 << 15;

pub(crate) fn set_up_process(default_log_filter: &str) -> Result<()> {
    if let Ok(supervisor_pid) = std::env::var("KILN_SUPERVISOR_PID") {
        // No node outlives its supervisor, even if that is killed.
        rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
        ensure!(
            Pid::as_raw(rustix::process::getppid()).to_string() == supervisor_pid,
            "supervisor {supervisor_pid} has exited"
        );
    }
    let default_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        // `println!` panics once a reader such as `head` has closed the pipe.
        if panic
            .payload_as_str()
            .is_some_and(|message| message.starts_with("failed printing to stdout: Broken pipe"))
        {
            std::process::exit(128 + Signal::PIPE.as_raw());
        }
        default_hook(panic);
        // A broken invariant of the platform ends the process, on whichever thread it is found.
        if !kiln_agent::is_in_agent_code() {
            std::process::abort();
        }
    }));
    // Journals, the archive, the search index and exports hold what callers said.
    rustix::process::umask(rustix::fs::Mode::RWXG | rustix::fs::Mode::RWXO);
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    rustix::process::setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    )?;

    let filter: Targets = std::env::var("KILN_LOG")
        .as_deref()
        .unwrap_or(default_log_filter)
        .parse()
        .context("KILN_LOG")?;
    // The SIP library logs whole messages, which hold callers' numbers.
    let registry =
        tracing_subscriber::registry().with(filter.with_target("rsipstack", LevelFilter::OFF));
    let output = tracing_subscriber::fmt::layer().with_writer(std::io::stderr);
    if std::io::stderr().is_terminal() {
        registry.with(output).init();
    } else {
        registry.with(output.json().flatten_event(true)).init();
    }
    Ok(())
}

/// Keeps this thread's wake-ups from preempting the sender, and lets its timers share interrupts.
/// A container may refuse either request, which only costs CPU time.
#[allow(unsafe_code)]
pub(crate) fn set_batch_scheduling() {
    let _ = rustix::thread::set_current_timer_slack(NonZeroU64::new(BATCH_TIMER_SLACK_NS));
    // SAFETY: the kernel only reads the parameter.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed()) };
}

/// Gives up what the systemd unit grants to every node for the gateways' packet paths. Threads that
/// already run keep it.
pub(crate) fn drop_gateway_capabilities() -> Result<()> {
    let mut sets = rustix::thread::capabilities(None)?;
    let capabilities = CapabilitySet::BPF | CapabilitySet::NET_RAW;
    if sets.permitted.intersects(capabilities) {
        for set in [
            &mut sets.effective,
            &mut sets.permitted,
            &mut sets.inheritable,
        ] {
            set.remove(capabilities);
        }
        rustix::thread::set_capabilities(None, sets)?;
    }
    Ok(())
}

/// Grows the descriptor table now. Once a process has threads, each doubling of the table blocks the
/// thread that opens a socket for an RCU grace period of up to 50 ms, which callers hear as stutter.
pub(crate) fn grow_descriptor_table() -> Result<()> {
    let limit = rustix::process::getrlimit(Resource::Nofile).current;
    let size = limit.unwrap_or(u64::MAX).min(DESCRIPTOR_TABLE_SIZE);
    rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), size as i32 - 1)?;
    Ok(())
}
