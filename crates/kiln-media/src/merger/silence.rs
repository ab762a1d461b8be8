//! Relates the sources during a silence, in which they have no audio to compare.

use std::collections::VecDeque;
use std::time::Duration;

use kiln_protocol::Timestamp;
use kiln_protocol::frame::{CallerFrame, SILENCE};

use super::input::{Input, PendingFrame, compute_digest};
use super::{Anchor, FEED_TIMEOUT, Merger, OVERLAP_FRAME_COUNT};
use crate::Effect;

/// Reports of two sources that arrive within this time are taken to be of the same packet.
const MAX_PATH_SKEW: Duration = Duration::from_millis(100);
const LOSS_FLAGS: u8 = CallerFrame::LOST | CallerFrame::REVEALS_LOSS;

/// A copy's logged audio that an owner passed when it was aligned in a silence. If the owner's
/// stream had only stalled, it delivers that audio later.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub(super) struct SkippedAudio {
    anchors: VecDeque<Anchor>,
    /// The owner's frames of other audio since the last duplicate.
    mismatch_count: u32,
}

impl SkippedAudio {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.anchors.is_empty()
    }

    /// Returns `frame`, as a filler if the log has its audio. The feed cannot skip a sequence number.
    pub fn mute_duplicate(&mut self, frame: &CallerFrame) -> CallerFrame {
        let mut frame = *frame;
        let Some(digest) = self.anchors.front().and_then(|_| compute_digest(&frame)) else {
            return frame;
        };
        if let Some(index) = (self.anchors.iter()).position(|anchor| anchor.digest == digest) {
            frame.audio = SILENCE;
            frame.flags |= CallerFrame::SUPPRESSED;
            if !frame.has_flag(LOSS_FLAGS) {
                frame.flags |= CallerFrame::CONFIRMS_SILENCE;
            }
            if frame.keypad == self.anchors[index].keypad {
                frame.keypad = 0;
            }
            self.anchors.drain(..=index);
            self.mismatch_count = 0;
        } else if self.mismatch_count < OVERLAP_FRAME_COUNT {
            self.mismatch_count += 1;
        } else {
            *self = Self::default();
        }
        frame
    }
}

/// Returns the digest of the first pending audio of `input`, and the flags of the pending frames up to it.
fn find_first_audio(input: &Input) -> (Option<u64>, u8) {
    let mut flags = 0;
    let audio = (input.pending.iter())
        .inspect(|pending| flags |= pending.frame.flags)
        .find_map(|pending| pending.digest);
    (audio, flags)
}

impl Merger {
    /// Returns whether the log ends in silence. A feed that has logged no filler is delayed or has a loss.
    fn is_in_silence(&self, now: Timestamp) -> bool {
        self.content_end < self.mark.frame_count && now - self.content_at >= FEED_TIMEOUT
    }

    /// Returns whether `input` is the owner, and both it and a redundant feed have only fillers.
    /// No audio would align them before the caller speaks.
    pub(super) fn is_owner_in_common_silence(&self, now: Timestamp, input: &Input) -> bool {
        // By its own count of frames, a backlog has yet to reach the end of the logged audio.
        let gaps = self.gaps.iter().filter(|gap| gap.index >= input.cursor);
        let missed_count = self.content_end.saturating_sub(input.cursor)
            + gaps.map(|gap| gap.frame_count).sum::<u32>();
        let is_behind =
            input.is_aligned() && input.next_sequence - input.cursor_sequence <= missed_count;
        input.source == self.owner
            && !is_behind
            && !self.is_continuous(input)
            && self.is_in_silence(now)
            && input.find_content_arrival().is_none()
            && (self.inputs.iter())
                .any(|feed| feed.source == self.feed && feed.is_redundant && feed.is_delivering)
    }

    /// Records that an input passes logged audio which it may yet deliver.
    pub(super) fn skip_logged_audio(&mut self, index: usize) {
        let input = &mut self.inputs[index];
        let skipped = (self.anchors.iter()).filter(|anchor| {
            anchor.index >= input.cursor && anchor.matches_frame(input, Some(anchor.digest))
        });
        let skipped = Vec::from_iter(skipped.copied());
        input.skipped_audio.anchors.extend(skipped);
        input.skipped_audio.mismatch_count = 0;
    }

