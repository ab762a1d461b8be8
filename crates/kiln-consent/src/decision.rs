//! The one decision on consent.

use std::ops::Range;

use kiln_protocol::dialogue::ActionId;
use kiln_protocol::record::MissingCause;
use serde::Serialize;

use crate::evidence::Request;
use crate::grammar::split_words;
use crate::{Evidence, PhraseClass, Script, Turn, to_frame_count};

const SECOND_FRAMES: u32 = to_frame_count(1_000);
/// An earlier answer cannot be a reaction to the last word of the terms.
const MIN_REACTION_FRAMES: u32 = to_frame_count(500);
/// A gateway fills a stall with silence, so the log may run this far ahead of the caller.
const MAX_TIMING_ERROR_FRAMES: u32 = to_frame_count(200);
/// The frames that the line may lose in any second around a spoken approval. One more could hide
/// most of an 80 ms word.
pub const MAX_LOST_FRAMES: u32 = to_frame_count(60) - 1;
/// The same before an approval by key.
const MAX_LOST_FRAMES_WITH_KEY: u32 = to_frame_count(400) - 1;
/// In the terms and after an approval by key, [`MAX_LOST_FRAMES`] applies to each window of this length. No word is
/// hidden, but scattered losses do not add up.
const WORD_WINDOW_FRAMES: u32 = to_frame_count(200);

/// What the evidence allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The caller has not answered the last question.
    Unanswered,
    /// The caller refused, in the answer or later.
    Refused,
    /// The caller said something else, which the agent must answer.
    Other,
    /// The caller may have approved, but the evidence has a defect. The request must be repeated.
    Unclear(Defect),
    /// The caller approved, and can still withdraw.
    Holding {
        /// The caller frame at which the hold ends, once the announcement has reached the caller.
        end_frame: Option<u32>,
    },
    /// The caller approved, and the only defect is that the call ended in the hold.
    Ended,
    /// The action may be released.
    Approved,
}

/// Why words that sound like an approval are no evidence of consent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Defect {
    /// The answer began less than 500 ms after the complete terms.
    EarlyAnswer,
    /// Something else played between the request and the answer.
    OtherAudio,
    /// The answer repeats words that had just been played.
    Echo,
    /// Speech has no transcript.
    UntranscribedSpeech,
    /// Enough of the caller's audio is missing to hide a word.
    MissingAudio,
    /// The carrier lost enough of the agent's audio to hide a word of the terms, or the call ended
    /// before the carrier's report on them.
    UnheardTerms,
    /// The answer's level or pitch differs clearly from that of the caller's earlier speech, or it has no vowel.
    OtherVoice,
    /// Nothing shows that the terms arrived, and the answer does not repeat their amount.
    MissingAmount,
    /// The answer is the key, which the request did not invite.
    UninvitedKey,
}

/// Decides whether `evidence` shows consent.
///
/// The hold lasts at least `hold_frame_count` after the last turn. `evidence` must have every sound
/// and every loss below `confirmed_end_frame`. Only frames end a hold, never a clock, so a stall
/// cannot hide a withdrawal. A reader of a log passes 0 and relies on its `HoldCompleted` record.
pub fn decide(evidence: &Evidence, hold_frame_count: u32, confirmed_end_frame: u32) -> Verdict {
    let turns = &evidence.turns;
    let has_class = |class| turns.iter().any(|turn| turn.class == class);
    if evidence.is_released {
        return Verdict::Approved;
    } else if has_class(PhraseClass::Refusal) {
        return Verdict::Refused;
    } else if has_class(PhraseClass::Other) {
        return Verdict::Other;
    } else if evidence.is_hold_complete {
        return decide_after_hold(evidence);
    }
    let Some(answer) = turns.first() else {
        return Verdict::Unanswered;
    };
    if turns.iter().any(|turn| turn.has_unknown_word) {
        return Verdict::Unclear(Defect::UntranscribedSpeech);
    } else if answer.class != PhraseClass::Approval {
        return Verdict::Other;
    }
    let request = evidence.request.as_ref();
    if let Some(defect) = request
        .and_then(|request| find_timing_defect(request, answer))
        .or(evidence.is_answer_echo.then_some(Defect::Echo))
        .or(is_from_other_voice(answer).then_some(Defect::OtherVoice))
        .or_else(|| find_audio_defect(evidence, answer))
        .or(request
            .is_some_and(|request| lacks_amount(request, answer))
            .then_some(Defect::MissingAmount))
    {
        return Verdict::Unclear(defect);
    } else if evidence.is_line_closed && evidence.key_request_turn_count.is_none() {
        return Verdict::Ended;
    }

    // A later turn may be the rest of the answer, as in "yes ... please".
    let min_end_frame =
        turns.last().unwrap_or(answer).frames.end + hold_frame_count + MAX_TIMING_ERROR_FRAMES;
    let end_frame = match evidence.key_request_turn_count {
        Some(turn_count) => {
            let mut later_turns = turns[turn_count..].iter();
            match later_turns.rfind(|turn| turn.class == PhraseClass::Approval) {
                Some(confirmation) if is_from_other_voice(confirmation) => {
                    return Verdict::Unclear(Defect::OtherVoice);
                }
                Some(_) if evidence.is_line_closed => return Verdict::Ended,
                Some(confirmation) => Some(confirmation.frames.start),
                None if turn_count == turns.len() => return Verdict::Unanswered,
                None => return Verdict::Unclear(Defect::MissingAudio),
            }
        }
        None => (evidence.arrival_frame)
            .map(|frame| min_end_frame.max(frame + SECOND_FRAMES + MAX_TIMING_ERROR_FRAMES)),
    };
    if !evidence.is_turn_open && end_frame.is_some_and(|frame| frame < confirmed_end_frame) {
        Verdict::Approved
    } else {
        Verdict::Holding { end_frame }
    }
}

