//! The cluster file's `[overflow]` table.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::ensure;
use serde::de::value::StringDeserializer;
use serde::{Deserialize, Deserializer, Serialize};

/// What a caller gets when the cluster has no room.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum OverflowPolicy {
    /// A refusal, which the carrier plays as a busy tone.
    #[default]
    Busy,
    /// A prompt and a hang-up.
    Announcement,
    /// A wait for admission.
    Queue,
    /// Another number.
    Redirect,
    /// The wait, with the offer of a callback.
    Callback,
}

/// The `[overflow]` table.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct OverflowSettings {
    /// What a caller gets when the cluster has no room.
    pub policy: OverflowPolicy,
    /// The phone number or SIP URI of the `redirect` policy.
    pub redirect_to: Option<String>,
    /// After this time in the queue, a caller hears the announcement.
    pub max_wait_s: u32,
    /// Stored callbacks are placed whenever this is present, whatever the policy.
    pub callback: Option<CallbackSettings>,
    /// Replacements for the default prompts.
    #[serde(deserialize_with = "deserialize_prompts")]
    pub prompts: BTreeMap<Prompt, PromptSettings>,
}

impl Default for OverflowSettings {
    fn default() -> Self {
        Self {
            policy: OverflowPolicy::Busy,
            redirect_to: None,
            max_wait_s: 600,
            callback: None,
            prompts: Default::default(),
        }
    }
}

/// The `[overflow.callback]` table.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct CallbackSettings {
    /// Only numbers that start with one of these are called.
    pub allowed_prefixes: Vec<String>,
    /// The number that a callback comes from.
    pub caller_id: String,
    /// The limit on outbound calls for the whole cluster.
    pub max_calls_per_s: f64,
    /// The SIP URI, without a user, that outbound calls go to. Without it, SIP callers get no offer.
    pub sip_trunk: Option<String>,
    /// A callback is given up after this many unanswered attempts.
    #[serde(default = "get_default_attempt_count")]
    pub max_attempts: u32,
    /// The time from an unanswered attempt to the next.
    #[serde(default = "get_default_retry_interval_s")]
    pub retry_interval_s: u32,
    /// A callback is given up this long after the caller's last request.
    #[serde(default = "get_default_expiry_s")]
    pub expiry_s: u32,
}

fn get_default_attempt_count() -> u32 {
    3
}

fn get_default_retry_interval_s() -> u32 {
    300
}

fn get_default_expiry_s() -> u32 {
    4 * 3600
}

/// What a gateway says without a controller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Prompt {
    /// Before a hang-up.
    Announcement,
    /// In the queue.
    Hold,
    /// In the queue, if the caller may be called back.
    CallbackOffer,
    /// Once the callback is stored.
    CallbackConfirmation,
    /// When a callback is answered.
    CallbackGreeting,
    /// While an accepted callback waits for admission.
    CallbackHold,
    /// If the callback cannot be stored.
    CallbackFailure,
}

/// Parses each name from a string, so that an error's path has it.
fn deserialize_prompts<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<BTreeMap<Prompt, PromptSettings>, D::Error> {
    let prompts = BTreeMap::<String, PromptSettings>::deserialize(deserializer)?.into_iter();
    prompts
        .map(|(name, settings)| {
            Ok((
                Prompt::deserialize(StringDeserializer::new(name))?,
                settings,
            ))
        })
        .collect()
}

/// One `[overflow.prompts.NAME]` table.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct PromptSettings {
    /// What Twilio says, and what is synthesized for SIP. Default: English.
    pub text: Option<String>,
    /// An 8 kHz WAV file to play over SIP instead.
    pub audio_file: Option<PathBuf>,
}

/// The longest `<Say>` that Twilio accepts is 4,096 characters.
const MAX_TEXT_LENGTH: usize = 4000;

