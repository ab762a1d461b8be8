//! A call as a two-channel WAV file.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use kiln_agent::spoken::{find_digit_runs, split_words};
use kiln_audio::{Frame, SILENT_FRAME};
use kiln_protocol::CallId;
use kiln_protocol::frame::{CallerFrame, list_late_frames};
use kiln_protocol::record::Record;
use kiln_protocol::record::record::Kind;

use crate::detail::{ActionState, Playback, decode_records, to_milliseconds};
use crate::masking::{Mask, has_untranscribed_late_frames, list_untranscribed_frames};
use crate::{Admin, Error, Role};

/// A recording, and what it lacks.
#[derive(Debug)]
pub struct ExportedRecording {
    /// The WAV file.
    pub wav: Vec<u8>,
    /// The times at which the agent's channel is silent, because audio that was played is not stored.
    pub missing_agent_ms: Vec<Range<u64>>,
}

impl Admin {
    /// Returns a WAV file with the caller's audio on the left channel, and the agent's audio that
    /// was played on the right. Release 0.1.0 did not log the latter, so its calls have silence there.
    /// Late frames follow the end, so that every other frame keeps the time that the transcript gives it.
    pub fn export_recording(&self, call_id: CallId) -> Result<ExportedRecording, Error> {
        self.mix_recording(call_id, Role::Administrator)
    }

    /// Like [`Self::export_recording`], as an operator with `role` may hear it. Card and bank numbers
    /// are silent on both channels, because each may echo the other.
    pub fn build_recording(&self, call_id: CallId, role: Role) -> Result<Vec<u8>, Error> {
        Ok(self.mix_recording(call_id, role)?.wav)
    }

    fn mix_recording(&self, call_id: CallId, role: Role) -> Result<ExportedRecording, Error> {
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
        let mut missing_agent_ms: Vec<Range<u64>> = Vec::new();
        for record in &records {
            let Some(Kind::SegmentStarted(segment)) = &record.kind else {
                continue;
            };
            for (&caller_index, index) in playback
                .get_played_frames(segment)
                .iter()
                .zip(segment.first_frame_index..)
            {
                let Some(frame) = agent_channel.get_mut(caller_index as usize) else {
                    continue;
                };
                let [start_ms, end_ms] = [caller_index, caller_index + 1].map(to_milliseconds);
                match (
                    sent_audio.get(&(segment.epoch, index)),
                    missing_agent_ms.last_mut(),
                ) {
                    (Some(audio), _) => *frame = **audio,
                    (None, Some(last)) if (last.start..=last.end).contains(&start_ms) => {
                        last.end = end_ms
                    }
                    (None, _) => missing_agent_ms.push(start_ms..end_ms),
                }
            }
        }
        if role != Role::Administrator {
            // Audio on hold has no transcript, so nothing shows what to mask.
            for (audio, frame) in caller_channel.iter_mut().zip(&frames) {
                if frame.has_flag(CallerFrame::ON_HOLD) {
                    *audio = SILENT_FRAME;
                }
            }
            let late_index = frames.len() as u32;
            let mut ranges = list_untranscribed_frames(&records, late_index);
            ranges.extend(has_untranscribed_late_frames(&records).then_some(late_index..u32::MAX));
            // An approver must hear whether the caller withdrew in speech that has no transcript.
            let review_frame = match role {
                Role::Approver if self.is_under_review(&log)? => Some(0),
                Role::Approver => self.find_review_frame(call_id, &records)?,
                _ => None,
            };
            for range in ranges {
                let end = range.end.min(review_frame.unwrap_or(u32::MAX));
                silence_frames(&mut caller_channel, range.start..end);
            }
            if let Some(end_frame) = find_transcribed_end(&records) {
                caller_channel.truncate(end_frame as usize);
                agent_channel.truncate(end_frame as usize);
            }
            for range in list_masked_frames(&records, &playback, late_index) {
                silence_frames(&mut caller_channel, range.clone());
                silence_frames(&mut agent_channel, range);
            }
        }
        let channels = [caller_channel.as_flattened(), agent_channel.as_flattened()];
        Ok(ExportedRecording {
            wav: kiln_audio::wav::encode_wav(&channels).map_err(std::io::Error::other)?,
            missing_agent_ms,
        })
    }

    /// Returns where the evidence of the first action that waits for an operator begins.
    fn find_review_frame(&self, call_id: CallId, records: &[Record]) -> Result<Option<u32>, Error> {
        let actions = self.read_actions(call_id, records)?;
        let lines = (actions.iter())
            .filter(|action| action.state == ActionState::Parked)
            .filter_map(|action| action.evidence.as_ref()?.transcript.first());
        Ok(lines
            .map(|line| (line.start_ms / to_milliseconds(1)) as u32)
            .min())
    }
}

fn silence_frames(channel: &mut [Frame], range: Range<u32>) {
    let frames = channel.iter_mut().take(range.end as usize);
    (frames.skip(range.start as usize)).for_each(|frame| *frame = SILENT_FRAME);
}

/// `late_index` is the index in the recording of its first late frame.
fn list_masked_frames(records: &[Record], playback: &Playback, late_index: u32) -> Vec<Range<u32>> {
    let mask = Mask::new(records);
    let mut ranges = mask.frames.clone();
    // A segment may hold a few digits of a number whose keyword is elsewhere in the reply.
    let secret_steps =
        BTreeSet::from_iter(records.iter().filter_map(|record| match &record.kind {
            Some(Kind::StepCommitted(step)) if mask.has_secret(&step.reply) => {
                Some(Some((step.turn, step.step)))
            }
            _ => None,
        }));
    for record in records {
        if let Some(Kind::SegmentStarted(segment)) = &record.kind
            && (mask.has_secret(&segment.text)
                || (secret_steps.contains(&segment.turn.zip(segment.step))
                    && !find_digit_runs(&split_words(&segment.text)).is_empty()))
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
