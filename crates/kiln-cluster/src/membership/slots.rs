//! Divides the claims system's concurrency limit among hosts that may disagree about their number.
//!
//! A host first announces a reservation, and then reads the others' through two zones' hubs. Of two hosts
//! that do so at once, one sees the other, so the grants never add up to more than the limit. A grant is a lease: a
//! host that loses the hubs gives it up before the others reuse it.

use std::collections::VecDeque;
use std::time::Duration;

use kiln_protocol::Timestamp;

use super::record::HostRecord;
use super::view::View;

/// Slots stay reserved for this long after their workers lost them, unless they report earlier that they are unused.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(35);
/// A grant ends this long after two zones' hubs last confirmed it.
const LEASE_DURATION: Duration = Duration::from_secs(5);
/// An unreachable host's reservation is honoured for its lease, its requests and the time to detect the failure.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(45);
/// Workers have applied a new grant and reported on it after this long.
const REPORT_DELAY: Duration = Duration::from_secs(1);
const QUORUM_ZONE_COUNT: usize = 2;

/// This host's part of the limit.
#[derive(Default)]
pub(super) struct SlotLease {
    confirmed_at: Timestamp,
    /// The version of this host's record that last raised its reservation.
    raised_version: u64,
    /// Earlier grants, and when each ended.
    past_grants: VecDeque<(u32, Timestamp)>,
}

impl SlotLease {
    /// Ends the reservation for earlier grants if the workers hold no more than the present one.
    pub fn release_unused_slots(&mut self, now: Timestamp, held_count: u64, own: &HostRecord) {
        if held_count <= own.granted_slot_count.unwrap_or(0).into() {
            self.past_grants
                .retain(|(_, end)| now - *end < REPORT_DELAY);
        }
    }

    /// Updates the reservation and the grant in this host's record.
    pub fn update_grant(&mut self, now: Timestamp, limit: u32, view: &mut View) {
        let own = view.get_own_record();
        let (mut hosts, mut free_count, mut unreachable_count) = (vec![own], limit, 0_u32);
        for (record, downtime) in view.iter_others(now) {
            match downtime {
                None => hosts.push(record),
                Some(downtime) if downtime >= RESERVATION_TIMEOUT => continue,
                Some(_) => {
                    unreachable_count = unreachable_count.saturating_add(record.reserved_slot_count)
                }
            }
            free_count = free_count.saturating_sub(record.reserved_slot_count);
        }
        let fair_count = compute_fair_count(own, hosts, limit.saturating_sub(unreachable_count));
        if view.count_confirming_zones(0) >= QUORUM_ZONE_COUNT {
            self.confirmed_at = now;
        }
        let old_count = own.granted_slot_count.unwrap_or(0);
        let granted_count = if now - self.confirmed_at >= LEASE_DURATION {
            0
        } else if view.count_confirming_zones(self.raised_version) >= QUORUM_ZONE_COUNT {
            fair_count.min(old_count.max(free_count.min(own.reserved_slot_count)))
        } else {
            fair_count.min(old_count)
        };
        if granted_count < old_count {
            self.past_grants.push_back((old_count, now));
        }
        // Workers that have exited have no requests.
        self.past_grants
            .retain(|(_, end)| now - *end < REQUEST_TIMEOUT && own.count_tool_workers() > 0);
        let reserved_count = self
            .past_grants
            .iter()
            .fold(fair_count, |count, grant| count.max(grant.0));
        let is_raised = reserved_count > own.reserved_slot_count;
        view.update_own_record(|record| {
            (record.granted_slot_count, record.reserved_slot_count) =
                (Some(granted_count), reserved_count);
        });
        if is_raised {
            self.raised_version = view.get_own_record().version;
        }
    }
}

/// Divides `limit` evenly among the `tool` workers of `hosts`. The remainder goes to the oldest hosts.
fn compute_fair_count(own: &HostRecord, hosts: Vec<&HostRecord>, limit: u32) -> u32 {
    let count_workers = |is_counted: &dyn Fn(&HostRecord) -> bool| -> u32 {
        hosts
            .iter()
            .filter(|host| is_counted(host))
            .map(|host| host.count_tool_workers())
            .sum()
    };
    let total_count = count_workers(&|_| true).max(1);
    let older_count =
        count_workers(&|host| (host.start_unix_ms, &host.name) < (own.start_unix_ms, &own.name));
    let own_count = own.count_tool_workers();
    limit / total_count * own_count
        + (limit % total_count)
            .saturating_sub(older_count)
            .min(own_count)
}
