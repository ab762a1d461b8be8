//! Cuts replies into `tts` requests.
//!
//! Each request holds a slot until its first audio, which costs almost as much as a word. So a reply
//! is split only if its first words cannot wait for the rest. `journal/synthesis-load.md` has the figures.

use kiln_protocol::worker::TtsRequest;
use kiln_protocol::{FRAME_DURATION, Timestamp, hash_transcript};

use super::attempt::Attempt;
use super::speech::find_timing;
use super::turn::OpenTurn;
use super::{Call, Phase};
use crate::commit::StepId;
use crate::playout::Clip;
use crate::request::Urgency;
use crate::timing::{to_duration, to_frame_count};
use crate::{Context, FirstClause, SynthesisMode};

/// The next clause is requested when this little audio is left, which leaves time for a hedge.
const LOOKAHEAD_FRAMES: u32 = to_frame_count(1_200);
/// From this length, the audio that a barge-in discards costs more than a second request.
const MAX_CLAUSE_WORDS: u32 = 40;
/// An unfinished reply is split this long before it is due, which leaves time for a hedge.
const SPLIT_LEAD_MS: u32 = 330;
/// The longest that the first words of a result wait for the rest.
const MAX_RESULT_DELAY_MS: u32 = 100;
/// The same for any reply, with [`FirstClause::Whole`].
const MAX_WHOLE_REPLY_DELAY_MS: u32 = 300;

/// The text of a reply, which `reasoning` may still be extending.
struct ReplyText<'a> {
    id: StepId,
    text: &'a str,
    is_complete: bool,
    transcript_hash: u32,
    /// Without word times, the log can only show that a sentence was heard if a clause ends with it.
    splits_sentences: bool,
}

impl ReplyText<'_> {
    /// Cuts a clause of `min_words` to `max_words` words at `requested_word_count`, and advances
    /// that count. Only the end of the reply or a split sentence may be shorter, or up to two words longer.
    fn cut_clause(
        &self,
        requested_word_count: &mut u32,
        min_words: u32,
        max_words: u32,
    ) -> Option<Clip> {
        let mut words: Vec<&str> = self
            .text
            .split_whitespace()
            .skip(*requested_word_count as usize)
            .collect();
        let max_words = max_words.max(min_words) as usize;
        let ends_sentence = |word: &&str| word.ends_with(['.', '?', '!']);
        let sentence_length = (words.iter())
            .take((max_words + 2) * usize::from(self.splits_sentences))
            .position(ends_sentence)
            .map(|index| index + 1);
        let length = match sentence_length {
            Some(length) => length,
            None if self.is_complete && words.len() <= max_words + 2 => words.len(),
            None if words.len() < min_words as usize => 0,
            None => words.len().min(max_words),
        };
        if length == 0 {
            return None;
        }
        let ends_reply = self.is_complete && length == words.len();
        words.truncate(length);
        let request = TtsRequest {
            text: words.join(" "),
            step: self.id.step,
            first_word_index: *requested_word_count,
            ends_reply,
            transcript_hash: Some(self.transcript_hash),
            ..Default::default()
        };
        *requested_word_count += words.len() as u32;
        Some(Clip::from_request(self.id, request))
    }
}

impl Attempt {
    /// Returns when the words that have arrived stop waiting for the rest of the reply.
    pub(super) fn compute_split_time(&self, context: &Context) -> Timestamp {
        let delay_ms = match context.load.first_clause {
            FirstClause::Whole => MAX_WHOLE_REPLY_DELAY_MS,
            FirstClause::Timely if self.id.step > 0 => MAX_RESULT_DELAY_MS,
            FirstClause::Timely | FirstClause::Short => 0,
        };
        (self.first_words_at).map_or(Timestamp::ZERO, |time| time + to_duration(delay_ms))
    }
}

/// `is_first` says that no audio of a reply is queued ahead of the clause.
fn get_max_clause_words(is_first: bool, context: &Context) -> u32 {
    match context.load.first_clause {
        FirstClause::Short if is_first => context.settings.first_clause_words,
        _ => MAX_CLAUSE_WORDS,
    }
}

