//! Transcribes the frames that arrived after the log had passed them. Their words enter no turn.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use kiln_protocol::frame::{CallerFrame, SILENCE, parse_packed};
use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{LateTranscript, PlayoutPosition, Record, Word};
use kiln_protocol::worker::Transcript;
use kiln_protocol::{Audio, Epoch, Timestamp};

use crate::recognizer::Recognizer;
use crate::request::Requester;
use crate::timing::{Wakeup, to_frame_count};
use crate::{Context, Output, RequestBody, RequestId};

/// A backlog arrives in several records, and a word must not be split between two requests.
const BATCH_DELAY: Duration = Duration::from_millis(200);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// After this many requests in one term, the audio stays in the log without a transcript.
const MAX_ATTEMPT_COUNT: u32 = 10;
const MAX_REQUEST_FRAME_COUNT: u32 = to_frame_count(20_000);
/// A word at a change of source is partly late, so the recognizer also gets this much on each side.
const CONTEXT_FRAME_COUNT: u32 = to_frame_count(500);
const MAX_CONTEXT_FRAME_COUNT: usize = 8 * CONTEXT_FRAME_COUNT as usize;

#[derive(Debug, Default)]
pub(crate) struct LateSpeech {
    /// The frames without a transcript and their positions, by source and sequence number.
    frames: BTreeMap<(u32, u32), (u32, CallerFrame)>,
    /// The logged speech around the last changes of source, by log index.
    context: BTreeMap<u32, Audio>,
    /// The log index of a change of source whose context is still incomplete.
    leg_start: Option<u32>,
    /// The request, and its source, position and sequence numbers.
    request: Option<(RequestId, u32, u32, Range<u32>)>,
    /// When the next request starts.
    due_at: Option<Timestamp>,
    attempt_count: u32,
    /// The frame count when the agent last asked the caller to repeat something.
    pub repeat_frame: u32,
    /// The last turn with a long gap and its frame count. It asks again, unless it has a further step.
    gap_turn: Option<(u32, u32)>,
    /// The text and the end of the last fixed prompt, until the caller speaks.
    last_prompt: Option<(String, (Epoch, u32))>,
}

impl LateSpeech {
    pub fn is_idle(&self) -> bool {
        self.frames.is_empty()
    }

    /// Returns whether the agent has asked the caller to repeat something since log index `position`.
    pub fn has_asked_again(&self, position: u32) -> bool {
        self.repeat_frame >= position
            || (self.gap_turn).is_some_and(|(_, frame_count)| frame_count >= position)
    }

    /// Returns whether the last fixed prompt was `text`, and `played` is before its end.
    pub fn is_prompt_unheard(&self, text: &str, played: PlayoutPosition) -> bool {
        (self.last_prompt.as_ref())
            .is_some_and(|(last, end)| last == text && (played.epoch, played.frame_count) < *end)
    }

    pub fn apply_record(&mut self, record: &Record) {
        match &record.kind {
            Some(Kind::LateFrames(late)) => {
                let frames = parse_packed::<CallerFrame>(&late.frames).unwrap_or_default();
                (self.frames).extend(
                    frames
                        .iter()
                        .map(|frame| ((late.source, frame.sequence), (late.position, *frame))),
                );
            }
            Some(Kind::LateTranscript(late)) => (self.frames).retain(|key, _| {
                !((late.source, 0)..(late.source, late.end_sequence)).contains(key)
            }),
            Some(Kind::SegmentStarted(prompt)) if prompt.is_fixed_prompt => {
                let end_index =
                    prompt.first_frame_index + prompt.word_frame_counts.iter().sum::<u32>();
                self.last_prompt = Some((prompt.text.clone(), (prompt.epoch, end_index)));
            }
            Some(Kind::UtteranceFinalized(utterance))
                if !utterance.is_backchannel && !utterance.words.is_empty() =>
            {
                self.last_prompt = None
            }
            Some(Kind::LegStarted(_)) => self.leg_start = Some(record.frame_count),
            Some(Kind::StepCommitted(step)) if step.input.has_gap && !step.input.is_gap_short() => {
                if let Some((_, frame_count)) =
                    self.gap_turn.replace((step.turn, record.frame_count))
                {
                    self.repeat_frame = self.repeat_frame.max(frame_count);
                }
            }
            // The agent acted on the words around the gap, and now reports the result.
            Some(Kind::StepCommitted(step)) if step.step > 0 => {
                self.gap_turn.take_if(|(turn, _)| *turn == step.turn);
            }
            _ => {}
        }
    }

