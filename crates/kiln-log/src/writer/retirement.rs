//! Forgetting the groups that have retired, whose replicas can no longer fence a stale owner.

use std::time::Duration;

use kiln_protocol::Timestamp;

use super::Writer;
use super::group::Group;
use crate::FIRST_POOL_GROUP;

/// Longer than a caller waits. If the group returns after all, its calls are adopted as orphans.
const UNREACHABLE_GROUP_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct RetiredGroups {
    /// The pools' groups without a connection, and since when.
    unreachable: Vec<(u16, Timestamp)>,
    /// Unused entries of `Writer::groups`.
    pub free_indexes: Vec<u16>,
}

impl Writer {
    pub(super) fn forget_unreachable_groups(&mut self, now: Timestamp) {
        let previous = std::mem::take(&mut self.retired_groups.unreachable);
        let groups = self
            .group_indexes
            .iter()
            .map(|(&number, &index)| (number, index));
        let unreachable = Vec::from_iter(groups.filter(|&(number, index)| {
            number >= FIRST_POOL_GROUP
                && self.groups[usize::from(index)]
                    .links
                    .iter()
                    .all(Option::is_none)
        }));
        for (number, index) in unreachable {
            let since = previous
                .iter()
                .find(|entry| entry.0 == number)
                .map_or(now, |entry| entry.1);
            self.retired_groups.unreachable.push((number, since));
            if now < since + UNREACHABLE_GROUP_TIMEOUT {
                continue;
            }
            let owned_calls = (self.calls.iter())
                .filter(|(_, call)| call.group_index == index && call.takeover.is_none());
            for key in Vec::from_iter(owned_calls.map(|(_, call)| call.key)) {
                self.handle_fenced(key, now);
            }
            if self.groups[usize::from(index)].call_count == 0 {
                self.groups[usize::from(index)] = Group::default();
                self.group_indexes.remove(&number);
                self.retired_groups.free_indexes.push(index);
            }
        }
    }
}
