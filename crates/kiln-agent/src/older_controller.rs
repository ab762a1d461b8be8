//! Adapts a step to a controller of protocol version 2, so that an upgrade may replace the workers first.

use kiln_protocol::dialogue::{Plan, StepInput};

use crate::Reply;
use crate::prepared_step::build_input_after_reply;

/// Such a controller transfers a call whose request for consent has any other template. It never says one.
const KNOWN_TEMPLATES: [&str; 14] = [
    "instruction",
    "terms",
    "question",
    "key_question",
    "announcement",
    "acknowledgement",
    "interrupted",
    "succeeded",
    "rejected",
    "unconfirmed",
    "cancelled",
    "cancellation_unconfirmed",
    "duplicate",
    "transfer",
];

fn is_controller_older(input: &StepInput) -> bool {
    input.protocol_version.is_some_and(|version| version <= 2)
}

/// Removes from `plan` what the controller that sent `input` would refuse.
pub(crate) fn adapt_plan(plan: &mut Plan, input: &StepInput) {
    if let Some(consent) = plan.consent.as_mut().filter(|_| is_controller_older(input)) {
        (consent.templates).retain(|name, _| KNOWN_TEMPLATES.contains(&name.as_str()));
    }
}

impl Reply {
    /// Returns the input of the next step, if this reply to `input` holds a turn that the controller cannot hold.
    pub(crate) fn build_follow_up_input(&self, input: &StepInput) -> Option<StepInput> {
        (is_controller_older(input) && self.plan.is_provisional()).then(|| StepInput {
            pending_ending: input.pending_ending,
            ..build_input_after_reply(input, &self.text)
        })
    }

    /// Returns the reply that has both texts, and the plan of `follow_up`. A provisional reply has no action.
    pub(crate) fn append_follow_up(mut self, mut follow_up: Self) -> Self {
        follow_up.text = format!("{} {}", self.text, follow_up.text)
            .trim()
            .to_owned();
        self.plan.labels.append(&mut follow_up.plan.labels);
        follow_up.plan.labels = self.plan.labels;
        follow_up
            .plan
            .withdrawn_keys
            .extend(self.plan.withdrawn_keys);
        follow_up
    }
}

#[cfg(test)]
mod tests {
    use crate::{Action, Agent, Consent, Dialogue, Prompts, Template, Trigger};

    use super::*;

    struct HoldingAgent;

    impl Agent for HoldingAgent {
        type State = u32;

        fn prompts(&self) -> Prompts {
            Prompts::with_greeting("Hello.")
        }

        fn build_reply(&self, step_count: &mut u32, input: &StepInput) -> Reply {
            *step_count += 1;
            match input.trigger() {
                Trigger::ActionResult => Reply::new("Done.").request_consent(
                    Action::new("pay", Default::default()),
                    Consent::new("Terms.", "Paying.").with_template(Template::Deferred, "Later."),
                ),
                _ => Reply::new("Opening it.").hold_turn(),
            }
        }
    }

    #[test]
    fn controller_that_cannot_hold_a_turn_gets_both_steps_in_one() {
        for (protocol_version, expected) in [
            (None, ("Opening it.", "1", true)),
            (Some(2), ("Opening it. Done.", "2", false)),
        ] {
            let input = StepInput {
                protocol_version,
                ..Default::default()
            };
            let output = HoldingAgent.run_step(&input).unwrap();
            let plan = &output.plan;
            assert_eq!(
                (&*output.reply, &*plan.next_state, plan.is_provisional()),
                expected
            );
            let names = plan
                .consent
                .iter()
                .flat_map(|consent| consent.templates.keys());
            assert!(
                names.eq(["announcement", "terms"]
                    .iter()
                    .filter(|_| protocol_version.is_some()))
            );
        }
    }
}
