//! The framing of protobuf messages in objects: magic, version, length, CRC-32C, message.

use bytes::{Buf, BufMut, Bytes};
use kiln_store::compute_crc32c;
use object_store::path::Path;
use prost::Message;

use crate::Error;

const MAGIC: &[u8; 4] = b"KLNA";
const FORMAT_VERSION: u32 = 2;
pub(crate) const HEADER_BYTES: usize = 16;

pub(crate) fn encode_envelope(message: &impl Message) -> Bytes {
    let body = message.encode_to_vec();
    let mut envelope = MAGIC.to_vec();
    envelope.put_u32_le(FORMAT_VERSION);
    envelope.put_u32_le(body.len() as u32);
    envelope.put_u32_le(compute_crc32c(0, &body));
    envelope.extend(body);
    envelope.into()
}

/// Returns the total length and the checksum of the envelope at the start of `bytes`.
pub(crate) fn parse_header(path: &Path, bytes: &[u8]) -> Result<(usize, u32), Error> {
    let header = bytes
        .get(..HEADER_BYTES)
        .and_then(|header| header.strip_prefix(MAGIC));
    let mut header = header.ok_or_else(|| build_corrupt_error(path, "missing header"))?;
    match header.get_u32_le() {
        FORMAT_VERSION => Ok((
            HEADER_BYTES + header.get_u32_le() as usize,
            header.get_u32_le(),
        )),
        version => Err(build_corrupt_error(
            path,
            format!("unsupported format version {version}"),
        )),
    }
}

/// Decodes the envelope at the start of `bytes`.
pub(crate) fn decode_envelope<M: Message + Default>(path: &Path, bytes: &[u8]) -> Result<M, Error> {
    let (length, checksum) = parse_header(path, bytes)?;
    let body = slice_verified(path, bytes, HEADER_BYTES..length, checksum)?;
    M::decode(body).map_err(|error| build_corrupt_error(path, error))
}

/// Returns `range` of `bytes` if its CRC-32C equals `checksum`.
pub(crate) fn slice_verified<'a>(
    path: &Path,
    bytes: &'a [u8],
    range: std::ops::Range<usize>,
    checksum: u32,
) -> Result<&'a [u8], Error> {
    match bytes.get(range) {
        Some(slice) if compute_crc32c(0, slice) == checksum => Ok(slice),
        Some(_) => Err(build_corrupt_error(path, "checksum mismatch")),
        None => Err(build_corrupt_error(path, "truncated")),
    }
}

/// Repeats a `read` that fails its checksum, because the damage may have occurred in transit.
pub(crate) fn retry_corrupt<T>(mut read: impl FnMut() -> Result<T, Error>) -> Result<T, Error> {
    match read() {
        Err(Error::Corrupt { .. }) => read(),
        result => result,
    }
}

pub(crate) fn build_corrupt_error(path: &Path, cause: impl ToString) -> Error {
    Error::Corrupt {
        path: path.to_string(),
        cause: cause.to_string(),
    }
}
