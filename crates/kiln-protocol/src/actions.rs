//! The ids and keys of actions.

use crate::CallId;
use crate::dialogue::{Action, ActionId};
use crate::record::StepCommitted;

impl ActionId {
    /// Returns `CALL-TURN-STEP-INDEX`, which is unique across calls.
    pub fn format_with_call(self, call_id: CallId) -> String {
        format!("{call_id}-{}-{}-{}", self.turn, self.step, self.index)
    }
}

impl Action {
    /// Builds the key that every retry of this action uses. It holds no term or epoch.
    pub fn build_idempotency_key(&self, call_id: CallId, id: ActionId) -> String {
        let key = self.idempotency_key.as_ref().or(self.business_key.as_ref());
        key.cloned().unwrap_or_else(|| id.format_with_call(call_id))
    }

    /// Returns whether the executor may repeat the action without any check.
    pub fn can_defer(&self) -> bool {
        self.is_deferrable() && !self.needs_hold && !self.needs_sequence()
    }

    /// Returns whether the action needs a release in the sequence of `business_key` even without a
    /// request for consent, because the external system deduplicates by another key.
    pub fn needs_sequence(&self) -> bool {
        (self.business_key.as_ref())
            .zip(self.idempotency_key.as_ref())
            .is_some_and(|(business_key, idempotency_key)| business_key != idempotency_key)
    }
}

impl StepCommitted {
    /// Returns the plan's actions with their ids. The one that needs consent is last.
    pub fn iter_actions(&self) -> impl Iterator<Item = (ActionId, &Action)> {
        let consent_action = self.plan.consent.as_ref().map(|request| &request.action);
        let ids = (0..).map(|index| ActionId {
            turn: self.turn,
            step: self.step,
            index,
        });
        ids.zip(self.plan.actions.iter().chain(consent_action))
    }
}
