//! Settings that apply to every call of a host.

use serde::{Deserialize, Serialize};

use crate::policy::TurnSettings;

/// Settings of the call state machine. `deploy/reference.toml` lists them for users.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// How long a pause must be to end a turn.
    pub turn: TurnSettings,
    /// When `reasoning` starts.
    pub speculation: SpeculationMode,
    /// When `tts` starts.
    pub synthesis: SynthesisMode,
    /// A turn commits this long before its wait ends, so that the log sync does not delay it.
    pub commit_lead_ms: u32,
    /// `reasoning` starts at most this long before a turn's wait ends.
    pub reasoning_lead_ms: u32,
    /// `tts` starts at most this long before a turn's wait ends.
    pub synthesis_lead_ms: u32,
    /// Words in the first `tts` request of a reply.
    pub first_clause_words: u32,
    /// Silence that ends an utterance. `asr` and `turn_detector` get this much context.
    pub utterance_silence_ms: u32,
    /// Audio, ending with the pause, that `turn_detector` scores.
    pub detector_window_ms: u32,
    /// An utterance without a final transcript after this long is also sent to a second stream.
    pub final_timeout_ms: u32,
    /// A `reasoning` or `tts` request without a response for this long is sent again.
    pub stage_timeout_ms: u32,
    /// Silence before a filler while a reply or an action is late. From the third, it is 1.5 times as long.
    pub filler_delay_ms: u32,
    /// Silence on both sides before the caller is prompted.
    pub reprompt_delay_ms: u32,
    /// Unanswered prompts before the agent hangs up.
    pub max_reprompts: u32,
    /// A call whose reply is this late is transferred.
    pub reply_timeout_ms: u32,
    /// Caller frames after the last word, without an objection, that release a held action.
    pub action_hold_ms: u32,
    /// The agent is told that an action is delayed after this long.
    pub action_delay_notice_ms: u32,
    /// A tool request without a response for this long is sent again.
    pub action_timeout_ms: u32,
    /// An action whose outcome is unknown after this long is parked.
    pub action_retry_limit_ms: u32,
    /// Once the line has closed, a deferrable action of this age is left to the executor.
    pub action_deferral_ms: u32,
    /// No action is sent later than this after its call began. Keep it below the lifetime of an
    /// idempotency key in the external system.
    pub idempotency_window_ms: u32,
    /// A call without caller frames for this long is closed as lost.
    pub resume_timeout_ms: u32,
    /// A desk rings after this long, even if its webhook is not delivered.
    pub transfer_webhook_timeout_ms: u32,
    /// The host delivers a webhook for each transfer.
    #[serde(skip)]
    pub announces_transfers: bool,
    /// The cluster file's `[desk.NAME]` tables.
    #[serde(skip)]
    pub desks: crate::Desks,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            turn: TurnSettings::default(),
            speculation: SpeculationMode::default(),
            synthesis: SynthesisMode::default(),
            commit_lead_ms: 80,
            reasoning_lead_ms: 900,
            synthesis_lead_ms: 450,
            first_clause_words: 5,
            utterance_silence_ms: 200,
            detector_window_ms: 1_000,
            final_timeout_ms: 240,
            stage_timeout_ms: 10_000,
            filler_delay_ms: 1_600,
            reprompt_delay_ms: 5_000,
            max_reprompts: 3,
            reply_timeout_ms: 45_000,
            action_hold_ms: 3_000,
            action_delay_notice_ms: 15_000,
            action_timeout_ms: 35_000,
            action_retry_limit_ms: 3_600_000,
            action_deferral_ms: 300_000,
            idempotency_window_ms: 20 * 3_600_000,
            resume_timeout_ms: 15_000,
            transfer_webhook_timeout_ms: 2_000,
            announces_transfers: false,
            desks: Default::default(),
        }
    }
}

/// When `reasoning` starts. `journal/speculation.md` compares the modes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SpeculationMode {
    /// On final transcripts only. It uses the least `reasoning` time, but more replies miss the
    /// end of the wait. Choose it when `reasoning` is billed per request.
    Off,
    /// On a partial transcript that reaches a pause.
    #[default]
    AtPauses,
    /// On every partial transcript. It is no faster with the reference `asr` and multiplies
    /// `reasoning` requests. Choose it for an `asr` that predicts words before they end.
    EveryPartial,
}

/// When `tts` starts. `journal/speculation.md` compares the modes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SynthesisMode {
    /// After the commit. It wastes no `tts` time on missed attempts, but adds the time to first
    /// audio to each reply. Choose it when `tts` is billed per request.
    AfterCommit,
    /// The first clause before the commit, and the rest as playout needs it.
    #[default]
    FirstClause,
    /// The whole reply as early as possible. It spends `tts` time on speech that is cancelled.
    /// Choose it for a `tts` that is barely faster than real time.
    WholeReply,
}

/// A setting is outside its range.
#[derive(Debug, thiserror::Error)]
#[error("{key} is {value}, expected {min} to {max}")]
pub struct SettingsError {
    key: &'static str,
    value: f64,
    min: f64,
    max: f64,
}

pub(crate) fn check_range<T: Into<f64>>(
    key: &'static str,
    value: T,
    min: T,
    max: T,
) -> Result<(), SettingsError> {
    let (value, min, max) = (value.into(), min.into(), max.into());
    if (min..=max).contains(&value) {
        Ok(())
    } else {
        Err(SettingsError {
            key,
            value,
            min,
            max,
        })
    }
}

impl Settings {
    /// Checks that every value is in its range.
    pub fn validate(&self) -> Result<(), SettingsError> {
        macro_rules! check_fields {
            ($($key:ident: $min:expr, $max:expr;)*) => {
                $(check_range(stringify!($key), self.$key, $min, $max)?;)*
            };
        }
        check_fields! {
            commit_lead_ms: 0, 200;
            reasoning_lead_ms: 200, 60_000;
            synthesis_lead_ms: 0, 60_000;
            first_clause_words: 1, 100;
            utterance_silence_ms: 40, 1_000;
            detector_window_ms: self.utterance_silence_ms + 20, 30_000;
            final_timeout_ms: 50, 60_000;
            stage_timeout_ms: 100, 600_000;
            filler_delay_ms: 500, 600_000;
            reprompt_delay_ms: 1_000, 600_000;
            max_reprompts: 1, 100;
            reply_timeout_ms: 5_000, 600_000;
            action_hold_ms: 1_000, 60_000;
            action_delay_notice_ms: 1_000, 600_000;
            action_timeout_ms: 1_000, 600_000;
            action_retry_limit_ms: 1_000, u32::MAX;
            action_deferral_ms: 1_000, u32::MAX;
            idempotency_window_ms: 60_000, u32::MAX;
            resume_timeout_ms: 1_000, 600_000;
            transfer_webhook_timeout_ms: 0, 10_000;
        }
        self.turn.validate()
    }
}
