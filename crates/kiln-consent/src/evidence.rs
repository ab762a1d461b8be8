//! What a call's log shows about one action since its latest request for consent.

use std::ops::Range;

use kiln_protocol::UNKNOWN_WORD;
use kiln_protocol::dialogue::ActionId;
use kiln_protocol::record::{
    CloseReason, ConsentMark, ConsentStepKind, EpochCause, MissingCause, Record, StepCommitted,
    UtteranceFinalized, record::Kind,
};

use crate::decision::find_timing_defect;
use crate::grammar::split_words;
use crate::{Defect, Grammar, PhraseClass, Script, Template, to_frame_count};

/// The key that [`Template::KeyQuestion`] invites.
const APPROVAL_KEY: &str = "1";
/// A shorter sound, such as the start of a key's tone, cannot be a word.
const MIN_WORD_FRAMES: u32 = to_frame_count(60);
/// A frame with `PLAYOUT_REPORTED` accounts for the audio that was sent this long before it.
pub const REPORT_LAG_FRAMES: u32 = to_frame_count(1_000);
/// Words of the terms that may have played in the second before a timely answer.
const ECHOED_TERMS_WORD_COUNT: usize = 2;

/// One turn of the caller, without its backchannels.
#[derive(Clone, Debug)]
pub struct Turn {
    /// The recognized words.
    pub text: String,
    /// The keys pressed.
    pub keys: String,
    /// The caller's frames from the first sound to the end of the last.
    pub frames: Range<u32>,
    /// The class of `text` and `keys` together.
    pub class: PhraseClass,
    /// `text` omits an unrecognized word.
    pub has_unknown_word: bool,
    /// Some of `text` does not sound like the caller.
    pub has_other_voice: bool,
    /// The request asked for the amount, and `text` or `keys` has it.
    pub has_amount: bool,
    /// The frame of the last of `keys` up to the first "#", or 0 without any.
    pub last_key_frame: u32,
}

/// The playout of a request. Each frame is an index in the caller's frames.
#[derive(Clone, Debug, Default)]
pub(crate) struct Request {
    /// The turn and the step whose reply ends with the request.
    pub step_id: (u32, u32),
    /// The words of that reply up to the end of the terms.
    pub terms_word_count: u32,
    /// The last word of the terms is queued, so later audio follows it.
    pub are_terms_queued: bool,
    pub start_frame: u32,
    /// No word of the terms played before this.
    pub terms_start_frame: u32,
    pub terms_end_frame: Option<u32>,
    /// The end of the terms of an earlier request, if this one has another sentence in their place.
    pub earlier_terms_end_frame: Option<u32>,
    pub end_frame: Option<u32>,
    /// No other audio after the terms played before this.
    pub other_audio_frame: Option<u32>,
    /// The last words of the terms, and the question.
    pub last_words: Vec<String>,
    pub question_words: Vec<String>,
    pub invites_key: bool,
    pub asks_amount: bool,
    /// It asks whether to send an approved action later.
    pub is_deferral: bool,
    pub announcement_end_frame: Option<u32>,
    /// It omits terms whose amount the caller has said or keyed.
    pub follows_amount: bool,
    /// It omits the terms, and follows their whole announcement, which is not made again.
    pub follows_announcement: bool,
}

impl Request {
    fn get_terms_end_frame(&self) -> Option<u32> {
        self.earlier_terms_end_frame.or(self.terms_end_frame)
    }

    /// Returns whether a reception report at `report_frame` accounts for the terms.
    fn is_covered_by_report(&self, report_frame: u32) -> bool {
        (self.get_terms_end_frame()).is_some_and(|frame| frame + REPORT_LAG_FRAMES <= report_frame)
    }

    /// Returns whether only the line's losses in the other direction indicate that these terms arrived.
    pub fn relies_on_line(&self) -> bool {
        self.earlier_terms_end_frame.is_none() && !self.asks_amount
    }
}

/// The announcement since the last request that had the terms.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Announcement {
    /// None was committed, or it was cancelled before its end.
    Absent,
    Queued,
    Played,
}

