//! Ends the calls of retired groups, whose replicas can no longer say that a call is closed.

use kiln_protocol::Timestamp;

use super::group::Group;
use super::{TakeoverError, Writer};
use crate::wire::GroupRoster;

#[derive(Default)]
pub(super) struct RetiredGroups {
    /// What the replicas of any groups have reported.
    pub roster: GroupRoster,
    /// Unused entries of `Writer::groups`.
    pub free_indexes: Vec<u16>,
}

impl Writer {
    /// Every call that such a group has acknowledged is archived.
    pub(super) fn forget_retired_groups(&mut self, now: Timestamp) {
        let groups = (self.group_indexes.iter()).map(|(&number, &index)| (number, index));
        let roster = &self.retired_groups.roster;
        for (number, index) in
            Vec::from_iter(groups.filter(|group| roster.has_retired(group.0.into())))
        {
            let calls = (self.calls.iter()).filter(|(_, call)| call.group_index == index);
            for (key, is_takeover) in
                Vec::from_iter(calls.map(|(_, call)| (call.key, call.takeover.is_some())))
            {
                match is_takeover {
                    true => self.fail_takeover(key, TakeoverError::Closed),
                    false => self.handle_fenced(key, now),
                }
            }
            let group = &mut self.groups[usize::from(index)];
            if group.call_count == 0 && group.links.iter().all(Option::is_none) {
                *group = Group::default();
                self.group_indexes.remove(&number);
                self.retired_groups.free_indexes.push(index);
            }
        }
    }
}
