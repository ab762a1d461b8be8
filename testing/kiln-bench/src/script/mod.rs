//! Hand-written call scripts. `docs/getting-started.md` has an example.
//!
//! | Key | Default | Meaning |
//! |---|---|---|
//! | `caller_name` | `Caller` | Shown in the transcript |
//! | `caller_number` | `+15550100100` | With the policy number, it identifies the claim. A claim is paid once, so change it to repeat a payout on the same cluster |
//! | `dialled_number` | | Selects the agent, if the cluster has several |
//! | `speech_rate_wpm` | 170 | Words a minute, from 20 to 600 |
//! | `has_rtcp` | `true` | Over `sip`, the carrier sends RTCP reports. Without them the platform asks for the amount, and an approving turn says or keys the one that she heard |
//! | `facts.KEY` | | What is true of the caller: see confirmations |
//! | `turn.say` | | The words |
//! | `turn.press` | | Instead of `say`: keys, from `0`-`9`, `*` and `#`. A WAV file has them as tones |
//! | `turn.is_confirmation` | `false` | The turn answers "Is that right?" instead of the facts. It is skipped if the agent asks anything else |
//! | `turn.delay_ms` | 400 | Time from the agent's question to this turn |
//! | `turn.barge_in_ms` | | Instead of `delay_ms`: start after this much of the reply's audio. A shorter reply is interrupted in its last word |
//! | `turn.wav_silence_ms` | 8,000 for the first turn, then `barge_in_ms` or 18,000 | Silence before this turn in a WAV file, which cannot wait for the agent |
//!
//! The caller takes the turns in order, and repeats one at most twice if asked to say it again. The call ends after the reply to the last turn, or after 20 s of dead air.
//!
//! The caller answers the claims agent's closed questions by herself, from what she hears and from `[facts]`. Such an answer uses no
//! turn, and `barge_in_ms` waits for the next reply. A WAV file has only the turns, so give it one with `is_confirmation` for each question.
//!
//! | `[facts]` | Default | She says no if |
//! |---|---|---|
//! | `policy_number`, `account_digits`, `contact_number` | Whatever the agent says | The agent says other digits. She then dictates the policy number |
//! | `losses` | One loss, in any words | The agent names none of these, or asks to claim for one twice |
//! | `selected_loss` | Any | A payout or a cancellation is for another loss |
//! | `is_own_loss`, `is_policyholder`, `is_paid_elsewhere` | `true`, `true`, `false` | The agent states the opposite |
//! | `wants_cancellation` | Whether she has refused | It is false, and the agent asks to cancel |
//! | `wants_payout` | `true` | It is false, and the platform asks whether to pay as soon as it can |
//! | `answers` | The next turn answers | She gives these answers to your own questions |
//! | `security_code` | The next turn answers | She dictates it when asked |
//!
//! In `say`, `.`, `?` and `!` end a sentence. The default scores are 0.002 inside a sentence, 0.06 between
//! sentences and 0.968 at the end. A word has at most 32 bytes.

mod behavior;
mod notation;
mod numerals;
pub(crate) mod player;
mod recording;
mod transcript;

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use kiln_claims::HeardReply;
use kiln_toml::parse_toml;
use serde::Deserialize;

pub use self::player::{PlayedCall, ScriptListener, play_script};
pub use self::recording::{TranscriptLine, transcribe_recording};
pub use self::transcript::LiveTranscript;
use crate::caller::Reaction;
use crate::speech::{Utterance, get_frames_per_word};
use crate::workload::{check_range, check_speech_rate};

/// The name of the built-in script.
pub const STOCK_SCRIPT_NAME: &str = "kiara";
const STOCK_SCRIPT: &str = include_str!("../../../../scripts/kiara.toml");

