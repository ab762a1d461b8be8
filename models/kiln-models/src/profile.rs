//! A model profile: the slots, latencies and error rates of the simulated stages.

use std::num::{NonZeroU16, NonZeroU32};
use std::path::Path;

use kiln_toml::{TomlFileError, load_toml, parse_toml};
use serde::{Deserialize, Deserializer, de};

use crate::{LogNormal, Probability, ScoreTable};

/// The text of the built-in profile.
pub const REFERENCE_PROFILE: &str = include_str!("../../../profiles/reference.toml");

/// Concurrent calls that the `[fleet]` table is sized for.
const FLEET_CALL_COUNT: u64 = 40_000;
const ZONE_COUNT: u64 = 3;

/// A validated profile. Every key is required, and a pair `[p50, p99]` is a lognormal that is capped at twice p99.
///
/// No output is cached, and a timer may fire up to 3 ms late but never early. A final transcript has no
/// mishearing, and a word with over half of its frames missing is `<unk>`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Profile {
    /// Name shown in reports.
    pub name: String,
    /// Speech recognition.
    pub asr: AsrProfile,
    /// End-of-turn detection.
    pub turn_detector: TurnDetectorProfile,
    /// Reply generation.
    pub reasoning: ReasoningProfile,
    /// Speech synthesis.
    pub tts: TtsProfile,
    /// Behaviour that the stages share.
    pub common: CommonProfile,
    /// Worker processes per 40,000 calls; see [`Profile::size_fleet`].
    pub fleet: Fleet,
    /// Distributions of the score that a caller's word carries.
    pub end_of_turn_score: ScoreTables,
}

impl Profile {
    /// Returns the built-in profile.
    pub fn reference() -> Self {
        parse_toml("reference.toml", REFERENCE_PROFILE).expect("the built-in profile is valid")
    }

    /// Reads the profile at `path`, or returns the built-in profile if `path` is `None`.
    pub fn load(path: Option<&Path>) -> Result<Self, TomlFileError> {
        path.map_or_else(|| Ok(Self::reference()), load_toml)
    }

    /// Scales the fleet linearly to `call_count` calls, rounding each stage up to a multiple of
    /// the three zones.
    pub fn size_fleet(&self, call_count: u32) -> Fleet {
        let scale_count = |process_count: u32| {
            let scaled =
                (u64::from(process_count) * u64::from(call_count)).div_ceil(FLEET_CALL_COUNT);
            u32::try_from(scaled.max(1).next_multiple_of(ZONE_COUNT)).unwrap_or(u32::MAX)
        };
        Fleet {
            asr: scale_count(self.fleet.asr),
            turn_detector: scale_count(self.fleet.turn_detector),
            reasoning: scale_count(self.fleet.reasoning),
            tts: scale_count(self.fleet.tts),
            tool: scale_count(self.fleet.tool),
        }
    }
}

/// The `[asr]` table.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AsrProfile {
    /// Concurrent recognition streams in one process.
    pub streams_per_worker: NonZeroU32,
    /// Audio between two partial transcripts.
    pub partial_interval_ms: NonZeroU16,
    /// Delay from the end of that audio to its partial transcript.
    pub partial_delay_ms: LogNormal,
    /// Audio after a misheard word during which partials keep the mishearing.
    pub revision_delay_ms: LogNormal,
    /// Audio after the last word that a final transcript needs.
    pub final_context_ms: u16,
    /// Delay from the end of that audio to the final transcript.
    pub final_delay_ms: LogNormal,
    /// Probability that a final transcript stalls.
    pub stall_probability: Probability,
    /// Probability that a final transcript is never sent.
    pub missing_final_probability: Probability,
}

/// The `[turn_detector]` table.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TurnDetectorProfile {
    /// Concurrent requests in one process.
    pub slots_per_worker: NonZeroU32,
    /// Silence after a word that its score needs.
    pub context_ms: u16,
    /// Duration of a request.
    pub inference_ms: LogNormal,
}

/// The `[reasoning]` table.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReasoningProfile {
    /// Concurrent requests in one process.
    pub slots_per_worker: NonZeroU32,
    /// Delay to the first word.
    pub first_token_ms: LogNormal,
    /// Rate of the following words.
    #[serde(deserialize_with = "deserialize_rate")]
    pub words_per_s: f64,
    /// Probability that a request stalls.
    pub stall_probability: Probability,
}

/// The `[tts]` table.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TtsProfile {
    /// Concurrent requests in one process.
    pub slots_per_worker: NonZeroU32,
    /// Fewest words that start synthesis before the end of the reply.
    pub min_clause_words: u32,
    /// Delay to the first chunk.
    pub first_audio_ms: LogNormal,
    /// Synthesis time of each following chunk, divided by its duration.
    #[serde(deserialize_with = "deserialize_rate")]
    pub real_time_factor: f64,
    /// Audio in one chunk.
    pub chunk_ms: NonZeroU16,
    /// Words per minute of the synthesized speech.
    #[serde(deserialize_with = "deserialize_speech_rate")]
    pub speech_rate_wpm: f64,
    /// Probability that a request stalls.
    pub stall_probability: Probability,
}

