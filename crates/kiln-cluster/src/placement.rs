//! The addresses and cores of a loopback cluster's simulated workers, of which one machine runs
//! thousands. See `journal/worker-wake-ups.md`.
//!
//! A container may refuse either request. That only costs CPU time, so errors are ignored.

use std::sync::atomic::{AtomicUsize, Ordering};

use kiln_protocol::node::Stage;
use nix::sys::personality::{self, Persona};
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::{NodeKind, NodeSpec, Port};

/// Pinning gains nothing in a small cluster, which is also more likely to share its machine.
const MIN_PINNED_CALLS: u32 = 10_000;

fn is_local_simulated_worker(node: &NodeSpec) -> bool {
    matches!(node.kind, NodeKind::Worker { stage } if stage != Stage::Tool)
        && node.get_listen_address(Port::Main).ip().is_loopback()
}

/// Sets the address layout of the child that this thread spawns next. Workers with the same
/// addresses share the CPU's branch predictions. Other nodes keep random addresses.
pub(crate) fn set_child_address_layout(node: &NodeSpec) {
    let _ = personality::get().and_then(|mut persona| {
        persona.set(Persona::ADDR_NO_RANDOMIZE, is_local_simulated_worker(node));
        personality::set(persona)
    });
}

/// Pins workers to this thread's cores round-robin, so that they do not queue on a few while others idle.
pub(crate) fn pin_child(node: &NodeSpec, pid: Pid, rated_calls: u32) {
    static PINNED_COUNT: AtomicUsize = AtomicUsize::new(0);
    if rated_calls >= MIN_PINNED_CALLS
        && is_local_simulated_worker(node)
        && let Ok(allowed_cores) = sched_getaffinity(None)
    {
        let index = PINNED_COUNT.fetch_add(1, Ordering::Relaxed);
        let _ = sched_setaffinity(Some(pid), &select_core(&allowed_cores, index));
    }
}

fn select_core(allowed_cores: &CpuSet, index: usize) -> CpuSet {
    let mut cores = (0..CpuSet::MAX_CPU).filter(|&core| allowed_cores.is_set(core));
    let mut selection = CpuSet::new();
    selection.set(
        cores
            .nth(index % allowed_cores.count() as usize)
            .expect("`count` cores are set"),
    );
    selection
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn selection_cycles_through_the_allowed_cores() {
        let mut allowed_cores = CpuSet::new();
        allowed_cores.set(3);
        allowed_cores.set(70);
        for (index, expected_core) in [3, 70, 3].into_iter().enumerate() {
            let selection = select_core(&allowed_cores, index);
            assert!(selection.is_set(expected_core) && selection.count() == 1);
        }
    }
}
