//! Blocking, checksummed reads.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use crate::format::{BLOB_HEADER_BYTES, BatchHeader, parse_blob};
use crate::segments::{SegmentInfo, Segments};
use crate::{Event, Location, Position, ReadError};

/// Blobs at most this far apart are fetched with one read.
const MAX_COALESCED_GAP_BYTES: u32 = 32 << 10;

/// Reads synced blobs from any thread. Each call blocks until the I/O completes.
#[derive(Clone)]
pub struct Reader {
    pub(crate) segments: Arc<Segments>,
}

impl Reader {
    /// Returns the payload at each of `locations`, in the same order. Ascending runs of nearby
    /// locations share one read and one allocation.
    pub fn read(&self, locations: &[Location]) -> Result<Vec<Bytes>, ReadError> {
        let is_nearby = |left: &Location, right: &Location| {
            let gap = right.offset.checked_sub(left.end().offset);
            left.segment == right.segment && gap.is_some_and(|gap| gap <= MAX_COALESCED_GAP_BYTES)
        };
        let get_header_offset =
            |location: &Location| location.offset.saturating_sub(BLOB_HEADER_BYTES as u32);
        let mut payloads = Vec::with_capacity(locations.len());
        for run in locations.chunk_by(is_nearby) {
            let (segment, start) = (run[0].segment, get_header_offset(&run[0]));
            let salt = self.get_info(segment)?.salt;
            let content = self.read_range(segment, start..run[run.len() - 1].end().offset)?;
            for location in run {
                let offset = get_header_offset(location);
                let payload = content
                    .get((offset - start) as usize..)
                    .and_then(|bytes| parse_blob(salt, offset, bytes))
                    .ok_or(ReadError::Corrupt(Position { segment, offset }))?;
                payloads.push(content.slice_ref(payload));
            }
        }
        Ok(payloads)
    }

    /// Returns every synced blob of `segment`, in append order. The payloads share one allocation.
    pub fn read_segment(&self, segment: u32) -> Result<Vec<(Location, Bytes)>, ReadError> {
        let SegmentInfo { salt, synced_bytes } = self.get_info(segment)?;
        let content = self.read_range(segment, 0..synced_bytes)?;
        let mut blobs = Vec::new();
        let mut offset = 0;
        while offset < synced_bytes {
            let start = Position { segment, offset };
            let bytes = content.get(offset as usize..).unwrap_or_default();
            let header =
                BatchHeader::parse(salt, offset, bytes).ok_or(ReadError::Corrupt(start))?;
            for location in header
                .parse_blobs(salt, start, bytes)
                .ok_or(ReadError::Corrupt(start))?
            {
                blobs.push((
                    location,
                    content.slice(location.offset as usize..location.end().offset as usize),
                ));
            }
            offset += header
                .length
                .get()
                .next_multiple_of(self.segments.block_bytes);
        }
        Ok(blobs)
    }

    fn get_info(&self, segment: u32) -> Result<SegmentInfo, ReadError> {
        self.segments.get_info(segment).ok_or(ReadError::Deleted)
    }

    fn read_range(&self, segment: u32, range: Range<u32>) -> Result<Bytes, ReadError> {
        let result = self.segments.device.read_range(segment, range);
        // A file that was recycled during the read must not be reported as corrupt.
        self.get_info(segment)?;
        Ok(result?)
    }
}

/// Work that must not delay syncs. Tasks run in order, so a deletion never overtakes a read.
pub(crate) enum Task {
    Read {
        token: u64,
        locations: Vec<Location>,
    },
    ReadSegment {
        token: u64,
        segment: u32,
    },
    DeleteBefore {
        segment: u32,
    },
}

impl Task {
    pub fn execute(self, reader: &Reader) -> Option<Event> {
        match self {
            Self::Read { token, locations } => Some(Event::Read {
                token,
                result: reader.read(&locations),
            }),
            Self::ReadSegment { token, segment } => Some(Event::SegmentRead {
                token,
                result: reader.read_segment(segment),
            }),
            Self::DeleteBefore { segment } => reader
                .segments
                .delete_before(segment)
                .err()
                .map(Event::Failed),
        }
    }
}
