//! Deepgram's streaming protocols: `/v1/listen`, and `/v2/listen` for the Flux models.
//!
//! Both count time from the start of the connection, which shows the utterance of each message.

use kiln_audio::FRAME_BYTES;
use kiln_audio::g711::ULAW_SILENCE;
use kiln_endpoint::Failure;
use serde::Deserialize;

use super::get_language_code;
use crate::error::{build_detailed_failure, build_failure, parse_json};
use crate::recognition::{Progress, RecognitionCodec, Step, TimedWord};
use crate::server::Server;
use crate::socket::{Message, Target};

/// Less than the silence that ends every utterance.
const TOLERANCE_S: f64 = 0.1;
/// Flux reports after each 250 ms of audio, which it takes in steps of 80 ms.
const FLUX_PADDING_BYTES: usize = 16 * FRAME_BYTES;

pub(crate) fn build_codec(model: &str) -> Box<dyn RecognitionCodec> {
    match model.starts_with("flux") {
        true => Box::new(Flux::default()),
        false => Box::new(Listen),
    }
}

#[derive(Deserialize)]
#[serde(tag = "type")]
enum Response {
    Results {
        start: f64,
        duration: f64,
        is_final: Option<bool>,
        from_finalize: Option<bool>,
        channel: Channel,
    },
    TurnInfo {
        event: String,
        audio_window_end: f64,
        #[serde(flatten)]
        words: Words,
        end_of_turn_confidence: f32,
    },
    Error,
    #[serde(other)]
    Other,
}

#[derive(Deserialize)]
struct Channel {
    alternatives: Vec<Words>,
}

#[derive(Deserialize)]
struct Words {
    transcript: String,
    words: Vec<Word>,
}

#[derive(Deserialize)]
struct Word {
    word: String,
    punctuated_word: Option<String>,
    start: Option<f64>,
    end: Option<f64>,
}

impl Words {
    fn convert_words(self, offset_s: f64) -> Result<Vec<TimedWord>, Failure> {
        if self.words.is_empty() != self.transcript.trim().is_empty() {
            return Err(build_failure(
                "the server's `words` do not match its `transcript`",
            ));
        }
        let convert_word = |word: Word| match word.end {
            Some(end) if end < offset_s - TOLERANCE_S => Err(build_failure(
                "the server sent words of an earlier utterance",
            )),
            _ => Ok(TimedWord {
                text: word.punctuated_word.unwrap_or(word.word),
                times_s: (word.start.zip(word.end))
                    .map(|(start, end)| (start - offset_s, end - offset_s)),
            }),
        };
        self.words.into_iter().map(convert_word).collect()
    }
}

fn parse_response(text: &str) -> Result<Response, Failure> {
    match parse_json(text.as_bytes())? {
        Response::Error => Err(build_detailed_failure("the server sent an error", text)),
        response => Ok(response),
    }
}

fn build_target(
    server: &Server,
    version: &str,
    defaults: &[(&str, &str)],
    keepalive: Message,
) -> Target {
    let mut url = server.build_url(&[version, "listen"]);
    let format = [
        ("model", server.settings.model.as_str()),
        ("encoding", "mulaw"),
        ("sample_rate", "8000"),
    ];
    (url.query_pairs_mut()).extend_pairs(server.list_parameters(&[&format, defaults].concat()));
    Target {
        url,
        headers: &[],
        keepalive,
    }
}

/// Results cover consecutive segments of the audio, and each segment's last result is final.
struct Listen;

