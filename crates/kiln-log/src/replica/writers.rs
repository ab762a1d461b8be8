//! The writers that are connected to a replica, and which of them are alive.

use std::time::Duration;

use kiln_liveness::{Heartbeat, LinkMonitor, LinkState};
use kiln_protocol::{ConnectionId, Timestamp};
use slab::Slab;

/// The time in which a writer reconnects, or its clients start to resume their calls elsewhere.
const CLOSED_CONNECTION_TIMEOUT: Duration = Duration::from_millis(250);
/// The longest interval that the link monitor allows between its updates.
const MONITOR_INTERVAL: Duration = Duration::from_millis(50);
/// The same while a writer is `Suspect`, because its calls' callers wait for its timeout.
const SUSPECT_MONITOR_INTERVAL: Duration = Duration::from_millis(10);
/// A silent writer's calls are reported this long after its timeout. An adoption fails until the
/// other replicas' timeouts have expired too.
const REPORT_DELAY: Duration = Duration::from_millis(30);
/// A writer with this many unanswered heartbeats does not hear the replica.
const MAX_UNANSWERED_COUNT: u32 = 2;

struct WriterLink {
    connection: ConnectionId,
    writer_id: u64,
    heard_at: Timestamp,
    /// A closed link is kept for `CLOSED_CONNECTION_TIMEOUT`.
    is_closed: bool,
    /// The writer gets no votes, so its messages do not show that it serves its calls.
    is_one_way: bool,
}

pub(super) struct Writers {
    /// The keys are the monitor's indexes.
    links: Slab<WriterLink>,
    monitor: LinkMonitor,
    update_deadline: Timestamp,
    report_deadline: Option<Timestamp>,
}

impl Writers {
    pub fn new(silence_timeout: Duration) -> Self {
        Self {
            links: Slab::new(),
            monitor: LinkMonitor::new(silence_timeout),
            update_deadline: Timestamp::ZERO,
            report_deadline: None,
        }
    }

    pub fn contains(&self, connection: ConnectionId) -> bool {
        self.find_index(connection).is_some()
    }

    pub fn add_link(&mut self, connection: ConnectionId, writer_id: u64, now: Timestamp) {
        let link = WriterLink {
            connection,
            writer_id,
            heard_at: now,
            is_closed: false,
            is_one_way: false,
        };
        self.monitor.add_peer(self.links.insert(link));
        self.record_message(connection, now);
    }

    pub fn record_unanswered_count(
        &mut self,
        connection: ConnectionId,
        count: u32,
        now: Timestamp,
    ) {
        if let Some(index) = self.find_index(connection) {
            self.links[index].is_one_way = count >= MAX_UNANSWERED_COUNT;
            self.record_message(connection, now);
        }
    }

    pub fn record_message(&mut self, connection: ConnectionId, now: Timestamp) {
        if let Some(index) = self
            .find_index(connection)
            .filter(|&index| !self.links[index].is_closed && !self.links[index].is_one_way)
        {
            self.links[index].heard_at = now;
            self.monitor
                .record_heartbeat(now, index, Heartbeat::default());
        }
    }

    pub fn close_link(&mut self, connection: ConnectionId) {
        if let Some(index) = self.find_index(connection) {
            self.links[index].is_closed = true;
            self.monitor.remove_peer(index);
        }
    }

    pub fn poll_timeout(&self) -> Timestamp {
        self.update_deadline
    }

    /// Applies the timeouts, and returns whether the calls of a lost writer are due to be reported.
    pub fn handle_timeout(&mut self, now: Timestamp) -> bool {
        if now < self.update_deadline {
            return false;
        }
        let (link_count, live_count) = (self.links.len(), self.monitor.count_live_peers());
        self.monitor.update_links(now);
        let get_expiry = |link: &WriterLink| {
            link.is_closed
                .then(|| link.heard_at + CLOSED_CONNECTION_TIMEOUT)
        };
        self.links
            .retain(|_, link| get_expiry(link).is_none_or(|expiry| now < expiry));
        let expiries = self.links.iter().filter_map(|(_, link)| get_expiry(link));
        let has_suspect = (self.links.iter())
            .any(|(index, _)| self.monitor.get_state(index) == LinkState::Suspect);
        let interval = match has_suspect {
            true => SUSPECT_MONITOR_INTERVAL,
            false => MONITOR_INTERVAL,
        };
        let is_report_due = self.report_deadline.take_if(|time| *time <= now).is_some();
        if self.monitor.count_live_peers() < live_count {
            self.report_deadline.get_or_insert(now + REPORT_DELAY);
        }
        self.update_deadline =
            (expiries.chain(self.report_deadline)).fold(now + interval, Timestamp::min);
        is_report_due || self.links.len() < link_count
    }

    /// Whether the writer on `connection` may still serve its calls.
    pub fn is_alive(&self, connection: ConnectionId, now: Timestamp) -> bool {
        self.find_index(connection)
            .is_some_and(|index| match &self.links[index] {
                link if link.is_closed => now < link.heard_at + CLOSED_CONNECTION_TIMEOUT,
                _ => self.monitor.get_state(index) != LinkState::Down,
            })
    }

    pub fn iter_connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.iter_writer_ids().map(|(connection, _)| connection)
    }

    pub fn iter_writer_ids(&self) -> impl Iterator<Item = (ConnectionId, u64)> {
        let links = self.links.iter().filter(|(_, link)| !link.is_closed);
        links.map(|(_, link)| (link.connection, link.writer_id))
    }

    fn find_index(&self, connection: ConnectionId) -> Option<usize> {
        self.links
            .iter()
            .find_map(|(index, link)| (link.connection == connection).then_some(index))
    }

    /// Chooses a responsive writer by rendezvous hashing, so that all replicas choose the same one.
    pub fn choose_writer(&self, key: u128) -> Option<ConnectionId> {
        let links = self
            .links
            .iter()
            .filter(|(index, _)| self.monitor.get_state(*index) < LinkState::Suspect);
        let hash = |link: &WriterLink| {
            xxhash_rust::xxh3::xxh3_64_with_seed(&key.to_le_bytes(), link.writer_id)
        };
        links
            .max_by_key(|(_, link)| hash(link))
            .map(|(_, link)| link.connection)
    }
}
