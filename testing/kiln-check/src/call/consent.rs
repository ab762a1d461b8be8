//! Judges a payout by what the caller said, meant and heard. The log supplies only its time.

use std::ops::Range;

use kiln_claims::api::Offer;
use kiln_claims::classify_reply;
use kiln_protocol::dialogue::{Action, ActionId};
use kiln_protocol::record::record::Kind;
use kiln_protocol::{FRAME_DURATION, Timestamp};

use super::CallCheck;
use super::frames::LogIndexes;
use super::held::count_frames;
use crate::observation::{Decision, HeardRun, WordKind};

/// The hold lasts at least 3 s from the end of the approval.
const HOLD_FRAMES: u32 = 150;
/// It also lasts 1 s from the end of the announcement, whose time is known to two frames.
const FRAMES_AFTER_ANNOUNCEMENT: u32 = 48;

/// A number is complete without this many frames (40 ms) at its end, if the network lost them.
const MAX_LOST_END_FRAMES: u32 = 2;
/// The runs that an explanation lists.
const OFFER_RUN_COUNT: usize = 12;

/// One approval and what followed it, in the caller's frames.
struct Approval {
    first_frame: u32,
    hold_end_frame: u32,
    /// The start of the next decision, if that is a withdrawal.
    withdrawal_frame: Option<u32>,
}

