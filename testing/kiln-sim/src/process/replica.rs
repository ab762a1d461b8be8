//! A log replica with its disk and its requests to the archive.

use std::time::Duration;

use kiln_log::{ProtocolError, Replay, Replica, ReplicaId, SlotReport};
use kiln_protocol::node::Service;
use kiln_protocol::{Timestamp, ZONE_COUNT};
use kiln_store::{JournalPair, MemoryDisk};
use rand::Rng;

use super::dialer::Dialer;
use super::slot::SlotClient;
use super::{Context, Process};
use crate::environment::{Disk, DiskKey};
use crate::network::{Input, Segment};
use crate::{Action, Coverage, NodeKind, Trigger};

/// A rollback goes back by up to `SNAPSHOT_COUNT` times `SNAPSHOT_INTERVAL`.
const SNAPSHOT_INTERVAL: Duration = Duration::from_millis(2500);
const SNAPSHOT_COUNT: usize = 4;

pub(super) struct ReplicaProcess {
    replica: Replica,
    key: DiskKey,
    /// `None` in the declared group.
    slot: Option<SlotClient>,
    /// The disk has no claim, so the replica waits for the table.
    is_awaiting_claim: bool,
    /// The input that has arrived meanwhile.
    held_inputs: Vec<Input>,
    gossip_deadline: Timestamp,
    disk: MemoryDisk,
    dialer: Dialer,
    /// When the write in progress is synced.
    sync_deadline: Option<Timestamp>,
    snapshot_deadline: Timestamp,
    /// The completion time, id and content of each archive request in progress.
    archive_requests: Vec<(Timestamp, u64, kiln_archive::Request)>,
}

impl ReplicaProcess {
    pub(super) fn new(context: &mut Context) -> Self {
        let key = (context.environment.find_disk_key(context.node)).expect("the node is assigned");
        let zone = key.get_zone();
        let id = ReplicaId {
            group: key.group,
            slot: zone as u8,
        };
        let slot = (key.group > 0).then(|| SlotClient::new(context, id, key));
        let environment = &mut *context.environment;
        let Disk {
            device, has_claim, ..
        } = environment.disks.entry(key).or_default();
        let (disk, is_awaiting_claim) = (device.clone(), slot.is_some() && !*has_claim);
        let mut replay = Replay::default();
        let journals = JournalPair::open_in_memory(&disk, |kind, location, blob| {
            replay.apply_blob(kind, location, blob)
        })
        .expect("a journal opens after any simulated damage");
        let settings = environment.scenario.replica_settings.clone();
        let has_rollback = environment
            .scenario
            .faults
            .iter()
            .any(|fault| fault.action == Action::RollbackDisk);
        if environment.true_time > Timestamp::ZERO {
            environment.fire_trigger(Trigger::ReplicaRestarted);
        }
        let mut replica = Replica::new(
            id,
            settings,
            environment.rng.random(),
            journals,
            replay,
            context.now,
        );
        if slot.is_some() {
            replica.join_pool(false, context.now);
            environment
                .pool
                .replicas
                .insert(context.node, (key.group, true));
        }
        Self {
            replica,
            key,
            slot,
            is_awaiting_claim,
            held_inputs: Vec::new(),
            gossip_deadline: Timestamp::ZERO,
            disk,
            dialer: Dialer::new(
                Service::Log,
                (0..ZONE_COUNT)
                    .filter(|other| *other != zone && key.group == 0)
                    .map(NodeKind::Log),
            ),
            sync_deadline: None,
            snapshot_deadline: if has_rollback {
                context.now
            } else {
                Timestamp::MAX
            },
            archive_requests: Vec::new(),
        }
    }

    /// Exchanges state with the group table and gossip. Returns whether the replica still has its slot.
    fn update_membership(&mut self, context: &mut Context) -> bool {
        let Some(slot) = &mut self.slot else {
            return true;
        };
        let report = match self.is_awaiting_claim {
            true => SlotReport::default(),
            false => self.replica.poll_slot_report(context.now),
        };
        match slot.poll_answer(context, report) {
            Some(None) => return false,
            Some(Some(_)) if std::mem::take(&mut self.is_awaiting_claim) => {
                let is_first = slot.holder.is_first_process();
                self.replica.join_pool(is_first, context.now);
                (context.environment.outcome.coverage).add_count(
                    if is_first {
                        "pool.new_slots"
                    } else {
                        "pool.empty_disks"
                    },
                    1,
                );
                context
                    .environment
                    .disks
                    .entry(self.key)
                    .or_default()
                    .has_claim = true;
                (std::mem::take(&mut self.held_inputs).into_iter())
                    .for_each(|input| self.handle_input(context, input));
            }
            Some(Some(update)) => self.replica.handle_slot_update(update, context.now),
            None => {}
        }
        if context.now >= self.gossip_deadline {
            self.gossip_deadline = context.now + context.environment.draw_delay(50_000..1_000_000);
            let mut peers = context.environment.list_replicas(context.node);
            peers.retain(|(_, peer)| {
                peer.log_group == u32::from(self.key.group) && peer.zone != self.key.get_zone()
            });
            peers.sort_by_key(|(_, peer)| !peer.is_down);
            peers
                .into_iter()
                .for_each(|(node, _)| self.dialer.set_zone_node(node));
        }
        true
    }

