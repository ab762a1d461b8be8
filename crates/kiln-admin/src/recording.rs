//! A call as a two-channel WAV file.

use kiln_audio::{Frame, SILENT_FRAME};
use kiln_models::script::{AgentWordFrame, ScriptEncoder, ScriptFrame, WordText};
use kiln_protocol::CallId;
use kiln_protocol::record::SegmentStarted;
use kiln_protocol::record::record::Kind;

use crate::detail::{Playback, decode_records};
use crate::{Admin, Error};

impl Admin {
    /// Returns a WAV file with the caller's logged audio on the left channel.
    ///
    /// The log holds the agent's words and when each frame was played, but not its samples, so
    /// the right channel has those words in the scripted audio encoding.
    pub fn export_recording(&self, call_id: CallId) -> Result<Vec<u8>, Error> {
        let log = self.read_log(call_id)?;
        let frames = self.require_frames(&log)?;
        let playback = Playback::new(&frames);
        let caller_channel: Vec<Frame> = frames.iter().map(|frame| frame.audio).collect();
        let mut agent_channel = vec![SILENT_FRAME; frames.len()];
        let mut encoder = ScriptEncoder::new(0);
        for record in decode_records(&log.records)? {
            if let Some(Kind::SegmentStarted(segment)) = record.kind {
                for (&index, content) in playback
                    .get_played_frames(&segment)
                    .iter()
                    .zip(list_word_frames(&segment))
                {
                    if let Some(frame) = agent_channel.get_mut(index as usize) {
                        *frame = encoder.encode_frame(&ScriptFrame::Agent(content));
                    }
                }
            }
        }
        kiln_audio::wav::encode_wav(&[caller_channel.as_flattened(), agent_channel.as_flattened()])
            .map_err(|error| std::io::Error::other(error).into())
    }
}

fn list_word_frames(segment: &SegmentStarted) -> impl Iterator<Item = AgentWordFrame> {
    let words = segment
        .text
        .split_whitespace()
        .zip(&segment.word_frame_counts)
        .zip(segment.first_word_index()..);
    let positions = words.flat_map(|((text, &count), index)| {
        (0..count).map(move |position| (text, index, position, count))
    });
    positions.zip(segment.first_frame_index..).map(
        |((text, word_index, position, frame_count), frame_index)| AgentWordFrame {
            text: WordText::new(text),
            word_index: word_index as u16,
            position: position as u8,
            frame_count: frame_count as u8,
            frame_index,
            is_fixed_prompt: segment.is_fixed_prompt,
            turn: segment.turn(),
            step: segment.step(),
            term: segment.epoch.term,
            attempt: segment.epoch.attempt,
            ..Default::default()
        },
    )
}
