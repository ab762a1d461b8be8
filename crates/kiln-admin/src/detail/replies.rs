//! The latency of each reply, and where the time went.

use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{Record, StepCommitted, WaitReason};
use serde::Serialize;

use super::{Playback, StageSpan, format_enum_name, to_milliseconds};

/// The time from the end of a caller's turn to the first audio of its reply.
#[derive(Clone, Debug, Serialize)]
pub struct Reply {
    /// The turn.
    pub turn: u32,
    /// The end of the caller's last word.
    pub start_ms: u64,
    /// The time until playout began. A filler does not count.
    pub latency_ms: u64,
    /// The time until the reply to a tool's result began, if the turn had one.
    pub answer_ms: Option<u64>,
    /// The longest of `stages`.
    pub cause: &'static str,
    /// What ran in that time. The stages overlap.
    pub stages: Vec<StageSpan>,
    /// The evidence that decided the turn policy's wait. Release 0.1.0 did not log it.
    pub wait_reason: Option<String>,
    /// The policy's probability that the turn had ended.
    pub confidence: Option<f32>,
}

pub(super) fn list_replies(records: &[Record], playback: &Playback) -> Vec<Reply> {
    let build_from_record = |(index, record): (usize, &Record)| match record.kind.as_ref()? {
        Kind::StepStarted(step) | Kind::StepCommitted(step) if step.step == 0 => {
            build_reply(step, index, records, playback)
        }
        _ => None,
    };
    let mut replies: Vec<_> = records
        .iter()
        .enumerate()
        .filter_map(build_from_record)
        .collect();
    // A streamed step has two records.
    replies.dedup_by_key(|reply| reply.turn);
    replies
}

/// Returns `None` if the caller heard nothing of `step`, which is at `index` of `records`.
fn build_reply(
    step: &StepCommitted,
    index: usize,
    records: &[Record],
    playback: &Playback,
) -> Option<Reply> {
    let (commit_frame, timing, wait) = (records[index].frame_count, step.timing?, step.wait);
    let find_segment = |is_result: bool| {
        records[index..]
            .iter()
            .find_map(|record| match record.kind.as_ref()? {
                Kind::SegmentStarted(segment)
                    if segment.turn == Some(step.turn) && (segment.step > Some(0)) == is_result =>
                {
                    Some((
                        segment,
                        record.frame_count,
                        *playback.get_played_frames(segment).first()?,
                    ))
                }
                _ => None,
            })
    };
    let (segment, sent_frame, played_frame) = find_segment(false)?;
    let audio_frame = sent_frame.saturating_sub(segment.waited_frame_count());
    let sounds = records
        .iter()
        .filter_map(|record| match record.kind.as_ref()? {
            Kind::UtteranceFinalized(sound) => Some((sound, record.frame_count)),
            _ => None,
        });
    let (last_sound, final_frame) = sounds.clone().rfind(|(sound, final_frame)| {
        *final_frame <= commit_frame && !sound.words.is_empty() && !sound.is_backchannel
    })?;
    // After a gap, the wait starts at the end of the gap.
    let start_frame = match wait {
        Some(wait) if wait.reason() != WaitReason::Gap => wait.start_frame,
        _ => last_sound.words.last()?.end_frame,
    }
    .min(played_frame);
    let wait_end_frame =
        wait.map(|wait| wait.start_frame + wait.duration_ms.div_ceil(kiln_audio::FRAME_MS));
    let mut spans = vec![
        ("asr", start_frame, Some(final_frame)),
        (
            "turn_detector",
            last_sound.end_frame,
            wait.and_then(|wait| wait.score_frame),
        ),
        ("wait", start_frame, wait_end_frame),
        (
            "reasoning",
            timing.started_frame,
            timing.reply_finished_frame.or(Some(commit_frame)),
        ),
        (
            "tts",
            timing.tts_started_frame.unwrap_or(commit_frame),
            timing.first_audio_frame.or(Some(audio_frame)),
        ),
    ];
    let later_sounds = sounds.filter(|(sound, _)| {
        (last_sound.first_frame + 1..played_frame).contains(&sound.first_frame)
    });
    spans.extend(
        later_sounds.map(|(sound, final_frame)| ("noise", sound.first_frame, Some(final_frame))),
    );
    // With every stage finished, only the durability of the turn and its text holds the audio back.
    let ready_frame = (spans.iter().filter_map(|span| span.2)).fold(start_frame, u32::max);
    spans.push(("log", ready_frame, Some(sent_frame)));
    spans.push(("delivery", ready_frame.max(sent_frame), Some(played_frame)));
    let build_span = |(stage, start, end): (_, u32, Option<u32>)| {
        let [start_ms, end_ms] = [start, end?.max(start)]
            .map(|frame| to_milliseconds(frame.clamp(start_frame, played_frame)));
        Some(StageSpan {
            stage,
            start_ms,
            end_ms,
        })
    };
    let stages: Vec<_> = spans.into_iter().filter_map(build_span).collect();
    Some(Reply {
        turn: step.turn,
        start_ms: to_milliseconds(start_frame),
        latency_ms: to_milliseconds(played_frame - start_frame),
        answer_ms: find_segment(true)
            .map(|(.., frame)| to_milliseconds(frame.saturating_sub(start_frame))),
        cause: stages
            .iter()
            .max_by_key(|span| span.end_ms - span.start_ms)?
            .stage,
        stages,
        wait_reason: wait.map(|wait| format_enum_name(wait.reason().as_str_name())),
        confidence: wait.map(|wait| wait.confidence),
    })
}

