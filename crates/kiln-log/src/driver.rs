//! Runs a [`Replica`] on a real network, disk and archive.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use kiln_archive::{Archive, ArchiveWorker};
use kiln_liveness::{DelayMeter, LoopMeter};
use kiln_net::{CpuSampler, Event, Node, read_clock};
use kiln_protocol::node::{Histogram, Member, NodeStatus, Problem, Service};
use kiln_protocol::{ConnectionId, Timestamp};
use kiln_store::{JournalPair, Position};
use serde::{Deserialize, Serialize};

use crate::crash_file::CrashFile;
use crate::membership::{Identity, Membership, MissingGroups, PoolMembership};
use crate::pacing::Pacing;
use crate::{REPLICA_COUNT, Replay, Replica, ReplicaId, ReplicaSettings};

const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);
const STATUS_INTERVAL: Duration = Duration::from_millis(100);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// The longest wait for the last sync.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);
/// Long enough for two replicas that drain together to learn of each other.
const MIN_DRAIN_DURATION: Duration = Duration::from_millis(300);
/// Search indexes poll every change stream for ever, so the pools' groups share this many in each zone.
const POOL_STREAM_COUNT: u16 = 8;
/// Twice the writers' keepalive interval.
const MIN_ORPHAN_TIMEOUT_MS: u64 = 1000;
/// Twice the writers' heartbeat interval.
const MIN_WRITER_TIMEOUT_MS: u64 = 500;

/// Configuration of a log replica process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// How long a draining replica waits for its peers to be healthy or its calls to be archived.
    pub drain_timeout_ms: u64,
    /// The segment files.
    pub store: kiln_store::Settings,
    /// Archiving, orphans and catch-up.
    pub replica: ReplicaSettings,
    /// The pool host that runs the replica; `None` if the cluster file declares its group.
    #[serde(skip)]
    pub host_id: Option<u64>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            drain_timeout_ms: 30_000,
            store: kiln_store::Settings::default(),
            replica: ReplicaSettings::default(),
            host_id: None,
        }
    }
}

