//! Detecting and reporting calls that have no writer.

use std::collections::BTreeMap;
use std::time::Duration;

use kiln_protocol::{CallId, ConnectionId, Timestamp};

use super::Replica;
use super::catch_up::Priority;
use crate::wire::{Body, CallIds};

/// How long a granted fence counts as activity if its term does not start.
const GRANT_TIMEOUT: Duration = Duration::from_secs(1);
/// After a restart, writers get this long to reconnect, or `writer_timeout_ms` if that is longer.
const RECONNECTION_TIMEOUT: Duration = Duration::from_secs(2);
/// Doubles with each report of a call, up to `MAX_REPORT_INTERVAL`.
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(400);
const MAX_REPORT_INTERVAL: Duration = Duration::from_secs(3);
/// A writer gets this many reports of a call before the next one is asked, because a second
/// takeover would fence one that is only slow.
const REPORTS_PER_WRITER: u32 = 2;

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

impl Replica {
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
        let timeout = if activity.is_grant {
            GRANT_TIMEOUT
        } else if activity.connection.is_none() {
            Duration::from_millis(self.settings.writer_timeout_ms).max(RECONNECTION_TIMEOUT)
        } else {
            Duration::from_millis(self.settings.orphan_timeout_ms)
        };
        now < activity.requested_at + timeout
            && (activity.connection).is_none_or(|connection| self.writers.is_alive(connection, now))
    }

    pub(super) fn report_orphans(&mut self, now: Timestamp) {
        let orphans = self.calls.awake.iter().filter(|(_, call)| {
            !self.is_active(&call.activity, now)
                && call.is_trusted
                && !call.log.is_close_committed()
        });
        let call_ids = Vec::from_iter(orphans.map(|(&call_id, _)| call_id));
        if call_ids.is_empty() {
            return;
        }
        self.shorten_maintenance_interval(now);
        let adopters = self.writers.list_adopters();
        let mut reports: BTreeMap<ConnectionId, Vec<CallId>> = BTreeMap::new();
        for call_id in call_ids {
            let activity = self.calls.get_mut(&call_id).map(|call| &mut call.activity);
            let Some(activity) = activity.filter(|activity| now >= activity.next_report_at) else {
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
            if self.yielding.is_behind(now) {
                continue;
            }
            if let Some(connection) = adopters
                .choose_writer(call_id.to_u128() ^ u128::from(report_count / REPORTS_PER_WRITER))
            {
                reports.entry(connection).or_default().push(call_id);
                self.statistics.orphan_reports += 1;
            }
        }
        for (connection, call_ids) in reports {
            self.outbox
                .send_control(connection, Body::Orphans(CallIds { call_ids }));
        }
    }
}
