//! The committed entries of one call, whether it is live or archived.

use std::ops::Range;

use bytes::Bytes;
use kiln_archive::{Archive, AudioPart, Manifest, Recording};
use kiln_protocol::CallId;
use kiln_protocol::frame::SentFrame;

use crate::chunk::Chunk;
use crate::stored_log::StoredLog;
use crate::{FRAME_SIZE, LogLength, LoggedRecord};

/// The committed entries of a call. For a live call, they can be about 100 ms behind the
/// acknowledgements, or as far behind as its last writer left them until it is taken over.
#[derive(Clone, Debug)]
pub struct CallLog {
    /// The call.
    pub call_id: CallId,
    /// The number of frames and records.
    pub length: LogLength,
    /// The control records.
    pub records: Vec<LoggedRecord>,
    /// The last record closes the call.
    pub is_closed: bool,
    /// The call was read from its manifest.
    pub is_archived: bool,
    /// When the recording and the transcript were erased.
    pub erased_unix_ms: Option<u64>,
    /// Acknowledged entries that were lost, because the disks of two replicas were damaged.
    pub lost_entry_count: u32,
    /// The archived frames.
    pub parts: Vec<AudioPart>,
    /// The last frames, which need not be in `parts`.
    recent_frames: Bytes,
    recent_sent_frames: Vec<SentFrame>,
}

impl From<Manifest> for CallLog {
    fn from(manifest: Manifest) -> Self {
        Self {
            call_id: manifest.call_id,
            length: LogLength {
                frame_count: manifest.frame_count,
                record_count: manifest.records.len() as u32,
            },
            records: manifest.records,
            is_closed: true,
            is_archived: true,
            erased_unix_ms: manifest.erased_unix_ms,
            lost_entry_count: manifest.lost_entry_count,
            parts: manifest.parts,
            recent_frames: Bytes::new(),
            recent_sent_frames: Vec::new(),
        }
    }
}

impl CallLog {
    pub(crate) fn from_stored_log(call_id: CallId, log: &StoredLog, mut chunks: &[u8]) -> Self {
        let length = log.committed_length();
        let first_frame = log.frames.start();
        let mut recent_sent_frames = log.frames.copy_sent_frames(first_frame..length.frame_count);
        while let Some(chunk) = Chunk::parse(&mut chunks) {
            recent_sent_frames.extend_from_slice(chunk.decode_frames());
        }
        Self {
            call_id,
            length,
            records: log.records[..length.record_count as usize].to_vec(),
            is_closed: log.is_close_committed(),
            is_archived: false,
            erased_unix_ms: None,
            lost_entry_count: log.lost_entry_count,
            parts: log.parts.clone(),
            recent_sent_frames,
            recent_frames: log
                .frames
                .copy_range(first_frame..length.frame_count.max(first_frame)),
        }
    }

    /// Returns every frame, with gaps where packs are damaged or missing.
    pub fn read_recording(&self, archive: &Archive) -> Result<Recording, kiln_archive::Error> {
        let first_recent_frame = self.length.frame_count - crate::count_frames(&self.recent_frames);
        let mut recording = archive.read_recording(&self.parts, 0..first_recent_frame)?;
        recording.push_frames(&self.recent_frames);
        Ok(recording)
    }

    /// Returns the agent frames that were sent, possibly with repetitions.
    pub fn read_sent_frames(
        &self,
        archive: &Archive,
    ) -> Result<Vec<SentFrame>, kiln_archive::Error> {
        let mut frames = archive.read_sent_frames(&self.parts)?;
        frames.extend_from_slice(&self.recent_sent_frames);
        Ok(frames)
    }

    /// Returns the packed caller frames of the part of `range` that is in the log.
    pub fn read_frames(
        &self,
        archive: &Archive,
        range: Range<u32>,
    ) -> Result<Bytes, kiln_archive::Error> {
        let end = range.end.min(self.length.frame_count);
        let start = range.start.min(end);
        let first_recent_frame = self.length.frame_count - crate::count_frames(&self.recent_frames);
        let to_byte_offset =
            |frame: u32| frame.saturating_sub(first_recent_frame) as usize * FRAME_SIZE;
        let recent_frames = self
            .recent_frames
            .slice(to_byte_offset(start)..to_byte_offset(end));
        if start >= first_recent_frame.min(end) {
            return Ok(recent_frames);
        }
        let archived_frames =
            archive.read_frames(&self.parts, start..first_recent_frame.min(end))?;
        Ok(if recent_frames.is_empty() {
            archived_frames
        } else {
            [archived_frames, recent_frames].concat().into()
        })
    }
}
