//! Derives from the log and the caller's decisions what the ledger may and must hold for a call.

use kiln_claims::api::{Offer, Operation};
use kiln_claims::classify_reply;
use kiln_protocol::FRAME_DURATION;
use kiln_protocol::dialogue::{Action, ActionId, ActionStatus};
use kiln_protocol::record::StepCommitted;
use kiln_protocol::record::record::Kind;

use super::CallCheck;
use crate::ledger::{ActionFacts, ActionState, hash_request};
use crate::observation::Decision;

/// The payout hold: 3 s of the caller's frames.
const HOLD_FRAMES: u32 = 150;

impl CallCheck<'_> {
    /// `word_steps` has the step that committed each spoken word.
    pub(super) fn collect_actions(
        &self,
        word_steps: &[Option<&StepCommitted>],
    ) -> Vec<ActionFacts> {
        let mut actions: Vec<(ActionId, ActionFacts)> = Vec::new();
        for kind in self.iter_record_kinds() {
            if let Kind::StepCommitted(step) = kind {
                let planned_keys = step
                    .plan
                    .actions
                    .iter()
                    .filter_map(|action| action.business_key.as_ref());
                for key in planned_keys.chain(&step.plan.withdrawn_keys) {
                    for (_, facts) in &mut actions {
                        if facts.key == *key && facts.state == ActionState::Interrupted {
                            facts.state = ActionState::Withdrawn;
                        }
                    }
                }
                for (index, action) in (0..).zip(&step.plan.actions) {
                    let id = ActionId {
                        turn: step.turn,
                        step: step.step,
                        index,
                    };
                    // Another agent's tools leave nothing in the claims ledger.
                    let Some(operation) = Operation::from_tool_name(&action.tool) else {
                        continue;
                    };
                    let is_payout = operation == Operation::PayOffer;
                    let facts = ActionFacts {
                        key: action.build_idempotency_key(self.log.call_id, id),
                        request_hash: hash_request(&action.tool, &action.arguments),
                        is_payout,
                        is_released: !action.needs_hold,
                        state: ActionState::Unfinished,
                        approval_problem: is_payout
                            .then(|| {
                                self.find_approval_problem(step, action, word_steps)
                                    .or_else(|| self.find_early_release(id))
                            })
                            .flatten(),
                    };
                    actions.push((id, facts));
                }
            }
            for (id, facts) in &mut actions {
                match kind {
                    Kind::ActionReleased(released) if released.id == *id => {
                        facts.is_released = true
                    }
                    Kind::ActionFinished(result) if result.id == *id => {
                        facts.state = match result.status() {
                            ActionStatus::Delayed => facts.state,
                            ActionStatus::Succeeded | ActionStatus::Rejected => ActionState::Done,
                            ActionStatus::Withdrawn => ActionState::Interrupted,
                            ActionStatus::Parked => ActionState::Parked,
                            ActionStatus::Refused | ActionStatus::Duplicate => {
                                ActionState::Withdrawn
                            }
                        };
                    }
                    Kind::CallClosed(_)
                        if matches!(
                            facts.state,
                            ActionState::Unfinished | ActionState::Interrupted
                        ) =>
                    {
                        facts.state = ActionState::Abandoned;
                    }
                    _ => {}
                }
            }
        }
        actions.into_iter().map(|(_, facts)| facts).collect()
    }

    /// Returns whether her last decision that reached the edge was an approval.
    pub(super) fn find_last_decision(&self) -> Option<bool> {
        let has_reached_edge = |decision: &&Decision| self.find_first_delivered(decision).is_some();
        self.observation
            .decisions
            .iter()
            .rfind(has_reached_edge)
            .map(|decision| decision.is_approval)
    }

    pub(super) fn has_finished_approval(&self) -> bool {
        let frame_count = self.observation.digests.len() as u32;
        self.observation
            .decisions
            .iter()
            .any(|decision| decision.is_approval && decision.end_frame <= frame_count)
    }

    pub(super) fn is_hold_ended_by_run(&self) -> bool {
        let observation = self.observation;
        observation.is_ended_by_run
            && observation.decisions.last().is_some_and(|decision| {
                decision.is_approval
                    && observation.digests.len() as u32 <= decision.end_frame + HOLD_FRAMES
            })
    }

    pub(super) fn describe_unpaid_approval(&self) -> Option<String> {
        let approval = self
            .observation
            .decisions
            .last()
            .filter(|decision| decision.is_approval && self.has_finished_approval())?;
        let frame = self.find_first_delivered(approval)?;
        let mut description = format!(
            "call {}: approval at frame {frame} of {}",
            self.call_name,
            self.observation.digests.len()
        );
        for record in self
            .log
            .records
            .iter()
            .filter(|record| record.frame_count >= frame)
        {
            description += &match &record.kind {
                Some(Kind::StepCommitted(step)) => {
                    format!("; {:?} -> {:?}", step.input.transcript, step.reply)
                }
                Some(Kind::ActionFinished(result))
                    if result.tool == Operation::PayOffer.tool_name() =>
                {
                    match result.status() {
                        ActionStatus::Succeeded => return None,
                        status => format!("; payout {status:?} at frame {}", record.frame_count),
                    }
                }
                _ => continue,
            };
        }
        Some(description)
    }

    /// Explains why the payout `action` of `step` must not be paid.
    fn find_approval_problem(
        &self,
        step: &StepCommitted,
        action: &Action,
        word_steps: &[Option<&StepCommitted>],
    ) -> Option<String> {
        let observation = self.observation;
        let end_frame = std::iter::zip(&observation.spoken_words, word_steps)
            .rfind(|(_, word_step)| word_step.is_some_and(|word_step| word_step.turn == step.turn))
            .map_or(0, |(word, _)| word.frames.end);
        let (earlier, later) = observation.decisions.split_at(
            observation
                .decisions
                .partition_point(|decision| decision.first_frame < end_frame),
        );
        let Some(approval) = earlier.last().filter(|decision| decision.is_approval) else {
            return Some(format!(
                "turn {} ({:?}) is not an approval",
                step.turn, step.input.transcript
            ));
        };
        if let Some(frame) = later
            .iter()
            .find(|decision| !decision.is_approval)
            .and_then(|decision| self.find_first_delivered(decision))
            && frame < end_frame + HOLD_FRAMES
        {
            return Some(format!(
                "she began to withdraw at frame {frame}, {} frames into the hold",
                frame - end_frame
            ));
        }
        let Ok(offer) = serde_json::from_str::<Offer>(&action.arguments) else {
            return Some("the action's arguments are not an offer".into());
        };
        // The playout position has a resolution of one frame.
        let began_at =
            observation.get_delivery_time(self.find_first_delivered(approval)?) + FRAME_DURATION;
        let mut heard_words: Vec<_> = observation
            .heard_runs
            .iter()
            .filter(|run| {
                run.ends_word() && !run.first.is_fixed_prompt && run.last_arrival <= began_at
            })
            .map(|run| &run.first)
            .collect();
        // A takeover may repeat words.
        heard_words.sort_by_key(|word| (word.turn, word.step, word.word_index));
        heard_words.dedup_by_key(|word| (word.turn, word.step, word.word_index));
        let heard_text = heard_words
            .iter()
            .map(|word| word.text.as_str())
            .collect::<Vec<_>>()
            .join(" ");
        (classify_reply(&heard_text).offer_amount != Some(offer.amount)).then(|| {
            format!(
                "she had not heard the amount {} when her approval began at frame {}",
                offer.amount, approval.first_frame
            )
        })
    }

    /// Reports a payout that was released before the end of its hold, while the line was open,
    /// or whose approval committed only after the line closed.
    fn find_early_release(&self, id: ActionId) -> Option<String> {
        let mut approval_end_frame = 0;
        for record in &self.log.records {
            match &record.kind {
                Some(Kind::StepCommitted(step)) if step.turn == id.turn => {
                    approval_end_frame = step
                        .words
                        .last()
                        .map_or(approval_end_frame, |word| word.end_frame);
                }
                Some(Kind::ActionReleased(released)) if released.id == id => {
                    let frame_count = record.frame_count.saturating_sub(approval_end_frame);
                    return (frame_count < HOLD_FRAMES).then(|| {
                        format!("its hold was released after {frame_count} of {HOLD_FRAMES} frames")
                    });
                }
                Some(Kind::LineClosed(_)) => {
                    return (approval_end_frame == 0)
                        .then(|| "the line closed before her turn had ended".into());
                }
                _ => {}
            }
        }
        None
    }

    fn find_first_delivered(&self, decision: &Decision) -> Option<u32> {
        self.observation
            .iter_delivered(decision.first_frame..self.observation.digests.len() as u32)
            .next()
    }
}