/// The input of [`crate::decide`]. A live call, a new owner and a reader of the log all build it
/// with [`Self::apply_record`].
#[derive(Clone, Debug)]
pub struct Evidence {
    id: ActionId,
    grammar: Grammar,
    terms: String,
    amount: String,
    /// `None` if the agent asked in its own words and judged the answer itself.
    pub(crate) request: Option<Request>,
    /// Without `request`, the end of the turn before the agent's question.
    pub(crate) question_start_frame: Option<u32>,
    /// By this frame, the audio that ends at [`Self::get_last_sent_frame`] had reached the caller.
    pub(crate) arrival_frame: Option<u32>,
    announcement: Announcement,
    /// The carrier has reported a loss since the answer, which can hide only the announcement.
    pub(crate) may_lack_announcement: bool,
    /// The answer, then the turns in the hold.
    pub(crate) turns: Vec<Turn>,
    /// No step has committed the last of `turns`.
    pub(crate) is_turn_open: bool,
    pub(crate) is_answer_echo: bool,
    /// An answer to an earlier request sounded like an approval.
    has_earlier_approval: bool,
    /// The length of `turns` when the caller was asked to confirm silence with the key.
    pub(crate) key_request_turn_count: Option<usize>,
    pub(crate) missing: Vec<(MissingCause, Range<u32>)>,
    /// A gateway or the line failed, so the caller may have spoken after the last logged frame.
    pub(crate) has_failed_source: bool,
    pub(crate) is_hold_complete: bool,
    pub(crate) is_released: bool,
    pub(crate) is_line_closed: bool,
}

impl Evidence {
    fn new(id: ActionId, grammar: &Grammar, terms: String, request: Option<Request>) -> Self {
        Self {
            id,
            grammar: grammar.clone(),
            terms,
            amount: String::new(),
            request,
            arrival_frame: None,
            announcement: Announcement::Absent,
            may_lack_announcement: false,
            question_start_frame: None,
            turns: Vec::new(),
            is_turn_open: false,
            is_answer_echo: false,
            has_earlier_approval: false,
            key_request_turn_count: None,
            missing: Vec::new(),
            has_failed_source: false,
            is_hold_complete: false,
            is_released: false,
            is_line_closed: false,
        }
    }

    /// Starts the evidence of action `id`. Apply the record that planned it, and all later ones.
    pub fn for_request(id: ActionId, script: &Script) -> Self {
        let terms = script.render(Template::Terms);
        Self {
            amount: script.get_amount().unwrap_or_default().into(),
            ..Self::new(id, script.get_grammar(), terms, Some(Request::default()))
        }
    }

    /// The same for an action with `needs_hold`, whose agent took the turn of `step` for approval.
    /// `sound_end_frame` is the end of the last utterance before `step`.
    pub fn for_hold(id: ActionId, step: &StepCommitted, sound_end_frame: u32) -> Self {
        let mut evidence = Self::new(id, Grammar::get_english(), String::new(), None);
        let first_frame = step
            .words
            .first()
            .map_or(sound_end_frame, |word| word.first_frame);
        evidence.question_start_frame = Some(step.first_frame);
        evidence.turns.push(Turn {
            text: step.input.transcript.clone(),
            keys: String::new(),
            frames: first_frame..sound_end_frame,
            class: PhraseClass::Approval,
            has_unknown_word: false,
            has_other_voice: false,
            has_amount: false,
            last_key_frame: 0,
        });
        evidence
    }

    /// Returns the rendered terms.
    pub fn get_terms(&self) -> &str {
        &self.terms
    }

    /// Returns the caller's turns since the request.
    pub fn get_turns(&self) -> &[Turn] {
        &self.turns
    }

    /// Returns the turn that no step has committed.
    pub fn get_open_turn(&self) -> Option<&Turn> {
        self.turns.last().filter(|_| self.is_turn_open)
    }

    /// Returns whether the request was repeated after words that sounded like an approval of its terms.
    pub fn has_earlier_approval(&self) -> bool {
        self.has_earlier_approval
    }

    /// Returns whether the terms have played, before which no answer can approve.
    pub fn has_played_terms(&self) -> bool {
        (self.request.as_ref()).is_none_or(|_| self.get_terms_end_frame().is_some())
    }

    /// Returns a frame by which the terms had played. An agent's own question precedes the answer.
    pub fn get_terms_end_frame(&self) -> Option<u32> {
        match &self.request {
            Some(request) => request.get_terms_end_frame(),
            None => self.turns.first().map(|answer| answer.frames.start),
        }
    }

