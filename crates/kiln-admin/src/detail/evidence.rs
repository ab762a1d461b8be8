//! What the log shows about the caller's consent to one action.

use kiln_consent::{Defect, Grammar, PhraseClass, Script, Verdict};
use kiln_protocol::dialogue::ActionId;
use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{
    ConsentMark, ConsentStepKind, MissingCause, Record, SegmentStarted, StepCommitted,
};
use serde::Serialize;

use super::{join_words, split_words, to_milliseconds};

/// What the caller heard and said, and what that allows.
#[derive(Clone, Debug, Serialize)]
pub struct Evidence {
    /// The decision that the call itself would reach on this log.
    pub verdict: EvidenceVerdict,
    /// The reason for [`EvidenceVerdict::Unclear`].
    pub defect: Option<Defect>,
    /// The agent asked in its own words, so nothing shows that the answer was to the right question.
    pub is_agent_judged: bool,
    /// What the answer followed.
    pub offers: Vec<Offer>,
    /// The caller's answer to the last request.
    pub approval: String,
    /// The caller's later turns, up to the release or else the end of the call.
    pub speech_in_hold: Vec<String>,
    /// Everything played, said and missing from the first request to the end of the call.
    pub transcript: Vec<EvidenceLine>,
}

/// See [`kiln_consent::Verdict`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum EvidenceVerdict {
    Unanswered,
    Refused,
    Other,
    Unclear,
    Holding,
    Ended,
    Approved,
}

/// A reply, split at the point where the caller began to answer.
#[derive(Clone, Debug, Serialize)]
pub struct Offer {
    /// The words that had been played in full.
    pub played_text: String,
    /// The remaining words.
    pub unplayed_text: String,
    /// The line had a gap, so the caller may have missed any of `played_text`.
    pub has_gap: bool,
}

/// One item of [`Evidence::transcript`].
#[derive(Clone, Debug, Serialize)]
pub struct EvidenceLine {
    /// `agent`, `caller`, `keypad`, `late` (words that arrived after their gap), `noise`,
    /// `untranscribed` or `missing`.
    pub kind: &'static str,
    /// The position in the recording.
    pub start_ms: u64,
    /// The words, or the length of a sound or a gap.
    pub text: String,
    /// The rest of an agent's sentence that was interrupted.
    pub unplayed_text: String,
}

/// Builds the evidence of action `id`, which `step` at `step_index` of `records` planned. Returns
/// `None` if the action needs no consent or the call was erased.
pub(super) fn build_evidence(
    id: ActionId,
    step: &StepCommitted,
    step_index: usize,
    records: &[Record],
) -> Option<Evidence> {
    let (earlier, later) = records.split_at(step_index);
    let action = step.plan.actions.get(id.index as usize);
    let mut evidence = match action {
        None => {
            kiln_consent::Evidence::for_request(id, &Script::new(step.plan.consent.as_ref()?).ok()?)
        }
        Some(action) if action.needs_hold => {
            let end_frames = iter_kinds(earlier).filter_map(|kind| match kind {
                Kind::UtteranceFinalized(utterance) if !utterance.words.is_empty() => {
                    Some(utterance.end_frame)
                }
                _ => None,
            });
            kiln_consent::Evidence::for_hold(id, step, end_frames.max().unwrap_or(0))
        }
        Some(_) => return None,
    };
    let is_release =
        |kind: &Kind| matches!(kind, Kind::ActionReleased(released) if released.id == id);
    let judged = later
        .split_inclusive(|record| record.kind.as_ref().is_some_and(is_release))
        .next()?;
    judged
        .iter()
        .for_each(|record| evidence.apply_record(record));
    let (verdict, defect) = match kiln_consent::decide(&evidence, 0, 0) {
        Verdict::Unanswered => (EvidenceVerdict::Unanswered, None),
        Verdict::Refused if are_refusals_later_answers(id, judged, &evidence) => {
            (EvidenceVerdict::Other, None)
        }
        Verdict::Refused => (EvidenceVerdict::Refused, None),
        Verdict::Other => (EvidenceVerdict::Other, None),
        Verdict::Unclear(defect) => (EvidenceVerdict::Unclear, Some(defect)),
        Verdict::Holding { .. } => (EvidenceVerdict::Holding, None),
        Verdict::Ended => (EvidenceVerdict::Ended, None),
        Verdict::Approved => (EvidenceVerdict::Approved, None),
    };
    let (offers, first_index) = match action {
        None => (
            Vec::from_iter(find_last_request(id, judged, &evidence)),
            step_index,
        ),
        Some(_) => {
            let is_previous_turn = |record: &Record| matches!(&record.kind, Some(Kind::StepCommitted(other) | Kind::StepStarted(other)) if other.turn + 1 >= step.turn);
            (
                list_heard_replies(step),
                earlier.iter().position(is_previous_turn).unwrap_or(0),
            )
        }
    };
    let mut turns = evidence.get_turns().iter().map(|turn| {
        let unknown_word = if turn.has_unknown_word {
            kiln_protocol::UNKNOWN_WORD
        } else {
            ""
        };
        let keys = turn.keys.chars().map(|key| format!("[key {key}] "));
        format!("{}{} {unknown_word}", keys.collect::<String>(), turn.text)
            .trim()
            .to_owned()
    });
    Some(Evidence {
        verdict,
        defect,
        is_agent_judged: action.is_some(),
        offers,
        approval: turns.next().unwrap_or_default(),
        speech_in_hold: turns.collect(),
        transcript: list_lines(&records[first_index..]),
    })
}

