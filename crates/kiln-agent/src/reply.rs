//! Builds a step's reply and plan.

use kiln_protocol::dialogue::{self, AnswerKind, Ending, Plan};

/// What the agent says and does in one step.
#[derive(Debug, Clone, Default)]
#[must_use]
pub struct Reply {
    pub(crate) text: String,
    pub(crate) plan: Plan,
}

impl Reply {
    /// Creates a reply that speaks `text` and continues the call.
    pub fn new(text: impl Into<String>) -> Self {
        Self {
            text: text.into(),
            plan: Plan::default(),
        }
    }

    /// Tells the turn policy what kind of answer the reply asks for.
    pub fn expect_answer(mut self, kind: AnswerKind) -> Self {
        self.plan.expectation.set_kind(kind);
        self
    }

    /// Tells the turn policy to wait through pauses until `digit_count` digits have arrived.
    pub fn expect_digits(mut self, digit_count: u32) -> Self {
        self.plan.expectation.digit_count = digit_count;
        self.expect_answer(AnswerKind::Digits)
    }

    /// Runs `action` once the step is durable. A later step receives its result.
    pub fn with_action(mut self, action: Action) -> Self {
        self.plan.actions.push(action.0);
        self
    }

    /// Records that the caller declined the action with `business_key` after interrupting its
    /// hold. An interrupted action that is neither declined nor requested again is parked.
    pub fn with_withdrawal(mut self, business_key: impl Into<String>) -> Self {
        self.plan.withdrawn_keys.push(business_key.into());
        self
    }

    /// Adds a key by which operators can search for the call.
    pub fn with_label(mut self, name: impl Into<String>, value: impl Into<String>) -> Self {
        self.plan.labels.insert(name.into(), value.into());
        self
    }

    /// Hangs up or transfers after the reply has played in full.
    pub fn with_ending(mut self, ending: Ending) -> Self {
        self.plan.set_ending(ending);
        self
    }
}

/// A request to a [`Tool`](crate::Tool).
#[derive(Debug, Clone)]
#[must_use]
pub struct Action(dialogue::Action);

impl Action {
    /// Creates an action that takes effect once for the step that requests it.
    pub fn new(tool: impl Into<String>, arguments: serde_json::Value) -> Self {
        Self(dialogue::Action {
            tool: tool.into(),
            arguments: arguments.to_string(),
            ..Default::default()
        })
    }

    /// Makes the action take effect once for `key`, across turns and calls. The arguments must
    /// depend on `key` alone.
    pub fn with_business_key(mut self, key: impl Into<String>) -> Self {
        self.0.business_key = Some(key.into());
        self
    }

    /// Delays the action until 3 s of the caller's audio have passed without words or a gap.
    pub fn with_hold(mut self) -> Self {
        self.0.needs_hold = true;
        self
    }
}