    /// Returns a frame by which the client had released the announcement, or an agent's own question.
    pub fn get_last_sent_frame(&self) -> Option<u32> {
        match &self.request {
            Some(request) if request.follows_announcement => request.terms_end_frame,
            Some(request) => request.announcement_end_frame,
            None => self.get_terms_end_frame(),
        }
    }

    /// Returns whether the audio that ends at [`Self::get_last_sent_frame`] has reached the caller.
    pub fn has_audio_arrived(&self) -> bool {
        self.arrival_frame.is_some()
    }

    /// Returns whether the caller was invited to approve with the key.
    pub fn invites_key(&self) -> bool {
        self.request
            .as_ref()
            .is_some_and(|request| request.invites_key)
    }

    /// Returns whether the answer must say or key the amount, and the caller has yet to finish it.
    pub fn asks_amount(&self) -> bool {
        self.turns.len() <= usize::from(self.is_turn_open)
            && (self.request.as_ref()).is_some_and(|request| request.asks_amount)
    }

    /// Returns whether the last request asks whether to send the action later.
    pub fn is_deferral(&self) -> bool {
        (self.request.as_ref()).is_some_and(|request| request.is_deferral)
    }

    /// Returns whether a key has followed the last request to confirm the hold's silence.
    pub fn is_key_request_answered_by_key(&self) -> bool {
        (self.key_request_turn_count)
            .is_some_and(|count| self.turns[count..].iter().any(|turn| !turn.keys.is_empty()))
    }

    /// Returns whether `text` follows an answer and may be an objection, so that it must be a turn even
    /// if it consists of backchannels.
    pub fn may_be_objection(&self, text: &str) -> bool {
        !self.turns.is_empty()
            && matches!(
                self.classify_words(text).0,
                PhraseClass::Refusal | PhraseClass::Other
            )
    }

    /// Applies the next record of the call.
    pub fn apply_record(&mut self, record: &Record) {
        let frame = record.frame_count;
        match (&record.kind, &mut self.request) {
            (Some(Kind::StepCommitted(step)), _) => self.add_step(step, frame),
            (Some(Kind::UtteranceFinalized(utterance)), _) => self.add_utterance(utterance),
            (Some(Kind::ConsentPlayed(played)), Some(request)) if played.id == self.id => {
                *match played.mark() {
                    ConsentMark::Terms => &mut request.terms_end_frame,
                    ConsentMark::Question => &mut request.end_frame,
                    ConsentMark::Announcement => &mut request.announcement_end_frame,
                } = Some(frame);
                request.terms_start_frame =
                    (played.terms_start_frame).unwrap_or(request.terms_start_frame);
                // A request that is committed during the announcement plays after it.
                if self.announcement == Announcement::Queued {
                    self.announcement = Announcement::Played;
                }
                request.follows_announcement |= played.mark() == ConsentMark::Terms
                    && self.announcement == Announcement::Played;
            }
            (Some(Kind::ConsentArrived(arrived)), _) if arrived.id == self.id => {
                self.arrival_frame = Some(frame)
            }
            (Some(Kind::SegmentStarted(segment)), Some(request))
                if segment.is_fixed_prompt
                    && (request.are_terms_queued || request.terms_end_frame.is_some()) =>
            {
                request.other_audio_frame.get_or_insert(frame);
            }
            // After a takeover, this record can precede the marks of terms that had played before the prompt.
            (Some(Kind::PlayoutInterrupted(_)), Some(request)) => {
                request.other_audio_frame.get_or_insert(frame);
            }
            (Some(Kind::SegmentStarted(segment)), Some(request))
                if segment.turn.zip(segment.step) == Some(request.step_id) =>
            {
                let word_count = segment.text.split_whitespace().count() as u32;
                request.are_terms_queued =
                    segment.first_word_index() + word_count >= request.terms_word_count;
            }
            (Some(Kind::EpochRaised(raised)), Some(request)) => {
                request.are_terms_queued = false;
                if self.announcement == Announcement::Queued {
                    self.announcement = Announcement::Absent;
                }
                if raised.cause() == EpochCause::StageFailure && request.end_frame.is_none() {
                    request.terms_end_frame = None;
                }
            }
            // The amount in her answer, or an earlier report, shows that the terms reached the caller.
            (Some(Kind::AudioMissing(missing)), Some(request))
                if missing.cause() == MissingCause::Playout
                    && missing.first_frame < missing.end_frame
                    && (request.asks_amount
                        || request.follows_amount
                        || request.is_covered_by_report(missing.first_frame)) =>
            {
                let has_ended_answer = self.turns.len() > usize::from(self.is_turn_open);
                self.may_lack_announcement |= has_ended_answer && !request.follows_announcement;
            }
            (Some(Kind::AudioMissing(missing)), _) => self
                .missing
                .push((missing.cause(), missing.first_frame..missing.end_frame)),
            // The only sign of loss in a log that predates `AudioMissing`.
            (Some(Kind::GapDetected(gap)), None) => self
                .missing
                .push((MissingCause::Line, gap.first_frame..gap.end_frame)),
            (Some(Kind::SourceEnded(ended)), _) => self.has_failed_source |= !ended.is_complete,
            (Some(Kind::LegStarted(_) | Kind::OwnerChanged(_) | Kind::LateFrames(_)), _) => {
                self.missing.push((MissingCause::Platform, frame..frame))
            }
            (Some(Kind::HoldCompleted(completed)), _) if completed.id == self.id => {
                self.is_hold_complete = true;
                self.missing.clear();
                self.may_lack_announcement = false;
            }
            (Some(Kind::ActionReleased(released)), _) => self.is_released |= released.id == self.id,
            (Some(Kind::LineClosed(closed)), _) => {
                self.is_line_closed = true;
                self.has_failed_source |= matches!(
                    closed.reason(),
                    CloseReason::Lost | CloseReason::PlatformFailure
                );
            }
            _ => {}
        }
    }

