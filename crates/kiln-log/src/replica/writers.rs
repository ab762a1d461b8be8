//! The writers that are connected to a replica, and which of them are alive.

use std::time::Duration;

use kiln_liveness::{Heartbeat, LinkMonitor, LinkState, Load, compute_failover_weights};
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
    is_starved: bool,
    load: Load,
}

/// The writers that can adopt orphans: each one's connection, id and weight.
pub(super) struct Adopters(Vec<(ConnectionId, u64, f64)>);

impl Adopters {
    /// Chooses by weighted rendezvous hashing, so that all replicas choose the same writer.
    pub fn choose_writer(&self, key: u128) -> Option<ConnectionId> {
        let scores = self.0.iter().map(|&(connection, writer_id, weight)| {
            let hash = xxhash_rust::xxh3::xxh3_64_with_seed(&key.to_le_bytes(), writer_id);
            (connection, (hash as f64 / u64::MAX as f64).ln() / weight)
        });
        let (connection, _) = scores.max_by(|left, right| left.1.total_cmp(&right.1))?;
        Some(connection)
    }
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
            load: Load::UNKNOWN,
            is_starved: false,
        };
        self.monitor.add_peer(self.links.insert(link));
        self.record_message(connection, now);
    }

    pub fn record_unanswered_count(
        &mut self,
        connection: ConnectionId,
        count: u32,
        is_starved: bool,
        now: Timestamp,
    ) {
        if let Some(index) = self.find_index(connection) {
            self.links[index].is_one_way = count >= MAX_UNANSWERED_COUNT;
            self.links[index].is_starved = is_starved;
            self.record_message(connection, now);
        }
    }

    pub fn record_load(&mut self, connection: ConnectionId, load: Load) {
        if let Some(index) = self.find_index(connection) {
            self.links[index].load = load;
        }
    }

    pub fn record_message(&mut self, connection: ConnectionId, now: Timestamp) {
        if let Some(index) = self
            .find_index(connection)
            .filter(|&index| !self.links[index].is_closed && !self.links[index].is_one_way)
        {
            self.links[index].heard_at = now;
            let heartbeat = Heartbeat {
                idle_interval: kiln_liveness::STARVED_INTERVAL
                    * self.links[index].is_starved.into(),
                ..Default::default()
            };
            self.monitor.record_heartbeat(now, index, heartbeat);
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

    /// Lists the responsive writers.
    pub fn list_adopters(&self) -> Adopters {
        let links = (self.links.iter())
            .filter(|(index, _)| self.monitor.get_state(*index) < LinkState::Suspect)
            .map(|(_, link)| link);
        let weights = compute_failover_weights(links.clone().map(|link| link.load));
        let adopters =
            (links.zip(weights)).map(|(link, weight)| (link.connection, link.writer_id, weight));
        Adopters(adopters.collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn orphans_are_shared_by_headroom_whatever_the_order_of_the_connections() {
        let loads = [(400, 1000), (700, 1000), (700, 0)];
        let [first, second] = [[0, 1, 2], [2, 0, 1]].map(|order| {
            let mut writers = Writers::new(Duration::from_secs(1));
            for index in order {
                let (connection, (call_count, limit)) =
                    (ConnectionId::new(index, 0), loads[index as usize]);
                writers.add_link(connection, index.into(), Timestamp::from_millis(1000));
                writers.record_load(connection, Load { call_count, limit });
            }
            let adopters = writers.list_adopters();
            Vec::from_iter((0..10_000).map(|key| adopters.choose_writer(key).unwrap().index()))
        });
        assert_eq!(first, second);
        let percentages = [0, 1, 2]
            .map(|index| (first.iter().filter(|chosen| **chosen == index).count() + 250) / 500 * 5);
        assert_eq!(percentages, [65, 35, 0]);
    }
}