/// Returns whether each refusal in `evidence` is a mere "no" to a question that the agent asked after the hold, such as
/// "Is there anything else?". An earlier release also let the agent ask
/// about the action there, and pause its release.
fn are_refusals_later_answers(
    id: ActionId,
    records: &[Record],
    evidence: &kiln_consent::Evidence,
) -> bool {
    let mut agent_steps = (records.iter())
        .skip_while(
            |record| !matches!(&record.kind, Some(Kind::HoldCompleted(hold)) if hold.id == id),
        )
        .filter_map(|record| match &record.kind {
            Some(Kind::StepCommitted(step)) if step.consent.is_none() => {
                Some((record.frame_count, step))
            }
            _ => None,
        });
    let Some((question_frame, _)) = agent_steps.clone().next() else {
        return false;
    };
    let grammar = Grammar::get_english();
    !agent_steps.any(|(_, step)| step.plan.pauses_release())
        && (evidence
            .get_turns()
            .iter()
            .filter(|turn| turn.class == PhraseClass::Refusal))
        .all(|turn| {
            let (first_word, rest) = turn.text.split_once(' ').unwrap_or((&turn.text, ""));
            turn.frames.start > question_frame
                && first_word == "no"
                && grammar.classify(rest, "") != PhraseClass::Refusal
        })
}

fn iter_kinds(records: &[Record]) -> impl Iterator<Item = &Kind> {
    records.iter().filter_map(|record| record.kind.as_ref())
}

fn list_heard_replies(step: &StepCommitted) -> Vec<Offer> {
    let offers = step.input.heard.iter().map(|reply| {
        let has_gap = reply.has_gap();
        let word_count = if has_gap {
            reply.heard_word_count
        } else {
            reply.word_count_before_turn
        };
        let (played_text, unplayed_text) = split_words(&reply.text, word_count as usize);
        Offer {
            played_text,
            unplayed_text,
            has_gap,
        }
    });
    offers.collect()
}

fn find_last_request(
    id: ActionId,
    records: &[Record],
    evidence: &kiln_consent::Evidence,
) -> Option<Offer> {
    let answer_frame = evidence
        .get_turns()
        .first()
        .map_or(u32::MAX, |turn| turn.frames.start);
    let (mut request, mut mark, mut has_gap) = (None, None, false);
    for record in records {
        match &record.kind {
            Some(Kind::StepCommitted(StepCommitted {
                reply,
                consent: Some(step),
                ..
            })) if step.id == id && step.kind() == ConsentStepKind::Request => {
                (request, mark, has_gap) = (Some((reply, step)), None, false)
            }
            _ if record.frame_count > answer_frame => {}
            Some(Kind::ConsentPlayed(played)) if played.id == id => mark = Some(played.mark()),
            Some(Kind::GapDetected(_) | Kind::LegStarted(_)) => has_gap = true,
            _ => {}
        }
    }
    let (text, step) = request?;
    let word_count = text.split_whitespace().count();
    let (played_text, unplayed_text) = split_words(
        text,
        match mark {
            None => 0,
            Some(ConsentMark::Terms) => {
                word_count.saturating_sub(step.question_word_count as usize)
            }
            Some(_) => word_count,
        },
    );
    Some(Offer {
        played_text,
        unplayed_text,
        has_gap,
    })
}

