//! Turns a stream's `media` messages into audio, gaps and suppressed silence.

use std::time::Duration;

use base64_simd::{AsOut, STANDARD};
use kiln_protocol::{FRAME_BYTES, FRAME_DURATION, Timestamp};

use super::message::MediaChunk;
use crate::pacing::AudioBudget;
use crate::timeline::Timeline;

pub(super) const ENCODED_FRAME_BYTES: usize = FRAME_BYTES.div_ceil(3) * 4;
const SAMPLES_PER_SECOND: usize = 8000;
/// How late a chunk may be before its time is logged as suppressed silence, once a silence has begun.
const JITTER_ALLOWANCE: Duration = Duration::from_millis(80);
/// The same for the first frame of a silence.
const SILENCE_DELAY: Duration = Duration::from_millis(200);
/// The same for a stream that has yet to show whether a pause is silence or a burst of loss.
const UNKNOWN_SILENCE_DELAY: Duration = Duration::from_secs(1);
/// A stream that sends its silence has more likely lost audio, in which the agent must not take the turn.
const CONTINUOUS_SILENCE_DELAY: Duration = Duration::from_secs(5);
/// If the logged silence exceeds the sender's own by this many samples (200 ms), its chunks were delayed.
const MAX_EXCESS_SILENCE: usize = 1600;

/// A caller seldom speaks for longer than this (15 s) without a pause.
const MAX_TALKSPURT_SAMPLE_COUNT: usize = 15 * SAMPLES_PER_SECOND;

/// What the stream has shown about how it sends silence.
#[derive(Clone, Copy, PartialEq)]
enum SilenceMode {
    Unknown,
    /// It has sent a second of quiet audio or a long run of any, so a jump in its timestamps is a loss.
    Continuous,
    /// It has echoed a mark while it sent no audio.
    Suppressed,
}

pub(super) struct ChunkReceiver {
    pub budget: AudioBudget,
    mode: SilenceMode,
    /// The timestamps have skipped a silence. An echo alone cannot tell that from delayed audio.
    has_skipped_silence: bool,
    /// The position in the stream after the last chunk.
    sample_count: usize,
    next_chunk_number: Option<u32>,
    last_chunk_at: Timestamp,
    /// The samples logged as suppressed since the last chunk.
    filled_sample_count: usize,
    quiet_sample_count: usize,
    /// The value of `sample_count` from which a stream that has not been silent since is continuous. A
    /// noisy line has no quiet audio to show that.
    continuous_position: usize,
    next_silence_at: Timestamp,
}

impl ChunkReceiver {
    pub fn new(now: Timestamp) -> Self {
        Self {
            budget: AudioBudget::default(),
            mode: SilenceMode::Unknown,
            has_skipped_silence: false,
            sample_count: 0,
            next_chunk_number: None,
            last_chunk_at: now,
            filled_sample_count: 0,
            quiet_sample_count: 0,
            continuous_position: 3 * SAMPLES_PER_SECOND,
            next_silence_at: Timestamp::MAX,
        }
    }

    pub fn is_continuous(&self) -> bool {
        self.mode == SilenceMode::Continuous
    }

    /// Returns `None` if `chunk` is malformed.
    pub fn handle_chunk(
        &mut self,
        now: Timestamp,
        chunk: &MediaChunk,
        timeline: &mut Timeline,
    ) -> Option<()> {
        let position = chunk.timestamp.parse::<u32>().ok()? as usize * (SAMPLES_PER_SECOND / 1000);
        let number = chunk.chunk.parse::<u32>().ok();
        let expected_number = std::mem::replace(
            &mut self.next_chunk_number,
            number.map(|number| number.wrapping_add(1)),
        );
        // Timestamps are not sample-exact, so only whole missing frames count.
        let skipped_count = position.saturating_sub(self.sample_count) / FRAME_BYTES * FRAME_BYTES;
        if skipped_count + self.filled_sample_count > 0 {
            let is_consecutive = expected_number.is_none() || number == expected_number;
            self.resolve_interval(now, skipped_count, is_consecutive, timeline);
        }
        let mut buffer = [0; ENCODED_FRAME_BYTES];
        for encoded in chunk.payload.as_bytes().chunks(ENCODED_FRAME_BYTES) {
            let samples = STANDARD
                .decode(encoded, buffer.as_mut_slice().as_out())
                .ok()?;
            timeline.push_audio(samples);
            self.budget.record_samples(now, samples.len());
            self.sample_count += samples.len();
            self.quiet_sample_count += samples.len();
        }
        if timeline.is_in_speech() {
            self.quiet_sample_count = 0;
        }
        if self.quiet_sample_count >= SAMPLES_PER_SECOND
            || self.sample_count >= self.continuous_position
        {
            self.mode = SilenceMode::Continuous;
        }
        self.last_chunk_at = now;
        self.next_silence_at = match self.mode {
            SilenceMode::Suppressed if self.quiet_sample_count > 0 => now + SILENCE_DELAY,
            _ => Timestamp::MAX,
        };
        Some(())
    }

