//! The on-disk format.
//!
//! ```text
//! segment = batch*
//! batch   = BatchHeader blob* zero padding to a block boundary
//! blob    = BlobHeader payload
//! ```
//!
//! Every checksum is seeded with the segment's random salt and the item's offset. A recycled file
//! gets a new salt, so neither its old content nor a payload can be mistaken for a batch.
//!
//! Integers are 32-bit little-endian, and a block has 4096 bytes. A torn last batch is dropped. An earlier
//! corrupt or missing one is reported and skipped, and an unknown format version fails the open.

use zerocopy::little_endian::U32;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::aligned_buffer::AlignedBuffer;
use crate::{Location, Position, compute_crc32c};

/// Rises with each release whose records an earlier one would misread, which then refuses to start.
pub(crate) const FORMAT_VERSION: u32 = 4;
pub(crate) const MIN_FORMAT_VERSION: u32 = 2;
pub(crate) const BATCH_HEADER_BYTES: usize = size_of::<BatchHeader>();
pub(crate) const BLOB_HEADER_BYTES: usize = size_of::<BlobHeader>();
const MAGIC: [u8; 4] = *b"KILN";

/// The layout of this header is the same in every format version.
#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub(crate) struct BatchHeader {
    /// Covers the other fields.
    checksum: U32,
    magic: [u8; 4],
    pub version: U32,
    /// Header and blobs, without padding.
    pub length: U32,
    previous_segment: U32,
    previous_offset: U32,
}

#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
struct BlobHeader {
    /// Covers `length` and the payload.
    checksum: U32,
    length: U32,
}

/// Checksums an item, excluding the leading field that stores the result.
fn compute_checksum(salt: u32, offset: u32, item: &[u8]) -> U32 {
    compute_crc32c(salt ^ offset, &item[size_of::<U32>()..]).into()
}

fn store_checksum(salt: u32, offset: u32, item: &mut [u8]) {
    let checksum = compute_checksum(salt, offset, item);
    item[..size_of::<U32>()].copy_from_slice(checksum.as_bytes());
}

impl BatchHeader {
    /// Parses the header at the start of `bytes`, which were read from `offset`.
    pub fn parse(salt: u32, offset: u32, bytes: &[u8]) -> Option<&Self> {
        let (header, _) = Self::ref_from_prefix(bytes).ok()?;
        (header.magic == MAGIC
            && header.checksum == compute_checksum(salt, offset, header.as_bytes()))
        .then_some(header)
    }

    /// The end of the preceding batch, which was synced before this one was written.
    pub fn previous_end(&self) -> Position {
        Position {
            segment: self.previous_segment.get(),
            offset: self.previous_offset.get(),
        }
    }

    /// Returns the blobs of the batch at the start of `bytes`, or `None` if any is invalid.
    pub fn parse_blobs(&self, salt: u32, start: Position, bytes: &[u8]) -> Option<Vec<Location>> {
        let batch = bytes.get(..self.length.get() as usize)?;
        let mut locations = Vec::new();
        let mut cursor = BATCH_HEADER_BYTES;
        while cursor < batch.len() {
            let length = parse_blob(salt, start.offset + cursor as u32, &batch[cursor..])?.len();
            cursor += BLOB_HEADER_BYTES;
            let offset = start.offset + cursor as u32;
            locations.push(Location {
                segment: start.segment,
                offset,
                length: length as u32,
            });
            cursor += length;
        }
        Some(locations)
    }
}

/// Returns the payload of the blob at the start of `bytes`, which were read from `offset`.
pub(crate) fn parse_blob(salt: u32, offset: u32, bytes: &[u8]) -> Option<&[u8]> {
    let (header, _) = BlobHeader::ref_from_prefix(bytes).ok()?;
    let blob = bytes.get(..BLOB_HEADER_BYTES + header.length.get() as usize)?;
    (header.checksum == compute_checksum(salt, offset, blob)).then(|| &blob[BLOB_HEADER_BYTES..])
}

/// The blobs of one write.
pub(crate) struct Batch {
    pub start: Position,
    /// The position after the last blob.
    pub end: Position,
    pub buffer: AlignedBuffer,
    /// Set by [`Self::encode`].
    pub salt: u32,
    previous_end: Position,
}

impl Batch {
    pub fn new(start: Position, previous_end: Position, mut buffer: AlignedBuffer) -> Self {
        buffer.resize(BATCH_HEADER_BYTES);
        let end = Position {
            offset: start.offset + BATCH_HEADER_BYTES as u32,
            ..start
        };
        Self {
            start,
            end,
            buffer,
            salt: 0,
            previous_end,
        }
    }

    /// Total size of the blobs and their headers.
    pub fn blob_bytes(&self) -> usize {
        (self.end.offset - self.start.offset) as usize - BATCH_HEADER_BYTES
    }

    /// Appends one blob. `length` is the total length of `slices`.
    pub fn push_blob(&mut self, slices: &[&[u8]], length: u32) -> Location {
        let header = BlobHeader {
            checksum: U32::ZERO,
            length: length.into(),
        };
        self.buffer.extend_from_slice(header.as_bytes());
        for slice in slices {
            self.buffer.extend_from_slice(slice);
        }
        let offset = self.end.offset + BLOB_HEADER_BYTES as u32;
        let location = Location {
            segment: self.start.segment,
            offset,
            length,
        };
        self.end = location.end();
        location
    }

    /// Fills in the header, the checksums and the padding. Idempotent.
    pub fn encode(&mut self, salt: u32, block_bytes: u32) {
        self.salt = salt;
        let length = self.end.offset - self.start.offset;
        let header = BatchHeader {
            checksum: U32::ZERO,
            magic: MAGIC,
            version: FORMAT_VERSION.into(),
            length: length.into(),
            previous_segment: self.previous_end.segment.into(),
            previous_offset: self.previous_end.offset.into(),
        };
        self.buffer[..BATCH_HEADER_BYTES].copy_from_slice(header.as_bytes());
        store_checksum(
            salt,
            self.start.offset,
            &mut self.buffer[..BATCH_HEADER_BYTES],
        );

        let mut cursor = BATCH_HEADER_BYTES;
        while let Ok((header, _)) =
            BlobHeader::ref_from_prefix(&self.buffer[cursor..length as usize])
        {
            let end = cursor + BLOB_HEADER_BYTES + header.length.get() as usize;
            store_checksum(
                salt,
                self.start.offset + cursor as u32,
                &mut self.buffer[cursor..end],
            );
            cursor = end;
        }
        self.buffer
            .resize(length.next_multiple_of(block_bytes) as usize);
    }
}