    /// Keeps the speech around the last change of source, in a log of `frame_count` frames.
    pub fn capture_context(
        &mut self,
        recognizer: &Recognizer,
        frame_count: u32,
        wakeup: &mut Wakeup,
    ) {
        let Some(start) = self.leg_start else { return };
        let indexes = start.saturating_sub(CONTEXT_FRAME_COUNT)..start + CONTEXT_FRAME_COUNT;
        for utterance in recognizer.iter_pending() {
            let frames = (0..utterance.end_frame)
                .rev()
                .zip(utterance.audio.iter().rev().copied());
            self.context.extend(
                frames
                    .take_while(|(index, _)| *index >= indexes.start)
                    .filter(|(index, _)| *index < indexes.end),
            );
        }
        while self.context.len() > MAX_CONTEXT_FRAME_COUNT {
            self.context.pop_first();
        }
        match frame_count < indexes.end {
            true => wakeup.wake_at_frame(frame_count + 1),
            false => self.leg_start = None,
        }
    }

    /// Starts or repeats the request that is due.
    pub fn advance_request(
        &mut self,
        requester: &mut Requester,
        wakeup: &mut Wakeup,
        context: &mut Context,
    ) {
        let Some((&(source, first_frame), &(position, _))) = self.frames.first_key_value() else {
            return;
        };
        if !wakeup.has_passed(
            *self.due_at.get_or_insert(context.now + BATCH_DELAY),
            context.now,
        ) {
            return;
        }
        context
            .outputs
            .extend(self.request.take().map(|(id, ..)| Output::Abort(id)));
        if self.attempt_count == MAX_ATTEMPT_COUNT {
            return self.frames.clear();
        }
        // The stream's frame indexes are the sequence numbers plus `CONTEXT_FRAME_COUNT`.
        let earlier_audio = self
            .context
            .range(position.saturating_sub(CONTEXT_FRAME_COUNT)..position);
        let mut audio: Vec<Audio> = earlier_audio.map(|(_, audio)| *audio).collect();
        let earlier_count = audio.len() as u32;
        let late_frames = self
            .frames
            .range(..(source, first_frame + MAX_REQUEST_FRAME_COUNT));
        for (&(_, sequence), (_, frame)) in
            late_frames.take_while(|(_, (other, _))| *other == position)
        {
            audio.resize((earlier_count + sequence - first_frame) as usize, SILENCE);
            audio.push(frame.audio);
        }
        let sequences = first_frame..first_frame + audio.len() as u32 - earlier_count;
        audio.extend(
            self.context
                .range(position..position + CONTEXT_FRAME_COUNT)
                .map(|(_, audio)| *audio),
        );
        let id = requester.start_request(RequestBody::Asr, context);
        context.outputs.push(Output::AsrAudio {
            is_mid_speech: false,
            id,
            first_frame: first_frame + CONTEXT_FRAME_COUNT - earlier_count,
            audio: audio.into_flattened().into(),
            lost_frames: Vec::new(),
            finalize: true,
        });
        self.request = Some((id, source, position, sequences));
        self.attempt_count += 1;
        wakeup.wake_at(*self.due_at.insert(context.now + REQUEST_TIMEOUT));
    }

    /// Returns the record for `transcript`, if it is the final one of this component's request.
    pub fn handle_transcript(
        &mut self,
        id: RequestId,
        transcript: &Transcript,
    ) -> Option<LateTranscript> {
        let (_, source, position, sequences) = self
            .request
            .take_if(|request| request.0 == id && transcript.is_final)?;
        (self.due_at, self.attempt_count) = (None, 0);
        // The utterance may have ended in the earlier context, which the next request omits.
        self.context.retain(|index, _| {
            !(position.saturating_sub(CONTEXT_FRAME_COUNT)..position).contains(index)
        });
        let convert_index = |index: u32| {
            index
                .saturating_sub(CONTEXT_FRAME_COUNT)
                .clamp(sequences.start, sequences.end)
        };
        let words = transcript.words.iter().map(|word| Word {
            text: word.text.clone(),
            first_frame: convert_index(word.first_frame),
            end_frame: convert_index(word.end_frame),
        });
        let end_sequence = convert_index(transcript.end_frame).max(sequences.start + 1);
        let keys = (self
            .frames
            .range((source, sequences.start)..(source, end_sequence)))
        .filter(|(_, (_, frame))| frame.keypad.is_ascii_graphic())
        .map(|(&(_, sequence), (_, frame))| Word {
            text: char::from(frame.keypad).into(),
            first_frame: sequence,
            end_frame: sequence + 1,
        });
        Some(LateTranscript {
            source,
            position,
            end_sequence,
            words: words
                .filter(|word| word.first_frame < word.end_frame)
                .chain(keys)
                .collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use kiln_protocol::record::StepCommitted;

    use super::*;

    #[test]
    fn turn_with_a_gap_asks_again_unless_it_reports_a_result() {
        for (result_turn, expected) in [(7, false), (8, true)] {
            let mut late_speech = LateSpeech::default();
            for (turn, step) in [(7, 0), (result_turn, 1)] {
                let mut commit = StepCommitted {
                    turn,
                    step,
                    ..Default::default()
                };
                commit.input.has_gap = step == 0;
                late_speech.apply_record(&Record {
                    frame_count: 100 + step,
                    kind: Some(Kind::StepCommitted(commit)),
                    ..Default::default()
                });
            }
            assert_eq!(late_speech.has_asked_again(90), expected);
        }
    }
}