fn list_lines(records: &[Record]) -> Vec<EvidenceLine> {
    let mut lines: Vec<EvidenceLine> = Vec::new();
    let format_length = |start: u32, end: u32| match end.saturating_sub(start) {
        0 => "unknown length".to_owned(),
        frame_count => format!("{} ms", to_milliseconds(frame_count)),
    };
    for record in records {
        let mut unplayed_text = String::new();
        let (kind, first_frame, text) = match &record.kind {
            Some(Kind::SegmentStarted(segment)) => {
                let played_text;
                (played_text, unplayed_text) =
                    split_words(&segment.text, count_played_words(segment, records));
                (
                    "agent",
                    record.frame_count + segment.queued_frame_count(),
                    played_text,
                )
            }
            Some(Kind::UtteranceFinalized(sound)) if sound.words.is_empty() => (
                if sound.may_be_speech() {
                    "untranscribed"
                } else {
                    "noise"
                },
                sound.first_frame,
                format_length(
                    sound.first_frame,
                    sound.sound_end_frame.unwrap_or(sound.end_frame),
                ),
            ),
            Some(Kind::UtteranceFinalized(sound)) => (
                if sound.is_keypad { "keypad" } else { "caller" },
                sound.first_frame,
                join_words(&sound.words),
            ),
            Some(Kind::LateTranscript(late)) if !late.words.is_empty() => {
                ("late", late.position, join_words(&late.words))
            }
            Some(Kind::AudioMissing(missing)) => (
                if missing.cause() == MissingCause::Untranscribed {
                    "untranscribed"
                } else {
                    "missing"
                },
                missing.first_frame,
                format_length(missing.first_frame, missing.end_frame),
            ),
            Some(Kind::GapDetected(gap)) => (
                "missing",
                gap.first_frame,
                format_length(gap.first_frame, gap.end_frame),
            ),
            Some(Kind::LegStarted(_)) => ("missing", record.frame_count, format_length(0, 0)),
            _ => continue,
        };
        lines.push(EvidenceLine {
            kind,
            start_ms: to_milliseconds(first_frame),
            text,
            unplayed_text,
        });
    }
    lines.sort_by_key(|line| line.start_ms);
    lines.dedup_by(|line, previous| {
        let continues_reply =
            (line.kind, previous.kind) == ("agent", "agent") && previous.unplayed_text.is_empty();
        if continues_reply {
            previous.text = format!("{} {}", previous.text, line.text);
            previous.unplayed_text = std::mem::take(&mut line.unplayed_text);
        }
        continues_reply
            || (line.kind, line.start_ms, &line.text)
                == (previous.kind, previous.start_ms, &previous.text)
    });
    lines
}

/// A segment plays in full unless its epoch is cancelled first.
fn count_played_words(segment: &SegmentStarted, records: &[Record]) -> usize {
    let final_position = iter_kinds(records).find_map(|kind| match kind {
        Kind::EpochRaised(raised) if raised.epoch > segment.epoch => raised.played,
        _ => None,
    });
    let mut frame_count = match final_position {
        None => return usize::MAX,
        Some(played) if played.epoch == segment.epoch => {
            played.frame_count.saturating_sub(segment.first_frame_index)
        }
        Some(_) => return 0,
    };
    let played_words = segment
        .word_frame_counts
        .iter()
        .map_while(|&word_frame_count| {
            frame_count = frame_count.checked_sub(word_frame_count)?;
            Some(())
        });
    played_words.count()
}
