//! Splits the caller's frames into utterances and obtains their transcripts and scores.
//!
//! An utterance runs from a sound to `utterance_silence_ms` of silence. The silence between
//! utterances is logged but goes to no worker.

mod extent;
mod transcript;
mod turn_audio;
mod utterance;

use std::collections::VecDeque;
use std::mem::offset_of;

use bytes::Bytes;
use kiln_audio::detector::{Activity, VoiceDetector};
use kiln_protocol::frame::{CallerFrame, SILENCE};
use kiln_protocol::record::{Record, Word, record::Kind};
use kiln_protocol::worker::{Transcript, TurnDetectorRequest};
use kiln_protocol::{Audio, Timestamp};

pub(crate) use self::turn_audio::TurnAudio;
pub(crate) use self::utterance::{Progress, Utterance};
use crate::policy::Preset;
use crate::request::Requester;
use crate::timing::{Wakeup, to_frame_count};
use crate::{Context, Output, RequestBody, RequestId, SpeculationMode};

/// Frames per message to `asr` while a partial transcript could change a decision.
const URGENT_RUN_FRAMES: u32 = 8;
/// Frames per message to `asr` in the middle of speech.
const BULK_RUN_FRAMES: u32 = 48;
/// An utterance this long ends at its next silent frame.
const SOFT_MAX_UTTERANCE_FRAMES: u32 = to_frame_count(20_000);
/// An utterance this long ends even inside a word. This bounds its memory.
const MAX_UTTERANCE_FRAMES: u32 = to_frame_count(90_000);
const MIN_WORD_FRAMES: u32 = to_frame_count(120);
/// Longer loss and stalls do not count as silence, but this long without sound ends an utterance.
pub(crate) const MAX_SOUNDLESS_FRAMES: u32 = to_frame_count(2_000);
/// A background sound this long ends at its next silent frame, so that any words in it are heard soon.
const SOFT_MAX_BACKGROUND_FRAMES: u32 = to_frame_count(2_000);
/// The most faint frames before a sound that become its start.
const MAX_ONSET_FRAMES: usize = 6;
/// The frames of a background sound that are taken for the start of the prominent one that follows.
const PROMINENT_ONSET_FRAMES: u32 = to_frame_count(200);
const MIN_BACKGROUND_FRAMES: u32 = 3;
/// Scores are kept for this many utterances.
const MAX_SCORES: usize = 4;

#[derive(Debug)]
struct PauseScore {
    first_frame: u32,
    request: Option<RequestId>,
    score: Option<f32>,
    /// Stands in for `score` once `turn_detector` has returned none.
    recognizer_score: Option<f32>,
}

/// The fields that each frame touches come first.
#[derive(Debug, Default)]
#[repr(C)]
pub(crate) struct Recognizer {
    pub detector: VoiceDetector,
    /// The faint frames since the last silent one, outside an utterance.
    onset_audio: Vec<Audio>,
    /// Ended utterances, oldest first, that are not logged yet.
    ended: VecDeque<Utterance>,
    /// The utterance that frames are being added to.
    current: Option<Utterance>,
    scores: VecDeque<PauseScore>,
    last_onset: Timestamp,
}

/// Returns whether `frame` stands for missing packets that the carrier has not declared silent.
/// Directly after sound that is a stall: silence suppression begins with quiet frames or comfort noise.
#[inline]
fn may_be_stall(frame: &CallerFrame) -> bool {
    frame.has_flag(CallerFrame::SUPPRESSED) && !frame.has_flag(CallerFrame::CONFIRMS_SILENCE)
}

impl Recognizer {
    /// The size of the fields that each frame touches.
    pub const HOT_BYTES: usize =
        offset_of!(Self, current) + offset_of!(Utterance, logged_end_frame);

    /// Gives the voice detector the newest levels in `records`.
    pub fn restore_detector(&mut self, records: &[Record]) {
        let levels = records.iter().rev().find_map(|record| match &record.kind {
            Some(Kind::UtteranceFinalized(utterance)) => Some(&utterance.line_levels[..]),
            _ => None,
        });
        self.detector = VoiceDetector::restore(levels.unwrap_or_default());
    }

    #[inline]
    pub fn is_in_utterance(&self) -> bool {
        self.current.is_some()
    }