    fn add_step(&mut self, step: &StepCommitted, frame: u32) {
        self.is_turn_open &= step.step != 0;
        let Some(request) = &mut self.request else {
            return;
        };
        let Some(consent) = step.consent.filter(|consent| consent.id == self.id) else {
            request.other_audio_frame.get_or_insert(frame);
            return;
        };
        match consent.kind() {
            ConsentStepKind::Request => {
                self.has_earlier_approval |= !self.is_answer_echo
                    && self.turns.iter().any(|turn| {
                        turn.class == PhraseClass::Approval
                            && request
                                .terms_end_frame
                                .is_some_and(|frame| frame <= turn.frames.start)
                            && find_timing_defect(request, turn)
                                .is_none_or(|defect| defect == Defect::EarlyAnswer)
                    });
                let words: Vec<_> = step.reply.split(' ').collect();
                let question_index =
                    (words.len()).saturating_sub(consent.question_word_count as usize);
                let first_index = question_index.saturating_sub(ECHOED_TERMS_WORD_COUNT);
                *request = Request {
                    step_id: (step.turn, step.step),
                    terms_word_count: question_index as u32,
                    start_frame: frame,
                    terms_start_frame: frame,
                    earlier_terms_end_frame: (request.get_terms_end_frame())
                        .filter(|_| consent.omits_terms()),
                    last_words: split_words(&words[first_index..].join(" ")),
                    question_words: split_words(&words[question_index..].join(" ")),
                    invites_key: consent.invites_key,
                    asks_amount: consent.asks_amount(),
                    is_deferral: consent.is_deferral(),
                    follows_amount: consent.omits_terms()
                        && (request.asks_amount || request.follows_amount),
                    ..Default::default()
                };
                if !consent.omits_terms() {
                    self.announcement = Announcement::Absent;
                }
                self.turns.clear();
                (self.arrival_frame, self.is_hold_complete) = (None, false);
                (self.is_turn_open, self.is_answer_echo) = (false, false);
                self.missing.clear();
                (self.has_failed_source, self.may_lack_announcement) = (false, false);
                self.key_request_turn_count = None;
            }
            ConsentStepKind::KeyRequest => {
                request.invites_key = true;
                self.key_request_turn_count = Some(self.turns.len());
            }
            ConsentStepKind::Announcement => {
                (request.announcement_end_frame, self.arrival_frame) = (None, None);
                (request.follows_announcement, self.announcement) = (false, Announcement::Queued);
            }
            ConsentStepKind::Acknowledgement | ConsentStepKind::Transfer => {}
        }
    }

