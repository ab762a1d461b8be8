//! Tries each server of a pool, for `kiln stage check`.

use std::time::Duration;

use anyhow::Result;
use kiln_audio::{FRAME_BYTES, SAMPLE_RATE_HZ};
use kiln_endpoint::Failure;
use kiln_models::script::{CallerWordFrame, ScriptEncoder, ScriptFrame, WordText};
use kiln_protocol::node::Stage;
use kiln_protocol::worker::{
    SpeechOptions, StreamAudio, Transcript, TtsRequest, request, response,
};
use kiln_protocol::{
    DEFAULT_LANGUAGE, FRAME_DURATION, ResponseValidator, has_word_times, split_transcript,
};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::PoolSettings;
use crate::error::{build_failure, describe_failure};
use crate::recognition::Utterance;
use crate::server::{SAMPLE_AUDIO, SAMPLE_TEXT, Server};
use crate::synthesis::Clause;

const TERMS: &str = "Our settlement offer is 2400 pounds.";
/// Frames in one message, as from a controller near the end of speech.
const RUN_FRAMES: usize = 8;
/// What a reply within 700 ms leaves for a final transcript, and for the first audio.
const LATENCY_BUDGET: Duration = Duration::from_millis(300);

/// What to send.
#[derive(Clone, Debug)]
pub struct CheckOptions {
    /// The language and voice of an agent.
    pub speech: SpeechOptions,
    /// μ-law speech for `asr`, instead of the built-in English sample.
    pub audio: Option<Vec<u8>>,
    /// The requests after the one that opens the connection.
    pub repeat_count: u32,
}

/// One line of the result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Finding {
    /// The next findings are about this server.
    Server(String),
    /// A measurement, or something that works.
    Passed(String),
    /// Calls work, but worse.
    Lacking(String),
    /// Calls would fail, or could go wrong.
    Failed(String),
}

/// Checks the server of `settings` and each fallback, and passes the findings to `report`.
pub async fn check_pool(
    stage: Stage,
    settings: &PoolSettings,
    options: &CheckOptions,
    report: &mut impl FnMut(Finding),
) -> Result<()> {
    for server in Server::build_all(settings, stage)? {
        report(Finding::Server(format!(
            "{} at {}",
            server.settings.model, server.base_url
        )));
        let result = match stage {
            Stage::Asr => check_recognition(&server, options, report).await,
            _ => check_synthesis(&server, options, report).await,
        };
        match result {
            Err(failure) => report(Finding::Failed(describe_failure(&failure, server.key.as_deref()))),
            Ok(()) if server.settings.max_concurrency.is_none() => report(Finding::Lacking(
                "`max_concurrency`: without it, too many calls are admitted before the server's limit is found".into(),
            )),
            Ok(()) => {}
        }
    }
    Ok(())
}

/// Returns the first server's error, unless some server of `settings` completes a request or is only busy.
pub async fn probe_pool(
    stage: Stage,
    settings: &PoolSettings,
    options: &SpeechOptions,
) -> Result<Option<String>> {
    let mut first_error = None;
    for server in Server::build_all(settings, stage)? {
        match server.send_sample(Some(options)).await {
            Ok(()) | Err(Failure::RateLimited { .. }) => return Ok(None),
            Err(failure) => {
                first_error.get_or_insert(describe_failure(&failure, server.key.as_deref()))
            }
        };
    }
    Ok(first_error)
}

fn judge_feature(is_present: bool, name: &str, cost: &str) -> Finding {
    match is_present {
        true => Finding::Passed(name.into()),
        false => Finding::Lacking(format!("{name}: {cost}")),
    }
}

/// The first of `latencies` is that of the request which opened the connection.
fn judge_latencies(name: &str, mut latencies: Vec<Duration>) -> Finding {
    let first = latencies.remove(0);
    latencies.sort();
    let (median, max) = (
        latencies[latencies.len() / 2],
        latencies[latencies.len() - 1],
    );
    let [first_ms, median_ms, max_ms] = [first, median, max].map(|latency| latency.as_millis());
    let text =
        format!("{name}: median {median_ms} ms, at most {max_ms} ms, first request {first_ms} ms");
    match median <= LATENCY_BUDGET {
        true => Finding::Passed(text),
        false => Finding::Lacking(format!(
            "speed of the {text}; replies within 700 ms need about {LATENCY_BUDGET:?}"
        )),
    }
}

async fn check_synthesis(
    server: &Server,
    options: &CheckOptions,
    report: &mut impl FnMut(Finding),
) -> Result<(), Failure> {
    let clause = Clause::new(TERMS, Some(&options.speech));
    let request = request::Kind::Tts(TtsRequest {
        text: TERMS.into(),
        ..Default::default()
    });
    let (mut latencies, mut is_timed, mut max_gap, mut duration) =
        (Vec::new(), true, Duration::ZERO, Duration::ZERO);
    for _ in 0..=options.repeat_count {
        let (started_at, mut validator) = (Instant::now(), ResponseValidator::default());
        let mut synthesis = server.start_synthesis(&clause).await?;
        let mut first_audio_at = None;
        duration = Duration::ZERO;
        loop {
            let chunk = synthesis.read_chunk().await?;
            let playout_time = first_audio_at.get_or_insert_with(Instant::now).elapsed();
            if !chunk.audio.is_empty() {
                max_gap = max_gap.max(playout_time.saturating_sub(duration));
            }
            duration += Duration::from_secs(chunk.audio.len() as u64) / SAMPLE_RATE_HZ;
            let is_last = chunk.is_last;
            is_timed &= !is_last || has_word_times(&chunk.word_frame_counts);
            (validator.validate_response(&request, &mut response::Kind::Chunk(chunk)))
                .map_err(|error| build_failure(error.to_string()))?;
            if is_last {
                break;
            }
        }
        latencies.extend(first_audio_at.map(|time| time - started_at));
    }
    let voice = server.get_voice(&clause);
    report(Finding::Passed(format!(
        "voice {voice:?} speaks {TERMS:?} in {duration:.1?}"
    )));
    report(judge_latencies("first audio", latencies));
    let cost = format!("replies would pause for {max_gap:.0?}");
    report(judge_feature(
        max_gap <= FRAME_DURATION,
        "audio faster than real time",
        &cost,
    ));
    report(judge_feature(
        is_timed,
        "word times",
        "an interrupted sentence counts as unheard, and is repeated whole",
    ));
    Ok(())
}

