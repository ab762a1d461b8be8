//! Builds a step's reply and plan.

use std::time::Duration;

use kiln_consent::Template;
use kiln_protocol::dialogue::{self, AnswerKind, ConsentRequest, Ending, Plan};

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

    /// Tells the turn policy that the reply asks for yes or no, and offers a single key as an answer.
    pub fn expect_yes_no_or_key(mut self) -> Self {
        self.plan.expectation.digit_count = 1;
        self.expect_answer(AnswerKind::YesNo)
    }

    /// Runs `action` once the step is durable. A later step receives its result.
    pub fn with_action(mut self, action: Action) -> Self {
        self.plan.actions.push(action.0);
        self
    }

    /// Runs `action` after the call has ended, however it does, if no later step replaces this
    /// reply. It suits data that the agent collects over several turns.
    pub fn with_closing_action(mut self, action: Action) -> Self {
        self.plan.closing_actions.push(action.0);
        self
    }

    /// From this step on, words and results that the end of the call leaves unanswered start a last step.
    ///
    /// That step has `Trigger::ActionResult`, perhaps without a result. Words have `has_gap`, because
    /// they may be a fragment. Its reply is discarded, and its actions run in the background.
    pub fn accept_last_words(mut self) -> Self {
        self.plan.accepts_last_words = Some(true);
        self
    }

    /// Asks the caller for consent after this reply's text, and runs `action` only if it is given.
    ///
    /// The platform conducts the exchange from the templates of `consent`. A later step receives
    /// the result. `action` needs a business key, and the reply must not end the call.
    pub fn request_consent(mut self, action: Action, consent: Consent) -> Self {
        self.plan.consent = Some(Box::new(ConsentRequest {
            action: action.0,
            ..consent.0
        }));
        self
    }

    /// Stores the caller's refusal of `action` outside a request, which also stops an earlier
    /// call's parked action. The platform says whether it was in time, so this reply must not.
    pub fn cancel_action(self, action: Action, mut consent: Consent) -> Self {
        consent.0.is_refused = Some(true);
        self.request_consent(action, consent)
    }

    /// If the line closes before the next step, runs a last one, which has `is_closing`.
    pub fn request_closing_step(mut self) -> Self {
        self.plan.needs_closing_step = Some(true);
        self.accept_last_words()
    }

    /// Lets the caller add to her turn until this reply has played, which discards this step and runs it
    /// again on all her words. If she does not, or hangs up, a step with `Trigger::ActionResult` follows,
    /// and can act. The reply should announce that action, and must have none itself.
    pub fn hold_turn(mut self) -> Self {
        self.plan.is_provisional = Some(true);
        self.request_closing_step()
    }

    /// Lets the caller stay silent for `delay`, at most 10 minutes, before each prompt.
    pub fn with_reprompt_delay(mut self, delay: Duration) -> Self {
        self.plan.reprompt_delay_ms = Some(delay.as_millis().try_into().unwrap_or(u32::MAX));
        self
    }

    /// Records that the caller declined the action with `business_key` after interrupting its
    /// hold. An interrupted action that is neither declined nor requested again is parked.
    pub fn with_withdrawal(mut self, business_key: impl Into<String>) -> Self {
        self.plan.withdrawn_keys.push(business_key.into());
        self
    }

    /// Speaks this reply, and continues the call, in `language`: that of the agent's
    /// [`Prompts`](crate::Prompts) or of one of their translations.
    pub fn switch_language(mut self, language: impl Into<String>) -> Self {
        self.plan.language = Some(language.into());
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

    /// Transfers to the cluster file's `[desk.NAME]` after the reply has played in full. A later step
    /// that repeats the pending [`Ending::Transfer`] keeps the desk.
    pub fn transfer_to_desk(mut self, name: impl Into<String>) -> Self {
        self.plan.transfer.get_or_insert_default().desk = Some(name.into());
        self.with_ending(Ending::Transfer)
    }

    /// Sets the summary that the desk receives before this reply's transfer rings.
    pub fn with_summary(mut self, summary: impl Into<String>) -> Self {
        self.plan.transfer.get_or_insert_default().summary = Some(summary.into());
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
    /// depend on the idempotency key alone, which is `key` by default.
    pub fn with_business_key(mut self, key: impl Into<String>) -> Self {
        self.0.business_key = Some(key.into());
        self
    }

    /// Sets the key by which the external system deduplicates. With consent, several such keys can
    /// share one business key, as the revised offers of one claim do.
    pub fn with_idempotency_key(mut self, key: impl Into<String>) -> Self {
        self.0.idempotency_key = Some(key.into());
        self
    }

    /// Spares the caller the wait: the result starts no step and comes with the next one.
    pub fn in_background(mut self) -> Self {
        self.0.is_background = Some(true);
        self
    }

    /// Lets the action outlast an outage of its tool: after `DELAYED` it is a background action,
    /// and after the call the executor repeats it until it has an outcome.
    pub fn allow_deferral(mut self) -> Self {
        self.0.is_deferrable = Some(true);
        self
    }

    /// Delays the action until 3 s of the caller's audio have passed without words or loss. The
    /// agent itself must have judged the approval, so prefer [`Reply::request_consent`].
    pub fn with_hold(mut self) -> Self {
        self.0.needs_hold = true;
        self
    }
}

/// What the platform says and accepts when it asks for consent.
#[derive(Debug, Clone)]
#[must_use]
pub struct Consent(ConsentRequest);

impl Consent {
    /// Sets [`Template::Terms`] and [`Template::Announcement`]. The rest is generic English.
    pub fn new(terms: impl Into<String>, announcement: impl Into<String>) -> Self {
        Self(ConsentRequest::default())
            .with_template(Template::Terms, terms)
            .with_template(Template::Announcement, announcement)
    }

    /// Takes the templates by the names that [`Template::get_name`] returns.
    pub fn from_templates(templates: std::collections::BTreeMap<String, String>) -> Self {
        Self(ConsentRequest {
            templates,
            ..Default::default()
        })
    }

    /// Replaces the text of `template`.
    pub fn with_template(mut self, template: Template, text: impl Into<String>) -> Self {
        self.0
            .templates
            .insert(template.get_name().into(), text.into());
        self
    }

    /// Replaces the English phrase grammar. `docs/agents.md` describes the notation.
    pub fn with_grammar(mut self, grammar: impl Into<String>) -> Self {
        self.0.grammar = Some(grammar.into());
        self
    }

    /// Runs `notification` if the action is parked, or is rejected and the caller has not heard that.
    pub fn with_notification(mut self, notification: Action) -> Self {
        self.0.notification = Some(notification.0);
        self
    }
}
