//! An agent's request for consent, validated, and the sentences that the platform says for it.

use kiln_protocol::dialogue::{ActionStatus, ConsentRequest};
use serde_json::Value;

use crate::grammar::split_words;
use crate::{Grammar, GrammarError};

/// Bounds the size of a plan's log record.
const MAX_REQUEST_BYTES: usize = 32 * 1024;

macro_rules! define_templates {
    ($($(#[$doc:meta])* $variant:ident = $name:literal, $default:literal;)*) => {
        /// A sentence that the platform says between a request for consent and its outcome.
        ///
        /// `{name}` stands for a field of the action's arguments and `{a.b}` for a nested one. In
        /// [`Self::Succeeded`] and [`Self::Rejected`], `{result.name}` is a field of the result.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Template {
            $($(#[$doc])* $variant,)*
        }

        impl Template {
            /// Every template.
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            /// Returns the template's key in [`ConsentRequest::templates`].
            pub fn get_name(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                }
            }

            /// Returns the text of a template that is not replaced.
            pub fn get_default(self) -> &'static str {
                match self {
                    $(Self::$variant => $default,)*
                }
            }
        }
    };
}

define_templates! {
    /// Precedes the terms.
    Instruction = "instruction", "Please stay on the line.";
    /// What the caller agrees to. Required.
    Terms = "terms", "";
    /// Follows the terms.
    Question = "question", "Do you approve?";
    /// Replaces the question on a line that loses audio. It must invite key 1.
    KeyQuestion = "key_question", "To approve, press 1.";
    /// Replaces the question where nothing shows that the terms arrived. It must ask for the argument `amount`.
    AmountQuestion = "amount_question", "To approve, say or key the amount.";
    /// The same on a line that loses audio.
    AmountKeyQuestion = "amount_key_question", "To approve, key the amount, then press hash.";
    /// Answers the approval in about five words, while the caller can still withdraw. Required.
    Announcement = "announcement", "";
    /// Answers a refusal or a courtesy while the outcome is pending.
    Acknowledgement = "acknowledgement", "One moment, please.";
    /// Precedes a request that is repeated after its announcement.
    Interrupted = "interrupted", "That's not done yet.";
    /// Says that the release could not be stored in time.
    DeferralTerms = "deferral_terms", "I cannot send that just now.";
    /// Follows it, and asks whether the executor may send the action after the call.
    DeferralQuestion = "deferral_question", "Shall I send it as soon as I can?";
    /// Replaces that question on a line that loses audio. It must invite key 1.
    DeferralKeyQuestion = "deferral_key_question", "To have it sent as soon as I can, press 1.";
    /// Answers a yes to it. The call then ends.
    Deferred = "deferred", "It will be sent as soon as possible. Goodbye.";
    /// Answers a courtesy after that.
    Farewell = "farewell", "Goodbye.";
    /// The tool applied the action.
    Succeeded = "succeeded", "That is done.";
    /// The tool definitely did not apply the action.
    Rejected = "rejected", "I am sorry, that did not go through.";
    /// The outcome is late or unknown.
    Unconfirmed = "unconfirmed", "I am sorry, I cannot confirm that yet.";
    /// The caller's refusal is stored, and no release precedes it.
    Cancelled = "cancelled", "That is cancelled.";
    /// The caller's refusal cannot be stored yet.
    CancellationUnconfirmed = "cancellation_unconfirmed", "I have your refusal, but I cannot confirm the cancellation yet.";
    /// Another action with the same business key was released earlier.
    Duplicate = "duplicate", "That had already been requested.";
    /// Replaces the request after [`crate::MAX_REQUEST_COUNT`] of them.
    Transfer = "transfer", "I am transferring you to a colleague.";
}

/// A request for consent is invalid.
#[derive(Debug, thiserror::Error)]
pub enum ScriptError {
    /// The request is too large to log.
    #[error("the consent request has {0} bytes, expected at most {MAX_REQUEST_BYTES}")]
    TooLarge(usize),
    /// The action lacks a business key.
    #[error("an action that needs consent must have a `business_key`")]
    MissingBusinessKey,
    /// The action's arguments do not parse.
    #[error("the `arguments` of an action that needs consent are not JSON")]
    InvalidArguments,
    /// No [`Template`] has this name.
    #[error("unknown consent template {0:?}")]
    UnknownTemplate(String),
    /// The template with this name cannot be rendered.
    #[error(
        "consent template {0:?} is empty, or has a placeholder that is not a string, number or boolean in `arguments`"
    )]
    InvalidTemplate(&'static str),
    /// The replacement grammar does not parse.
    #[error(transparent)]
    Grammar(#[from] GrammarError),
}

/// The text of a request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RenderedRequest {
    /// The instruction, the terms and the question.
    pub text: String,
    /// Words of `text` that follow the terms.
    pub question_word_count: u32,
}

/// A valid [`ConsentRequest`].
#[derive(Clone, Debug)]
pub struct Script {
    /// Indexed by [`Template`].
    templates: Vec<String>,
    arguments: Value,
    grammar: Grammar,
    amount: Option<String>,
    can_defer: bool,
}

