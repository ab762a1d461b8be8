//! The table of the log groups that pools of hosts have formed and not yet retired.
//!
//! Each change stores the whole table under the next version, with put-if-absent. That orders all
//! changes without a master, and a write that lands late cannot undo a later one.

use object_store::path::Path;

use crate::envelope::encode_envelope;
use crate::error::allow_missing;
use crate::{Archive, Error};

pub(crate) const GROUPS: &str = "groups";
/// The latest version is found with two listings of one page each.
const VERSIONS_PER_PREFIX: u64 = 1000;
/// The random bits of a host's id.
const HOST_DISK_BITS: u32 = 32;

/// One version of the table.
#[derive(Clone, PartialEq, prost::Message)]
pub struct GroupTable {
    /// 0 before the first change.
    #[prost(uint64, tag = 1)]
    pub version: u64,
    /// The number of the latest group that was formed, or 0.
    #[prost(uint32, tag = 2)]
    pub last_number: u32,
    /// The groups, by ascending number.
    #[prost(message, repeated, tag = 3)]
    pub groups: Vec<Group>,
}

/// A log group and its hosts.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Group {
    /// Below 65,536, and never reused.
    #[prost(uint32, tag = 1)]
    pub number: u32,
    /// Writers open no more calls in it.
    #[prost(bool, tag = 2)]
    pub is_sealed: bool,
    /// One for each zone.
    #[prost(message, repeated, tag = 3)]
    pub slots: Vec<Slot>,
}

/// The replica of a group in one zone.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Slot {
    /// The host that runs the replica; 0 while the slot is vacant.
    #[prost(fixed64, tag = 1)]
    pub host_id: u64,
    /// The latest process of that host to claim the slot, or 0.
    #[prost(fixed64, tag = 2)]
    pub process_id: u64,
    /// Where that process listens.
    #[prost(string, tag = 3)]
    pub address: String,
    /// A [`SlotState`].
    #[prost(enumeration = "SlotState", tag = 4)]
    pub state: i32,
    /// The host that gets the slot once the other replicas are healthy, or 0.
    #[prost(fixed64, tag = 5)]
    pub successor_id: u64,
}

impl Slot {
    /// Whether its host had the name of the host `host_id`, but another disk.
    pub fn is_of_earlier_disk(&self, host_id: u64) -> bool {
        let name_hash = host_id >> HOST_DISK_BITS;
        name_hash != 0 && name_hash == self.host_id >> HOST_DISK_BITS && host_id != self.host_id
    }
}

/// Draws the id for a new disk of the host `name`. Its high bits are a hash of `name`, and not 0.
pub fn draw_host_id(name: &str) -> u64 {
    let name_hash = (xxhash_rust::xxh3::xxh3_64(name.as_bytes()) >> HOST_DISK_BITS).max(1);
    name_hash << HOST_DISK_BITS | rand::random::<u64>() >> (u64::BITS - HOST_DISK_BITS)
}

/// What a slot's latest process has reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
pub enum SlotState {
    /// No process has claimed the slot, so it has never voted.
    New = 0,
    /// The replica may lack entries that the slot has voted for.
    Recovering = 1,
    /// The replica has all of them, and writers have had time to connect.
    Ready = 2,
    /// Every call that the slot has voted on is archived, and the process takes no other.
    Finished = 3,
}

impl Archive {
    /// Advances `table` to the latest version. That takes one request if nothing has changed.
    pub fn refresh_group_table(&self, table: &mut GroupTable) -> Result<(), Error> {
        if table.version == 0 || self.has_any_object(&[build_table_path(table.version + 1)])? {
            self.load_latest_group_table(table)?;
        }
        Ok(())
    }

    /// Applies `change` to the latest version and stores the result, unless it is equal. `change` runs
    /// again after each conflict. After an error, its last result may still be stored.
    pub fn update_group_table(
        &self,
        table: &mut GroupTable,
        mut change: impl FnMut(&mut GroupTable),
    ) -> Result<(), Error> {
        self.refresh_group_table(table)?;
        loop {
            let (mut changed, version) = (table.clone(), table.version);
            change(&mut changed);
            if changed == *table {
                return Ok(());
            }
            // A deleted version must not pass for the end of the history.
            self.load_latest_group_table(table)?;
            changed.version += 1;
            let path = build_table_path(changed.version);
            if table.version == version
                && self.put_if_absent(&path, encode_envelope(&changed).into())?
            {
                *table = changed;
                return Ok(());
            }
            self.load_latest_group_table(table)?;
        }
    }

    /// Stores `table` again if a restore or damage has taken it, and advances it past any gap.
    pub fn repair_group_table(&self, table: &mut GroupTable) -> Result<(), Error> {
        if table.version > 0 {
            let path = build_table_path(table.version);
            match allow_missing(self.read_message::<GroupTable>(&path)) {
                Ok(None) => _ = self.put_if_absent(&path, encode_envelope(table).into())?,
                Err(Error::Corrupt { .. }) => {
                    self.put_object(&path, encode_envelope(table).into())?
                }
                result => _ = result?,
            }
        }
        self.load_latest_group_table(table)
    }

    fn load_latest_group_table(&self, table: &mut GroupTable) -> Result<(), Error> {
        let list_numbers = |prefix: String| -> Result<Vec<u64>, Error> {
            let names = self.list_names(&prefix.into())?;
            let mut numbers = Vec::from_iter(names.filter_map(|name| name.parse().ok()));
            numbers.sort_unstable();
            Ok(numbers)
        };
        // A directory can exist before its first object.
        for prefix in list_numbers(GROUPS.into())?.into_iter().rev() {
            let Some(version) = list_numbers(format!("{GROUPS}/{prefix}"))?.pop() else {
                continue;
            };
            if version > table.version {
                let path = build_table_path(version);
                self.sync_parent_directory(&path)?;
                *table = self.read_message(&path)?;
            }
            break;
        }
        Ok(())
    }
}

fn build_table_path(version: u64) -> Path {
    format!("{GROUPS}/{}/{version}", version / VERSIONS_PER_PREFIX).into()
}