    fn complete_io(&mut self, context: &mut Context) {
        let (environment, now) = (&mut *context.environment, context.now);
        self.disk
            .set_full(environment.faults.has_fault(context.node, Action::FullDisk));
        if self
            .sync_deadline
            .take_if(|deadline| *deadline <= now)
            .is_some()
        {
            self.disk.complete_write();
        }
        if self.snapshot_deadline <= now {
            self.snapshot_deadline = now + SNAPSHOT_INTERVAL;
            if let Some(Disk { snapshots, .. }) = environment.disks.get_mut(&self.key) {
                snapshots.push_front(self.disk.snapshot());
                snapshots.truncate(SNAPSHOT_COUNT);
            }
        }
        for (_, request_id, request) in self
            .archive_requests
            .extract_if(.., |(deadline, ..)| *deadline <= now)
        {
            let is_available = !environment
                .faults
                .has_fault(context.node, Action::ArchiveOutage);
            let is_executed = is_available || environment.rng.random();
            let response = is_executed
                .then(|| environment.archive.execute(request).ok())
                .flatten();
            self.replica.handle_archive_response(
                request_id,
                response.filter(|_| is_available),
                now,
            );
        }
    }

    fn start_io(&mut self, context: &mut Context) {
        let environment = &mut *context.environment;
        if self.sync_deadline.is_none() && self.disk.has_pending_write() {
            let is_slow = environment.faults.has_fault(context.node, Action::SlowDisk);
            self.sync_deadline = Some(
                context.now + environment.draw_delay(200..if is_slow { 600_000 } else { 12_000 }),
            );
        }
        while let Some((request_id, request)) = self.replica.poll_archive_request() {
            self.archive_requests.push((
                context.now + environment.draw_delay(1000..100_000),
                request_id,
                request,
            ));
        }
    }
}

impl Process for ReplicaProcess {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        if self.is_awaiting_claim {
            return self.held_inputs.push(input);
        }
        let Input {
            connection,
            segment,
            ..
        } = input;
        match segment {
            Segment::Open(_) => {}
            Segment::Established => self
                .replica
                .handle_peer_connected(connection, self.dialer.get_zone(connection) as u8),
            Segment::Message(payload) => {
                let fence_count = self.replica.statistics().granted_fences;
                match self
                    .replica
                    .handle_message(connection, payload, context.now)
                {
                    // A retired replica's address has a new owner.
                    Err(ProtocolError::WrongGroup(_)) => {
                        context
                            .environment
                            .outcome
                            .coverage
                            .add_count("pool.reused_addresses", 1);
                        context.close_connection(connection);
                        self.dialer.handle_disconnected(context, connection);
                        self.replica.handle_disconnected(connection);
                    }
                    Err(error) => context.report_protocol_error(error),
                    Ok(()) => {}
                }
                if self.replica.statistics().granted_fences > fence_count {
                    context.environment.fire_trigger(Trigger::TermGranted);
                }
            }
            Segment::Close => {
                self.dialer.handle_disconnected(context, connection);
                self.replica.handle_disconnected(connection);
            }
        }
    }

    fn run_iteration(&mut self, context: &mut Context) -> Option<Timestamp> {
        let is_stopping = context.is_draining
            || context.environment.find_disk_key(context.node) != Some(self.key);
        if !self.update_membership(context) || (is_stopping && self.is_awaiting_claim) {
            return None;
        }
        let slot_deadline = self.slot.as_ref().map(|slot| slot.deadline);
        if self.is_awaiting_claim {
            return slot_deadline;
        }
        if is_stopping {
            self.replica.stop(context.now);
        }
        self.complete_io(context);
        self.replica
            .handle_timeout(context.now)
            .expect("the simulated disk reports no I/O error");
        while let Some((connection, payload)) = self.replica.poll_transmit() {
            context.send_message(connection, payload);
        }
        if self.replica.has_stopped() {
            // A later rollback may restore the record of this stop.
            if let Some(disk) = context.environment.disks.get_mut(&self.key) {
                disk.snapshots.push_front(self.disk.snapshot());
            }
            return None;
        }
        self.start_io(context);
        if let Some(disk) = context.environment.disks.get_mut(&self.key) {
            disk.is_damaged &= !self.replica.is_ready();
        }
        let io_deadlines = self
            .archive_requests
            .iter()
            .map(|(deadline, ..)| *deadline)
            .chain(self.sync_deadline)
            .chain(slot_deadline);
        io_deadlines
            .chain([self.dialer.dial_nodes(context), self.replica.poll_timeout()])
            .min()
    }

    fn describe_pending_work(&self, _now: Timestamp) -> Option<String> {
        let (call_count, is_ready) = (self.replica.call_count(), self.replica.is_ready());
        (call_count > 0 || !is_ready)
            .then(|| format!("{call_count} calls not archived, is_ready = {is_ready}"))
    }

    fn report_coverage(&self, _now: Timestamp, coverage: &mut Coverage) {
        for (name, count) in self.replica.statistics().list_counters() {
            coverage.add_count(format_args!("log.{name}"), count);
        }
    }

    fn get_replica(&self) -> Option<(&Replica, DiskKey)> {
        Some((&self.replica, self.key))
    }
}
