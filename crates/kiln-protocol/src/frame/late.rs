//! Reads the frames that arrived after the log had passed them.

use std::collections::BTreeMap;

use super::{CallerFrame, parse_packed};
use crate::record::Record;
use crate::record::record::Kind;

/// Returns the late frames of `records` in the order of the caller's speech, each with the index of
/// the logged frame that it precedes. Audio that two sources delivered is returned once.
///
/// A new controller compares frames with only the end of the log, so after a takeover a late frame
/// can also repeat a logged one.
pub fn list_late_frames(records: &[Record]) -> Vec<(u32, CallerFrame)> {
    let mut late_frames = Vec::new();
    for record in records {
        if let Some(Kind::LateFrames(late)) = &record.kind {
            let frames = parse_packed::<CallerFrame>(&late.frames).unwrap_or_default();
            late_frames.extend(frames.iter().map(|frame| (late.position, *frame)));
        }
    }
    late_frames.sort_by_key(|(position, frame)| (*position, frame.leg, frame.sequence));
    let mut first_sources = BTreeMap::new();
    late_frames.retain(|(_, frame)| {
        let first_source = first_sources.entry((frame.audio, frame.keypad));
        *first_source.or_insert(frame.leg) == { frame.leg }
    });
    late_frames
}

#[cfg(test)]
mod tests {
    use zerocopy::{FromZeros, IntoBytes};

    use super::*;
    use crate::FRAME_BYTES;
    use crate::record::LateFrames;

    fn build_record(source: u16, position: u32, samples: &[u8]) -> Record {
        let frames = samples.iter().map(|sample| CallerFrame {
            leg: source,
            sequence: u32::from(*sample),
            audio: [*sample; FRAME_BYTES],
            ..CallerFrame::new_zeroed()
        });
        Record {
            kind: Some(Kind::LateFrames(LateFrames {
                source: source.into(),
                position,
                frames: frames.collect::<Vec<_>>().as_bytes().to_vec().into(),
            })),
            ..Default::default()
        }
    }

    #[test]
    fn late_frames_are_sorted_and_overlapping_sources_are_deduplicated() {
        let records = [
            build_record(2, 90, &[7]),
            build_record(1, 50, &[2, 3]),
            build_record(0, 50, &[1, 2]),
        ];
        let actual: Vec<_> = (list_late_frames(&records).iter())
            .map(|(position, frame)| (*position, frame.audio[0]))
            .collect();
        assert_eq!(actual, [(50, 1), (50, 2), (50, 3), (90, 7)]);
    }
}
