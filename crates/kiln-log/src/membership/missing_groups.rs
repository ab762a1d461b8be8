//! Finds the log groups that may hold calls and have no running replica.

use std::collections::BTreeMap;

use kiln_archive::{Archive, GroupTable};
use kiln_protocol::Timestamp;

use crate::groups::is_serving;
use crate::wire::GroupRoster;

/// The groups that may hold calls, as of a time.
#[derive(Default)]
pub(crate) struct GroupListing {
    pub(super) groups: Vec<u16>,
    started_at: Timestamp,
    /// Absent unless a pool has formed a group.
    pub(super) roster: Option<GroupRoster>,
}

impl GroupListing {
    /// A failure of the archive leaves groups out.
    pub(super) fn read(archive: &Archive, table: &mut GroupTable) -> Self {
        let started_at = kiln_net::read_clock();
        let mut groups = archive.list_active_groups().unwrap_or_default();
        if archive.refresh_group_table(table).is_ok() {
            groups.extend(
                (table.groups.iter().filter(|group| is_serving(group)))
                    .map(|group| group.number as u16),
            );
        }
        let roster = (table.version > 0).then(|| GroupRoster::from_table(table));
        Self {
            groups,
            started_at,
            roster,
        }
    }
}

#[derive(Default)]
pub(crate) struct MissingGroups {
    pub(super) listing: GroupListing,
    /// When each group that has run was found to have stopped; `Timestamp::MAX` while it runs.
    group_stop_times: BTreeMap<u16, Timestamp>,
}

impl MissingGroups {
    /// Records which log groups have a running replica.
    pub fn set_running_groups(&mut self, groups: impl Iterator<Item = u16>, now: Timestamp) {
        (self.group_stop_times).retain(|_, time| *time > self.listing.started_at);
        (self.group_stop_times.values_mut()).for_each(|time| *time = now.min(*time));
        (self.group_stop_times).extend(groups.map(|group| (group, Timestamp::MAX)));
    }

    /// Lists the groups that were still active after they had stopped. An earlier listing may have one
    /// that has drained since.
    pub fn iter_missing_groups(&self) -> impl Iterator<Item = &u16> {
        (self.listing.groups.iter()).filter(|group| {
            (self.group_stop_times.get(group)).is_none_or(|&time| time <= self.listing.started_at)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn log_group_that_has_drained_is_never_reported_as_missing() {
        let mut missing = MissingGroups::default();
        let to_time = |seconds| Timestamp::ZERO + Duration::from_secs(seconds);
        missing.listing = GroupListing {
            groups: vec![0, 1, 2, 3],
            started_at: to_time(1),
            roster: None,
        };
        missing.set_running_groups([0, 1, 2].into_iter(), to_time(2));
        missing.set_running_groups([0].into_iter(), to_time(3));
        assert_eq!(Vec::from_iter(missing.iter_missing_groups()), [&3]);
        missing.listing = GroupListing {
            groups: vec![0, 2, 3],
            started_at: to_time(11),
            roster: None,
        };
        missing.set_running_groups([0].into_iter(), to_time(12));
        assert_eq!(Vec::from_iter(missing.iter_missing_groups()), [&2, &3]);
    }
}