impl OverflowSettings {
    /// Returns the text of `prompt`.
    pub fn get_text(&self, prompt: Prompt) -> &str {
        let default_text = match prompt {
            Prompt::Announcement => {
                "I am sorry, all our lines are busy. If anyone is hurt or in danger, call the emergency services. Please try again later."
            }
            Prompt::Hold => "All our lines are busy. Please stay on the line.",
            Prompt::CallbackOffer => {
                "All our lines are busy. For a call back to this number, press 1. Or stay on the line."
            }
            Prompt::CallbackConfirmation => "Thank you. We will call you back. Goodbye.",
            Prompt::CallbackGreeting => {
                "This is the call back that you asked for. To continue, press 1."
            }
            Prompt::CallbackHold => "Thank you. I am connecting you now.",
            Prompt::CallbackFailure => {
                "I am sorry, I cannot arrange a call back at the moment. Please stay on the line."
            }
        };
        (self.prompts.get(&prompt))
            .and_then(|settings| settings.text.as_deref())
            .unwrap_or(default_text)
    }

    /// Returns the prompts that can play with these settings.
    pub fn list_prompts(&self) -> &'static [Prompt] {
        use Prompt::*;
        match self.policy {
            _ if self.callback.is_some() => &[
                Announcement,
                Hold,
                CallbackOffer,
                CallbackConfirmation,
                CallbackGreeting,
                CallbackHold,
                CallbackFailure,
            ],
            OverflowPolicy::Announcement => &[Announcement],
            OverflowPolicy::Queue => &[Announcement, Hold],
            _ => &[],
        }
    }

    /// Checks the values. `has_twilio_api` is whether `gateway.twilio.account_sid` is set.
    pub fn validate(&self, has_twilio_api: bool) -> anyhow::Result<()> {
        match &self.redirect_to {
            Some(target) => ensure!(
                parse_phone_number(target).is_some() || is_sip_uri(target),
                "overflow.redirect_to is {target:?}: expected a phone number, or a sip or sips URI"
            ),
            None => ensure!(
                self.policy != OverflowPolicy::Redirect,
                "overflow.policy = \"redirect\" requires overflow.redirect_to"
            ),
        }
        ensure!(
            (1..=7200).contains(&self.max_wait_s),
            "overflow.max_wait_s is {}: expected 1 to 7200",
            self.max_wait_s
        );
        for text in self
            .prompts
            .values()
            .filter_map(|prompt| prompt.text.as_ref())
        {
            ensure!(
                !text.trim().is_empty()
                    && text.len() <= MAX_TEXT_LENGTH
                    && !text.contains(
                        |character: char| character.is_control() && !character.is_whitespace()
                    ),
                "a text in overflow.prompts is {text:?}: expected 1 to {MAX_TEXT_LENGTH} bytes of printable text"
            );
        }
        ensure!(
            self.callback.is_some() || self.policy != OverflowPolicy::Callback,
            "overflow.policy = \"callback\" requires an [overflow.callback] table"
        );
        (self.callback.as_ref()).map_or(Ok(()), |callback| callback.validate(has_twilio_api))
    }
}

impl CallbackSettings {
    fn validate(&self, has_twilio_api: bool) -> anyhow::Result<()> {
        let prefixes = &self.allowed_prefixes;
        ensure!(
            !prefixes.is_empty()
                && prefixes
                    .iter()
                    .all(|prefix| parse_phone_number(prefix).is_some()),
            "overflow.callback.allowed_prefixes is {prefixes:?}: expected the first digits of numbers, such as [\"+447\"]"
        );
        ensure!(
            parse_phone_number(&self.caller_id).is_some(),
            "overflow.callback.caller_id is {:?}: expected a phone number",
            self.caller_id
        );
        ensure!(
            (0.01..=10_000.0).contains(&self.max_calls_per_s),
            "overflow.callback.max_calls_per_s is {}: expected 0.01 to 10000",
            self.max_calls_per_s
        );
        match &self.sip_trunk {
            Some(uri) => ensure!(
                is_sip_uri(uri) && !uri.contains('@'),
                "overflow.callback.sip_trunk is {uri:?}: expected a sip or sips URI without a user"
            ),
            None => ensure!(
                has_twilio_api,
                "[overflow.callback] requires sip_trunk or gateway.twilio.account_sid, to place calls"
            ),
        }
        for (key, value) in [
            ("max_attempts", self.max_attempts),
            ("retry_interval_s", self.retry_interval_s),
            ("expiry_s", self.expiry_s),
        ] {
            ensure!(
                (1..=604_800).contains(&value),
                "overflow.callback.{key} is {value}: expected 1 to 604800"
            );
        }
        Ok(())
    }

