//! SRTP with keys from SDP security descriptions (RFC 4568).

mod sequence_run;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use webrtc_srtp::context::Context;
use webrtc_srtp::option::{srtcp_replay_protection, srtp_replay_protection};
use webrtc_srtp::protection_profile::ProtectionProfile;

use self::sequence_run::{PacketNumbers, SequenceRun};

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
    rtcp_context: Context,
    /// At most one for each SSRC, oldest first. Only an authentic packet starts a run.
    open_runs: Vec<(SequenceRun, Context)>,
    /// A packet within one of these is a replay.
    closed_runs: Vec<SequenceRun>,
    is_mid_stream: bool,
}

impl SrtpDecryptor {
    const MAX_OPEN_RUN_COUNT: usize = 8;
    const MAX_CLOSED_RUN_COUNT: usize = 1024;

    pub fn new(key: SrtpKey, is_mid_stream: bool) -> Self {
        Self {
            rtcp_context: key.create_context(),
            key,
            open_runs: Vec::new(),
            closed_runs: Vec::new(),
            is_mid_stream,
        }
    }

    pub fn decrypt_rtp(&mut self, packet: &[u8]) -> Option<Bytes> {
        let numbers = PacketNumbers {
            sequence: read_u32(packet, 0)? as u16,
            timestamp: read_u32(packet, 4)?,
            ssrc: read_u32(packet, 8)?,
        };
        if self
            .closed_runs
            .iter()
            .any(|run| run.contains_packet(numbers))
        {
            return None;
        }
        if let Some((run, context)) = self
            .open_runs
            .iter_mut()
            .find(|(run, _)| run.ssrc == numbers.ssrc)
        {
            if let Ok(plaintext) = context.decrypt_rtp(packet) {
                run.record_packet(numbers);
                return Some(plaintext);
            }
            if run.contains_packet(numbers) {
                return None;
            }
        }
        self.start_run(packet, numbers)
    }

    /// Decrypts the first packet of a new source, or of one that has reset its sequence numbers.
    fn start_run(&mut self, packet: &[u8], numbers: PacketNumbers) -> Option<Bytes> {
        if self.closed_runs.len() == Self::MAX_CLOSED_RUN_COUNT {
            return None;
        }
        let max_rollover_count = if self.is_mid_stream || !self.open_runs.is_empty() {
            MAX_ADOPTED_ROLLOVER_COUNT
        } else {
            // The packets before the first wrap of the sequence number may be lost.
            1
        };
        let mut context = self.key.create_context();
        let plaintext = (0..=max_rollover_count).find_map(|rollover_count| {
            context.set_roc(numbers.ssrc, rollover_count);
            context.decrypt_rtp(packet).ok()
        })?;
        let run = SequenceRun::new(numbers, self.is_mid_stream && self.open_runs.is_empty());
        let replaced_index = (self
            .open_runs
            .iter()
            .position(|(run, _)| run.ssrc == numbers.ssrc))
        .or((self.open_runs.len() == Self::MAX_OPEN_RUN_COUNT).then_some(0));
        self.closed_runs
            .extend(replaced_index.map(|index| self.open_runs.remove(index).0));
        self.open_runs.push((run, context));
        Some(plaintext)
    }

    fn iter_runs(&self) -> impl Iterator<Item = &SequenceRun> {
        self.open_runs
            .iter()
            .map(|(run, _)| run)
            .chain(&self.closed_runs)
    }

    pub fn decrypt_rtcp(&mut self, packet: &[u8]) -> Option<Bytes> {
        let ssrc = read_u32(packet, 4)?;
        if packet.len() < MIN_SRTCP_BYTES || self.iter_runs().all(|run| run.ssrc != ssrc) {
            return None;
        }
        // The library skips authentication if the E flag is clear.
        let is_encrypted = packet[packet.len() - SRTCP_TRAILER_BYTES] & 0x80 != 0;
        is_encrypted.then(|| self.rtcp_context.decrypt_rtcp(packet).ok())?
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

    /// Encrypts 300 consecutive packets with a new context.
    fn encrypt_run(
        key: &SrtpKey,
        ssrc: u32,
        first_sequence: u16,
        first_timestamp: u32,
    ) -> Vec<Bytes> {
        let mut sender = key.create_context();
        let packets = (0..300).map(|index| {
            let mut packet = RTP_PACKET;
            packet[2..4].copy_from_slice(&first_sequence.wrapping_add(index).to_be_bytes());
            packet[4..8].copy_from_slice(
                &first_timestamp
                    .wrapping_add(160 * u32::from(index))
                    .to_be_bytes(),
            );
            packet[8..12].copy_from_slice(&ssrc.to_be_bytes());
            sender.encrypt_rtp(&packet).unwrap()
        });
        packets.collect()
    }

    fn count_decrypted(decryptor: &mut SrtpDecryptor, packets: &[Bytes]) -> usize {
        packets
            .iter()
            .filter_map(|packet| decryptor.decrypt_rtp(packet))
            .count()
    }

    #[test]
    fn each_packet_is_decrypted_once_across_sequence_resets_and_new_sources() {
        let key = SrtpKey::generate(CryptoSuite::Tag80);
        let (mut decryptor, mut all_packets) = (SrtpDecryptor::new(key.clone(), false), Vec::new());
        let resets = [
            (7, 65_400, u32::MAX - 999),
            (7, 10, 50_000),
            (7, 10, 100_000),
            (7, 40_000, 0),
            (7, 1000, 0),
        ];
        for (ssrc, sequence, timestamp) in resets
            .into_iter()
            .chain((100..170).map(|ssrc| (ssrc, 0, 0)))
        {
            let packets = encrypt_run(&key, ssrc, sequence, timestamp);
            assert_eq!(
                count_decrypted(&mut decryptor, &packets),
                300,
                "ssrc {ssrc}, sequence {sequence}"
            );
            all_packets.extend(packets);
            if ssrc == 7 || ssrc == 169 {
                assert_eq!(count_decrypted(&mut decryptor, &all_packets), 0);
            }
        }
    }

    #[test]
    fn packets_of_the_previous_gateway_do_not_pass_for_a_sequence_reset() {
        let key = SrtpKey::generate(CryptoSuite::Tag80);
        let packets = encrypt_run(&key, 7, 1000, 0);
        let mut decryptor = SrtpDecryptor::new(key, true);
        assert_eq!(count_decrypted(&mut decryptor, &packets[250..]), 50);
        assert_eq!(count_decrypted(&mut decryptor, &packets[..100]), 0);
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
