//! Reading synced bytes back while the journal is open.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use bytes::Bytes;

use crate::segments::Device;
use crate::{Location, compute_crc32c};

/// With this many locations in one segment, one sequential read of it is cheaper than seeks.
const MIN_PREFETCHED_LOCATIONS: usize = 256;
/// The number of prefetched segments that are assumed to be in the page cache still.
const CACHED_SEGMENT_COUNT: usize = 128;

/// Parts of synced blobs, to be concatenated.
#[derive(Clone, Debug)]
pub struct ScatteredRead {
    /// The parts, in output order.
    pub locations: Vec<Location>,
    /// The CRC-32C of the output.
    pub checksum: u32,
}

impl ScatteredRead {
    pub(crate) fn execute(&self, device: &dyn Device) -> io::Result<Bytes> {
        let byte_count = self
            .locations
            .iter()
            .map(|location| location.length as usize)
            .sum();
        let mut output = Vec::with_capacity(byte_count);
        for locations in self
            .locations
            .chunk_by(|first, second| first.segment == second.segment)
        {
            device.read_locations(locations, &mut output)?;
        }
        if compute_crc32c(0, &output) != self.checksum {
            let message = format!(
                "journal data from {:?} on fails its checksum",
                self.locations.first()
            );
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(output.into())
    }
}

/// Loads the segments that many reads touch into the page cache.
#[derive(Default)]
pub(crate) struct Prefetcher {
    cached_segments: VecDeque<u32>,
}

impl Prefetcher {
    /// Returns the segments to load before `reads`.
    pub fn select_segments(&mut self, reads: &[ScatteredRead]) -> Vec<u32> {
        let mut counts = BTreeMap::<u32, usize>::new();
        for location in reads.iter().flat_map(|read| &read.locations) {
            *counts.entry(location.segment).or_default() += 1;
        }
        counts.retain(|segment, count| {
            *count >= MIN_PREFETCHED_LOCATIONS && !self.cached_segments.contains(segment)
        });
        self.cached_segments.extend(counts.keys());
        let excess_count = self
            .cached_segments
            .len()
            .saturating_sub(CACHED_SEGMENT_COUNT);
        self.cached_segments.drain(..excess_count);
        counts.into_keys().collect()
    }
}