/// The `[common]` table.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CommonProfile {
    /// Share of a latency's log-variance that the call, turn and input determine.
    pub input_variance_share: Probability,
    /// Time that a stall adds to a request.
    pub stall_ms: LogNormal,
    /// Time for which an aborted request keeps its slot.
    pub abort_delay_ms: u32,
    /// Mean time between the starts of a worker's slow spells.
    #[serde(deserialize_with = "deserialize_rate")]
    pub slow_spell_interval_s: f64,
    /// Length of a slow spell.
    #[serde(deserialize_with = "deserialize_duration")]
    pub slow_spell_duration_s: f64,
    /// Multiplier of latencies during a slow spell.
    #[serde(deserialize_with = "deserialize_rate")]
    pub slow_spell_factor: f64,
}

/// Number of worker processes for each stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(missing_docs, reason = "each field is named after its stage")]
pub struct Fleet {
    pub asr: u32,
    pub turn_detector: u32,
    pub reasoning: u32,
    pub tts: u32,
    pub tool: u32,
}

impl Fleet {
    /// Returns the worker counts in the order of `Stage::ALL`.
    pub fn to_array(self) -> [u32; 5] {
        [
            self.asr,
            self.turn_detector,
            self.reasoning,
            self.tts,
            self.tool,
        ]
    }
}

/// The `[end_of_turn_score]` table.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ScoreTables {
    /// The last word of a turn, or the word before a self-correction.
    pub turn_end: ScoreTable,
    /// The last word of any other sentence.
    pub sentence_boundary: ScoreTable,
    /// Every other word.
    pub mid_sentence: ScoreTable,
}

fn deserialize_rate<'de, D: Deserializer<'de>>(deserializer: D) -> Result<f64, D::Error> {
    deserialize_in_range(deserializer, 0.001, 1e9)
}

fn deserialize_duration<'de, D: Deserializer<'de>>(deserializer: D) -> Result<f64, D::Error> {
    deserialize_in_range(deserializer, 0.0, 1e6)
}

/// Accepts the rates at which a word lasts from 1 to 250 frames.
fn deserialize_speech_rate<'de, D: Deserializer<'de>>(deserializer: D) -> Result<f64, D::Error> {
    deserialize_in_range(deserializer, 12.0, 3000.0)
}

fn deserialize_in_range<'de, D: Deserializer<'de>>(
    deserializer: D,
    minimum: f64,
    maximum: f64,
) -> Result<f64, D::Error> {
    let value = f64::deserialize(deserializer)?;
    if (minimum..=maximum).contains(&value) {
        Ok(value)
    } else {
        Err(de::Error::custom(format!(
            "expected a number from {minimum} to {maximum}, found {value}"
        )))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fleet_scales_linearly_in_multiples_of_three() {
        let profile = Profile::reference();
        assert_eq!(profile.size_fleet(40_000), profile.fleet);
        assert_eq!(
            profile.size_fleet(1000),
            Fleet {
                asr: 24,
                turn_detector: 3,
                reasoning: 24,
                tts: 24,
                tool: 3
            }
        );
    }

    #[test]
    fn accepts_a_byte_order_mark_and_crlf() {
        let text = format!("\u{FEFF}{}", REFERENCE_PROFILE.replace('\n', "\r\n"));
        assert_eq!(
            parse_toml::<Profile>("p.toml", &text).unwrap().name,
            "reference"
        );
    }

    #[test]
    fn errors_name_the_file_the_key_and_the_cause() {
        for (valid, invalid, expected) in [
            (
                "[40, 160]",
                "[400, 160]",
                "p.toml: `asr.partial_delay_ms`: expected [p50, p99] with",
            ),
            (
                "= 0.001",
                "= 1.5",
                "p.toml: `asr.missing_final_probability`: expected a number from 0 to 1",
            ),
            (
                "words_per_s = 105",
                "words_per_s = nan",
                "p.toml: `reasoning.words_per_s`: expected",
            ),
            ("chunk_ms", "chunk", "p.toml: `tts.chunk`: unknown field"),
            (
                "worker = 66",
                "worker = 0",
                "p.toml: `asr.streams_per_worker`: invalid value",
            ),
            (
                "[0.02, 0.15]",
                "[0.02, 0.01]",
                "p.toml: `end_of_turn_score.turn_end`: quantiles must rise",
            ),
        ] {
            let error = parse_toml::<Profile>("p.toml", &REFERENCE_PROFILE.replace(valid, invalid))
                .unwrap_err();
            assert!(error.to_string().starts_with(expected), "{error}");
        }
    }
}
