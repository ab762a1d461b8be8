//! Where in the entry journal a call's frames and records are, so that they can leave memory.
//!
//! A run is applied before its blob has a location. So an *address* counts the bytes of the blobs
//! that may be read back, and [`AddressMap`] translates it.

use std::collections::VecDeque;

use kiln_protocol::frame_codec::read_varint;
use kiln_store::{Location, ScatteredRead};
use prost::encoding::encode_varint;

/// A list of address ranges, at about five bytes each.
#[derive(Clone, Default)]
pub(crate) struct Extents {
    /// For each range, its distance from the end of the previous one and its length.
    encoded: Vec<u8>,
    end_address: u64,
}

impl Extents {
    pub fn from_range(address: u64, length: usize) -> Self {
        let mut extents = Self::default();
        extents.push(address, length);
        extents
    }

    #[inline]
    pub fn push(&mut self, address: u64, length: usize) {
        encode_varint(address.wrapping_sub(self.end_address), &mut self.encoded);
        encode_varint(length as u64, &mut self.encoded);
        self.end_address = address + length as u64;
    }

    pub fn append(&mut self, other: &Self) {
        self.encoded
            .reserve_exact(other.encoded.len() + size_of::<u128>());
        other
            .iter_ranges()
            .for_each(|(address, length)| self.push(address, length));
    }

    pub fn get_first_address(&self) -> u64 {
        self.iter_ranges().next().map_or(0, |(address, _)| address)
    }

    /// Iterates over the address and the length of each range.
    pub fn iter_ranges(&self) -> impl Iterator<Item = (u64, usize)> {
        let (mut bytes, mut end_address) = (&self.encoded[..], 0u64);
        std::iter::from_fn(move || {
            let address = end_address.wrapping_add(read_varint(&mut bytes)?);
            let length = read_varint(&mut bytes)?;
            end_address = address + length;
            Some((address, length as usize))
        })
    }
}

/// The first address and the location of each blob that is not deleted.
#[derive(Default)]
pub(crate) struct AddressMap {
    blobs: VecDeque<(u64, kiln_store::Position)>,
    next_address: u64,
}

impl AddressMap {
    /// The address of the first byte of the next blob.
    #[inline]
    pub fn next_address(&self) -> u64 {
        self.next_address
    }

    /// Adds a blob, and returns its address.
    pub fn push_blob(
        &mut self,
        Location {
            segment,
            offset,
            length,
        }: Location,
    ) -> u64 {
        let address = self.next_address;
        self.blobs
            .push_back((address, kiln_store::Position { segment, offset }));
        self.next_address += u64::from(length);
        address
    }

    pub fn drop_segments_before(&mut self, segment: u32) {
        let blob_count = self
            .blobs
            .partition_point(|(_, start)| start.segment < segment);
        self.blobs.drain(..blob_count);
        self.blobs
            .shrink_to(self.blobs.len().next_power_of_two() * 4);
    }

    /// Returns the location of each range, or `None` if its segment is deleted.
    pub fn locate(&self, extents: &Extents) -> impl Iterator<Item = Option<Location>> {
        extents.iter_ranges().map(|range| self.locate_range(range))
    }

    /// Returns the locations of the lowest and the highest range, unless a segment is deleted.
    pub fn locate_bounds(&self, extents: &Extents) -> Option<[Location; 2]> {
        Some([
            self.locate_range(extents.iter_ranges().min()?)?,
            self.locate_range(extents.iter_ranges().max()?)?,
        ])
    }

    /// Builds a read, which fails its checksum if a segment is deleted.
    pub fn build_read(&self, extents: &Extents, checksum: u32) -> ScatteredRead {
        ScatteredRead {
            locations: self.locate(extents).flatten().collect(),
            checksum,
        }
    }

    fn locate_range(&self, (address, length): (u64, usize)) -> Option<Location> {
        let index = self.blobs.partition_point(|(start, _)| *start <= address);
        let (start_address, start) = self.blobs[index.checked_sub(1)?];
        Some(Location {
            segment: start.segment,
            offset: start.offset + (address - start_address) as u32,
            length: length as u32,
        })
    }
}

/// Decides whether bytes may leave memory.
pub(crate) trait Backing {
    /// Returns whether `extents` will stay readable. If it never will be, it may be replaced by the
    /// extents of a new copy of `bytes`.
    fn secure(&mut self, extents: &mut Option<Extents>, bytes: &[u8]) -> bool;

    /// Evicted blocks are not merged across multiples of this address.
    fn get_span_bytes(&self) -> u64 {
        u64::MAX
    }
}
