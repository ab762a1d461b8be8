//! Time-ordered object names.

use std::fmt;
use std::ops::RangeInclusive;

use object_store::path::Path;

use crate::{Archive, Error};

/// Bits of an id below its millisecond timestamp. Call ids have the same layout.
const RANDOM_BITS: u32 = 80;
/// Ids that share this many leading hexadecimal digits (17 minutes) share a directory.
const PARTITION_DIGITS: usize = 7;

/// The id of a pack or a change list. Ids sort by creation time; uniqueness rests on 80 random bits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, prost::Message)]
pub struct ObjectId {
    #[prost(fixed64, required, tag = 1)]
    high: u64,
    #[prost(fixed64, required, tag = 2)]
    low: u64,
}

impl ObjectId {
    pub(crate) fn new(unix_ms: u64, random: u128) -> Self {
        let unix_ms = u128::from(unix_ms).min(u128::MAX >> RANDOM_BITS);
        Self::from_u128(unix_ms << RANDOM_BITS | random & ((1 << RANDOM_BITS) - 1))
    }

    /// The writer's wall-clock time at creation.
    pub fn unix_ms(self) -> u64 {
        (self.to_u128() >> RANDOM_BITS) as u64
    }

    pub(crate) fn from_u128(value: u128) -> Self {
        Self {
            high: (value >> 64) as u64,
            low: value as u64,
        }
    }

    pub(crate) fn to_u128(self) -> u128 {
        u128::from(self.high) << 64 | u128::from(self.low)
    }

    pub(crate) fn to_path(self, collection: &str) -> Path {
        format!("{}/{self}", self.to_partition(collection)).into()
    }

    fn to_partition(self, collection: &str) -> Path {
        format!("{collection}/{}", &self.to_string()[..PARTITION_DIGITS]).into()
    }
}

impl fmt::Display for ObjectId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.to_u128())
    }
}

impl Archive {
    /// Returns the ids in `collection` that were created within `unix_ms`, in ascending order.
    pub(crate) fn list_ids(
        &self,
        collection: &str,
        unix_ms: RangeInclusive<u64>,
    ) -> Result<Vec<ObjectId>, Error> {
        let get_partition = |&unix_ms| ObjectId::new(unix_ms, 0).to_partition(collection);
        let partitions = get_partition(unix_ms.start())..=get_partition(unix_ms.end());
        let mut ids = Vec::new();
        for partition in self.list_children(&collection.into())?.common_prefixes {
            if partitions.contains(&partition) {
                let objects = self.list_children(&partition)?.objects;
                let names = objects
                    .iter()
                    .filter_map(|object| object.location.filename());
                ids.extend(
                    names
                        .filter_map(|name| u128::from_str_radix(name, 16).ok())
                        .map(ObjectId::from_u128),
                );
            }
        }
        ids.retain(|id| unix_ms.contains(&id.unix_ms()));
        ids.sort_unstable();
        Ok(ids)
    }
}