/// A replica could not start or had to stop.
#[derive(Debug, thiserror::Error)]
pub enum RunError {
    /// The node is not a log replica with a valid group and slot.
    #[error("a log replica needs role log, a zone below 3 and a log_group below 65536")]
    InvalidMember,
    /// A setting is too small.
    #[error("replica.{key} must be at least {minimum}")]
    InvalidSetting {
        /// The setting.
        key: &'static str,
        /// Its smallest valid value.
        minimum: u64,
    },
    /// The journal could not be opened.
    #[error(transparent)]
    Store(#[from] kiln_store::OpenError),
    /// Both peers use another archive.
    #[error(
        "this replica uses archive {archive_id} and neither peer does; give all replicas the same `[archive]`, copy this archive's packs and calls there, and delete {}",
        id_file.display()
    )]
    ArchiveMismatch {
        /// The id of this replica's archive.
        archive_id: u64,
        /// The file that stores `archive_id`.
        id_file: PathBuf,
    },
    /// Another machine has taken the slot.
    #[error(
        "log replica {replica} is retired, because {successor:?} has replaced it; stop this host, or to make it the replacement, stop that one, wait a minute and delete {}",
        directory.display()
    )]
    Retired {
        /// The slot.
        replica: ReplicaId,
        /// The address and host name of its owner.
        successor: String,
        /// This replica's journal.
        directory: PathBuf,
    },
    /// The archive could not be opened, or is not the group's.
    #[error(transparent)]
    Archive(#[from] kiln_archive::Error),
    /// A disk write or the event loop failed.
    #[error("log replica I/O failed: {0}")]
    Io(#[from] std::io::Error),
}

/// Fails if another machine has replaced `member`. Call it before the node joins the cluster, so
/// that a retired replica does not take its successor's name.
pub fn check_not_retired(
    settings: &Settings,
    archive: &kiln_archive::Settings,
    member: &Member,
) -> Result<(), RunError> {
    if settings.host_id.is_some() {
        return Ok(());
    }
    Identity::load(&settings.store.directory, member)?.check_not_retired(Archive::open(archive)?)
}

/// Runs the replica that `node` names (its log group, and its zone as the slot) until it is drained.
pub fn run(
    settings: Settings,
    archive: &kiln_archive::Settings,
    node: Node,
) -> Result<(), RunError> {
    let identity = Identity::load(&settings.store.directory, node.member())?;
    let id = identity.id;
    settings.validate()?;
    let handle = node.handle();
    let thread = std::thread::current();
    let wake = move || {
        handle.wake();
        thread.unpark();
    };
    let archive_directory = archive.s3.is_none().then_some(&archive.directory);
    let archive = Archive::open(archive)?;
    let stream = match settings.host_id {
        None => format!("{}-{}", id.group, id.slot),
        Some(_) => format!("pool{}-{}", id.group % POOL_STREAM_COUNT, id.slot),
    };
    let worker = ArchiveWorker::spawn(archive.clone(), stream, wake.clone())?;
    let mut replay = Replay::default();
    let journals = JournalPair::open(&settings.store, wake, |kind, location, blob| {
        replay.apply_blob(kind, location, blob)
    })?;
    let mut replica = Replica::new(
        id,
        settings.replica,
        rand::random(),
        journals,
        replay,
        read_clock(),
    );
    // After the journal is open, because its lock shows that the previous process has ended.
    let directory = std::path::absolute(&settings.store.directory)?;
    let (crash_file, crash_record) = CrashFile::open(&format!(
        "{id} {} {}",
        node.member().address,
        directory.display()
    ));
    if let Some(record) = crash_record {
        replica.resume_after_crash(&record);
    }
    replica.set_remote_archive(
        archive_directory.is_none_or(|path| is_on_other_file_system(path, &directory)),
    );
    tracing::info!(replica = %id, call_count = replica.call_count(), "replayed the journal");
    let mut missing_groups = MissingGroups::default();
    let tenure = match settings.host_id {
        None => Tenure::Declared(Membership::spawn(identity, archive)?),
        Some(host_id) => {
            match PoolMembership::spawn(
                identity,
                host_id,
                archive,
                &node,
                &mut replica,
                &mut missing_groups,
            )? {
                Some(membership) => Tenure::Pooled(membership),
                None => return Ok(()),
            }
        }
    };
    let peer_slots = (0..REPLICA_COUNT as u8).filter(|&slot| slot != id.slot);
    let driver = Driver {
        node,
        replica,
        crash_file,
        archive: worker,
        tenure,
        missing_groups,
        held_requests: Vec::new(),
        warning_deadline: Timestamp::ZERO,
        peers: peer_slots
            .map(|slot| PeerDialer {
                id: ReplicaId { slot, ..id },
                connection: None,
                retry_at: Timestamp::ZERO,
            })
            .collect(),
        pacing: Pacing::default(),
        status_deadline: Timestamp::ZERO,
        reported_problems: Vec::new(),
        timed_append: None,
        sync_durations: Histogram::default(),
        sync_meter: DelayMeter::default(),
        loop_meter: LoopMeter::new(read_clock()),
        cpu_sampler: CpuSampler::default(),
    };
    driver.run_until_drained(Duration::from_millis(settings.drain_timeout_ms))
}

/// Returns `false` if either path is unreadable, as an archive is before its creation.
fn is_on_other_file_system(path: &Path, other_path: &Path) -> bool {
    let [device, other_device] = [path, other_path].map(|path| Some(path.metadata().ok()?.dev()));
    (device.zip(other_device)).is_some_and(|(device, other_device)| device != other_device)
}

impl Settings {
    /// Checks the ranges of the settings.
    pub fn validate(&self) -> Result<(), RunError> {
        self.store.validate()?;
        let settings = &self.replica;
        let limits = [
            (
                "writer_timeout_ms",
                settings.writer_timeout_ms,
                MIN_WRITER_TIMEOUT_MS,
            ),
            ("part_interval_ms", settings.part_interval_ms, 100),
            (
                "checkpoint_interval_ms",
                settings.checkpoint_interval_ms,
                100,
            ),
            (
                "orphan_timeout_ms",
                settings.orphan_timeout_ms,
                MIN_ORPHAN_TIMEOUT_MS,
            ),
            (
                "catch_up_bytes_per_s",
                settings.catch_up_bytes_per_s,
                1 << 20,
            ),
        ];
        match limits
            .into_iter()
            .find(|(_, value, minimum)| value < minimum)
        {
            Some((key, _, minimum)) => Err(RunError::InvalidSetting { key, minimum }),
            None => Ok(()),
        }
    }
}

struct Drain {
    timeout: Duration,
    requested_at: Timestamp,
    /// When writers and peers were told.
    announced_at: Option<Timestamp>,
}

struct PeerDialer {
    id: ReplicaId,
    connection: Option<ConnectionId>,
    retry_at: Timestamp,
}

/// How a replica holds its slot.
enum Tenure {
    Declared(Membership),
    Pooled(PoolMembership),
}

impl Tenure {
    fn has_joined(&self) -> bool {
        match self {
            Self::Declared(membership) => membership.has_joined(),
            Self::Pooled(membership) => membership.has_joined(),
        }
    }
}

struct Driver {
    node: Node,
    replica: Replica,
    crash_file: CrashFile,
    archive: ArchiveWorker,
    tenure: Tenure,
    missing_groups: MissingGroups,
    /// Requests that wait until the archive is known to be the group's.
    held_requests: Vec<(u64, kiln_archive::Request)>,
    warning_deadline: Timestamp,
    peers: Vec<PeerDialer>,
    pacing: Pacing,
    status_deadline: Timestamp,
    reported_problems: Vec<Problem>,
    /// The append whose sync is being timed.
    timed_append: Option<(Position, Timestamp)>,
    sync_durations: Histogram,
    sync_meter: DelayMeter,
    loop_meter: LoopMeter,
    cpu_sampler: CpuSampler,
}

impl Driver {
    fn run_until_drained(mut self, drain_timeout: Duration) -> Result<(), RunError> {
        let mut drain = None;
        loop {
            self.wait_for_input()?;
            let now = read_clock();
            let previous_position = self.replica.journals().entries.appended_position();
            while let Some(event) = self.node.next_event() {
                self.handle_event(event, now);
            }
            self.handle_archive_responses(now);
            self.replica.handle_timeout(now).or_else(|error| {
                // The disk has failed, so the next process recovers from its peers.
                self.crash_file.discard_record().and(Err(error))
            })?;
            if let Some(update) = self.replica.poll_crash_record(now) {
                self.crash_file.apply_update(update)?;
            }
            while let Some((connection, message)) = self.replica.poll_transmit() {
                self.pacing.record_message(connection, message.len(), now);
                self.node.send_parts(connection, &[message]);
            }
            self.submit_archive_requests();
            let position = self.replica.journals().entries.appended_position();
            self.pacing.finish_pass(position > previous_position, now);
            self.time_syncs(now);
            self.dial_peers(now);
            if let Some(event_loop) = self
                .loop_meter
                .finish_pass(now, kiln_net::read_thread_cpu_time)
            {
                self.cpu_sampler
                    .set_members(self.node.member(), self.node.members());
                let machine = self.cpu_sampler.poll_sample(now);
                let pending_delay = self.timed_append.map(|(_, appended_at)| now - appended_at);
                let sync_delay =
                    (self.sync_meter.take_median().or(pending_delay)).unwrap_or_default();
                (self.replica).record_load_sample(event_loop, machine, sync_delay, now);
            }
            if now >= self.status_deadline {
                self.status_deadline = now + STATUS_INTERVAL;
                match &mut self.tenure {
                    Tenure::Declared(membership) => {
                        membership.update(&mut self.replica, &mut self.missing_groups, now)?
                    }
                    Tenure::Pooled(membership) => {
                        if !membership.update(&mut self.replica, &mut self.missing_groups, now) {
                            tracing::info!("the group has retired, or the slot has another holder");
                            return Ok(self.crash_file.discard_record()?);
                        }
                    }
                }
                self.publish_status();
                if self.archive.poll_erasure() {
                    self.replica.purge_archived_calls();
                }
            }
            if self.node.is_draining() {
                let drain = drain.get_or_insert(Drain {
                    timeout: drain_timeout,
                    requested_at: now,
                    announced_at: None,
                });
                if self.advance_drain(drain, now) {
                    return self.stop(now);
                }
            }
        }
    }

    /// Returns whether the replica can stop.
    fn advance_drain(&mut self, drain: &mut Drain, now: Timestamp) -> bool {
        // A removed replica never returns, so it must outlive its calls.
        let will_return = !self.node.is_removed();
        let has_calls = self.replica.call_count() > 0;
        // Only a replica that has recovered and joined the archive can record that it has no calls.
        let can_leave = self.replica.is_ready() && self.tenure.has_joined();
        if !will_return && !can_leave && now < drain.requested_at + drain.timeout {
            self.replica.start_drain();
            return false;
        }
        let peers = self.replica.peers_mut();
        let has_waited = peers.are_healthy(now)
            || peers.has_lost_one_for(drain.timeout, now)
            || now >= drain.requested_at + drain.timeout;
        let is_due = !has_calls || (will_return && has_waited);
        // On two zones the announcement stops admission, so it comes last.
        if is_due || !will_return || !peers.has_lost_one_for(MIN_DRAIN_DURATION, now) {
            self.replica.start_drain();
            drain.announced_at.get_or_insert(now);
        }
        is_due
            && drain
                .announced_at
                .is_some_and(|time| now >= time + MIN_DRAIN_DURATION)
    }

    fn stop(mut self, now: Timestamp) -> Result<(), RunError> {
        self.crash_file.discard_record()?;
        self.replica.stop(now);
        while !self.replica.has_stopped() && read_clock() < now + STOP_TIMEOUT {
            std::thread::park_timeout(STATUS_INTERVAL);
            self.replica.handle_timeout(read_clock())?;
        }
        self.node.flush();
        if let Tenure::Declared(membership) = self.tenure
            && self.replica.call_count() == 0
            && self.replica.is_complete()
        {
            membership.leave(self.node.is_removed());
        }
        Ok(())
    }

    fn submit_archive_requests(&mut self) {
        self.held_requests
            .extend(std::iter::from_fn(|| self.replica.poll_archive_request()));
        if self.tenure.has_joined() {
            for (request_id, request) in self.held_requests.drain(..) {
                self.archive.submit_request(request_id, request);
            }
        }
    }

    fn handle_archive_responses(&mut self, now: Timestamp) {
        while let Some((request_id, result)) = self.archive.poll_response() {
            if let Err(error) = &result
                && now >= self.warning_deadline
            {
                self.warning_deadline = now + WARNING_INTERVAL;
                tracing::warn!(%error, "an archive request failed");
            }
            self.replica
                .handle_archive_response(request_id, result.ok(), now);
        }
    }

    /// Until the next read is due, only the disk and the archive end the wait.
    fn wait_for_input(&mut self) -> std::io::Result<()> {
        if read_clock() < self.pacing.next_read_at {
            self.node.flush();
            let parked_at = read_clock();
            std::thread::park_timeout(self.pacing.next_read_at - parked_at);
            self.loop_meter
                .record_wait(read_clock().min(self.pacing.next_read_at) - parked_at);
        }
        if read_clock() >= self.pacing.next_read_at {
            self.node.poll(self.replica.poll_timeout())?;
            self.loop_meter.record_wait(self.node.take_wait_duration());
        }
        Ok(())
    }

    fn handle_event(&mut self, event: Event, now: Timestamp) {
        match event {
            Event::Message {
                connection,
                service: Service::Log,
                payload,
            } => {
                self.pacing.record_message(connection, payload.len(), now);
                if let Err(error) = self.replica.handle_message(connection, payload, now) {
                    tracing::warn!(%error, "closing a log connection");
                    self.node.close(connection);
                    self.handle_disconnected(connection);
                }
            }
            Event::Accepted { connection, hello } if hello.service() != Service::Log => {
                self.node.close(connection)
            }
            Event::Connected { connection, .. } => {
                if let Some(peer) = self
                    .peers
                    .iter()
                    .find(|peer| peer.connection == Some(connection))
                {
                    self.replica.handle_peer_connected(connection, peer.id.slot);
                }
            }
            Event::Disconnected { connection, .. } => self.handle_disconnected(connection),
            _ => {}
        }
    }

    fn handle_disconnected(&mut self, connection: ConnectionId) {
        self.replica.handle_disconnected(connection);
        for peer in &mut self.peers {
            peer.connection.take_if(|current| *current == connection);
        }
    }

    /// Measures the time from an append to its sync, for one append at a time.
    fn time_syncs(&mut self, now: Timestamp) {
        let journal = &self.replica.journals().entries;
        if let Some((_, appended_at)) = self
            .timed_append
            .take_if(|(position, _)| *position <= journal.synced_position())
        {
            self.sync_durations.record(now - appended_at);
            self.sync_meter.record_delay(now - appended_at);
        }
        if journal.appended_position() > journal.synced_position() {
            self.timed_append
                .get_or_insert((journal.appended_position(), now));
        }
    }

    fn dial_peers(&mut self, now: Timestamp) {
        for peer in self
            .peers
            .iter_mut()
            .filter(|peer| peer.connection.is_none() && now >= peer.retry_at)
        {
            peer.retry_at = now + RECONNECT_INTERVAL;
            let members = self
                .node
                .members()
                .iter()
                .filter(|member| ReplicaId::from_member(member) == Some(peer.id));
            if let Some(address) = members
                .min_by_key(|member| member.is_down)
                .map(|member| member.address.clone())
            {
                peer.connection = Some(self.node.connect(&address, Service::Log));
            }
        }
    }

    fn publish_status(&mut self) {
        let replica_ids = self
            .node
            .members()
            .iter()
            .filter(|member| !member.is_down)
            .chain([self.node.member()])
            .filter_map(ReplicaId::from_member);
        (self.missing_groups).set_running_groups(replica_ids.map(|id| id.group), read_clock());
        let status = self.build_status();
        for problem in status
            .problems
            .iter()
            .filter(|problem| !self.reported_problems.contains(problem))
        {
            tracing::warn!(problem.kind, problem.subject, "{}", problem.detail);
        }
        self.reported_problems.clone_from(&status.problems);
        self.node.publish_status(status);
    }

    fn list_problems(&self) -> Vec<Problem> {
        let own_problems = [
            (
                self.replica.is_sync_stalled(),
                "sync_stalled",
                "the journal's disk completes no sync",
            ),
            (
                !self.replica.has_disk_capacity(),
                "journal_full",
                "the journal has no room for new calls",
            ),
            (
                self.replica.is_short_of_space(read_clock()),
                "agent_audio_omitted",
                "the archive is down and the journal is nearly full, so recordings may lack the agent's audio",
            ),
            (
                self.replica.statistics().damaged_calls > 0,
                "data_damaged",
                "damaged journals lost acknowledged entries; `kiln archive verify` names the calls",
            ),
        ];
        let own_problems = own_problems
            .into_iter()
            .filter(|(is_present, ..)| *is_present);
        let own_problems = own_problems.map(|(_, kind, detail)| Problem {
            kind: kind.to_owned(),
            subject: self.node.member().name.clone(),
            detail: detail.to_owned(),
        });
        let missing_groups = self.missing_groups.iter_missing_groups();
        let group_problems = missing_groups.map(|group| Problem {
            kind: "log_group_missing".to_owned(),
            subject: format!("log group {group}"),
            detail: format!(
                "it may hold calls and payouts, but none of its replicas is running; start it again, and remove it only with `kiln cluster reload`, or if its disks are lost run `kiln archive forget-group {group} --yes`"
            ),
        });
        own_problems.chain(group_problems).collect()
    }

    fn build_status(&self) -> NodeStatus {
        let usage = self.replica.journals().usage();
        let gauges = [
            ("calls", self.replica.call_count() as u64),
            (
                "unrecovered_calls",
                self.replica.unrecovered_call_count() as u64,
            ),
            ("sealed", self.replica.is_sealed().into()),
            ("disk_used_bytes", usage.used_bytes),
            ("disk_quota_bytes", usage.quota_bytes),
            ("unsynced_bytes", usage.backlog_bytes),
            ("disk_full", usage.is_disk_full.into()),
        ];
        let call_limits = (self.replica.list_call_limits()).map(|(name, limit)| {
            (
                format!("log_call_limit{{resource=\"{name}\"}}"),
                limit.into(),
            )
        });
        NodeStatus {
            is_ready: self.replica.is_ready()
                && self.tenure.has_joined()
                && !self.replica.is_sync_stalled()
                && !usage.is_over_limit(),
            problems: self.list_problems(),
            histograms: [("log_sync".to_owned(), self.sync_durations.clone())].into(),
            counters: self
                .replica
                .statistics()
                .list_counters()
                .map(|(name, value)| (format!("log_{name}"), value))
                .into(),
            gauges: gauges
                .map(|(name, value)| (format!("log_{name}"), value as f64))
                .into_iter()
                .chain(call_limits)
                .collect(),
            ..Default::default()
        }
    }
}