    /// Returns whether every sound so far has a logged final transcript.
    pub fn is_idle(&self) -> bool {
        self.current.is_none() && self.ended.is_empty()
    }

    /// Returns the unlogged utterances that are probably the caller's, oldest first.
    pub fn iter_prominent(&self) -> impl DoubleEndedIterator<Item = &Utterance> {
        self.iter_pending()
            .filter(|utterance| utterance.is_prominent)
    }

    /// Returns whether every sound other than background has a logged final transcript.
    pub fn is_caller_silent(&self) -> bool {
        self.iter_prominent().next().is_none()
    }

    /// Returns the number of frames before the newest that an utterance would start with.
    pub fn count_onset_frames(&self) -> u32 {
        self.onset_audio.len() as u32
    }

    /// Returns whether a sound has reached the maximum length, so that no pause can be expected.
    pub fn is_saturated(&self) -> bool {
        self.ended
            .iter()
            .any(|utterance| utterance.end_frame - utterance.first_frame >= MAX_UTTERANCE_FRAMES)
    }

    /// Returns when the newest sound or key press arrived.
    pub fn get_last_onset(&self) -> Timestamp {
        self.last_onset
    }

    /// Returns the utterances that are not logged yet, oldest first.
    pub fn iter_pending(&self) -> impl DoubleEndedIterator<Item = &Utterance> + Clone {
        self.ended.iter().chain(&self.current)
    }

    /// Returns the first frame of any unlogged utterance, or `max_frame` if that is earlier.
    pub fn find_pending_start(&self, max_frame: u32) -> u32 {
        self.iter_pending()
            .map(|utterance| utterance.first_frame)
            .fold(max_frame, u32::min)
    }

    fn iter_pending_mut(&mut self) -> impl Iterator<Item = &mut Utterance> {
        self.ended.iter_mut().chain(&mut self.current)
    }

    /// Ends a background sound in which the caller has begun to speak, so that the speech gets its own
    /// utterance. That must start with the next frame.
    #[inline]
    pub fn end_background(&mut self, requester: &mut Requester, context: &mut Context) {
        let onset_count = PROMINENT_ONSET_FRAMES;
        if let Some(utterance) = &mut self.current
            && !utterance.is_prominent
            && utterance.sent_end_frame == utterance.first_frame
            && utterance.audio.len() as u32 > onset_count + MIN_BACKGROUND_FRAMES
        {
            utterance.end_frame -= onset_count;
            utterance.sound_end_frame = utterance.sound_end_frame.min(utterance.end_frame);
            // The peak may be the caller's.
            utterance.extent.peak_level = 0;
            self.onset_audio = utterance
                .audio
                .split_off((utterance.end_frame - utterance.first_frame) as usize);
            self.end_utterance(requester, context);
        }
    }

    /// Starts `utterance`, whose next frame is at `index`.
    pub fn start_utterance(&mut self, mut utterance: Utterance, index: u32, now: Timestamp) {
        self.last_onset = now;
        utterance.audio.reserve(2 * BULK_RUN_FRAMES as usize);
        let skipped_count = self.onset_audio.len() - (index - utterance.first_frame) as usize;
        utterance
            .audio
            .extend(self.onset_audio.drain(..).skip(skipped_count));
        utterance.end_frame = index;
        self.current = Some(utterance);
    }

    #[inline]
    pub fn prefetch_next_frame(&self) {
        if let Some(utterance) = &self.current {
            kiln_protocol::prefetch_bytes(utterance.audio.as_ptr_range().end, SILENCE.len());
        }
    }