struct Recognition {
    transcript: Transcript,
    text: String,
    has_partials: bool,
    /// From the last audio to the final transcript.
    latency: Duration,
}

/// Sends `audio` in real time.
async fn recognize_audio(
    server: &Server,
    audio: &[u8],
    language: &str,
) -> Result<Recognition, Failure> {
    let audio = Utterance::from_audio(audio, language).audio;
    let (sender, input) = tokio::sync::mpsc::unbounded_channel();
    let (sent_at, has_partials) = (Mutex::new(Instant::now()), Mutex::new(false));
    let send_audio = async {
        let mut runs = audio
            .chunks(RUN_FRAMES * FRAME_BYTES)
            .enumerate()
            .peekable();
        while let Some((index, run)) = runs.next() {
            tokio::time::sleep(FRAME_DURATION * RUN_FRAMES as u32).await;
            *sent_at.lock() = Instant::now();
            _ = sender.send(StreamAudio {
                first_frame: (index * RUN_FRAMES) as u32,
                audio: run.to_vec().into(),
                finalize: runs.peek().is_none(),
                ..Default::default()
            });
        }
        Ok(())
    };
    let mut utterance = Utterance::new(input, language);
    let record_partial = |partial: Transcript| *has_partials.lock() |= !partial.words.is_empty();
    let ((), transcript) = tokio::try_join!(
        send_audio,
        server.recognize_utterance(&mut utterance, &record_partial)
    )?;
    Ok(Recognition {
        text: Vec::from_iter(transcript.words.iter().map(|word| word.text.as_str())).join(" "),
        transcript,
        has_partials: has_partials.into_inner(),
        latency: sent_at.into_inner().elapsed(),
    })
}

fn encode_script(frames: impl Iterator<Item = ScriptFrame>) -> Vec<u8> {
    let mut encoder = ScriptEncoder::new(0);
    frames
        .flat_map(|frame| encoder.encode_frame(&frame))
        .collect()
}

fn build_scripted_sample() -> Vec<u8> {
    const WORD_FRAMES: u8 = 12;
    encode_script(SAMPLE_TEXT.split(' ').flat_map(|word| {
        (0..WORD_FRAMES).map(|position| {
            ScriptFrame::Caller(CallerWordFrame {
                text: WordText::new(word),
                position,
                frame_count: WORD_FRAMES,
                ..Default::default()
            })
        })
    }))
}

async fn check_recognition(
    server: &Server,
    options: &CheckOptions,
    report: &mut impl FnMut(Finding),
) -> Result<(), Failure> {
    let language = options
        .speech
        .language
        .as_deref()
        .unwrap_or(DEFAULT_LANGUAGE);
    let mut audio = options
        .audio
        .clone()
        .unwrap_or_else(|| SAMPLE_AUDIO.clone());
    let mut result = recognize_audio(server, &audio, language).await?;
    let mut latencies = vec![result.latency];
    let is_scripted = result.text.is_empty() && options.audio.is_none();
    if is_scripted {
        audio = build_scripted_sample();
    }
    for _ in 0..options.repeat_count {
        result = recognize_audio(server, &audio, language).await?;
        latencies.push(result.latency);
    }
    let heard_words = Vec::from_iter(split_transcript(&result.text));
    let matched_count = split_transcript(SAMPLE_TEXT)
        .filter(|word| heard_words.contains(word))
        .count();
    let knows_text = options.audio.is_none() && language.starts_with(DEFAULT_LANGUAGE);
    report(match result.text.as_str() {
        "" => Finding::Failed("the server heard no words".into()),
        text if knows_text && matched_count < 3 => {
            Finding::Failed(format!("heard {text:?}, expected {SAMPLE_TEXT:?}"))
        }
        _ if is_scripted => Finding::Lacking(
            "real speech: the server hears only scripted audio, as a mock does".into(),
        ),
        text => Finding::Passed(format!("heard {text:?}")),
    });
    report(judge_latencies("final transcript", latencies));
    let transcript = &result.transcript;
    let has_times = transcript.words.iter().all(|word| word.end_frame > 0);
    let has_score = transcript.end_of_turn_score.is_some();
    report(judge_feature(
        result.has_partials,
        "partial transcripts",
        "no reply is prepared before the final one",
    ));
    report(judge_feature(
        has_times,
        "word times",
        "they are spread over the utterance",
    ));
    report(judge_feature(
        has_score,
        "end-of-turn score",
        "the turn policy has only the words",
    ));
    let noise = encode_script(std::iter::repeat_n(ScriptFrame::Noise, 25));
    let text = recognize_audio(server, &noise, language).await?.text;
    report(match split_transcript(&text).next() {
        None => Finding::Passed("no words for noise".into()),
        Some(_) => Finding::Lacking(format!(
            "a voice filter: the server heard {text:?} in noise"
        )),
    });
    Ok(())
}