    /// Aligns an input with the end of the log, although no audio shows that it has reached it.
    pub(super) fn align_in_silence(&mut self, index: usize, effects: &mut Vec<Effect>) {
        self.skip_logged_audio(index);
        self.inputs[index].pending.clear();
        self.align_input(index, self.mark.frame_count, effects);
    }

    /// If primary `input` reveals a loss in the silence before its pending audio, returns when it did,
    /// and the index of a copy that has had no loss since the log's last audio.
    fn find_loss_witness(&self, input: &Input) -> Option<(Timestamp, usize)> {
        if input.is_redundant || self.is_on_hold || !self.is_continuous(input) {
            return None;
        }
        let flags = find_first_audio(input).1 & (CallerFrame::REVEALS_LOSS | CallerFrame::ON_HOLD);
        let report = (input.pending.iter())
            .find(|pending| pending.frame.has_flag(CallerFrame::REVEALS_LOSS))
            .filter(|_| flags == CallerFrame::REVEALS_LOSS)?;
        let copy_index = self.inputs.iter().position(|copy| {
            copy.is_redundant
                && copy.is_aligned()
                && copy.cursor >= self.content_end.max(self.first_restored_index + 1)
                && !copy.has_unlogged_loss
                && find_first_audio(copy).1 & LOSS_FLAGS == 0
        })?;
        Some((report.arrived_at, copy_index))
    }

    /// Returns whether `copy` has confirmed the silence in which `input` revealed a loss at `revealed_at`.
    fn is_loss_disproved(input: &Input, revealed_at: Timestamp, copy: &Input) -> bool {
        match (find_first_audio(input).0, find_first_audio(copy)) {
            (Some(digest), (Some(copy_digest), flags)) => {
                digest == copy_digest && flags & CallerFrame::CONFIRMS_SILENCE != 0
            }
            (None, (None, _)) => copy.silence_confirmed_at + MAX_PATH_SKEW >= revealed_at,
            _ => false,
        }
    }

    /// Returns when `input` revealed a loss that a copy may yet disprove.
    pub(super) fn find_unverified_loss(&self, input: &Input) -> Option<Timestamp> {
        let (revealed_at, copy_index) = self.find_loss_witness(input)?;
        let copy = &self.inputs[copy_index];
        (copy.is_delivering
            && copy.find_content_arrival().is_none()
            && !Self::is_loss_disproved(input, revealed_at, copy))
        .then_some(revealed_at)
    }

    /// Turns the loss that an input has revealed into silence, if a copy had no audio in it. A gateway
    /// that joins a call in a silence cannot tell whether it missed packets before its first one.
    pub(super) fn clear_disproved_loss(&mut self, index: usize) {
        let input = &self.inputs[index];
        let Some((_, copy_index)) = self.find_loss_witness(input).filter(|(time, copy_index)| {
            Self::is_loss_disproved(input, *time, &self.inputs[*copy_index])
        }) else {
            return;
        };
        self.inputs[copy_index].is_witness = true;
        for PendingFrame { frame, digest, .. } in &mut self.inputs[index].pending {
            if frame.has_flag(CallerFrame::LOST) {
                frame.flags |= CallerFrame::SUPPRESSED * u8::from(digest.is_none());
            }
            if frame.has_flag(LOSS_FLAGS) {
                frame.flags &= !(LOSS_FLAGS | CallerFrame::CLIENT_LOSS);
                frame.flags |= CallerFrame::CONFIRMS_SILENCE;
            }
            if digest.is_some() {
                break;
            }
        }
    }

    /// Notes what the next `frame` of an input says of the silence. A witness that reports a loss before
    /// its audio matches may have confirmed only an earlier packet, so the log gets the loss after all.
    pub(super) fn record_silence_evidence(
        &mut self,
        now: Timestamp,
        index: usize,
        frame: &CallerFrame,
    ) {
        let input = &mut self.inputs[index];
        if frame.has_flag(CallerFrame::CONFIRMS_SILENCE) {
            input.silence_confirmed_at = now;
        }
        self.has_unlogged_loss |=
            frame.has_flag(LOSS_FLAGS) && std::mem::take(&mut input.is_witness);
    }
}
