//! Addresses in the journal.

/// A byte position in the journal. Positions increase in append order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position {
    /// Segment number.
    pub segment: u32,
    /// Byte offset in the segment.
    pub offset: u32,
}

/// The address of one blob. Locations are ordered by append order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Location {
    /// Segment number.
    pub segment: u32,
    /// Offset of the blob's first payload byte in the segment.
    pub offset: u32,
    /// Payload length in bytes.
    pub length: u32,
}

impl Location {
    /// The position after the blob. The blob is durable once the synced position reaches it.
    pub fn end(&self) -> Position {
        Position {
            segment: self.segment,
            offset: self.offset + self.length,
        }
    }
}
