//! Reads calls from the configured log groups, and from removed ones that have yet to drain.

use std::time::Duration;

use kiln_archive::Archive;
use kiln_log::{CallLog, LiveCalls, LogReader, ReadError, ReplicaId};
use kiln_net::ClusterAccess;
use kiln_protocol::{CallId, ZONE_COUNT};

const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct CallReader {
    configured: LogReader,
    /// `None` if removed groups are not read.
    pub access: Option<ClusterAccess>,
}

impl CallReader {
    pub fn new(configured: LogReader) -> Self {
        Self {
            configured,
            access: None,
        }
    }

    pub fn archive(&self) -> &Archive {
        self.configured.archive()
    }

    pub fn list_all_live_calls(&self) -> Result<LiveCalls, ReadError> {
        let mut live = self.configured.list_live_calls()?;
        for group in self.configured.list_unconfigured_groups()? {
            let Some(reader) = self.open_removed_group(group)? else {
                live.unavailable_groups.push(group);
                continue;
            };
            // That reader also finds the pools' groups.
            let mut removed = reader.list_live_calls()?;
            removed.unavailable_groups.retain(|&other| other == group);
            removed
                .calls
                .retain(|call| call.call_id.log_group() == group);
            live.unavailable_groups.extend(removed.unavailable_groups);
            live.calls.extend(removed.calls);
            live.calls.sort_by_key(|call| call.call_id);
        }
        Ok(live)
    }

    pub fn read_call(&self, call_id: CallId) -> Result<Option<CallLog>, ReadError> {
        let result = self.configured.read_call(call_id);
        if let Err(ReadError::Unavailable(group)) = result
            && self.configured.list_unconfigured_groups()?.contains(&group)
            && let Some(reader) = self.open_removed_group(group)?
        {
            return reader.read_call(call_id);
        }
        result
    }

    /// Finds the replicas at the addresses of their slots' owners. Returns `None` if none answers.
    fn open_removed_group(&self, group: u16) -> Result<Option<LogReader>, ReadError> {
        let Some(mut access) = self.access.clone() else {
            return Ok(None);
        };
        let owners = (0..ZONE_COUNT as u8).map(|slot| self.archive().read_slot_owner(group, slot));
        let owners = owners.collect::<Result<Vec<_>, _>>()?;
        let addresses = owners.iter().filter_map(|owner| owner.get_address());
        let statuses = kiln_net::fetch_statuses(addresses, &access, STATUS_TIMEOUT);
        // Another group's replica may have taken an address.
        access.seeds = (statuses.into_iter().flatten().flatten())
            .map(|status| status.member)
            .filter(|member| ReplicaId::from_member(member).is_some_and(|id| id.group == group))
            .collect();
        Ok((!access.seeds.is_empty()).then(|| LogReader::new(&access, self.archive().clone())))
    }
}