    pub fn handle_key(&mut self, now: Timestamp, key: u8, timeline: &mut Timeline) {
        let logged = FRAME_DURATION * (1 + self.filled_sample_count / FRAME_BYTES) as u32;
        timeline.push_key(key, (now - self.last_chunk_at).saturating_sub(logged));
        if self.mode == SilenceMode::Suppressed {
            // The stream is ordered, so no earlier chunk is still on its way.
            timeline.resolve_silence(false);
            self.next_silence_at = self.next_silence_at.min(now + JITTER_ALLOWANCE);
        }
    }

    /// Handles the echo of a mark that was sent at `sent_at`. If no audio came between, the connection
    /// has not stalled, and the sender had none.
    pub fn handle_echo(&mut self, now: Timestamp, sent_at: Timestamp, timeline: &mut Timeline) {
        let is_continuous = self.mode == SilenceMode::Continuous;
        let delay = match self.mode {
            SilenceMode::Unknown => UNKNOWN_SILENCE_DELAY,
            SilenceMode::Continuous => CONTINUOUS_SILENCE_DELAY,
            SilenceMode::Suppressed => 2 * SILENCE_DELAY,
        };
        if sent_at - self.last_chunk_at >= delay {
            if self.filled_sample_count == 0 {
                self.next_silence_at = now;
            }
            self.handle_timeout(now, timeline);
            if !is_continuous {
                self.mode = SilenceMode::Suppressed;
                timeline.resolve_silence(false);
            }
        }
    }

    pub fn handle_timeout(&mut self, now: Timestamp, timeline: &mut Timeline) {
        while self.next_silence_at <= now {
            timeline.push_suppressed(FRAME_BYTES);
            self.budget.record_samples(now, FRAME_BYTES);
            self.filled_sample_count += FRAME_BYTES;
            let filled = FRAME_DURATION * (self.filled_sample_count / FRAME_BYTES) as u32;
            self.next_silence_at = self.last_chunk_at + JITTER_ALLOWANCE + filled;
        }
    }

    pub fn poll_timeout(&self) -> Timestamp {
        self.next_silence_at
    }

    /// Logs the samples that the stream skipped as loss or as suppressed silence.
    fn resolve_interval(
        &mut self,
        now: Timestamp,
        skipped_count: usize,
        is_consecutive: bool,
        timeline: &mut Timeline,
    ) {
        let was_continuous = self.mode == SilenceMode::Continuous;
        let is_delayed = self.filled_sample_count >= skipped_count + MAX_EXCESS_SILENCE;
        if self.filled_sample_count > 0 && is_consecutive && !is_delayed {
            (self.mode, self.has_skipped_silence) = (SilenceMode::Suppressed, true);
        } else if self.mode == SilenceMode::Suppressed && !self.has_skipped_silence {
            self.mode = SilenceMode::Unknown;
        }
        let interrupts_speech = timeline.is_in_speech() && self.filled_sample_count == 0;
        let is_silence = self.mode == SilenceMode::Suppressed
            && is_consecutive
            && !(was_continuous || is_delayed || interrupts_speech);
        let mut missing_count = skipped_count.saturating_sub(self.filled_sample_count);
        if is_silence {
            // Silence counts toward a payout's hold, so it cannot exceed the time that passed.
            let elapsed_count =
                (now - self.last_chunk_at).div_duration_f64(FRAME_DURATION) as usize * FRAME_BYTES;
            missing_count =
                missing_count.min(elapsed_count.saturating_sub(self.filled_sample_count));
            self.continuous_position =
                self.sample_count + skipped_count + MAX_TALKSPURT_SAMPLE_COUNT;
            timeline.push_suppressed(missing_count);
            timeline.resolve_silence(false);
        } else {
            timeline.resolve_silence(true);
            timeline.push_loss(missing_count);
        }
        self.budget.record_samples(now, missing_count);
        self.sample_count += skipped_count;
        (self.filled_sample_count, self.quiet_sample_count) = (0, 0);
    }
}
