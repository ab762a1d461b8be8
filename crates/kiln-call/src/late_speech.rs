//! Transcribes the frames that arrived after the log had passed them. Their words enter no turn.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use kiln_protocol::frame::{CallerFrame, SILENCE, parse_packed};
use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{LateTranscript, Record, SourceAligned, SourceStarted, Word};
use kiln_protocol::worker::Transcript;
use kiln_protocol::{Audio, Timestamp, UNKNOWN_WORD};

use crate::recognizer::Recognizer;
use crate::request::Requester;
use crate::timing::{Wakeup, to_frame_count};
use crate::{Context, Output, RequestBody, RequestId};

/// A backlog arrives in several records, and a word must not be split between two requests.
const BATCH_DELAY: Duration = Duration::from_millis(200);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// After this many requests in one term, the audio is logged as an unrecognized word.
const MAX_ATTEMPT_COUNT: u32 = 10;
const MAX_REQUEST_FRAME_COUNT: u32 = to_frame_count(20_000);
/// A word at a change of source is partly late, so the recognizer also gets this much on each side.
const CONTEXT_FRAME_COUNT: u32 = to_frame_count(500);
const MAX_CONTEXT_FRAME_COUNT: usize = 8 * CONTEXT_FRAME_COUNT as usize;
/// A gateway retains its frames for less than this.
const MAX_CONTEXT_AGE_FRAMES: u32 = to_frame_count(70_000);

#[derive(Clone, Debug, Default)]
pub(crate) struct LateSpeech {
    /// The frames without a transcript and their positions, by source and sequence number.
    frames: BTreeMap<(u32, u32), (u32, CallerFrame)>,
    /// The logged speech around the last changes of source, by log index.
    context: BTreeMap<u32, Audio>,
    /// The log index of a change of source whose context is still incomplete.
    leg_start: Option<u32>,
    /// The end of the last transcribed audio, after the source and sequence number that continue it.
    tail: Option<((u32, u32), Vec<Audio>)>,
    /// The sources that have not ended, and whether each may have frames of one of `open_gaps`.
    sources: BTreeMap<u32, bool>,
    /// The log indexes of the gaps between sources whose context a new owner may need.
    open_gaps: Vec<u32>,
    /// The request, and its source, position and sequence numbers.
    request: Option<(RequestId, u32, u32, Range<u32>)>,
    /// When the next request starts.
    due_at: Option<Timestamp>,
    attempt_count: u32,
}