#[cfg(test)]
mod tests {
    use kiln_protocol::Epoch;
    use kiln_protocol::frame::CallerFrame;
    use kiln_protocol::record::{AttemptTiming, SegmentStarted, UtteranceFinalized, Word};
    use zerocopy::FromZeros;

    use super::*;

    /// The caller ends at frame 10. The reply is sent at frame 200, and a tool's result at frame 400.
    fn build_slow_reply(waited_frame_count: u32) -> Reply {
        let epoch = Epoch::new(1, 0);
        let sound = UtteranceFinalized {
            words: vec![Word {
                end_frame: 10,
                ..Default::default()
            }],
            ..Default::default()
        };
        let timing = AttemptTiming {
            started_frame: 15,
            reply_finished_frame: Some(22),
            tts_started_frame: Some(22),
            ..Default::default()
        };
        let step = StepCommitted {
            timing: Some(timing),
            ..Default::default()
        };
        let build_segment = |step| {
            Kind::SegmentStarted(SegmentStarted {
                epoch,
                first_frame_index: step,
                word_frame_counts: vec![1],
                turn: Some(0),
                step: Some(step),
                waited_frame_count: Some(waited_frame_count),
                ..Default::default()
            })
        };
        let kinds = [
            (24, Kind::UtteranceFinalized(sound)),
            (25, Kind::StepCommitted(step)),
            (200, build_segment(0)),
            (400, build_segment(1)),
        ];
        let records = kinds.map(|(frame_count, kind)| Record {
            frame_count,
            kind: Some(kind),
            ..Default::default()
        });
        let frames = Vec::from_iter((0..500).map(|index| CallerFrame {
            played_epoch: epoch,
            played_frame_count: u32::from(index > 200) + u32::from(index > 400),
            ..CallerFrame::new_zeroed()
        }));
        list_replies(&records, &Playback::new(&frames)).remove(0)
    }

    #[test]
    fn audio_that_waited_is_attributed_to_the_log() {
        assert_eq!(
            [0, 170].map(|count| build_slow_reply(count).cause),
            ["tts", "log"]
        );
    }

    #[test]
    fn result_of_a_tool_has_its_own_latency() {
        let reply = build_slow_reply(0);
        assert_eq!((reply.latency_ms, reply.answer_ms), (3800, Some(7800)));
    }
}