impl Script {
    /// Validates `request`.
    pub fn new(request: &ConsentRequest) -> Result<Self, ScriptError> {
        let byte_count = kiln_protocol::Message::encoded_len(request);
        if byte_count > MAX_REQUEST_BYTES {
            return Err(ScriptError::TooLarge(byte_count));
        }
        if request.action.business_key().is_empty() {
            return Err(ScriptError::MissingBusinessKey);
        }
        let arguments = serde_json::from_str(&request.action.arguments)
            .map_err(|_| ScriptError::InvalidArguments)?;
        let mut overrides = request.templates.clone();
        let mut templates = Vec::new();
        for &template in Template::ALL {
            let text =
                (overrides.remove(template.get_name())).unwrap_or(template.get_default().into());
            let has_result = matches!(template, Template::Succeeded | Template::Rejected);
            let rendered = fill_placeholders(&text, |path| match path.strip_prefix("result.") {
                Some(name) if has_result => Some(name.into()),
                _ => find_field(&arguments, path),
            });
            if rendered.is_none_or(|text| text.is_empty()) {
                return Err(ScriptError::InvalidTemplate(template.get_name()));
            }
            templates.push(text);
        }
        if let Some((name, _)) = overrides.pop_first() {
            return Err(ScriptError::UnknownTemplate(name));
        }
        let grammar = match &request.grammar {
            Some(text) => Grammar::parse(text)?,
            None => Grammar::get_english().clone(),
        };
        // A default sentence is English, which a replaced grammar cannot answer.
        let can_say = |template: Template| {
            request.grammar.is_none() || request.templates.contains_key(template.get_name())
        };
        let mut script = Self {
            templates,
            arguments,
            grammar,
            amount: None,
            can_defer: can_say(Template::DeferralQuestion),
        };
        let terms = split_words(&script.render(Template::Terms));
        script.amount = (find_field(&script.arguments, "amount").as_deref())
            .and_then(|amount| split_words(amount).into_iter().next())
            .filter(|amount| amount.starts_with(|first: char| first.is_ascii_digit()))
            .filter(|amount| terms.contains(amount) && can_say(Template::AmountQuestion));
        Ok(script)
    }

    /// Returns the number that the caller can be asked to repeat: the argument `amount`, if the terms say it.
    pub fn get_amount(&self) -> Option<&str> {
        self.amount.as_deref()
    }

    /// Returns whether the caller can be asked whether to send the action later.
    pub fn can_defer(&self) -> bool {
        self.can_defer
    }

    /// Returns the grammar of the caller's answers.
    pub fn get_grammar(&self) -> &Grammar {
        &self.grammar
    }

    /// Renders a template that needs no result.
    pub fn render(&self, template: Template) -> String {
        self.render_with_result(template, &Value::Null)
    }

    /// A result that lacks a field gets the default text, which states only the outcome.
    fn render_with_result(&self, template: Template, result: &Value) -> String {
        let find_value = |path: &str| match path.strip_prefix("result.") {
            Some(path) => find_field(result, path),
            None => find_field(&self.arguments, path),
        };
        fill_placeholders(&self.templates[template as usize], find_value)
            .unwrap_or(template.get_default().into())
    }

    /// Renders the instruction, the terms and the question, or with `invites_key` the question for the key.
    pub fn render_request(&self, invites_key: bool) -> RenderedRequest {
        let question = match invites_key {
            true => Template::KeyQuestion,
            false => Template::Question,
        };
        self.render_question(&[Template::Instruction, Template::Terms], question)
    }

    /// Renders the templates of `preface` and `question`.
    pub fn render_question(&self, preface: &[Template], question: Template) -> RenderedRequest {
        let parts = Vec::from_iter(
            preface
                .iter()
                .chain([&question])
                .map(|part| self.render(*part)),
        );
        RenderedRequest {
            question_word_count: parts[preface.len()].split(' ').count() as u32,
            text: parts.join(" "),
        }
    }

    /// Renders the sentence for a result with `status` and the JSON `body`. A withdrawal has none.
    pub fn render_outcome(&self, status: ActionStatus, body: &str) -> Option<String> {
        let template = match status {
            ActionStatus::Succeeded => Template::Succeeded,
            ActionStatus::Rejected => Template::Rejected,
            ActionStatus::Delayed | ActionStatus::Parked => Template::Unconfirmed,
            ActionStatus::Refused => Template::Cancelled,
            ActionStatus::Duplicate => Template::Duplicate,
            ActionStatus::Withdrawn => return None,
        };
        Some(self.render_with_result(template, &serde_json::from_str(body).unwrap_or_default()))
    }
}

/// Returns `template` with single spaces and each `{path}` replaced by `find_value(path)`.
pub fn fill_placeholders(
    template: &str,
    find_value: impl Fn(&str) -> Option<String>,
) -> Option<String> {
    let (mut text, mut rest) = (String::new(), template);
    while let Some((literal, placeholder)) = rest.split_once('{') {
        let (path, remainder) = placeholder.split_once('}')?;
        text = text + literal + &find_value(path)?;
        rest = remainder;
    }
    Some(
        (text + rest)
            .split_whitespace()
            .collect::<Vec<_>>()
            .join(" "),
    )
}

fn find_field(value: &Value, path: &str) -> Option<String> {
    match path
        .split('.')
        .try_fold(value, |value, name| value.get(name))?
    {
        Value::String(text) => Some(text.clone()),
        Value::Number(number) => Some(number.to_string()),
        // As "yes" or "no", its echo could pass for the caller's answer.
        Value::Bool(value) => Some(value.to_string()),
        _ => None,
    }
}
