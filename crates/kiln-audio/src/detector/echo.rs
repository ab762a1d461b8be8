//! Predicts the level of the agent's echo from the levels of the audio that was played.
//!
//! An echo with some delay and loss makes every received frame at least as loud as the frame played
//! that long before, less the loss. So each quiet frame raises the possible loss at every delay, and
//! only the true delay keeps a low one. The caller's speech cannot disturb this, as it only adds power.

use super::spectrum::{Level, level_from_dbfs};

/// Delays of up to 940 ms are covered.
const DELAY_COUNT: usize = 48;
/// The loss that is assumed until the line shows a higher one: 8 dB.
const MIN_LOSS: u8 = 16;
/// An echo may exceed its prediction by this much, as the loss depends on the frequency: 5 dB.
const MARGIN: u8 = 10;
/// G.711 rounds a quieter echo to silence, which therefore shows no more loss than this level does.
const MIN_MEASURABLE_LEVEL: Level = level_from_dbfs(-64);
/// A frame moves a loss by this fraction of the difference, so that one lost packet changes little.
const LEARNING_DIVISOR: u8 = 8;
/// The line has an echo once this many frames of sound have matched the prediction.
const CONFIRMATION_FRAMES: u8 = 15;

#[derive(Clone, Debug)]
pub(super) struct EchoModel {
    /// Newest first.
    played_levels: [Level; DELAY_COUNT + 2],
    /// The least possible loss at each delay.
    losses: [u8; DELAY_COUNT],
    previous_level: Level,
    /// Frames until `played_levels` holds only silence.
    active_frame_count: u8,
    matched_frame_count: u8,
}

impl EchoModel {
    pub fn new() -> Self {
        Self {
            played_levels: [0; _],
            losses: [MIN_LOSS; _],
            previous_level: 0,
            active_frame_count: 0,
            matched_frame_count: 0,
        }
    }

    /// Discards what is known about the echo path, which may have changed.
    pub fn reset_path(&mut self) {
        (self.losses, self.matched_frame_count) = ([MIN_LOSS; _], 0);
    }

    pub fn is_confirmed(&self) -> bool {
        self.matched_frame_count >= CONFIRMATION_FRAMES
    }

    /// Returns the highest level that the echo of audio with `played_level` can have.
    pub fn predict_peak_level(&self, played_level: Level) -> Level {
        let min_loss = self.losses.into_iter().fold(u8::MAX, u8::min);
        played_level.saturating_sub(min_loss).saturating_add(MARGIN)
    }

    #[inline]
    pub fn push_played_level(&mut self, level: Level) {
        if level > 0 {
            self.active_frame_count = self.played_levels.len() as u8 + 1;
        }
        if self.active_frame_count > 0 {
            self.active_frame_count -= 1;
            self.played_levels.copy_within(..=DELAY_COUNT, 1);
            self.played_levels[0] = level;
        }
    }

    /// Learns from a received frame, and returns whether an echo explains its `level`.
    #[inline]
    pub fn push_received_level(&mut self, level: Level, is_sound: bool) -> bool {
        let upper_level = level
            .max(std::mem::replace(&mut self.previous_level, level))
            .max(MIN_MEASURABLE_LEVEL);
        if self.active_frame_count == 0 {
            return false;
        }
        let (played, mut predicted_level) = (&self.played_levels, 0);
        for delay in 0..DELAY_COUNT {
            // Neighbouring frames allow for jitter, and for delays that are not whole frames.
            let (first, second, third) = (played[delay], played[delay + 1], played[delay + 2]);
            let loss = self.losses[delay];
            predicted_level =
                predicted_level.max(first.max(second).max(third).saturating_sub(loss));
            let observed_loss = first.min(second).min(third).saturating_sub(upper_level);
            self.losses[delay] =
                loss.wrapping_add(observed_loss.saturating_sub(loss) / LEARNING_DIVISOR);
        }
        let is_echo = level <= predicted_level.saturating_add(MARGIN);
        self.matched_frame_count = self
            .matched_frame_count
            .saturating_add((is_echo && is_sound).into());
        is_echo
    }
}
