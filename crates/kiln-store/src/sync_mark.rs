//! Evidence, kept outside a disk, of what a journal has synced.

use std::collections::BTreeMap;

use zerocopy::{FromBytes, Immutable, IntoBytes};

/// Identifies the synced content of a journal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct SyncMark {
    pub(crate) oldest_segment: u32,
    pub(crate) last_segment: u32,
    pub(crate) end: SegmentEnd,
}

/// The end of a segment's last blob. The salt distinguishes segments of different journals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct SegmentEnd {
    pub salt: u32,
    pub offset: u32,
}

/// The valid data that the scan at start found.
#[derive(Clone, Default)]
pub(crate) struct ScannedContent {
    pub segment_ends: BTreeMap<u32, SegmentEnd>,
    pub is_corrupt: bool,
}

impl ScannedContent {
    pub fn includes_mark(&self, mark: &SyncMark) -> bool {
        let is_empty = mark.end.offset == 0 || mark.last_segment < mark.oldest_segment;
        let has_end = (self.segment_ends.get(&mark.last_segment))
            .is_some_and(|end| end.salt == mark.end.salt && end.offset >= mark.end.offset);
        // Each batch names its predecessor, so a loss between the two bounds counts as corruption.
        !self.is_corrupt
            && (is_empty || (has_end && self.segment_ends.contains_key(&mark.oldest_segment)))
    }
}
