//! A call as a two-channel WAV file.

use std::collections::BTreeMap;
use std::ops::Range;

use kiln_audio::{Frame, SILENT_FRAME};
use kiln_protocol::CallId;
use kiln_protocol::frame::list_late_frames;
use kiln_protocol::record::Record;
use kiln_protocol::record::record::Kind;

use crate::detail::{Playback, decode_records};
use crate::masking::Mask;
use crate::{Admin, Error};

impl Admin {
    /// Returns a WAV file with the caller's audio on the left channel, and the agent's audio that
    /// was played on the right. Release 0.1.0 did not log the latter, so its calls have silence there.
    /// Late frames follow the end, so that every other frame keeps the time that the transcript gives it.
    pub fn export_recording(&self, call_id: CallId) -> Result<Vec<u8>, Error> {
        self.build_recording(call_id, false)
    }

    /// If `is_masked`, card and bank numbers are silent on both channels, because each may echo the other.
    pub(crate) fn build_recording(
        &self,
        call_id: CallId,
        is_masked: bool,
    ) -> Result<Vec<u8>, Error> {
        let log = self.read_log(call_id)?;
        let frames = self.require_frames(&log)?;
        let playback = Playback::new(&frames);
        let sent_frames = log.read_sent_frames(self.reader.archive())?;
        let sent_audio: BTreeMap<_, _> = sent_frames
            .iter()
            .map(|frame| ((frame.epoch, frame.index), &frame.audio))
            .collect();
        let records = decode_records(&log.records)?;
        let mut caller_channel: Vec<Frame> = frames.iter().map(|frame| frame.audio).collect();
        caller_channel.extend(
            list_late_frames(&records)
                .iter()
                .map(|(_, frame)| frame.audio),
        );
        let mut agent_channel = vec![SILENT_FRAME; caller_channel.len()];
        for record in &records {
            let Some(Kind::SegmentStarted(segment)) = &record.kind else {
                continue;
            };
            for (&caller_index, index) in playback
                .get_played_frames(segment)
                .iter()
                .zip(segment.first_frame_index..)
            {
                if let Some(frame) = agent_channel.get_mut(caller_index as usize)
                    && let Some(audio) = sent_audio.get(&(segment.epoch, index))
                {
                    *frame = **audio;
                }
            }
        }
        if is_masked {
            if let Some(end_frame) = find_transcribed_end(&records) {
                caller_channel.truncate(end_frame as usize);
                agent_channel.truncate(end_frame as usize);
            }
            for range in list_masked_frames(&records, &playback, frames.len() as u32) {
                for channel in [&mut caller_channel, &mut agent_channel] {
                    let frames = channel
                        .iter_mut()
                        .take(range.end as usize)
                        .skip(range.start as usize);
                    frames.for_each(|frame| *frame = SILENT_FRAME);
                }
            }
        }
        kiln_audio::wav::encode_wav(&[caller_channel.as_flattened(), agent_channel.as_flattened()])
            .map_err(|error| std::io::Error::other(error).into())
    }
}

/// `late_index` is the index in the recording of its first late frame.
fn list_masked_frames(records: &[Record], playback: &Playback, late_index: u32) -> Vec<Range<u32>> {
    let mask = Mask::new(records);
    let mut ranges = mask.frames.clone();
    for record in records {
        if let Some(Kind::SegmentStarted(segment)) = &record.kind
            && mask.has_secret(&segment.text)
        {
            ranges.extend(
                playback
                    .get_played_frames(segment)
                    .iter()
                    .map(|&index| index..index + 1),
            );
        }
    }
    ranges.extend(mask.has_late_secret.then_some(late_index..u32::MAX));
    ranges
}

/// For a call that is still open, returns the end of the audio that has a transcript to mask it by.
fn find_transcribed_end(records: &[Record]) -> Option<u32> {
    records
        .iter()
        .try_fold(0, |end_frame, record| match &record.kind {
            Some(Kind::CallClosed(_)) => None,
            Some(Kind::UtteranceFinalized(sound)) if !sound.is_keypad => Some(sound.end_frame),
            _ => Some(end_frame),
        })
}