impl RecognitionCodec for Listen {
    fn build_target(&self, server: &Server, language: &str) -> Target {
        let defaults = [
            ("language", language),
            ("interim_results", "true"),
            // Kiln ends the utterance. A question mark keeps "yes?" from approving.
            ("endpointing", "false"),
            ("punctuate", "true"),
        ];
        build_target(
            server,
            "v1",
            &defaults,
            Message::text(r#"{"type":"KeepAlive"}"#),
        )
    }

    fn build_ending(&self) -> Message {
        Message::text(r#"{"type":"Finalize"}"#)
    }

    fn handle_message(&mut self, text: &str, progress: &mut Progress) -> Result<Step, Failure> {
        let Response::Results {
            start,
            duration,
            is_final,
            from_finalize,
            channel,
        } = parse_response(text)?
        else {
            return Ok(Step::Continue);
        };
        let (start_s, end_s) = (
            start - progress.offset_s,
            start + duration - progress.offset_s,
        );
        if end_s <= progress.settled_end_s + TOLERANCE_S / 10.0
            && (from_finalize != Some(true) || end_s < TOLERANCE_S)
        {
            return Ok(Step::Continue);
        } else if (start_s - progress.settled_end_s).abs() > 2.0 * TOLERANCE_S {
            return Err(build_failure(
                "the server's results skip or repeat some of the audio",
            ));
        }
        let words = channel.alternatives.into_iter().next();
        let words = words.ok_or_else(|| build_failure("a result has no alternative"))?;
        (progress.partial_words, progress.end_s) = (words.convert_words(progress.offset_s)?, end_s);
        if is_final != Some(true) {
            return Ok(Step::Continue);
        }
        progress.settled_words.append(&mut progress.partial_words);
        progress.settled_end_s = end_s;
        // `Finalize` gets no reply if a final result has covered the audio.
        Ok(
            match progress
                .duration_s
                .map(|duration_s| end_s + TOLERANCE_S >= duration_s)
            {
                Some(is_covered) if is_covered || from_finalize == Some(true) => Step::Finish {
                    is_reusable: is_covered,
                },
                _ => Step::Continue,
            },
        )
    }
}

/// Each message has all words of the current turn. `ForceEndTurn` ends a turn at the audio that is
/// transcribed, so it is sent only once that includes the whole utterance.
#[derive(Default)]
struct Flux {
    is_turn_ending: bool,
}

impl RecognitionCodec for Flux {
    fn build_target(&self, server: &Server, language: &str) -> Target {
        let mut defaults = vec![("eot_threshold", "1"), ("eot_timeout_ms", "10000")];
        if server.settings.model.contains("multi") {
            defaults.push(("language_hint", get_language_code(language)));
        }
        build_target(server, "v2", &defaults, Message::Ping(Default::default()))
    }

    fn build_ending(&self) -> Message {
        Message::binary(vec![ULAW_SILENCE; FLUX_PADDING_BYTES])
    }

    fn handle_message(&mut self, text: &str, progress: &mut Progress) -> Result<Step, Failure> {
        let Response::TurnInfo {
            event,
            audio_window_end,
            words,
            end_of_turn_confidence,
        } = parse_response(text)?
        else {
            return Ok(Step::Continue);
        };
        let end_s = audio_window_end - progress.offset_s;
        let words = words.convert_words(progress.offset_s)?;
        if end_s <= 0.0 {
            return match words.is_empty() {
                true => Ok(Step::Continue),
                false => Err(build_failure(
                    "the server sent words of an earlier utterance",
                )),
            };
        }
        let (has_turn, ends_turn) = (!words.is_empty(), event == "EndOfTurn");
        (progress.partial_words, progress.end_s) = (words, end_s);
        if has_turn && !self.is_turn_ending {
            progress.end_of_turn_score = Some(end_of_turn_confidence);
        }
        if ends_turn {
            progress.settled_words.append(&mut progress.partial_words);
        }
        let is_covered = (progress.duration_s)
            .is_some_and(|duration_s| end_s + TOLERANCE_S / 10.0 >= duration_s);
        Ok(if is_covered && ends_turn {
            Step::Finish { is_reusable: true }
        } else if !is_covered || self.is_turn_ending {
            Step::Continue
        } else if has_turn {
            self.is_turn_ending = true;
            Step::Send(Message::text(r#"{"type":"ForceEndTurn"}"#))
        } else {
            // There is no turn to end, and one might yet start with this audio.
            Step::Finish { is_reusable: false }
        })
    }
}