impl Call {
    pub(super) fn advance_synthesis(&mut self, turn: Option<&OpenTurn>, context: &mut Context) {
        if self.phase != Phase::Talking {
            return;
        }
        let is_turn_committed = self.requester.turn == self.history.last_step.turn;
        while let Some(clip) = match turn.filter(|_| !is_turn_committed) {
            Some(turn) => self.cut_speculative_clause(turn, context),
            None => self.cut_committed_clause(context),
        } {
            if let Some(timing) = find_timing(&mut self.attempt, &clip) {
                timing
                    .tts_started_frame
                    .get_or_insert(self.line.frame_count);
            }
            self.playout.clips.push_back(clip);
        }
        self.assign_clause_languages(context);
        let confidence = self.attempt.as_ref().and_then(|attempt| attempt.confidence);
        let wait = turn.map(|turn| turn.wait).or(self.committed_wait);
        let urgency = Urgency {
            confidence,
            reply_due: wait.map_or(Timestamp::MAX, |wait| {
                self.estimate_reply_due(wait, context)
            }),
            ..Urgency::COMMITTED
        };
        self.playout
            .drive_synthesis(urgency, &mut self.requester, &mut self.wakeup, context);
    }

    fn cut_speculative_clause(&mut self, turn: &OpenTurn, context: &Context) -> Option<Clip> {
        let settings = &context.settings;
        let start_at = self.estimate_wait_end(turn.wait.shorten(settings.synthesis_lead_ms));
        let reply_due = self.estimate_reply_due(turn.wait, context);
        let lacks_word_times = self.lacks_word_times(context);
        let attempt = self.attempt.as_mut()?;
        let start_at = match attempt.plan {
            Some(_) => start_at,
            None if context.load.first_clause == FirstClause::Short => start_at,
            None => (start_at.max(reply_due - to_duration(SPLIT_LEAD_MS)))
                .max(attempt.compute_split_time(context)),
        };
        let is_first = attempt.requested_word_count == 0;
        let is_due = match settings.synthesis {
            _ if context.load.is_tts_saturated && !turn.is_final => false,
            SynthesisMode::AfterCommit => false,
            SynthesisMode::FirstClause => is_first && self.wakeup.has_passed(start_at, context.now),
            SynthesisMode::WholeReply => true,
        };
        let reply = is_due.then(|| ReplyText {
            id: attempt.id,
            text: &attempt.reply,
            is_complete: attempt.plan.is_some(),
            transcript_hash: hash_transcript(&attempt.input.transcript),
            splits_sentences: lacks_word_times,
        })?;
        let max_words = get_max_clause_words(is_first, context);
        reply.cut_clause(
            &mut attempt.requested_word_count,
            settings.first_clause_words,
            max_words,
        )
    }

    fn cut_committed_clause(&mut self, context: &mut Context) -> Option<Clip> {
        let open_id = self
            .history
            .open_step
            .as_ref()
            .map(|_| self.history.last_step);
        let index = (self.history.replies.iter()).position(|reply| {
            reply.requested_word_count < reply.word_count || Some(reply.id) == open_id
        })?;
        if context.settings.synthesis != SynthesisMode::WholeReply && !self.playout.clips.is_empty()
        {
            // A sound may turn out to be words that cancel the reply.
            if !self.recognizer.is_caller_silent()
                || !self.playout.clips.iter().all(Clip::is_complete)
            {
                return None;
            }
            let excess_frame_count = self
                .playout
                .count_remaining_frames(context.now)
                .saturating_sub(LOOKAHEAD_FRAMES);
            if excess_frame_count > 0 {
                self.wakeup
                    .wake_at(context.now + FRAME_DURATION * excess_frame_count);
                return None;
            }
        }
        self.extend_open_step(context);
        let is_first = self.playout.clips.iter().all(|clip| clip.step_id.is_none());
        let lacks_word_times = self.lacks_word_times(context);
        let reply = &mut self.history.replies[index];
        let text = ReplyText {
            id: reply.id,
            text: &reply.text,
            is_complete: Some(reply.id) != open_id,
            transcript_hash: self.history.transcript_hash,
            splits_sentences: lacks_word_times,
        };
        text.cut_clause(
            &mut reply.requested_word_count,
            context.settings.first_clause_words,
            get_max_clause_words(is_first, context),
        )
    }
}