impl LateSpeech {
    pub fn is_idle(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn apply_record(&mut self, record: &Record) {
        match &record.kind {
            Some(Kind::LateFrames(late)) => {
                // Late frames also fill a loss, at which the source does not change.
                self.leg_start = self.leg_start.or(Some(late.position));
                if let Err(index) = self.open_gaps.binary_search(&late.position) {
                    self.open_gaps.insert(index, late.position);
                }
                let frames = parse_packed::<CallerFrame>(&late.frames).unwrap_or_default();
                (self.frames).extend(
                    frames
                        .iter()
                        .map(|frame| ((late.source, frame.sequence), (late.position, *frame))),
                );
            }
            Some(Kind::LateTranscript(late)) => {
                let end = (late.source, late.end_sequence);
                let frames = self.frames.extract_if((late.source, 0)..end, |_, _| true);
                let mut audio: Vec<_> = frames.map(|(_, (_, frame))| frame.audio).collect();
                // Otherwise the utterance has ended, and would end the next request too.
                let is_in_word = late.words.iter().any(|word| word.end_frame == end.1);
                let frame_count = CONTEXT_FRAME_COUNT * u32::from(is_in_word);
                let tail = audio.split_off(audio.len().saturating_sub(frame_count as usize));
                self.tail = Some((end, tail));
            }
            Some(
                Kind::SourceStarted(SourceStarted { source, .. })
                | Kind::SourceAligned(SourceAligned { source, .. }),
            ) => {
                self.sources.insert(*source, false);
            }
            Some(Kind::SourceEnded(ended)) => drop(self.sources.remove(&ended.source)),
            // A source that was unreachable may still have the rest of the last word.
            Some(Kind::LineClosed(_)) if !self.sources.is_empty() => {
                self.leg_start = Some(record.frame_count);
                self.open_gaps.push(record.frame_count);
                self.sources
                    .values_mut()
                    .for_each(|has_frames| *has_frames = true);
            }
            Some(Kind::LegStarted(started)) => {
                self.leg_start = Some(record.frame_count);
                if !started.is_continuous() {
                    self.open_gaps.push(record.frame_count);
                    self.sources
                        .values_mut()
                        .for_each(|has_frames| *has_frames = true);
                }
                self.sources.insert(started.leg, false);
            }
            _ => return,
        }
        if self.is_idle() && !self.sources.values().any(|has_frames| *has_frames) {
            self.open_gaps.clear();
        }
    }

    /// Iterates over the log indexes around each gap that late frames may yet fill.
    fn iter_open_contexts(&self, frame_count: u32) -> impl Iterator<Item = Range<u32>> {
        (self.open_gaps.iter())
            .filter(move |index| *index + MAX_CONTEXT_AGE_FRAMES >= frame_count)
            .map(|index| compute_context_range(*index))
    }

    /// Returns the first frame that [`Self::restore_context`] needs of a log of `frame_count` frames.
    pub fn get_replay_start(&self, frame_count: u32) -> u32 {
        self.iter_open_contexts(frame_count)
            .find_map(|indexes| self.context.range(indexes).next())
            .map_or(frame_count, |(index, _)| *index)
    }

    /// Returns a lower bound on [`Self::get_replay_start`], given only the `records`.
    pub fn find_replay_start(records: &[Record]) -> u32 {
        let mut late_speech = Self::default();
        records
            .iter()
            .for_each(|record| late_speech.apply_record(record));
        let frame_count = records.last().map_or(0, |record| record.frame_count);
        let mut contexts = late_speech.iter_open_contexts(frame_count);
        contexts.next().map_or(u32::MAX, |indexes| indexes.start)
    }

    /// Takes the context from the logged `frames`, which start at index `first_frame`.
    pub fn restore_context(&mut self, first_frame: u32, frames: &[CallerFrame]) {
        let contexts = self.iter_open_contexts(first_frame + frames.len() as u32);
        self.context = (contexts.flatten())
            .filter_map(|index| {
                Some((
                    index,
                    frames.get(index.checked_sub(first_frame)? as usize)?.audio,
                ))
            })
            .collect();
    }

    /// Keeps the speech around the last change of source, in a log of `frame_count` frames.
    pub fn capture_context(
        &mut self,
        recognizer: &Recognizer,
        frame_count: u32,
        wakeup: &mut Wakeup,
    ) {
        let Some(start) = self.leg_start else { return };
        let indexes = compute_context_range(start);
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

    /// Starts or repeats the request that is due. Returns the record for audio whose requests all failed.
    pub fn advance_request(
        &mut self,
        requester: &mut Requester,
        wakeup: &mut Wakeup,
        context: &mut Context,
    ) -> Option<LateTranscript> {
        let (&(source, first_frame), &(position, _)) = self.frames.first_key_value()?;
        if !wakeup.has_passed(
            *self.due_at.get_or_insert(context.now + BATCH_DELAY),
            context.now,
        ) {
            return None;
        }
        if let Some((id, source, position, sequences)) = self.request.take() {
            context.outputs.push(Output::Abort(id));
            if self.attempt_count == MAX_ATTEMPT_COUNT {
                (self.due_at, self.attempt_count) = (None, 0);
                let word = Word {
                    text: UNKNOWN_WORD.into(),
                    first_frame: sequences.start,
                    end_frame: sequences.end,
                };
                return Some(LateTranscript {
                    source,
                    position,
                    end_sequence: sequences.end,
                    words: vec![word],
                });
            }
        }
        // The stream's frame indexes are the sequence numbers plus `CONTEXT_FRAME_COUNT`.
        let earlier_audio = self
            .context
            .range(position.saturating_sub(CONTEXT_FRAME_COUNT)..position);
        let mut audio: Vec<Audio> = match &self.tail {
            Some(((other, end), tail))
                if *other == source && (*end..end + CONTEXT_FRAME_COUNT).contains(&first_frame) =>
            {
                let lost_count = (first_frame - end) as usize;
                let padding = std::iter::repeat_n(SILENCE, lost_count);
                tail.iter()
                    .copied()
                    .chain(padding)
                    .skip(lost_count)
                    .collect()
            }
            _ => earlier_audio.map(|(_, audio)| *audio).collect(),
        };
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
        let id = requester.start_request(RequestBody::Asr(Vec::new()), context);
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
        None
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

fn compute_context_range(gap_index: u32) -> Range<u32> {
    gap_index.saturating_sub(CONTEXT_FRAME_COUNT)..gap_index + CONTEXT_FRAME_COUNT
}
