//! Detecting and reporting calls that have no writer.

use std::collections::BTreeMap;
use std::time::Duration;

use kiln_protocol::{CallId, ConnectionId, Timestamp};

use super::Replica;
use super::catch_up::Priority;
use crate::wire::{Body, CallIds};

/// How long a granted fence counts as activity if its term does not start.
const GRANT_TIMEOUT: Duration = Duration::from_secs(1);
/// A silent writer whose connection is open may only be short of CPU, and adoption parks payouts.
const OPEN_CONNECTION_TIMEOUT_FACTOR: u32 = 3;
/// The time in which a writer reconnects, or its clients start to resume their calls elsewhere.
const CLOSED_CONNECTION_TIMEOUT: Duration = Duration::from_millis(250);
/// Doubles with each report of a call, up to `MAX_REPORT_INTERVAL`.
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(400);
const MAX_REPORT_INTERVAL: Duration = Duration::from_secs(3);

/// The latest request of a call's writer.
pub(super) struct Activity {
    pub requested_at: Timestamp,
    /// `None` until a writer has used the call in this process.
    connection: Option<ConnectionId>,
    is_grant: bool,
    report_count: u32,
    next_report_at: Timestamp,
}

impl Activity {
    #[inline]
    pub fn new(connection: Option<ConnectionId>, now: Timestamp) -> Self {
        Self {
            requested_at: now,
            connection,
            is_grant: false,
            report_count: 0,
            next_report_at: now,
        }
    }

    pub fn from_grant(connection: ConnectionId, now: Timestamp) -> Self {
        Self {
            is_grant: true,
            ..Self::new(Some(connection), now)
        }
    }
}

/// The connection of a writer.
pub(super) struct WriterLink {
    pub connection: ConnectionId,
    pub writer_id: u64,
    pub heard_at: Timestamp,
    /// A closed link is kept for `CLOSED_CONNECTION_TIMEOUT`.
    pub is_closed: bool,
}

impl Replica {
    /// Returns when the next closed link expires.
    pub(super) fn get_link_deadline(&self) -> Timestamp {
        let closed_links = self.writers.iter().filter(|writer| writer.is_closed);
        closed_links
            .map(|writer| writer.heard_at + CLOSED_CONNECTION_TIMEOUT)
            .fold(Timestamp::MAX, Timestamp::min)
    }

    /// Gives a takeover that has probed the call `writer_timeout_ms`, so that no adoption competes
    /// with a client's resume.
    pub(super) fn defer_orphan_report(&mut self, call_id: CallId) {
        if let Some(activity) = self.calls.get_mut(&call_id).map(|call| &mut call.activity) {
            let timeout = Duration::from_millis(self.settings.writer_timeout_ms);
            activity.next_report_at = activity.next_report_at.max(activity.requested_at + timeout);
        }
    }

    /// Whether this replica refuses an adoption. After a restart it has no evidence of a writer,
    /// so it does not contradict a peer's orphan report.
    pub(super) fn has_active_writer(&self, activity: &Activity, now: Timestamp) -> bool {
        activity.connection.is_some() && self.is_active(activity, now)
    }

    /// Whether a call's writer is alive and still uses the call, or may yet reconnect to this
    /// restarted replica.
    fn is_active(&self, activity: &Activity, now: Timestamp) -> bool {
        let writer_timeout = Duration::from_millis(self.settings.writer_timeout_ms);
        let silence_timeout = writer_timeout * OPEN_CONNECTION_TIMEOUT_FACTOR;
        let timeout = if activity.is_grant {
            GRANT_TIMEOUT
        } else if activity.connection.is_none() {
            silence_timeout
        } else {
            Duration::from_millis(self.settings.orphan_timeout_ms)
        };
        let is_alive = |connection| {
            self.writers.iter().any(|writer| {
                let timeout = if writer.is_closed {
                    CLOSED_CONNECTION_TIMEOUT
                } else {
                    silence_timeout
                };
                writer.connection == connection && now <= writer.heard_at + timeout
            })
        };
        now < activity.requested_at + timeout && activity.connection.is_none_or(is_alive)
    }

    pub(super) fn report_orphans(&mut self, now: Timestamp) {
        self.writers.retain(|writer| {
            !writer.is_closed || now < writer.heard_at + CLOSED_CONNECTION_TIMEOUT
        });
        self.maintenance_deadline = self.maintenance_deadline.min(self.get_link_deadline());
        let orphans = self.calls.iter().filter(|(_, call)| {
            now >= call.activity.next_report_at
                && !self.is_active(&call.activity, now)
                && call.is_trusted
                && !call.log.is_close_committed()
        });
        let mut reports: BTreeMap<ConnectionId, Vec<CallId>> = BTreeMap::new();
        for call_id in orphans.map(|(&call_id, _)| call_id).collect::<Vec<_>>() {
            let Some(activity) = self.calls.get_mut(&call_id).map(|call| &mut call.activity) else {
                continue;
            };
            let report_count = activity.report_count;
            activity.report_count += 1;
            activity.next_report_at =
                now + MAX_REPORT_INTERVAL.min(MIN_REPORT_INTERVAL * (1 << report_count.min(8)));
            if now >= activity.requested_at + Duration::from_millis(self.settings.orphan_timeout_ms)
            {
                // This replica may have missed the end of the call.
                self.request_catch_up(call_id, Priority::Idle, &[], now);
            }
            if let Some(connection) = self.choose_adopter(call_id, report_count, now) {
                reports.entry(connection).or_default().push(call_id);
                self.statistics.orphan_reports += 1;
            }
        }
        for (connection, call_ids) in reports {
            self.send_control(connection, Body::Orphans(CallIds { call_ids }));
        }
    }

    /// Rendezvous hashing makes the replicas choose the same writer, so that adoptions do not
    /// compete, and usually another writer for the next report.
    fn choose_adopter(
        &self,
        call_id: CallId,
        report_count: u32,
        now: Timestamp,
    ) -> Option<ConnectionId> {
        let key = (call_id.to_u128() ^ u128::from(report_count)).to_le_bytes();
        let writers = self
            .iter_live_writers(now)
            .filter(|writer| !writer.is_closed);
        let adopter = writers
            .max_by_key(|writer| xxhash_rust::xxh3::xxh3_64_with_seed(&key, writer.writer_id))?;
        Some(adopter.connection)
    }

    fn iter_live_writers(&self, now: Timestamp) -> impl Iterator<Item = &WriterLink> {
        let oldest = now - Duration::from_millis(self.settings.writer_timeout_ms);
        self.writers
            .iter()
            .filter(move |writer| writer.heard_at >= oldest)
    }
}
