//! The rejections of approved actions, and the refusals that came too late, that the caller may not have heard.

use kiln_protocol::dialogue::{Action, ActionResult, Plan, StepInput};

#[derive(Debug, serde::Deserialize, serde::Serialize)]
struct Rejection {
    result: ActionResult,
    notification: Action,
    /// A step has received `result`.
    is_reported: bool,
}

#[derive(Debug, Default, serde::Deserialize, serde::Serialize)]
pub(crate) struct Rejections(Vec<Rejection>);

impl Rejections {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add_result(&mut self, result: &ActionResult, notification: Action) {
        self.0.push(Rejection {
            result: result.clone(),
            notification,
            is_reported: false,
        });
    }

    /// Returns whether `plan` runs one of the notifications.
    pub fn is_notified_by(&self, plan: &Plan) -> bool {
        self.0.iter().any(|Rejection { notification, .. }| {
            (plan.actions.iter()).any(|action| {
                action.tool == notification.tool && action.arguments == notification.arguments
            })
        })
    }

    /// Applies a step of the agent. `outcome_text` is the last outcome, which is repeated until it is heard.
    pub fn add_agent_step(&mut self, input: &StepInput, outcome_text: &str) {
        self.0.retain_mut(|rejection| {
            rejection.is_reported |= input.results.contains(&rejection.result);
            !rejection.is_reported || outcome_text.contains(rejection.result.spoken_text())
        });
    }

    /// Returns the notifications of the rejections that no step has received, or that `unheard_text` states.
    pub fn list_notifications(&self, unheard_text: &str) -> Vec<Action> {
        (self.0.iter())
            .filter(|rejection| {
                !rejection.is_reported || unheard_text.contains(rejection.result.spoken_text())
            })
            .map(|rejection| rejection.notification.clone())
            .collect()
    }
}
