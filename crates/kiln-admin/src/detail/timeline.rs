//! A call's attempts and events.

use kiln_protocol::Epoch;
use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{AttemptTiming, Record, TransferFailureCause};
use serde::Serialize;

use super::{format_enum_name, to_milliseconds};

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
    /// What changed, if a revision cancelled it. Release 0.1.0 did not log it.
    pub revision_cause: Option<String>,
    /// The committed reply.
    pub reply: Option<String>,
    /// When it started.
    pub start_ms: u64,
    /// When it was committed or cancelled.
    pub end_ms: u64,
    /// Its work in each stage before `end_ms`.
    pub stages: Vec<StageSpan>,
}

/// Work in one stage.
#[derive(Clone, Debug, Serialize)]
pub struct StageSpan {
    /// `reasoning` or `tts`. A reply also has `asr`, `turn_detector`, `wait`, `noise`, `log` and `delivery`.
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
    /// `takeover`, `new_leg`, `gap`, `late_speech`, `platform_failed`, `transfer`, `transfer_failed` or `closed`.
    pub kind: &'static str,
    /// A description for display.
    pub description: String,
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
            revision_cause: match &record.kind {
                Some(Kind::EpochRaised(raised)) if raised.revision_cause.is_some() => {
                    Some(format_enum_name(raised.revision_cause().as_str_name()))
                }
                _ => None,
            },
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

fn describe_failure(cause: TransferFailureCause) -> &'static str {
    match cause {
        TransferFailureCause::Busy => "the desk or the carrier refused the transfer",
        TransferFailureCause::NoAnswer => "the desk did not answer",
    }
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
            Kind::PlatformFailed(failure) => (
                "platform_failed",
                format!("Kiln could not continue: {}", failure.cause),
            ),
            Kind::TransferStarted(started) => {
                let prefix = started
                    .previous_failure
                    .map(|_| format!("{}; ", describe_failure(started.previous_failure())));
                (
                    "transfer",
                    format!(
                        "{}transferring to the desk `{}`",
                        prefix.unwrap_or_default(),
                        started.desk
                    ),
                )
            }
            Kind::TransferAnswered(attempt) => (
                "transfer",
                format!("the desk of attempt {attempt} answered after its timeout"),
            ),
            Kind::TransferFailed(failed) => (
                "transfer_failed",
                describe_failure(failed.cause()).to_owned(),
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
