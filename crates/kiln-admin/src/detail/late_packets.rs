//! Positions the packets that arrived after their loss was logged.

use std::collections::{BTreeMap, BTreeSet};

use kiln_protocol::FRAME_BYTES;
use kiln_protocol::frame::{CallerFrame, SILENCE};
use kiln_protocol::record::Record;
use kiln_protocol::record::record::Kind;

/// Returns each late packet once as padded frames, with the index in `logged` of the loss that each fills.
pub(super) fn list_frames(records: &[Record], logged: &[CallerFrame]) -> Vec<(u32, CallerFrame)> {
    let keys = logged
        .iter()
        .map(|frame| (u32::from(frame.leg), frame.sequence));
    let indexes = BTreeMap::from_iter(keys.zip(0..));
    let (mut frames, mut seen_packets) = (Vec::new(), BTreeSet::new());
    for record in records {
        if let Some(Kind::LatePacket(packet)) = &record.kind
            && seen_packets.insert((packet.source, packet.sequence, &packet.audio[..]))
        {
            for (offset, samples) in (0..).zip(packet.audio.chunks(FRAME_BYTES)) {
                let sequence = packet.sequence.saturating_add(offset);
                let mut frame = CallerFrame {
                    sequence,
                    leg: packet.source as u16,
                    flags: 0,
                    keypad: 0,
                    client_clock_us: record.client_clock_us,
                    played_epoch: Default::default(),
                    played_frame_count: 0,
                    audio: SILENCE,
                };
                frame.audio[..samples.len()].copy_from_slice(samples);
                let index = indexes.get(&(packet.source, sequence)).copied();
                // A redundant source may have filled the loss.
                if index.is_none_or(|index| logged[index as usize].audio != frame.audio) {
                    frames.push((index.unwrap_or(record.frame_count), frame));
                }
            }
        }
    }
    frames
}

#[cfg(test)]
mod tests {
    use kiln_protocol::record::LatePacket;
    use zerocopy::FromZeros;

    use super::*;

    #[test]
    fn late_packet_is_listed_once_at_its_loss_unless_a_copy_filled_that() {
        let logged =
            [(0, 0, 1), (1, 0, 0xFF), (1, 1, 7), (1, 2, 0xFF)].map(|(leg, sequence, sample)| {
                CallerFrame {
                    leg,
                    sequence,
                    audio: [sample; FRAME_BYTES],
                    ..CallerFrame::new_zeroed()
                }
            });
        let record = Record {
            kind: Some(Kind::LatePacket(LatePacket {
                source: 1,
                sequence: 0,
                audio: vec![7; 400].into(),
            })),
            ..Default::default()
        };
        let frames = list_frames(&[record.clone(), record], &logged);
        let actual = frames
            .iter()
            .map(|(index, frame)| (*index, frame.audio[0], frame.audio[80]));
        assert_eq!(Vec::from_iter(actual), [(1, 7, 7), (3, 7, 0xFF)]);
    }
}
