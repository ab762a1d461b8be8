//! One sound of the caller, kept with its audio until its final transcript is logged.

use std::ops::Range;

use bytes::Bytes;
use kiln_protocol::record::{PlayoutPosition, Revision, Word};
use kiln_protocol::worker::Transcript;
use kiln_protocol::{Audio, Timestamp, UNKNOWN_WORD};

use super::extent::SoundExtent;
use super::transcript::normalize_words;
use crate::policy::Lexicon;
use crate::request::Requester;
use crate::timing::{Wakeup, compute_stage_backoff, to_duration, to_frame_count};
use crate::{Context, Output, RequestBody, RequestId};

/// The most frames in one message to `asr`.
const MAX_MESSAGE_FRAMES: usize = 400;
const MAX_BACKCHANNEL_FRAMES: u32 = to_frame_count(400);
/// A transcript may start this far into the sound, or end this far before its end.
const COVERAGE_TOLERANCE_FRAMES: u32 = 3;
/// After this many replays, a final that does not cover the sound is logged as incomplete.
const MAX_COVERAGE_REPLAYS: u32 = 2;
const QUESTION_MARKS: [char; 4] = ['?', '¿', '？', '؟'];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Progress {
    /// Frames are being added.
    Open,
    /// The final transcript is requested.
    Ended,
    Final,
}

/// The fields that each frame touches come before `logged_end_frame`.
#[derive(Debug)]
#[repr(C)]
pub(crate) struct Utterance {
    pub audio: Vec<Audio>,
    pub first_frame: u32,
    /// The index after the last frame of `audio`.
    pub end_frame: u32,
    /// The index after the last frame with sound.
    pub sound_end_frame: u32,
    /// Silent frames since the last sound.
    pub silent_frame_count: u32,
    pub extent: SoundExtent,
    /// The last silence that more sound followed, or an empty range at `first_frame`.
    pub last_break: Range<u32>,
    /// The sound is probably the caller's. Only then does it delay the agent.
    pub is_prominent: bool,
    /// `end_frame` without padding; set when the utterance ends.
    pub logged_end_frame: u32,
    /// The index after the last frame that the live streams have.
    pub sent_end_frame: u32,
    pub lost_frames: Vec<u32>,
    /// When the first silent frame after the last sound arrived.
    pub pause_started_at: Timestamp,
    pub progress: Progress,
    /// What the caller had heard when the sound began.
    pub played: PlayoutPosition,
    /// The agent had unfinished speech when the sound began.
    pub overlaps_agent: bool,
    /// Frames between the agent's last played audio and the start of the sound.
    pub frames_since_playout: u32,
    pub is_keypad: bool,
    pub words: Vec<Word>,
    /// The transcript's replacement of earlier words in the turn.
    pub revision: Option<Box<Revision>>,
    /// The first frame of the earlier utterances that each of `streams` has received.
    context_start_frames: [u32; 2],
    /// The index after the last frame that `words` accounts for.
    pub recognized_end_frame: u32,
    /// The sound may hold speech that `words` lacks.
    pub may_be_speech: bool,
    /// A final transcript had a question mark.
    pub is_question: bool,
    /// New streams start here, because finals cover the earlier frames.
    stream_start_frame: u32,
    /// The number of `words` before `stream_start_frame`.
    settled_word_count: usize,
    /// The first stream stays live while a replay races it.
    streams: [Option<RequestId>; 2],
    replay_at: Timestamp,
    replay_count: u32,
}

fn get_final_timeout_ms(context: &Context) -> u32 {
    context
        .settings
        .final_timeout_ms
        .max(context.load.asr_compute_ms)
}