    /// Returns the number to dial, if `caller_number` may be called.
    pub(crate) fn find_destination(&self, caller_number: &str) -> Option<String> {
        /// A shorter number is a service, such as an emergency one.
        const MIN_DIGIT_COUNT: usize = 7;
        let number = parse_phone_number(caller_number)?;
        let mut prefixes = self
            .allowed_prefixes
            .iter()
            .filter_map(|prefix| parse_phone_number(prefix));
        (number.trim_start_matches('+').len() >= MIN_DIGIT_COUNT
            && prefixes.any(|prefix| number.starts_with(&prefix)))
        .then_some(number)
    }
}

/// Returns `text` without separators, if it has 1 to 15 digits after an optional `+`.
pub(crate) fn parse_phone_number(text: &str) -> Option<String> {
    let number = text.replace([' ', '-', '.', '(', ')'], "");
    let digits = number.strip_prefix('+').unwrap_or(&number);
    // In "+44 (0)20", the zero is not dialled.
    ((1..=15).contains(&digits.len())
        && digits.bytes().all(|byte| byte.is_ascii_digit())
        && !text.contains("(0)"))
    .then_some(number)
}

pub(crate) fn is_sip_uri(text: &str) -> bool {
    (text.starts_with("sip:") || text.starts_with("sips:"))
        && text
            .bytes()
            .all(|byte| byte.is_ascii_graphic() && !b"<>\"".contains(&byte))
        && rsipstack::sip::parse_uri(text).is_ok()
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub fn build_callback_settings() -> CallbackSettings {
        let settings = r#"{"allowed_prefixes": ["+44 7", "9"], "caller_id": "+15550199", "max_calls_per_s": 10}"#;
        serde_json::from_str(settings).unwrap()
    }

    #[test]
    fn only_plain_numbers_with_an_allowed_prefix_are_called() {
        let settings = build_callback_settings();
        for (number, expected) in [
            ("+447700-900123", Some("+447700900123")),
            ("+449090900123", None),
            ("447700900123", None),
            ("999", None),
            ("anonymous", None),
            ("+447700900123;ext=1", None),
            ("+447700900123@other.example", None),
            ("+4477009001234567", None),
        ] {
            assert_eq!(
                settings.find_destination(number).as_deref(),
                expected,
                "{number}"
            );
        }
    }

    #[test]
    fn prompt_with_only_an_audio_file_keeps_its_text() {
        let text = r#"{"prompts": {"hold": {"audio_file": "hold.wav"}}}"#;
        let settings: OverflowSettings = serde_json::from_str(text).unwrap();
        settings.validate(false).unwrap();
        assert_eq!(
            settings.get_text(Prompt::Hold),
            OverflowSettings::default().get_text(Prompt::Hold)
        );
    }

    #[test]
    fn incomplete_settings_name_the_key() {
        for (text, expected) in [
            (r#"{"policy": "redirect"}"#, "redirect_to"),
            (r#"{"redirect_to": "sip:a@b>\r\nX: 1"}"#, "redirect_to"),
            (r#"{"policy": "callback"}"#, "[overflow.callback]"),
            (r#"{"max_wait_s": 0}"#, "max_wait_s"),
            (
                r#"{"prompts": {"hold": {"text": " "}}}"#,
                "overflow.prompts",
            ),
            (
                r#"{"callback": {"allowed_prefixes": [""], "caller_id": "1", "max_calls_per_s": 1}}"#,
                "allowed_prefixes",
            ),
            (
                r#"{"callback": {"allowed_prefixes": ["1"], "caller_id": "1", "max_calls_per_s": 1}}"#,
                "sip_trunk",
            ),
        ] {
            let settings: OverflowSettings = serde_json::from_str(text).unwrap();
            let error = settings.validate(false).unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }
}