    fn add_utterance(&mut self, utterance: &UtteranceFinalized) {
        let frames =
            utterance.first_frame..utterance.sound_end_frame.unwrap_or(utterance.end_frame);
        if utterance.may_be_speech()
            && utterance.sound_end_frame() >= frames.start + MIN_WORD_FRAMES
        {
            self.missing
                .push((MissingCause::Untranscribed, frames.clone()));
        }
        // A "#" before any other answer closes the keys that answered the previous request.
        let is_stray_terminator = utterance.is_keypad
            && self.turns.is_empty()
            && utterance.words.iter().all(|word| word.text == "#");
        if utterance.words.is_empty() || is_stray_terminator {
            return;
        }
        if !utterance.is_backchannel {
            let words = utterance.words.iter().map(|word| word.text.as_str());
            let words = words.chain(utterance.is_question().then_some("?"));
            let turn = self.add_words(words, utterance.is_keypad, frames);
            turn.has_other_voice |= utterance.is_other_voice();
            self.is_answer_echo |= utterance.may_be_echo() && self.turns.len() == 1;
        } else if self.is_turn_open {
            self.add_words(std::iter::empty(), false, frames);
        }
    }

    /// Returns the class of `text`, and whether it has the amount that the request asked for.
    fn classify_words(&self, text: &str) -> (PhraseClass, bool) {
        match (self.request.as_ref()).is_some_and(|request| request.asks_amount) {
            true => (self.grammar).classify_answer(text, &self.terms, Some(&self.amount)),
            false => (self.grammar.classify(text, &self.terms), false),
        }
    }

    /// Returns whether `turn` is the rest of a spoken approval, as in "yes ... please": it directly follows
    /// the answer, starts before the announcement has ended, and the two are one approval.
    fn continues_approval(&self, turn: &Turn) -> bool {
        let ([answer], Some(request)) = (&self.turns[..], &self.request) else {
            return false;
        };
        let (class, _) = self.classify_words(&format!("{} {}", answer.text, turn.text));
        class == PhraseClass::Approval
            && (request.announcement_end_frame).is_none_or(|frame| turn.frames.start < frame)
    }

    /// Extends the open turn and classifies it again, whole.
    pub(crate) fn add_words<'a>(
        &mut self,
        words: impl Iterator<Item = &'a str>,
        is_keypad: bool,
        frames: Range<u32>,
    ) -> &mut Turn {
        let mut turn = self.turns.pop_if(|_| self.is_turn_open).unwrap_or(Turn {
            text: String::new(),
            keys: String::new(),
            frames: frames.clone(),
            class: PhraseClass::Other,
            has_unknown_word: false,
            has_other_voice: false,
            has_amount: false,
            last_key_frame: 0,
        });
        if is_keypad && !turn.keys.ends_with('#') {
            turn.last_key_frame = frames.start;
        }
        turn.frames = turn.frames.start.min(frames.start)..turn.frames.end.max(frames.end);
        for word in words {
            match word {
                _ if is_keypad => turn.keys += word,
                UNKNOWN_WORD => turn.has_unknown_word = true,
                _ if turn.text.is_empty() => turn.text += word,
                _ => turn.text.extend([" ", word]),
            }
        }
        let asks_amount = (self.request.as_ref()).is_some_and(|request| request.asks_amount);
        let mut spoken_class;
        (spoken_class, turn.has_amount) = self.classify_words(&turn.text);
        if spoken_class == PhraseClass::Other && self.continues_approval(&turn) {
            spoken_class = PhraseClass::Courtesy;
        }
        // A closing "#" may follow its keys in a turn of its own.
        let keys = turn.keys.trim_end_matches('#');
        let is_amount_keyed = asks_amount && self.amount.split('.').next() == Some(keys);
        turn.has_amount |= is_amount_keyed;
        let is_invited_key = is_amount_keyed
            || (keys == APPROVAL_KEY
                && (self.invites_key() || asks_amount || self.turns.is_empty()));
        turn.class = match spoken_class {
            class if keys.is_empty() || class == PhraseClass::Refusal => class,
            PhraseClass::Approval | PhraseClass::Courtesy if is_invited_key => {
                PhraseClass::Approval
            }
            _ => PhraseClass::Other,
        };
        self.is_turn_open = true;
        self.turns.push_mut(turn)
    }
}