    /// Adds `frame` to the current utterance. Returns whether sound started or the utterance ended.
    #[inline]
    pub fn push_frame(
        &mut self,
        frame: &CallerFrame,
        activity: Activity,
        requester: &mut Requester,
        context: &mut Context,
    ) -> bool {
        let Some(utterance) = &mut self.current else {
            if activity == Activity::Silence || self.onset_audio.len() == MAX_ONSET_FRAMES {
                self.onset_audio.clear();
            }
            if activity != Activity::Silence {
                self.onset_audio.push(frame.audio);
            }
            return false;
        };
        let becomes_prominent = activity == Activity::Prominent && !utterance.is_prominent;
        utterance.is_prominent |= becomes_prominent;
        let follows_sound = utterance.sound_end_frame == utterance.end_frame;
        let has_sound = utterance
            .extent
            .push_frame(activity, &self.detector, follows_sound);
        utterance.audio.push(frame.audio);
        utterance.end_frame += 1;
        if has_sound {
            if utterance.silent_frame_count > 0 {
                utterance.last_break = utterance.sound_end_frame..utterance.end_frame - 1;
            }
            utterance.sound_end_frame = utterance.end_frame;
            utterance.silent_frame_count = 0;
        } else if frame.has_flag(CallerFrame::LOST) {
            utterance.lost_frames.push(utterance.end_frame - 1);
        } else if utterance.silent_frame_count > 0 || !may_be_stall(frame) {
            if utterance.silent_frame_count == 0 {
                utterance.pause_started_at = context.now;
            }
            // A loss that is too short for a word, between silent frames, is silence too.
            let pause_length = utterance.end_frame - utterance.sound_end_frame;
            let is_pause = utterance.silent_frame_count > 0
                && pause_length <= utterance.silent_frame_count + MIN_WORD_FRAMES;
            utterance.silent_frame_count = if is_pause {
                pause_length
            } else {
                utterance.silent_frame_count + 1
            };
        }

        let length = utterance.end_frame - utterance.first_frame;
        let silent_frame_count = utterance.silent_frame_count;
        let ending_frame_count = to_frame_count(context.settings.utterance_silence_ms);
        if silent_frame_count >= ending_frame_count
            || utterance.end_frame - utterance.sound_end_frame >= MAX_SOUNDLESS_FRAMES
            || (length >= SOFT_MAX_BACKGROUND_FRAMES && !utterance.is_prominent && !has_sound)
            || (length >= SOFT_MAX_UTTERANCE_FRAMES && silent_frame_count >= ending_frame_count / 2)
            || length >= MAX_UTTERANCE_FRAMES
        {
            self.end_utterance(requester, context);
            return true;
        }
        let needs_partial = || {
            silent_frame_count > 0
                || utterance.end_frame - utterance.last_break.start < URGENT_RUN_FRAMES
                || (utterance.overlaps_agent && utterance.words.is_empty())
                || context.settings.speculation == SpeculationMode::EveryPartial
        };
        // A partial covers whole runs, so it can include the last sound only from a run's end on.
        let is_due = match length % URGENT_RUN_FRAMES {
            0 => length.is_multiple_of(BULK_RUN_FRAMES) || needs_partial(),
            1 => silent_frame_count == 1,
            _ => false,
        };
        if is_due && utterance.is_prominent {
            let is_mid_speech = !needs_partial();
            utterance.send_new_audio(is_mid_speech, requester, context);
        }
        becomes_prominent || (has_sound && !follows_sound)
    }

    /// Ends the current utterance and requests its final transcript and its score.
    pub fn end_utterance(&mut self, requester: &mut Requester, context: &mut Context) {
        let Some(mut utterance) = self.current.take() else {
            return;
        };
        // An utterance that is cut short gets the silence that the models need as padding.
        let logged_end_frame = utterance.end_frame;
        let padding = to_frame_count(context.settings.utterance_silence_ms)
            .saturating_sub(utterance.silent_frame_count)
            * u32::from(utterance.is_prominent);
        utterance
            .audio
            .extend(std::iter::repeat_n(SILENCE, padding as usize));
        utterance.end_frame += padding;
        utterance.logged_end_frame = logged_end_frame;
        utterance.progress = Progress::Ended;
        utterance.send_new_audio(false, requester, context);
        (requester.turn_audio).push_utterance(&utterance, context.load.asr_context_ms);
        if context.settings.turn.preset != Preset::SilenceTimer {
            // Lost frames must not push the last word out of the window.
            let lost_count = utterance
                .lost_frames
                .iter()
                .filter(|index| **index >= utterance.sound_end_frame)
                .count();
            let window = to_frame_count(context.settings.detector_window_ms) as usize + lost_count;
            let audio = &utterance.audio[utterance.audio.len().saturating_sub(window)..];
            let body = RequestBody::TurnDetector(TurnDetectorRequest {
                audio: Bytes::copy_from_slice(audio.as_flattened()),
                ..Default::default()
            });
            if self.scores.len() == MAX_SCORES {
                let oldest_request = self.scores.pop_front().and_then(|pause| pause.request);
                context.outputs.extend(oldest_request.map(Output::Abort));
            }
            self.scores.push_back(PauseScore {
                first_frame: utterance.first_frame,
                request: Some(requester.start_request(body, context)),
                score: None,
                recognizer_score: None,
            });
        }
        self.ended.push_back(utterance);
    }

