//! The effects of a fault's start and end. Lasting effects are read from the active faults.

use kiln_archive::{Slot, SlotState};
use kiln_protocol::{Timestamp, ZONE_COUNT};
use kiln_store::DiskSnapshot;
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::clock::Clock;
use crate::environment::{Disk, DiskKey, Environment, Event};
use crate::world::World;
use crate::{Action, Fault, NodeKind, Protocol, Target, TraceEvent};

impl World<'_> {
    pub(crate) fn start_fault(&mut self, index: usize) {
        let (scenario, now) = (self.environment.scenario, self.environment.true_time);
        let Fault {
            action,
            duration,
            ref target,
            ..
        } = scenario.faults[index];
        let fault_end = Timestamp::ZERO + scenario.fault_period;
        let targets = self.resolve_target(target);
        let targets = self.environment.add_pool_targets(action, targets);
        if now >= fault_end || (action.damages_disk() && self.has_damaged_disk_outside(&targets)) {
            return;
        }
        self.environment
            .outcome
            .coverage
            .add_count(format_args!("fault.{action:?}"), 1);
        self.environment
            .schedule_event(fault_end.min(now + duration), Event::EndFault(index));
        for &kind in &targets {
            self.environment
                .record_event(kind, TraceEvent::FaultStarted(action));
            self.apply_action(action, kind);
            self.schedule_wake(kind, now);
        }
        self.environment.faults.insert_fault(index, action, targets);
    }

    pub(crate) fn end_fault(&mut self, index: usize) {
        let (action, targets) = self
            .environment
            .faults
            .remove_fault(index)
            .expect("only a started fault ends");
        for kind in targets {
            self.environment
                .record_event(kind, TraceEvent::FaultEnded(action));
            self.schedule_wake(kind, self.environment.true_time);
        }
    }

    fn resolve_target(&self, target: &Target) -> Vec<NodeKind> {
        let count_calls = |kind: &NodeKind| {
            Some(
                self.nodes[kind.index()]
                    .process
                    .as_ref()?
                    .get_writer()?
                    .list_durable_logs()
                    .count(),
            )
        };
        match target {
            Target::Nodes(nodes) => (nodes.iter())
                .map(|node| match (node, self.environment.scenario.protocol) {
                    (NodeKind::Client, Protocol::Sip | Protocol::Twilio) => NodeKind::Gateway(0),
                    _ => *node,
                })
                .collect(),
            Target::BusiestController => (0..ZONE_COUNT)
                .map(NodeKind::Controller)
                .max_by_key(count_calls)
                .into_iter()
                .collect(),
        }
    }

    /// The log assumes at most one bad disk in a group at a time.
    fn has_damaged_disk_outside(&self, targets: &[NodeKind]) -> bool {
        let Environment { disks, pool, .. } = &self.environment;
        let is_outside = |zone| !targets.contains(&NodeKind::Log(zone));
        let is_damaged = |(key, disk): (&DiskKey, &Disk)| {
            disk.is_damaged && is_outside(key.get_zone()) && pool.has_slot(*key)
        };
        // A handover counts as the loss of a disk.
        let is_changing = |(slot, zone): (&Slot, u32)| {
            (slot.successor_id != 0 || slot.state() == SlotState::Recovering) && is_outside(zone)
        };
        disks.iter().any(is_damaged)
            || (pool.table.groups.iter()).any(|group| group.slots.iter().zip(0..).any(is_changing))
    }

    fn apply_action(&mut self, action: Action, kind: NodeKind) {
        if action.ends_process() {
            self.stop_process(kind);
            if let Some(key) = self.environment.find_disk_key(kind) {
                self.crash_disk(action, key);
            }
        }
        let node = &mut self.nodes[kind.index()];
        match action {
            Action::PowerLoss => {
                let spread = self.environment.scenario.clock_spread;
                node.clock = Clock::new(&mut self.environment.rng, spread, kind.has_skewed_clock())
            }
            Action::ClockStep => node.clock.step_wall_clock(&mut self.environment.rng),
            Action::Drain => node.is_draining = node.process.is_some(),
            Action::ResetConnections => self.network.reset_connections(&mut self.environment, kind),
            _ => {}
        }
    }

    fn crash_disk(&mut self, action: Action, key: DiskKey) {
        let (disk, rng) = (
            self.environment.disks.entry(key).or_default(),
            &mut self.environment.rng,
        );
        self.environment.outcome.coverage.add_count(
            "disk.crashes_during_write",
            disk.device.has_pending_write().into(),
        );
        disk.device.crash(rng.random());
        disk.has_claim &= action != Action::WipeDisk;
        disk.is_damaged |= action.damages_disk();
        match action {
            Action::WipeDisk => disk.device.restore(&DiskSnapshot::default()),
            Action::RollbackDisk => disk.device.restore(
                disk.snapshots
                    .iter()
                    .choose(rng)
                    .unwrap_or(&DiskSnapshot::default()),
            ),
            Action::CorruptDisk => _ = disk.device.corrupt(rng.random()),
            _ => {}
        }
    }
}