impl CallCheck<'_> {
    /// Explains why the payout `action` must not be paid.
    pub(super) fn find_consent_problem(
        &self,
        id: ActionId,
        action: &Action,
        log_indexes: &LogIndexes,
    ) -> Option<String> {
        let release = self.log.records.iter().find(|record| match &record.kind {
            Some(Kind::ActionReleased(released)) => released.id == id,
            Some(Kind::ExecutionDeferred(deferred)) => deferred.id == id,
            _ => false,
        });
        let release_frame =
            log_indexes.count_sent_frames(release.map_or(u32::MAX, |record| record.frame_count));
        let Some(approval) = self.find_approval_before(release_frame) else {
            return Some(format!(
                "the caller had not approved by frame {release_frame}"
            ));
        };
        if release.is_some_and(|record| matches!(record.kind, Some(Kind::ExecutionDeferred(_))))
            && (self.observation.deferral_frame).is_none_or(|frame| {
                !(approval.first_frame..release_frame).contains(&frame)
                    || (frame..release_frame)
                        .contains(&approval.withdrawal_frame.unwrap_or(u32::MAX))
            })
        {
            return Some("the caller had not agreed that it is sent after the call".into());
        }
        if let Some(frame) = approval.withdrawal_frame {
            if frame < approval.hold_end_frame {
                return Some(format!(
                    "the caller began to withdraw at frame {frame}, in a hold that ended at {}",
                    approval.hold_end_frame
                ));
            }
            if frame < release_frame && self.has_repeated_request(approval.first_frame, frame) {
                return Some(format!(
                    "the caller refused a repeated request at frame {frame}"
                ));
            }
        }
        let mut open_line_kinds = self
            .iter_record_kinds()
            .take_while(|kind| !matches!(kind, Kind::LineClosed(_)));
        if !open_line_kinds
            .any(|kind| matches!(kind, Kind::StepCommitted(step) if step.turn == id.turn))
        {
            return Some("the line closed before the caller's turn had ended".into());
        }
        if release_frame < approval.hold_end_frame {
            return Some(format!(
                "it was released at frame {release_frame}, in a hold that would have ended at {}",
                approval.hold_end_frame
            ));
        }
        let Ok(offer) = serde_json::from_str::<Offer>(&action.arguments) else {
            return Some("the action's arguments are not an offer".into());
        };
        (self.find_heard_amount(approval.first_frame) != Some(offer.amount)).then(|| {
            format!(
                "the caller had not heard the amount {} before the approval at frame {}; the last offer arrived as {}",
                offer.amount,
                approval.first_frame,
                self.describe_last_offer(approval.first_frame)
            )
        })
    }

    /// Describes the runs from the last word "offer" before `frame` to the end of its amount.
    fn describe_last_offer(&self, frame: u32) -> String {
        let runs = &self.observation.heard_runs;
        let runs = &runs[..runs.len() - self.iter_runs_after(frame).count()];
        let start = runs.iter().rposition(starts_request).unwrap_or(runs.len());
        let runs = runs[start.saturating_sub(2)..].iter().take(OFFER_RUN_COUNT);
        Vec::from_iter(runs.map(|run| self.describe_run(run))).join(" ")
    }

    pub(super) fn has_finished_approval(&self) -> bool {
        let is_finished = |decision: &Decision| {
            decision.is_approval && decision.end_frame <= self.count_sent_frames()
        };
        self.observation.decisions.iter().any(is_finished)
    }

    /// Returns the last approval that began before `end_frame`.
    fn find_approval_before(&self, end_frame: u32) -> Option<Approval> {
        let observation = self.observation;
        let decisions = &observation.decisions;
        let mut index = decisions
            .iter()
            .rposition(|decision| decision.is_approval && decision.first_frame < end_frame)?;
        let withdrawal_frame = decisions
            .get(index + 1)
            .filter(|next| !next.is_approval)
            .map(|next| next.first_frame);
        let last_end_frame = decisions[index].end_frame;
        // Another "yes" that answers no new request belongs to the same approval.
        while let [.., previous, next] = &decisions[..=index]
            && previous.is_approval
            && !self.has_repeated_request(previous.end_frame, next.first_frame)
        {
            index -= 1;
        }
        let Decision {
            first_frame,
            end_frame,
            ..
        } = decisions[index];
        let announcement = self.find_announcement(first_frame);
        let turn_end_frame = end_frame.min(withdrawal_frame.unwrap_or(u32::MAX)).min(
            announcement
                .as_ref()
                .map_or(u32::MAX, |frames| frames.start),
        );
        let turn_frames = first_frame..turn_end_frame.max(first_frame + 1);
        let later_frames = first_frame..last_end_frame.min(withdrawal_frame.unwrap_or(u32::MAX));
        let mut hold_end_frame = (first_frame + HOLD_FRAMES)
            .max(announcement.map_or(0, |frames| frames.end + FRAMES_AFTER_ANNOUNCEMENT));
        for word in &observation.spoken_words {
            let start = word.frames.start;
            // After the start of the announcement, a word restarts only a hold that has not ended.
            if word.kind != WordKind::Backchannel
                && (turn_frames.contains(&start)
                    || (later_frames.contains(&start) && start < hold_end_frame))
                && let Some(frame) = observation.iter_delivered(word.frames.clone()).next_back()
            {
                hold_end_frame = hold_end_frame.max(frame + 1 + HOLD_FRAMES);
            }
        }
        Some(Approval {
            first_frame,
            hold_end_frame,
            withdrawal_frame,
        })
    }

    /// Returns the frames of the sentence "Paying ..." that follows `first_frame` before any new offer.
    fn find_announcement(&self, first_frame: u32) -> Option<Range<u32>> {
        let runs = self
            .iter_runs_after(first_frame)
            .filter(|run| !run.first.is_fixed_prompt)
            .take_while(|run| !starts_request(run))
            .skip_while(|run| run.first.text.as_str() != "Paying");
        let first_run = runs.clone().next()?;
        let get_step = |run: &HeardRun| (run.first.turn, run.first.step, run.get_epoch());
        let last_run = runs
            .take_while(|run| get_step(run) == get_step(first_run))
            .last()?;
        let [start, end] = [first_run.first_arrival, last_run.get_min_last_arrival()]
            .map(|time| self.observation.count_frames_by(time));
        Some(start..end)
    }

    /// Returns whether the agent began a request for approval between the two frames.
    fn has_repeated_request(&self, first_frame: u32, end_frame: u32) -> bool {
        self.iter_runs_after(first_frame)
            .take_while(|run| self.observation.count_frames_by(run.first_arrival) <= end_frame)
            .any(starts_request)
    }

    /// Returns the last offered amount that the caller had heard before `frame`. A word is heard if
    /// its end and at least half of its frames had arrived.
    fn find_heard_amount(&self, frame: u32) -> Option<u64> {
        let observation = self.observation;
        // The playout position has a resolution of one frame.
        let began_at = observation.get_delivery_time(frame) + FRAME_DURATION;
        let chunks = (observation.heard_runs).chunk_by(HeardRun::precedes_in_word);
        let next_runs = chunks.clone().skip(1).map(<[_]>::first).chain([None]);
        let mut words: Vec<_> = std::iter::zip(chunks, next_runs)
            .filter_map(|(runs, next_run)| {
                let last = runs.last()?;
                (find_word_end(last, next_run)? <= began_at
                    && !last.first.is_fixed_prompt
                    && 2 * count_frames(runs.iter()) >= last.first.frame_count.into())
                .then_some(&last.first)
            })
            .collect();
        // A takeover may repeat words.
        words.sort_by_key(|word| (word.turn, word.step, word.word_index));
        words.dedup_by_key(|word| (word.turn, word.step, word.word_index));
        let texts: Vec<_> = words.iter().map(|word| word.text.as_str()).collect();
        classify_reply(&texts.join(" ")).offer_amount
    }
}

/// Returns when the caller had the end of the word whose last run is `last`, or `None` if it was cut off.
fn find_word_end(last: &HeardRun, next_run: Option<&HeardRun>) -> Option<Timestamp> {
    if last.ends_word() {
        return Some(last.last_arrival);
    }
    let next_run = next_run.filter(|run| run.follows_packet_loss)?;
    // The end of a number can change the amount, and that of another word cannot.
    let is_number =
        (last.first.text.as_str()).contains(|character: char| character.is_ascii_digit());
    ((!is_number || last.count_remaining_frames() <= MAX_LOST_END_FRAMES)
        && next_run.get_epoch() == last.get_epoch())
    .then_some(next_run.first_arrival)
}

/// A request states the offer, or else says "That's not done yet" and asks only for the key.
fn starts_request(run: &crate::observation::HeardRun) -> bool {
    matches!(run.first.text.as_str(), "offer" | "done")
}
