//! Replay of the segments at start.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::format::{BatchHeader, FORMAT_VERSION, MIN_FORMAT_VERSION};
use crate::segments::{Device, Segments};
use crate::sync_mark::{ScannedContent, SegmentEnd};
use crate::{Location, OpenError, Position};

/// The result of the scan at start.
///
/// A clean report does not prove that the journal is current: a rolled-back disk is
/// indistinguishable from an older journal, and a corrupt last batch from a torn write.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ScanReport {
    /// Number of blobs visited.
    pub blob_count: u64,
    /// Synced data that is corrupt, unreadable or missing. Blobs after it were still visited.
    pub corrupt_ranges: Vec<Range<Position>>,
    /// The last batch has a valid header and an invalid blob. None of its blobs was visited.
    pub has_torn_tail: bool,
    /// The position after the last valid blob.
    pub end: Position,
}

/// Calls `visit` for each blob of each valid batch, in append order.
pub(crate) fn scan_device(
    device: Arc<dyn Device>,
    block_bytes: u32,
    mut visit: impl FnMut(Location, &[u8]),
) -> Result<(Segments, ScanReport), OpenError> {
    let listing = device.list_segments();
    let mut report = ScanReport::default();
    report.end.segment = listing.first().map_or(0, |&(segment, _)| segment);
    let mut scanned = ScannedContent::default();
    for &(segment, salt) in &listing {
        let end = (scanned.segment_ends.entry(segment)).or_insert(SegmentEnd { salt, offset: 0 });
        let content = device.read_segment(segment).unwrap_or_else(|error| {
            tracing::error!(segment, %error, "skipping an unreadable segment");
            report.add_corrupt_range(
                Position { segment, offset: 0 }..Position {
                    segment,
                    offset: u32::MAX,
                },
            );
            Bytes::new()
        });
        let mut offset = 0;
        while let Some(bytes) = content.get(offset as usize..) {
            let start = Position { segment, offset };
            offset += block_bytes;
            let Some(header) = BatchHeader::parse(salt, start.offset, bytes) else {
                continue;
            };
            if !(MIN_FORMAT_VERSION..=FORMAT_VERSION).contains(&header.version.get()) {
                return Err(OpenError::UnsupportedVersion {
                    segment,
                    version: header.version.get(),
                });
            }
            report.add_corrupt_range(report.end..header.previous_end());
            let locations = header.parse_blobs(salt, start, bytes);
            report.has_torn_tail = locations.is_none();
            for location in locations.into_iter().flatten() {
                report.blob_count += 1;
                report.end = location.end();
                end.offset = report.end.offset;
                offset = report.end.offset.next_multiple_of(block_bytes);
                visit(
                    location,
                    &content[location.offset as usize..report.end.offset as usize],
                );
            }
        }
    }
    scanned.is_corrupt = !report.corrupt_ranges.is_empty();
    Ok((
        Segments {
            scanned,
            device,
            block_bytes,
            salts: Mutex::new(listing.into_iter().collect()),
        },
        report,
    ))
}

impl ScanReport {
    /// Records `range` unless it is empty, merging it with an overlapping predecessor.
    fn add_corrupt_range(&mut self, range: Range<Position>) {
        match self.corrupt_ranges.last_mut() {
            _ if range.is_empty() => {}
            Some(last) if range.start < last.end => last.end = last.end.max(range.end),
            _ => self.corrupt_ranges.push(range),
        }
    }
}
