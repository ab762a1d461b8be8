//! Reading synced bytes back while the journal is open.

use std::io;

use bytes::Bytes;

use crate::direct_io::CHUNK_BYTES;
use crate::segments::Device;
use crate::{Location, compute_crc32c};

/// Reading this many unneeded bytes costs a disk about as much as another request.
const MAX_GAP_BYTES: u32 = 64 << 10;

/// Parts of synced blobs, to be concatenated.
#[derive(Clone, Debug)]
pub struct ScatteredRead {
    /// The parts, in output order.
    pub locations: Vec<Location>,
    /// The CRC-32C of the output.
    pub checksum: u32,
}

/// Bytes to copy into the output of one read.
struct Piece {
    location: Location,
    read_index: u32,
    output_offset: u32,
}

/// Runs `reads` in one pass over the device, in requests of at most [`CHUNK_BYTES`].
pub(crate) fn execute_reads(
    reads: &[ScatteredRead],
    device: &dyn Device,
) -> Vec<io::Result<Bytes>> {
    let (mut pieces, mut outputs) = (Vec::new(), Vec::new());
    for (read, read_index) in reads.iter().zip(0..) {
        let mut output_offset = 0;
        for location in read.locations.iter().flat_map(split_location) {
            pieces.push(Piece {
                location,
                read_index,
                output_offset,
            });
            output_offset += location.length;
        }
        outputs.push(Ok(vec![0; output_offset as usize]));
    }
    pieces.sort_unstable_by_key(|piece| piece.location);
    let mut remaining = &pieces[..];
    while let Some((request, pieces)) = take_request(&mut remaining) {
        let result = device.read_location(request, &mut |bytes| {
            for piece in pieces {
                let Location { offset, length, .. } = piece.location;
                let source = &bytes[(offset - request.offset) as usize..][..length as usize];
                if let Ok(output) = &mut outputs[piece.read_index as usize] {
                    output[piece.output_offset as usize..][..source.len()].copy_from_slice(source);
                }
            }
        });
        if let Err(error) = result {
            for piece in pieces {
                outputs[piece.read_index as usize] =
                    Err(io::Error::new(error.kind(), error.to_string()));
            }
        }
    }
    (reads.iter().zip(outputs))
        .map(|(read, output)| verify_output(read, output?))
        .collect()
}

fn split_location(location: &Location) -> impl Iterator<Item = Location> {
    let end = location.end().offset;
    (location.offset..end)
        .step_by(CHUNK_BYTES)
        .map(move |offset| Location {
            offset,
            length: (end - offset).min(CHUNK_BYTES as u32),
            ..*location
        })
}

/// Removes the first of the sorted `pieces` and its neighbours, and returns them with their bounds.
fn take_request<'a>(pieces: &mut &'a [Piece]) -> Option<(Location, &'a [Piece])> {
    let mut request = pieces.first()?.location;
    let mut piece_count = 0;
    for Piece { location, .. } in *pieces {
        if location.segment != request.segment
            || location.offset > request.end().offset + MAX_GAP_BYTES
            || location.end().offset > request.offset + CHUNK_BYTES as u32
        {
            break;
        }
        request.length = request.length.max(location.end().offset - request.offset);
        piece_count += 1;
    }
    Some((request, pieces.split_off(..piece_count)?))
}

fn verify_output(read: &ScatteredRead, output: Vec<u8>) -> io::Result<Bytes> {
    if compute_crc32c(0, &output) != read.checksum {
        let message = format!(
            "journal data from {:?} on fails its checksum",
            read.locations.first()
        );
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(output.into())
}