impl Utterance {
    pub fn new(first_frame: u32, played: PlayoutPosition, overlaps_agent: bool) -> Self {
        Self {
            audio: Vec::new(),
            first_frame,
            end_frame: first_frame,
            logged_end_frame: first_frame,
            sound_end_frame: first_frame,
            sent_end_frame: first_frame,
            silent_frame_count: 0,
            extent: SoundExtent::default(),
            last_break: first_frame..first_frame,
            is_prominent: false,
            frames_since_playout: u32::MAX,
            may_be_speech: false,
            is_question: false,
            stream_start_frame: first_frame,
            settled_word_count: 0,
            lost_frames: Vec::new(),
            pause_started_at: Timestamp::ZERO,
            progress: Progress::Open,
            played,
            overlaps_agent,
            is_keypad: false,
            words: Vec::new(),
            revision: None,
            context_start_frames: [first_frame; 2],
            recognized_end_frame: first_frame,
            streams: [None; 2],
            replay_at: Timestamp::MAX,
            replay_count: 0,
        }
    }

    /// Returns whether the words only acknowledge the agent's speech.
    pub fn is_backchannel(&self, lexicon: &Lexicon) -> bool {
        !self.words.is_empty()
            && self
                .words
                .iter()
                .all(|word| lexicon.is_backchannel(&word.text))
            && !(self.words.windows(2))
                .any(|pair| kiln_protocol::is_negative_hum(&pair[0].text, &pair[1].text))
    }

    /// Returns whether the words are a backchannel, or the final transcript may yet show one.
    pub fn may_be_backchannel(&self, lexicon: &Lexicon) -> bool {
        let is_short = self.sound_end_frame - self.first_frame <= MAX_BACKCHANNEL_FRAMES;
        (is_short && self.overlaps_agent && self.progress != Progress::Final)
            || self.is_backchannel(lexicon)
    }

    pub fn has_stream(&self, id: RequestId) -> bool {
        self.streams.contains(&Some(id))
    }

    fn open_stream(
        &mut self,
        slot: usize,
        requester: &mut Requester,
        context: &mut Context,
    ) -> RequestId {
        let earlier = match self.is_prominent && self.stream_start_frame == self.first_frame {
            true => requester.turn_audio.list_before(self.first_frame),
            false => Vec::new(),
        };
        self.context_start_frames[slot] =
            (earlier.first()).map_or(self.first_frame, |first| first.first_frame);
        let id = requester.start_request(RequestBody::Asr(earlier), context);
        self.streams[slot] = Some(id);
        id
    }

    /// Sends the frames that the stream lacks, and opens the stream with the first of them.
    pub fn send_new_audio(
        &mut self,
        is_mid_speech: bool,
        requester: &mut Requester,
        context: &mut Context,
    ) {
        if self.sent_end_frame == self.first_frame {
            self.open_stream(0, requester, context);
        }
        for id in self.streams.into_iter().flatten() {
            self.send_audio(id, self.sent_end_frame, is_mid_speech, context);
        }
        self.sent_end_frame = self.end_frame;
        if self.progress != Progress::Open {
            let timeout = to_duration(get_final_timeout_ms(context));
            self.replay_at = self.replay_at.min(context.now + timeout);
        }
    }

    fn send_audio(
        &self,
        id: RequestId,
        mut first_frame: u32,
        is_mid_speech: bool,
        context: &mut Context,
    ) {
        let unsent = &self.audio[(first_frame - self.first_frame) as usize..];
        for run in unsent.chunks(MAX_MESSAGE_FRAMES) {
            let frames = first_frame..first_frame + run.len() as u32;
            context.outputs.push(Output::AsrAudio {
                id,
                first_frame,
                audio: Bytes::copy_from_slice(run.as_flattened()),
                lost_frames: self
                    .lost_frames
                    .iter()
                    .copied()
                    .filter(|index| frames.contains(index))
                    .collect(),
                finalize: self.progress != Progress::Open && frames.end == self.end_frame,
                is_mid_speech,
            });
            first_frame = frames.end;
        }
    }

