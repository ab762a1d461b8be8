//! A call as a two-channel WAV file.

use std::collections::BTreeMap;

use kiln_audio::{Frame, SILENT_FRAME};
use kiln_protocol::CallId;
use kiln_protocol::frame::list_late_frames;
use kiln_protocol::record::record::Kind;

use crate::detail::{Playback, decode_records};
use crate::{Admin, Error};

impl Admin {
    /// Returns a WAV file with the caller's audio on the left channel, and the agent's audio that
    /// was played on the right. Release 0.1.0 did not log the latter, so its calls have silence there.
    /// Late frames follow the end, so that every other frame keeps the time that the transcript gives it.
    pub fn export_recording(&self, call_id: CallId) -> Result<Vec<u8>, Error> {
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
        for record in records {
            let Some(Kind::SegmentStarted(segment)) = record.kind else {
                continue;
            };
            for (&caller_index, index) in playback
                .get_played_frames(&segment)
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
        kiln_audio::wav::encode_wav(&[caller_channel.as_flattened(), agent_channel.as_flattened()])
            .map_err(|error| std::io::Error::other(error).into())
    }
}