/// Until the release is stored or the call has ended, words still withdraw. A loss voids only an approval that an operator judges.
fn decide_after_hold(evidence: &Evidence) -> Verdict {
    let is_defect = |cause: &MissingCause| {
        !evidence.is_deferral()
            || matches!(cause, MissingCause::Platform | MissingCause::Untranscribed)
    };
    if evidence.turns.iter().any(|turn| turn.has_unknown_word) {
        Verdict::Other
    } else if !evidence.is_line_closed {
        Verdict::Approved
    } else if evidence.has_failed_source
        || evidence.may_lack_announcement
        || evidence.missing.iter().any(|(cause, _)| is_defect(cause))
    {
        Verdict::Unclear(Defect::MissingAudio)
    } else {
        Verdict::Ended
    }
}

/// Decides a conversation in text, where every sentence is heard in full and nothing is lost.
/// `turns` are the answer and then the turns in the hold.
pub fn decide_text(script: &Script, turns: &[&str]) -> Verdict {
    let mut evidence = Evidence::for_request(ActionId::default(), script);
    evidence.request = Some(Request {
        terms_end_frame: Some(0),
        end_frame: Some(0),
        ..Default::default()
    });
    evidence.arrival_frame = Some(0);
    for text in turns {
        evidence.add_words(text.split_whitespace(), false, SECOND_FRAMES..SECOND_FRAMES);
        evidence.is_turn_open = false;
    }
    decide(&evidence, 0, u32::MAX)
}

fn lacks_amount(request: &Request, answer: &Turn) -> bool {
    request.asks_amount && !answer.has_amount
}

fn is_from_other_voice(turn: &Turn) -> bool {
    turn.has_other_voice && turn.keys.is_empty()
}

pub(crate) fn find_timing_defect(request: &Request, answer: &Turn) -> Option<Defect> {
    let first_frame = answer.frames.start;
    let words = split_words(&answer.text);
    let is_echo_of = |played_words: &[String], end_frame: Option<u32>| {
        answer.keys.is_empty()
            && end_frame.is_none_or(|frame| first_frame < frame + SECOND_FRAMES)
            && (played_words.windows(words.len().max(1))).any(|run| run == words)
    };
    // Words may be the rest of a lost objection, or acknowledge that it seems to have worked.
    let may_continue_lost_words =
        request.earlier_terms_end_frame.is_some() && answer.keys.is_empty();
    if may_continue_lost_words
        || (request.terms_end_frame).is_none_or(|frame| first_frame < frame + MIN_REACTION_FRAMES)
    {
        Some(Defect::EarlyAnswer)
    } else if !(answer.keys.is_empty() || request.invites_key || request.asks_amount) {
        Some(Defect::UninvitedKey)
    } else if request
        .other_audio_frame
        .is_some_and(|frame| frame <= first_frame)
    {
        Some(Defect::OtherAudio)
    } else if is_echo_of(&request.question_words, request.end_frame)
        || is_echo_of(&request.last_words, request.terms_end_frame)
    {
        Some(Defect::Echo)
    } else {
        None
    }
}

