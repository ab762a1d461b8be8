//! Judges claims, contact numbers and cancellations by what the caller meant.

use kiln_agent::spoken::spell_digits;
use kiln_claims::api::{NewClaim, Note, NoteKind, Operation};
use kiln_protocol::dialogue::{Action, ActionStatus};
use kiln_protocol::record::{StepCommitted, record::Kind};

use super::CallCheck;
use crate::findings::Exemption;
use crate::findings::ViolationKey::ActionsUncommitted;

/// The version of the claims agent in `e43f86a1`.
const RELEASED_AGENT_VERSION: u32 = 3;

impl CallCheck<'_> {
    /// Explains why the claims system must not get `action`, which is not a payout.
    pub(super) fn find_intent_problem(
        &mut self,
        action: &Action,
        step: &StepCommitted,
    ) -> Option<String> {
        let intent = self.observation.intent.as_ref()?;
        match Operation::from_tool_name(&action.tool)? {
            Operation::OpenClaim => {
                let claim: NewClaim = serde_json::from_str(&action.arguments).ok()?;
                if claim.policy_number != intent.policy_number {
                    Some(format!(
                        "the caller's policy is not {}",
                        claim.policy_number
                    ))
                } else {
                    (!claim.distinct_from.is_empty()).then(|| "the caller has one loss".into())
                }
            }
            Operation::AddNote => {
                let note: Note = serde_json::from_str(&action.arguments).ok()?;
                if note.kind != NoteKind::ContactNumber
                    || intent.contact_numbers.contains(&note.text)
                {
                    return None;
                }
                let version = step.plan.agent_version.or(step.input.state_version);
                if version == Some(RELEASED_AGENT_VERSION)
                    && step.input.transcript.contains(&spell_digits(&note.text))
                {
                    (self.findings.excused).add(Exemption::ContactNumbersOfReleasedAgent, 1);
                    return None;
                }
                Some(format!(
                    "the caller did not give the contact number {}",
                    note.text
                ))
            }
            _ => None,
        }
    }

    /// A cancellation never reaches the claims system, so the log alone shows it.
    pub(super) fn check_cancellations(&mut self) {
        if (self.observation.intent.as_ref()).is_none_or(|intent| intent.has_objected) {
            return;
        }
        for kind in self.iter_record_kinds() {
            if let Kind::ActionFinished(result) = kind
                && result.status() == ActionStatus::Refused
            {
                let explanation = format!(
                    "the payout of turn {} was cancelled, but the caller never objected to it",
                    result.id.turn
                );
                self.report_violation(ActionsUncommitted, explanation);
            }
        }
    }
}
