//! A call's speech, attempts and events.

use kiln_protocol::Epoch;
use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{AttemptTiming, Record};
use serde::Serialize;

use super::{Playback, format_enum_name, join_words, split_words, to_milliseconds};

/// Consecutive clauses of a reply that are at most this far apart form one utterance.
const MAX_CLAUSE_GAP_MS: u64 = 200;

/// A party to the call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Speaker {
    /// The person who called.
    Caller,
    /// Kiln's agent.
    Agent,
}

/// Continuous speech of one party.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Utterance {
    /// Who spoke.
    pub speaker: Speaker,
    /// The start of the first frame.
    pub start_ms: u64,
    /// The end of the last frame.
    pub end_ms: u64,
    /// The caller's final transcript, or the agent's words that were played in full.
    pub text: String,
    /// The rest of the agent's reply, if playout stopped early.
    pub unplayed_text: String,
    /// `speech`, `backchannel`, `keypad`, `noise`, `reply` or `prompt`.
    pub kind: &'static str,
}

/// One attempt at a reply.
#[derive(Clone, Debug, Serialize)]
pub struct Attempt {
    /// The attempt's epoch.
    pub epoch: Epoch,
    /// The turn that the attempt answers, or `None` if no commit followed it.
    pub turn: Option<u32>,
    /// The transcript that it worked on; a partial one if it was cancelled.
    pub transcript: String,
    /// `committed`, or the cause of the cancellation.
    pub outcome: String,
    /// The committed reply.
    pub reply: Option<String>,
    /// When it started.
    pub start_ms: u64,
    /// When it was committed or cancelled.
    pub end_ms: u64,
    /// Its work in each stage before `end_ms`.
    pub stages: Vec<StageSpan>,
}

/// An attempt's work in one stage.
#[derive(Clone, Debug, Serialize)]
pub struct StageSpan {
    /// `reasoning` or `tts`.
    pub stage: &'static str,
    /// When the request was sent.
    pub start_ms: u64,
    /// When `reasoning` finished or `tts` gave its first audio, or else the end of the attempt.
    pub end_ms: u64,
}

/// A change of owner, leg or line state.
#[derive(Clone, Debug, Serialize)]
pub struct CallEvent {
    /// When it happened.
    pub at_ms: u64,
    /// `takeover`, `new_leg`, `gap`, `late_speech`, `transfer_failed` or `closed`.
    pub kind: &'static str,
    /// A description for display.
    pub description: String,
}

pub(super) fn build_transcript(records: &[Record], playback: &Playback) -> Vec<Utterance> {
    let mut transcript = list_agent_utterances(records, playback);
    for record in records {
        if let Some(Kind::UtteranceFinalized(utterance)) = &record.kind {
            transcript.push(Utterance {
                speaker: Speaker::Caller,
                start_ms: to_milliseconds(utterance.first_frame),
                end_ms: to_milliseconds(utterance.end_frame),
                text: join_words(&utterance.words),
                unplayed_text: String::new(),
                kind: match utterance {
                    _ if utterance.words.is_empty() => "noise",
                    _ if utterance.is_keypad => "keypad",
                    _ if utterance.is_backchannel => "backchannel",
                    _ => "speech",
                },
            });
        }
    }
    transcript.sort_by_key(|utterance| utterance.start_ms);
    transcript
}

fn list_agent_utterances(records: &[Record], playback: &Playback) -> Vec<Utterance> {
    let mut utterances = Vec::<Utterance>::new();
    let mut replies = std::collections::BTreeMap::new();
    let mut previous_source = None;
    for record in records {
        if let Some(Kind::StepCommitted(step)) = &record.kind {
            replies.insert(Some((step.turn, step.step)), &step.reply);
        }
        let Some(Kind::SegmentStarted(segment)) = &record.kind else {
            continue;
        };
        let played = playback.get_played_frames(segment);
        let Some((&first, &last)) = played.first().zip(played.last()) else {
            continue;
        };
        let heard_count = playback.count_heard_words(segment);
        let step = segment.turn.zip(segment.step);
        let whole_text = replies.get(&step).copied().unwrap_or(&segment.text);
        let mut utterance = Utterance {
            speaker: Speaker::Agent,
            start_ms: to_milliseconds(first),
            end_ms: to_milliseconds(last + 1),
            text: split_words(&segment.text, heard_count).0,
            unplayed_text: split_words(
                whole_text,
                segment.first_word_index() as usize + heard_count,
            )
            .1,
            kind: if segment.is_fixed_prompt {
                "prompt"
            } else {
                "reply"
            },
        };
        let source = step.map(|step| (segment.epoch, step));
        let is_same_reply = source.is_some() && source == previous_source;
        if let Some(previous) = utterances.pop_if(|previous| {
            is_same_reply && utterance.start_ms <= previous.end_ms + MAX_CLAUSE_GAP_MS
        }) {
            utterance.start_ms = previous.start_ms;
            utterance.text = format!("{} {}", previous.text, utterance.text)
                .trim()
                .to_owned();
        }
        utterances.push(utterance);
        previous_source = source;
    }
    utterances
}

