//! Judges held actions by the caller's frames since her approval, and drives the other actions.

use kiln_protocol::record::CloseReason;

use super::ending::Phase;
use super::{Call, Client};
use crate::Context;
use crate::actions::HoldVerdict;
use crate::timing::{Wakeup, to_duration, to_frame_count};

/// A hold that lacks caller frames, or a transcript after the hang-up, for this long is parked.
const EVIDENCE_TIMEOUT_MS: u32 = 10_000;
/// A hold whose silence the carrier has not verified this long after its end is withdrawn.
const VERIFICATION_TIMEOUT_FRAMES: u32 = to_frame_count(12_000);

impl Call {
    pub(super) fn advance_actions(&mut self, context: &mut Context) {
        while !self.actions.is_empty() {
            let mut wakeup = self.wakeup;
            let record = (self.actions)
                .poll_holds(|word_end_frame| self.judge_hold(word_end_frame, &mut wakeup, context))
                .or_else(|| {
                    self.actions
                        .poll_requests(&mut self.requester, &mut wakeup, context)
                });
            self.wakeup = wakeup;
            match record {
                Some(kind) => self.append_record(kind, context),
                None => return,
            }
        }
    }

    /// Judges the hold that began at `word_end_frame`. Only frames can release it, never the
    /// clock, so a stall cannot hide an objection.
    fn judge_hold(
        &self,
        word_end_frame: u32,
        wakeup: &mut Wakeup,
        context: &Context,
    ) -> HoldVerdict {
        let last_frame = word_end_frame + to_frame_count(context.settings.action_hold_ms);
        let has_words = self
            .history
            .iter_turn_utterances()
            .any(|utterance| utterance.first_frame <= last_frame);
        let has_gap = self
            .history
            .gaps
            .iter()
            .any(|gap| gap.end >= word_end_frame && gap.start <= last_frame);
        let has_unrecognized_sound = self
            .recognizer
            .iter_pending()
            .any(|utterance| utterance.first_frame <= last_frame);
        let is_complete = match self.phase {
            // A dropped call looks like a hang-up, and "yes" may have been the start of "yes if".
            _ if self.history.may_have_truncated_turn => return HoldVerdict::Park,
            Phase::LineClosed(CloseReason::CallerHungUp) => true,
            Phase::LineClosed(_) => return HoldVerdict::Park,
            _ if self.client == Client::Absent => return HoldVerdict::Park,
            _ => self.line.verified_frame_count > last_frame,
        };
        if has_words || has_gap {
            HoldVerdict::Withdraw
        } else if is_complete && !has_unrecognized_sound {
            HoldVerdict::Release
        } else if wakeup.has_passed(
            self.last_frame_at + to_duration(EVIDENCE_TIMEOUT_MS),
            context.now,
        ) {
            HoldVerdict::Park
        } else if is_complete {
            HoldVerdict::Continue
        } else if self.line.frame_count > last_frame + VERIFICATION_TIMEOUT_FRAMES {
            HoldVerdict::Withdraw
        } else {
            wakeup.wake_at_frame(last_frame.max(self.line.frame_count) + 1);
            HoldVerdict::Continue
        }
    }
}
