//! The checksum of journals and archive objects.

use crc_fast::{CrcAlgorithm, Digest};

/// Returns the CRC-32C of `bytes` following data whose CRC-32C is `seed`.
///
/// ```
/// assert_eq!(kiln_store::compute_crc32c(0, b"123456789"), 0xE306_9283);
/// ```
pub fn compute_crc32c(seed: u32, bytes: &[u8]) -> u32 {
    let mut digest = Digest::new_with_init_state(CrcAlgorithm::Crc32Iscsi, (!seed).into());
    digest.update(bytes);
    digest.finalize() as u32
}