    /// Adds a key press, which needs no recognition, as a final utterance of one frame.
    pub fn push_key(&mut self, key: char, mut utterance: Utterance, now: Timestamp) {
        self.last_onset = now;
        let (first_frame, end_frame) = (utterance.first_frame, utterance.first_frame + 1);
        utterance.words = vec![Word {
            text: key.to_lowercase().to_string(),
            first_frame,
            end_frame,
        }];
        utterance.logged_end_frame = end_frame;
        utterance.is_keypad = true;
        utterance.is_prominent = true;
        utterance.progress = Progress::Final;
        self.ended.push_back(utterance);
    }

    pub fn handle_transcript(
        &mut self,
        id: RequestId,
        transcript: Transcript,
        context: &mut Context,
    ) {
        let Some(utterance) = self
            .iter_pending_mut()
            .find(|utterance| utterance.has_stream(id))
        else {
            return;
        };
        let first_frame = utterance.first_frame;
        let score = transcript
            .end_of_turn_score
            .filter(|score| transcript.is_final && (0.0..=1.0).contains(score));
        utterance.handle_transcript(id, transcript, context);
        if let Some(pause) = self
            .scores
            .iter_mut()
            .find(|pause| pause.first_frame == first_frame)
        {
            pause.recognizer_score = score;
        }
    }

    pub fn handle_score(&mut self, id: RequestId, score: Option<f32>) {
        if let Some(pause) = self
            .scores
            .iter_mut()
            .find(|pause| pause.request == Some(id))
        {
            pause.request = None;
            pause.score = score.filter(|score| (0.0..=1.0).contains(score));
        }
    }

    pub fn handle_request_failure(&mut self, id: RequestId, now: Timestamp) {
        self.handle_score(id, None);
        if let Some(utterance) = self
            .iter_pending_mut()
            .find(|utterance| utterance.has_stream(id))
        {
            utterance.handle_stream_failure(id, now);
        }
    }

    /// Returns whether the utterance that starts at `first_frame` awaits its score.
    pub fn is_score_pending(&self, first_frame: u32) -> bool {
        (self.scores.iter())
            .any(|pause| pause.first_frame == first_frame && pause.request.is_some())
    }

    /// Returns the score of the utterance that starts at `first_frame`.
    pub fn get_score(&self, first_frame: u32) -> Option<f32> {
        let pause = self
            .scores
            .iter()
            .find(|pause| pause.first_frame == first_frame)?;
        pause
            .score
            .or(pause.recognizer_score.filter(|_| pause.request.is_none()))
    }

    /// Removes the oldest utterance if it is final. Transcripts are thus logged in spoken order.
    pub fn pop_final(&mut self) -> Option<Utterance> {
        let utterance =
            (self.ended).pop_front_if(|utterance| utterance.progress == Progress::Final)?;
        if utterance.words.is_empty() {
            // Noises must not evict the score of the last word.
            self.scores.retain(|pause| {
                pause.first_frame != utterance.first_frame || pause.request.is_some()
            });
        }
        Some(utterance)
    }

    pub fn replay_overdue(
        &mut self,
        requester: &mut Requester,
        wakeup: &mut Wakeup,
        context: &mut Context,
    ) {
        for utterance in self.iter_pending_mut() {
            utterance.replay_if_due(requester, wakeup, context);
        }
    }

    /// Aborts every request and discards the pending utterances.
    pub fn abort_all(&mut self, context: &mut Context) {
        for utterance in self.iter_pending_mut() {
            utterance.abort_streams(context);
        }
        let requests = self.scores.iter().filter_map(|pause| pause.request);
        context.outputs.extend(requests.map(Output::Abort));
        *self = Self::default();
    }
}