const DEFAULT_DELAY_MS: u32 = 400;
const DEFAULT_GREETING_WAIT_MS: u32 = 8_000;
const DEFAULT_REPLY_WAIT_MS: u32 = 18_000;
const MAX_DELAY_MS: f64 = 600_000.0;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ScriptFile {
    caller_name: Option<String>,
    caller_number: Option<String>,
    dialled_number: Option<String>,
    speech_rate_wpm: Option<f64>,
    has_rtcp: Option<bool>,
    #[serde(default)]
    facts: toml::Table,
    turn: Vec<TurnTable>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TurnTable {
    say: Option<String>,
    press: Option<String>,
    #[serde(default)]
    is_confirmation: bool,
    delay_ms: Option<u32>,
    barge_in_ms: Option<u32>,
    wav_silence_ms: Option<u32>,
}

/// A parsed script.
#[derive(Clone, Debug)]
pub struct Script {
    /// The name shown in transcripts.
    pub caller_name: String,
    /// The number that the call comes from.
    pub caller_number: String,
    dialled_number: Option<String>,
    has_rtcp: bool,
    /// The fields of `CallerFacts` that the file states.
    facts: toml::Table,
    word_frame_count: u8,
    turns: Vec<ScriptTurn>,
}

#[derive(Clone, Debug)]
struct ScriptTurn {
    utterance: Utterance,
    /// The turn answers a confirmation, and is skipped if the agent asks anything else.
    is_confirmation: bool,
    /// When the turn starts, relative to the preceding reply.
    trigger: Reaction,
    /// Silence before the turn in a rendered WAV file, which cannot wait for the agent.
    wav_silence: Duration,
}

impl Script {
    /// Loads the file at `path`, or the built-in script if `path` is its name and not a file.
    pub fn load(path: &Path) -> Result<Self> {
        if path == Path::new(STOCK_SCRIPT_NAME) && !path.is_file() {
            return Self::parse(STOCK_SCRIPT_NAME, STOCK_SCRIPT);
        }
        let text = std::fs::read_to_string(path).with_context(|| {
            format!(
                "cannot read script {} (built-in name: {STOCK_SCRIPT_NAME})",
                path.display()
            )
        })?;
        Self::parse(&path.display().to_string(), &text)
    }

    /// Parses `text`, the content of `file_name`.
    pub fn parse(file_name: &str, text: &str) -> Result<Self> {
        Self::convert_file(parse_toml(file_name, text)?).with_context(|| file_name.to_owned())
    }

    fn convert_file(file: ScriptFile) -> Result<Self> {
        let speech_rate_wpm = file.speech_rate_wpm.unwrap_or(170.0);
        check_speech_rate(speech_rate_wpm)?;
        let frame_count = get_frames_per_word(speech_rate_wpm).round() as u8;
        let first_turn = file
            .turn
            .first()
            .context("turn: at least one [[turn]] is required")?;
        ensure!(
            first_turn.barge_in_ms.is_none(),
            "turn 1: barge_in_ms needs a reply to interrupt, and the greeting is not one"
        );
        let turns = file.turn.iter().enumerate().map(|(index, table)| {
            ScriptTurn::convert_table(table, index, frame_count)
                .with_context(|| format!("turn {}", index + 1))
        });
        Ok(Self {
            turns: turns.collect::<Result<_>>()?,
            has_rtcp: file.has_rtcp.unwrap_or(true),
            facts: parse_facts(file.facts)?,
            word_frame_count: frame_count,
            caller_name: file.caller_name.unwrap_or_else(|| "Caller".to_owned()),
            dialled_number: file
                .dialled_number
                .map(|text| parse_telephone_number("dialled_number", &text))
                .transpose()?,
            caller_number: parse_telephone_number(
                "caller_number",
                file.caller_number.as_deref().unwrap_or("+15550100100"),
            )?,
        })
    }
}

/// Validates the `[facts]` table, and removes the separators from its numbers.
fn parse_facts(mut facts: toml::Table) -> Result<toml::Table> {
    for key in [
        "policy_number",
        "account_digits",
        "security_code",
        "contact_number",
    ] {
        if let Some(toml::Value::String(text)) = facts.get_mut(key) {
            *text = parse_telephone_number(&format!("facts.{key}"), text)?.replace('+', "");
        }
    }
    behavior::build_facts(&facts, &HeardReply::default(), false).context("facts")?;
    Ok(facts)
}

/// Removes the separators that people write in telephone numbers.
fn parse_telephone_number(key: &str, text: &str) -> Result<String> {
    let number = text.replace([' ', '-', '.', '(', ')'], "");
    let digits = number.strip_prefix('+').unwrap_or(&number);
    ensure!(
        (1..=15).contains(&digits.len()) && digits.bytes().all(|byte| byte.is_ascii_digit()),
        "{key} must have 1 to 15 digits after an optional +, not {text:?}"
    );
    Ok(number)
}

impl ScriptTurn {
    fn convert_table(table: &TurnTable, index: usize, frame_count: u8) -> Result<Self> {
        ensure!(
            table.delay_ms.is_none() || table.barge_in_ms.is_none(),
            "delay_ms and barge_in_ms exclude each other"
        );
        let convert = |key, value_ms: u32| {
            check_range(key, value_ms.into(), 0.0, MAX_DELAY_MS)
                .map(|()| Duration::from_millis(value_ms.into()))
        };
        let default_wait_ms = if index == 0 {
            DEFAULT_GREETING_WAIT_MS
        } else {
            DEFAULT_REPLY_WAIT_MS
        };
        Ok(Self {
            utterance: match (&table.say, &table.press) {
                (Some(text), None) => {
                    notation::parse_utterance(text, frame_count).context("say")?
                }
                (None, Some(keys)) => notation::parse_keys(keys).context("press")?,
                _ => bail!("exactly one of say and press is required"),
            },
            is_confirmation: table.is_confirmation,
            trigger: Reaction {
                response_delay: convert("delay_ms", table.delay_ms.unwrap_or(DEFAULT_DELAY_MS))?,
                barge_in_offset: table
                    .barge_in_ms
                    .map(|value_ms| convert("barge_in_ms", value_ms))
                    .transpose()?,
                ..Reaction::default()
            },
            wav_silence: convert(
                "wav_silence_ms",
                table
                    .wav_silence_ms
                    .or(table.barge_in_ms)
                    .unwrap_or(default_wait_ms),
            )?,
        })
    }
}