fn find_audio_defect(evidence: &Evidence, answer: &Turn) -> Option<Defect> {
    let lead_frame = answer.frames.start.saturating_sub(SECOND_FRAMES);
    let request = evidence.request.as_ref();
    let first_frame = (request.and_then(|request| request.terms_end_frame))
        .map_or(lead_frame, |frame| frame.min(lead_frame));
    let request_frame = request.map_or(first_frame, |request| request.start_frame);
    let terms_frame = request.map_or(first_frame, |request| {
        request.terms_start_frame.min(first_frame)
    });
    let iter_missing = |cause: MissingCause, first_frame: u32| {
        (evidence.missing.iter())
            .filter(move |missing| missing.0 == cause && missing.1.end >= first_frame)
            .map(move |(_, frames)| frames.start.max(first_frame)..frames.end)
    };
    let iter_lost = |first_frame| {
        iter_missing(MissingCause::Line, first_frame)
            .chain(iter_missing(MissingCause::Unconfirmed, first_frame))
    };
    if iter_missing(MissingCause::Untranscribed, first_frame)
        .next()
        .is_some()
    {
        return Some(Defect::UntranscribedSpeech);
    }
    let playout_frame = terms_frame.min(evidence.question_start_frame.unwrap_or(u32::MAX));
    if evidence.may_lack_announcement
        || iter_missing(MissingCause::Playout, playout_frame)
            .next()
            .is_some()
    {
        return Some(Defect::UnheardTerms);
    }
    // A line that loses much of the caller's audio has probably lost some of the terms too.
    let long_loss_frame = match request.is_none_or(Request::relies_on_line) {
        true => terms_frame,
        false => first_frame,
    };
    // A caller who goes on to complete the amount has not withdrawn between its keys.
    let approval_frame = match answer.has_amount && answer.text.is_empty() {
        true => answer.last_key_frame,
        false => answer.frames.start,
    };
    let is_audio_missing = iter_missing(MissingCause::Platform, request_frame)
        .next()
        .is_some()
        || (evidence.has_failed_source && evidence.is_line_closed)
        || exceeds_loss_limit(iter_lost(long_loss_frame), MAX_LOST_FRAMES_WITH_KEY)
        || request
            .is_some_and(|request| may_hide_terms(request, iter_lost(request.terms_start_frame)))
        || (answer.keys.is_empty() && exceeds_loss_limit(iter_lost(first_frame), MAX_LOST_FRAMES))
        || exceeds_window_limit(
            iter_lost(approval_frame),
            MAX_LOST_FRAMES,
            WORD_WINDOW_FRAMES,
        );
    is_audio_missing.then_some(Defect::MissingAudio)
}

/// Returns whether the question is playing although a loss has already voided any approval.
pub fn is_question_void(evidence: &Evidence) -> bool {
    evidence.request.as_ref().is_some_and(|request| {
        let first_frame = request.terms_start_frame;
        let losses = (evidence.missing.iter())
            .filter(|(cause, frames)| *cause == MissingCause::Line && frames.end >= first_frame)
            .map(|(_, frames)| frames.start.max(first_frame)..frames.end);
        let has_playout_loss = (evidence.missing.iter())
            .any(|(cause, frames)| *cause == MissingCause::Playout && frames.end >= first_frame);
        request.terms_end_frame.is_some()
            && request.end_frame.is_none()
            && evidence.turns.is_empty()
            && (has_playout_loss
                || (request.relies_on_line()
                    && exceeds_loss_limit(losses.clone(), MAX_LOST_FRAMES_WITH_KEY))
                || may_hide_terms(request, losses))
    })
}

/// Returns whether `losses`, which follow the start of the terms, would hide a word of them if the
/// line lost the same in the other direction. The directions are not exactly aligned, so a loss
/// that starts near the end of the terms counts whole.
fn may_hide_terms(request: &Request, losses: impl Iterator<Item = Range<u32>> + Clone) -> bool {
    let end_frame = request.terms_end_frame.unwrap_or(u32::MAX);
    let losses = losses
        .filter(move |frames| frames.start.saturating_sub(MAX_TIMING_ERROR_FRAMES) < end_frame);
    request.relies_on_line() && exceeds_window_limit(losses, MAX_LOST_FRAMES, WORD_WINDOW_FRAMES)
}

