//! A call's log, whose unsynced end a takeover can lose.

use kiln_protocol::Message;
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::record::Record;
use kiln_protocol::record::record::Kind;
use zerocopy::FromZeros;

/// Builds a frame whose audio identifies it as the caller's frame `caller_index`.
pub fn build_frame(source: u32, sequence: u32, caller_index: u8) -> CallerFrame {
    let mut frame = CallerFrame {
        leg: source as u16,
        sequence,
        ..CallerFrame::new_zeroed()
    };
    frame.audio[..2].copy_from_slice(&[caller_index, u8::MAX]);
    frame
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct Log {
    /// The arguments of [`build_frame`].
    frames: Vec<(u32, u32, u8)>,
    /// Encoded, because a record cannot be hashed.
    records: Vec<Vec<u8>>,
}

impl Log {
    pub fn append_frames(&mut self, frames: &[CallerFrame]) {
        (self.frames).extend(
            frames
                .iter()
                .map(|frame| (u32::from(frame.leg), frame.sequence, frame.audio[0])),
        );
    }

    pub fn append_record(&mut self, kind: Kind) {
        let record = Record {
            frame_count: self.frames.len() as u32,
            client_clock_us: 0,
            kind: Some(kind),
            ..Default::default()
        };
        self.records.push(record.encode_to_vec());
    }

    pub fn list_frames(&self) -> Vec<CallerFrame> {
        (self.frames.iter())
            .map(|&(source, sequence, index)| build_frame(source, sequence, index))
            .collect()
    }

    pub fn list_records(&self) -> Vec<Record> {
        (self.records.iter())
            .map(|bytes| Record::decode(&bytes[..]).expect("`append_record` encoded it"))
            .collect()
    }
}
