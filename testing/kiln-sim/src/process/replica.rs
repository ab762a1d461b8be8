//! A log replica with its disk and its requests to the archive.

use std::time::Duration;

use kiln_log::{Replay, Replica, ReplicaId};
use kiln_protocol::node::Service;
use kiln_protocol::{Timestamp, ZONE_COUNT};
use kiln_store::{JournalPair, MemoryDisk};
use rand::Rng;

use super::dialer::Dialer;
use super::{Context, Process};
use crate::network::{Input, Segment};
use crate::{Action, Coverage, NodeKind, Trigger};

/// A rollback goes back by up to `SNAPSHOT_COUNT` times `SNAPSHOT_INTERVAL`.
const SNAPSHOT_INTERVAL: Duration = Duration::from_millis(2500);
const SNAPSHOT_COUNT: usize = 4;

pub(super) struct ReplicaProcess {
    replica: Replica,
    zone: usize,
    disk: MemoryDisk,
    dialer: Dialer,
    /// When the write in progress is synced.
    sync_deadline: Option<Timestamp>,
    snapshot_deadline: Timestamp,
    /// The completion time, id and content of each archive request in progress.
    archive_requests: Vec<(Timestamp, u64, kiln_archive::Request)>,
}

impl ReplicaProcess {
    pub(super) fn new(context: &mut Context, zone: u32) -> Self {
        let environment = &mut *context.environment;
        let disk = environment.disks[zone as usize].device.clone();
        let mut replay = Replay::default();
        let journals = JournalPair::open_in_memory(&disk, |kind, location, blob| {
            replay.apply_blob(kind, location, blob)
        })
        .expect("a journal opens after any simulated damage");
        let (id, settings) = (
            ReplicaId {
                group: 0,
                slot: zone as u8,
            },
            environment.scenario.replica_settings.clone(),
        );
        let has_rollback = environment
            .scenario
            .faults
            .iter()
            .any(|fault| fault.action == Action::RollbackDisk);
        if environment.true_time > Timestamp::ZERO {
            environment.fire_trigger(Trigger::ReplicaRestarted);
        }
        Self {
            replica: Replica::new(
                id,
                settings,
                environment.rng.random(),
                journals,
                replay,
                context.now,
            ),
            zone: zone as usize,
            disk,
            dialer: Dialer::new(
                Service::Log,
                (0..ZONE_COUNT)
                    .filter(|other| *other != zone)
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
            let snapshots = &mut environment.disks[self.zone].snapshots;
            snapshots.push_front(self.disk.snapshot());
            snapshots.truncate(SNAPSHOT_COUNT);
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
    fn handle_input(
        &mut self,
        context: &mut Context,
        Input {
            connection,
            segment,
            ..
        }: Input,
    ) {
        match segment {
            Segment::Open(_) => {}
            Segment::Established => self
                .replica
                .handle_peer_connected(connection, self.dialer.get_zone(connection) as u8),
            Segment::Message(payload) => {
                let fence_count = self.replica.statistics().granted_fences;
                if let Err(error) = self
                    .replica
                    .handle_message(connection, payload, context.now)
                {
                    context.report_protocol_error(error);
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
        if context.is_draining {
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
            let snapshots = &mut context.environment.disks[self.zone].snapshots;
            snapshots.push_front(self.disk.snapshot());
            return None;
        }
        self.start_io(context);
        context.environment.disks[self.zone].is_damaged &= !self.replica.is_ready();
        let io_deadlines = self
            .archive_requests
            .iter()
            .map(|(deadline, ..)| *deadline)
            .chain(self.sync_deadline);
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

    fn get_replica(&self) -> Option<&Replica> {
        Some(&self.replica)
    }
}