pub(crate) fn list_attempts(records: &[Record]) -> Vec<Attempt> {
    // In reverse, because a cancelled attempt belongs to the turn of the next commit.
    let mut turn = None;
    let build_attempt = |record: &Record| {
        let (epoch, timing, transcript, outcome, reply) = match record.kind.as_ref()? {
            Kind::StepCommitted(step) => {
                turn = Some(step.turn);
                (
                    step.epoch,
                    step.timing,
                    step.input.transcript.clone(),
                    "committed".to_owned(),
                    Some(step.reply.clone()),
                )
            }
            Kind::EpochRaised(raised) => {
                let epoch = Epoch::new(raised.epoch.term, raised.epoch.attempt.saturating_sub(1));
                (
                    epoch,
                    raised.timing,
                    raised.cancelled_transcript.clone()?,
                    format_enum_name(raised.cause().as_str_name()),
                    None,
                )
            }
            _ => return None,
        };
        Some(Attempt {
            epoch,
            turn,
            transcript,
            outcome,
            reply,
            start_ms: to_milliseconds(
                timing.map_or(record.frame_count, |timing| timing.started_frame),
            ),
            end_ms: to_milliseconds(record.frame_count),
            stages: timing
                .map(|timing| list_stage_spans(timing, record.frame_count))
                .unwrap_or_default(),
        })
    };
    let mut attempts: Vec<_> = records.iter().rev().filter_map(build_attempt).collect();
    attempts.reverse();
    attempts
}

fn list_stage_spans(timing: AttemptTiming, end_frame: u32) -> Vec<StageSpan> {
    let build_span = |(stage, start, end): (_, Option<u32>, Option<u32>)| {
        Some(StageSpan {
            stage,
            start_ms: to_milliseconds(start?),
            end_ms: to_milliseconds(end.unwrap_or(end_frame)),
        })
    };
    [
        (
            "reasoning",
            Some(timing.started_frame),
            timing.reply_finished_frame,
        ),
        ("tts", timing.tts_started_frame, timing.first_audio_frame),
    ]
    .into_iter()
    .filter_map(build_span)
    .collect()
}

pub(super) fn list_events(records: &[Record]) -> Vec<CallEvent> {
    let build_event = |record: &Record| {
        let mut frame_index = record.frame_count;
        let (kind, description) = match record.kind.as_ref()? {
            Kind::TermStarted(started) if started.term > 1 => (
                "takeover",
                format!(
                    "{} took over the call in term {}",
                    started.controller, started.term
                ),
            ),
            Kind::LegStarted(started) if started.is_continuous() => (
                "new_leg",
                format!("leg {} continued without a gap", started.leg),
            ),
            Kind::LateTranscript(late) if !late.words.is_empty() => {
                frame_index = late.position;
                let words: Vec<_> = late.words.iter().map(|word| &*word.text).collect();
                (
                    "late_speech",
                    format!(
                        "\"{}\" arrived late; it is at the end of the recording",
                        words.join(" ")
                    ),
                )
            }
            Kind::LegStarted(started) => (
                "new_leg",
                format!(
                    "leg {} started after a gap of {} ms",
                    started.leg, started.gap_ms
                ),
            ),
            Kind::GapDetected(gap) => {
                frame_index = gap.first_frame;
                (
                    "gap",
                    format!(
                        "{} ms of audio lost on the line",
                        to_milliseconds(gap.end_frame.saturating_sub(gap.first_frame))
                    ),
                )
            }
            Kind::TransferFailed(_) => (
                "transfer_failed",
                "the carrier refused a transfer".to_owned(),
            ),
            Kind::CallClosed(closed) => (
                "closed",
                format_enum_name(closed.reason().as_str_name()).replace('_', " "),
            ),
            _ => return None,
        };
        Some(CallEvent {
            at_ms: to_milliseconds(frame_index),
            kind,
            description,
        })
    };
    records.iter().filter_map(build_event).collect()
}
