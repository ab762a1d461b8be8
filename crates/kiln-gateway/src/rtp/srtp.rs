//! SRTP with keys from SDP security descriptions (RFC 4568).

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use webrtc_srtp::context::Context;
use webrtc_srtp::option::{srtcp_replay_protection, srtp_replay_protection};
use webrtc_srtp::protection_profile::ProtectionProfile;

const MASTER_KEY_BYTES: usize = 16;
const REPLAY_WINDOW: usize = 128;
/// An adopted stream's rollover counter is found by trial up to this value (11 hours of audio).
const MAX_ADOPTED_ROLLOVER_COUNT: u32 = 32;
/// The E flag, the SRTCP index and the authentication tag.
const SRTCP_TRAILER_BYTES: usize = 14;
const MIN_SRTCP_BYTES: usize = 8 + SRTCP_TRAILER_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub(crate) enum CryptoSuite {
    Tag80,
    Tag32,
}

impl CryptoSuite {
    pub fn parse(name: &str) -> Option<Self> {
        [Self::Tag80, Self::Tag32]
            .into_iter()
            .find(|suite| suite.name() == name)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Tag80 => "AES_CM_128_HMAC_SHA1_80",
            Self::Tag32 => "AES_CM_128_HMAC_SHA1_32",
        }
    }
}

/// One direction's master key and salt.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct SrtpKey {
    pub suite: CryptoSuite,
    pub key_and_salt: [u8; 30],
}

impl SrtpKey {
    pub fn generate(suite: CryptoSuite) -> Self {
        Self {
            suite,
            key_and_salt: rand::random(),
        }
    }

    pub(super) fn create_context(&self) -> Context {
        let profile = match self.suite {
            CryptoSuite::Tag80 => ProtectionProfile::Aes128CmHmacSha1_80,
            CryptoSuite::Tag32 => ProtectionProfile::Aes128CmHmacSha1_32,
        };
        let (key, salt) = self.key_and_salt.split_at(MASTER_KEY_BYTES);
        Context::new(
            key,
            salt,
            profile,
            Some(srtp_replay_protection(REPLAY_WINDOW)),
            Some(srtcp_replay_protection(REPLAY_WINDOW)),
        )
        .expect("the key and salt have the profile's lengths")
    }
}

/// Authenticates and decrypts the carrier's packets.
pub(super) struct SrtpDecryptor {
    key: SrtpKey,
    context: Context,
    /// The sources that have sent an authentic packet. Only they get state in `context`.
    sources: Vec<u32>,
    max_initial_rollover_count: u32,
}

impl SrtpDecryptor {
    const MAX_SOURCE_COUNT: usize = 64;

    pub fn new(key: SrtpKey, is_mid_stream: bool) -> Self {
        Self {
            context: key.create_context(),
            key,
            sources: Vec::new(),
            max_initial_rollover_count: if is_mid_stream {
                MAX_ADOPTED_ROLLOVER_COUNT
            } else {
                // The packets before the first wrap of the sequence number may be lost.
                1
            },
        }
    }

    pub fn decrypt_rtp(&mut self, packet: &[u8]) -> Option<Bytes> {
        let ssrc = read_u32(packet, 8)?;
        if !self.sources.contains(&ssrc) {
            if self.sources.len() == Self::MAX_SOURCE_COUNT {
                return None;
            }
            let mut trial_context = self.key.create_context();
            let rollover_count = (0..=self.max_initial_rollover_count).find(|rollover_count| {
                trial_context.set_roc(ssrc, *rollover_count);
                trial_context.decrypt_rtp(packet).is_ok()
            })?;
            self.context.set_roc(ssrc, rollover_count);
            self.sources.push(ssrc);
        }
        self.context.decrypt_rtp(packet).ok()
    }

    pub fn decrypt_rtcp(&mut self, packet: &[u8]) -> Option<Bytes> {
        if packet.len() < MIN_SRTCP_BYTES || !self.sources.contains(&read_u32(packet, 4)?) {
            return None;
        }
        // The library skips authentication if the E flag is clear.
        let is_encrypted = packet[packet.len() - SRTCP_TRAILER_BYTES] & 0x80 != 0;
        is_encrypted.then(|| self.context.decrypt_rtcp(packet).ok())?
    }
}

fn read_u32(packet: &[u8], offset: usize) -> Option<u32> {
    Some(u32::from_be_bytes(*packet.get(offset..)?.first_chunk()?))
}

#[cfg(test)]
mod tests {
    use rtcp_types::Compound;

    use super::*;
    use crate::fuzz::generate_mutations;

    const RTP_PACKET: [u8; 16] = [0x80, 0, 0, 5, 0, 0, 0, 0, 0, 0, 0, 7, 1, 2, 3, 4];

    #[test]
    fn adopted_stream_is_decrypted_after_rollovers_and_a_replay_is_not() {
        let key = SrtpKey::generate(CryptoSuite::Tag80);
        let mut sender = key.create_context();
        sender.set_roc(7, 3);
        let packet = sender.encrypt_rtp(&RTP_PACKET).unwrap();
        assert_eq!(
            SrtpDecryptor::new(key.clone(), false).decrypt_rtp(&packet),
            None
        );
        let mut decryptor = SrtpDecryptor::new(key, true);
        assert_eq!(decryptor.decrypt_rtp(&packet).unwrap(), RTP_PACKET[..]);
        assert_eq!(decryptor.decrypt_rtp(&packet), None);
    }

    #[test]
    fn mutated_packets_are_not_authentic() {
        let report = [&[0x80, 200, 0, 6, 0, 0, 0, 7][..], &[0; 20]].concat();
        for suite in [CryptoSuite::Tag80, CryptoSuite::Tag32] {
            let key = SrtpKey {
                suite,
                key_and_salt: [9; 30],
            };
            let (mut sender, mut decryptor) =
                (key.create_context(), SrtpDecryptor::new(key, false));
            let samples = vec![
                sender.encrypt_rtp(&RTP_PACKET).unwrap().to_vec(),
                sender.encrypt_rtcp(&report).unwrap().to_vec(),
                report.clone(),
            ];
            assert!(
                decryptor.decrypt_rtp(&samples[0]).is_some()
                    && decryptor.decrypt_rtcp(&samples[1]).is_some()
            );
            for packet in generate_mutations(samples) {
                assert_eq!(
                    decryptor
                        .decrypt_rtp(&packet)
                        .or(decryptor.decrypt_rtcp(&packet)),
                    None,
                    "{packet:?}"
                );
                Compound::parse(&packet).map(Iterator::count).ok();
            }
        }
    }
}