/// Returns whether the next request needs only the key: the caller has approved terms that played
/// without a defect, and only a later loss on the line may hide an objection, the key or the announcement.
pub fn can_omit_terms(evidence: &Evidence) -> bool {
    let Some(request) = &evidence.request else {
        return false;
    };
    let Some(terms_end_frame) = request.terms_end_frame else {
        return false;
    };
    let losses = (evidence.missing.iter())
        .filter(|(cause, frames)| {
            *cause == MissingCause::Line && frames.end >= request.terms_start_frame
        })
        .map(|(_, frames)| frames.start.max(request.terms_start_frame)..frames.end);
    let early_losses =
        (losses.clone()).filter(|frames| frames.start < terms_end_frame + SECOND_FRAMES);
    let has_approved_terms = request.earlier_terms_end_frame.is_some()
        || (evidence.turns.first()).is_some_and(|answer| {
            answer.class == PhraseClass::Approval
                && !evidence.is_answer_echo
                && !is_from_other_voice(answer)
                && !lacks_amount(request, answer)
                && find_timing_defect(request, answer).is_none()
                && !may_hide_terms(request, early_losses.clone())
                && !(request.relies_on_line()
                    && exceeds_loss_limit(early_losses, MAX_LOST_FRAMES_WITH_KEY))
        });
    let has_ignored_key = request.invites_key
        && (evidence.turns.first()).is_some_and(|answer| answer.keys.is_empty());
    // The call logs the losses that precede its first request only after it.
    let first_frame = (request.earlier_terms_end_frame).map_or(request.start_frame, |_| 0);
    has_approved_terms
        && !request.is_deferral
        && !has_ignored_key
        && (evidence.may_lack_announcement || exceeds_loss_limit(losses, MAX_LOST_FRAMES))
        && !(evidence.missing.iter()).any(|(cause, frames)| {
            matches!(cause, MissingCause::Platform | MissingCause::Playout)
                && frames.end >= first_frame
        })
}

/// Returns whether `losses`, which may overlap, cover over `max_frame_count` frames of any second.
pub fn exceeds_loss_limit(
    losses: impl Iterator<Item = Range<u32>> + Clone,
    max_frame_count: u32,
) -> bool {
    exceeds_window_limit(losses, max_frame_count, SECOND_FRAMES)
}

fn exceeds_window_limit(
    losses: impl Iterator<Item = Range<u32>> + Clone,
    max_frame_count: u32,
    window_frame_count: u32,
) -> bool {
    losses.clone().any(|first| {
        let to_mask =
            |frame: u32| (1u64 << frame.saturating_sub(first.start).min(window_frame_count)) - 1;
        let mask = (losses.clone()).fold(0, |mask, loss| {
            mask | to_mask(loss.end) & !to_mask(loss.start)
        });
        mask.count_ones() > max_frame_count
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_loss_in_the_terms_voids_an_answer_that_precedes_the_repetition() {
        for (lost_frames, expected) in [
            (80..100, Verdict::Holding { end_frame: None }),
            (100..120, Verdict::Unclear(Defect::MissingAudio)),
        ] {
            let mut evidence = Evidence::for_hold(ActionId::default(), &Default::default(), 300);
            evidence.request = Some(Request {
                terms_start_frame: 100,
                terms_end_frame: Some(200),
                ..Default::default()
            });
            evidence.missing.push((MissingCause::Line, lost_frames));
            assert_eq!(decide(&evidence, 0, 0), expected);
        }
    }

    #[test]
    #[should_panic(expected = "the deferred approval needs an operator")]
    fn known_issue_deferral_survives_the_end_of_a_gateway_that_failed_before_the_request() {
        use kiln_protocol::record::{HoldCompleted, LineClosed, Record, SourceEnded, record::Kind};

        let [expected, actual] = [true, false].map(|is_complete| {
            let id = ActionId::default();
            let mut evidence = Evidence::for_hold(id, &Default::default(), 300);
            evidence.request = Some(Request {
                is_deferral: true,
                ..Default::default()
            });
            // The call left source 0 before the request, so no `OwnerChanged` precedes its end.
            for kind in [
                Kind::SourceEnded(SourceEnded {
                    source: 0,
                    is_complete,
                }),
                Kind::HoldCompleted(HoldCompleted { id }),
                Kind::LineClosed(LineClosed::default()),
            ] {
                evidence.apply_record(&Record {
                    kind: Some(kind),
                    ..Default::default()
                });
            }
            decide(&evidence, 0, 0)
        });
        assert_eq!(expected, Verdict::Ended);
        assert_eq!(actual, expected, "the deferred approval needs an operator");
    }
}
