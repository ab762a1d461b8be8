//! Time-ordered object names.

use std::fmt;
use std::ops::RangeInclusive;

use object_store::path::Path;

use crate::{Archive, Error};

/// Bits of an id below its millisecond timestamp. Call ids have the same layout.
const RANDOM_BITS: u32 = 80;
/// Ids that share this many leading hexadecimal digits (17 minutes) share a directory.
const PARTITION_DIGITS: usize = 7;
/// The time that a partition spans is 2 to this power, in milliseconds.
const PARTITION_BITS: u32 = 128 - RANDOM_BITS - 4 * PARTITION_DIGITS as u32;
/// Up to this many partitions are assumed to exist, instead of listing all of them.
const MAX_ASSUMED_PARTITIONS: u64 = 64;

/// The id of a pack. Ids sort by creation time; uniqueness rests on 80 random bits.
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

    /// The inverse of [`Self::to_u128`].
    pub fn from_u128(value: u128) -> Self {
        Self {
            high: (value >> 64) as u64,
            low: value as u64,
        }
    }

    /// Returns the id as one number.
    pub fn to_u128(self) -> u128 {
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
    /// Returns the periods of the partitions of `collection` that overlap `unix_ms`, oldest first.
    pub(crate) fn list_partitions(
        &self,
        collection: &str,
        unix_ms: &RangeInclusive<u64>,
    ) -> Result<Vec<RangeInclusive<u64>>, Error> {
        let range = unix_ms.start() >> PARTITION_BITS..=unix_ms.end() >> PARTITION_BITS;
        let mut partitions: Vec<u64> =
            if range.end().saturating_sub(*range.start()) < MAX_ASSUMED_PARTITIONS {
                range.collect()
            } else {
                self.list_names(&collection.into())?
                    .filter_map(|name| u64::from_str_radix(&name, 16).ok())
                    .filter(|partition| range.contains(partition))
                    .collect()
            };
        partitions.sort_unstable();
        let to_period =
            |partition: u64| partition << PARTITION_BITS..=!(!partition << PARTITION_BITS);
        Ok(partitions.into_iter().map(to_period).collect())
    }

    /// Returns the highest id in `collection`.
    pub(crate) fn find_last_id(&self, collection: &str) -> Result<Option<ObjectId>, Error> {
        for period in self
            .list_partitions(collection, &(0..=u64::MAX))?
            .into_iter()
            .rev()
        {
            if let Some(id) = self.list_ids(collection, period)?.pop() {
                return Ok(Some(id));
            }
        }
        Ok(None)
    }

    /// Returns the ids in `collection` that were created within `unix_ms`, in ascending order.
    pub(crate) fn list_ids(
        &self,
        collection: &str,
        unix_ms: RangeInclusive<u64>,
    ) -> Result<Vec<ObjectId>, Error> {
        let listings = self
            .map_concurrently(&self.list_partitions(collection, &unix_ms)?, |period| {
                self.list_names(&ObjectId::new(*period.start(), 0).to_partition(collection))
            });
        let mut ids = Vec::new();
        for names in listings {
            let values = names?.filter_map(|name| u128::from_str_radix(&name, 16).ok());
            ids.extend(values.map(ObjectId::from_u128));
        }
        ids.retain(|id| unix_ms.contains(&id.unix_ms()));
        ids.sort_unstable();
        Ok(ids)
    }
}