    pub fn handle_transcript(
        &mut self,
        id: RequestId,
        transcript: Transcript,
        context: &mut Context,
    ) {
        if transcript.is_final && self.progress == Progress::Open {
            // The stream has ended before the sound, so its transcript is incomplete.
            return self.handle_stream_failure(id, context.now);
        }
        let start = self.stream_start_frame;
        // Some recognizers count frames from the start of their stream.
        let offset = start.saturating_sub(transcript.first_frame);
        let end = transcript
            .end_frame
            .saturating_add(offset)
            .min(self.end_frame);
        let covers_start =
            transcript.first_frame <= start + COVERAGE_TOLERANCE_FRAMES && end > start;
        let covers_end = end + COVERAGE_TOLERANCE_FRAMES >= self.sound_end_frame;
        let frames = start..if covers_start { end } else { self.end_frame };
        let mut words = normalize_words(&transcript.words, frames.clone());
        if words.is_empty() && transcript.is_final && transcript.has_speech == Some(true) {
            words.push(Word {
                text: UNKNOWN_WORD.into(),
                first_frame: start,
                end_frame: frames.end,
            });
        }
        let has_words = !words.is_empty();
        self.words.truncate(self.settled_word_count);
        self.words.append(&mut words);
        self.recognized_end_frame = end;
        if start == self.first_frame {
            let first_frame = self.context_start_frames[usize::from(self.streams[0] != Some(id))];
            let words = normalize_words(&transcript.revised_words, first_frame..start);
            self.revision = (has_words && first_frame < start && !words.is_empty())
                .then(|| Box::new(Revision { first_frame, words }));
        }
        if !transcript.is_final {
            return;
        }
        let is_complete = covers_start && covers_end;
        let is_prefix = covers_start && !covers_end && has_words;
        if !is_complete && !is_prefix && self.replay_count < MAX_COVERAGE_REPLAYS {
            return self.handle_stream_failure(id, context.now);
        }
        self.remove_stream(id);
        self.abort_streams(context);
        self.is_question |=
            (transcript.words.iter()).any(|word| word.text.contains(QUESTION_MARKS));
        if is_prefix {
            (self.stream_start_frame, self.settled_word_count) = (end, self.words.len());
            self.replay_at = context.now;
        } else {
            self.progress = Progress::Final;
            self.may_be_speech = !is_complete || (!has_words && transcript.has_speech.is_none());
        }
    }

    pub fn handle_stream_failure(&mut self, id: RequestId, now: Timestamp) {
        self.remove_stream(id);
        self.replay_at = now + compute_stage_backoff(self.replay_count + 1);
    }

    fn remove_stream(&mut self, id: RequestId) {
        for stream in &mut self.streams {
            stream.take_if(|stream| *stream == id);
        }
    }

    pub fn abort_streams(&mut self, context: &mut Context) {
        self.replay_at = Timestamp::MAX;
        let streams = std::mem::take(&mut self.streams);
        context
            .outputs
            .extend(streams.into_iter().flatten().map(Output::Abort));
    }

    /// Sends the audio to a new stream if the stream has failed or the final transcript is late.
    pub fn replay_if_due(
        &mut self,
        requester: &mut Requester,
        wakeup: &mut Wakeup,
        context: &mut Context,
    ) {
        while wakeup.has_passed(self.replay_at, context.now) {
            let slot = usize::from(self.streams[0].is_some());
            context
                .outputs
                .extend(self.streams[slot].map(Output::Abort));
            let id = self.open_stream(slot, requester, context);
            self.send_audio(id, self.stream_start_frame, false, context);
            self.sent_end_frame = self.end_frame;
            self.replay_count += 1;
            context.metrics.asr_replays += 1;
            let timeout_ms = get_final_timeout_ms(context) << self.replay_count.min(3);
            self.replay_at = if self.progress != Progress::Open {
                context.now + to_duration(timeout_ms)
            } else {
                Timestamp::MAX
            };
        }
    }
}
