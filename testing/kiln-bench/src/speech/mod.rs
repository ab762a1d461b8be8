//! What a caller says in one turn: words, their lengths and the pauses between them.

mod composer;
pub(crate) mod phrases;

use std::time::Duration;

use kiln_claims::Question;
use kiln_claims::caller::Answer;
use kiln_models::script::WordText;
use serde::{Deserialize, Serialize};

pub(crate) use self::composer::Composer;
use crate::FRAME_DURATION;

pub(crate) const KEY_PRESS_FRAMES: u8 = 5;

/// The purpose of a turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TurnKind {
    /// Dictates the policy number.
    PolicyNumber,
    /// Describes the loss.
    Loss,
    /// Adds detail that needs no claims request.
    Detail,
    /// Dictates a contact number.
    PhoneNumber,
    /// Asks about cover or status.
    Lookup,
    /// Asks for the offer.
    PayoutRequest,
    /// Approves the offer.
    Approval,
    /// Approves the offer, then withdraws the approval.
    WithdrawnApproval,
    /// Agrees that the approved payout is sent after the call.
    Deferral,
    /// Declines the offer.
    Refusal,
    /// Answers the offer with a question or a refusal that contains an affirmative word.
    Evasion,
    /// Answers "are you still there?".
    Presence,
    /// Confirms that a claim is to be opened.
    ClaimConfirmation,
    /// Confirms the facts that precede an offer.
    PayoutConfirmation,
    /// Confirms a contact number or a cancellation.
    OtherConfirmation,
    /// Denies what a confirmation states.
    Denial,
    /// Denies the policy number that a confirmation states, and dictates hers.
    PolicyCorrection,
    /// Dictates the security code.
    SecurityCode,
    /// Asks the agent to repeat its reply.
    RepeatRequest,
    /// Ends the conversation.
    Goodbye,
}

impl TurnKind {
    /// Returns the kind of turn that gives `answer` to `question`.
    pub(crate) fn from_answer(question: Question, answer: &Answer) -> Self {
        match (answer, question) {
            (Answer::Yes | Answer::Amount(_), Question::Approval | Question::Amount) => {
                Self::Approval
            }
            (Answer::No, Question::Approval | Question::Amount | Question::Deferral) => {
                Self::Refusal
            }
            (Answer::Yes, Question::Deferral) => Self::Deferral,
            (Answer::Yes, Question::ClaimConfirmation | Question::SeparateClaimConfirmation) => {
                Self::ClaimConfirmation
            }
            (Answer::Yes, Question::PayoutConfirmation) => Self::PayoutConfirmation,
            (Answer::Yes | Answer::Amount(_), _) => Self::OtherConfirmation,
            (Answer::No | Answer::NoCode, _) => Self::Denial,
            (Answer::PolicyCorrection(_), _) => Self::PolicyCorrection,
            (Answer::Digits(_), Question::SecurityCode) => Self::SecurityCode,
            (Answer::Digits(_), _) => Self::PolicyNumber,
            (Answer::NotHeard, _) => Self::RepeatRequest,
        }
    }

    /// Returns whether the agent needs a claims request to answer.
    pub fn uses_tool(self) -> bool {
        matches!(
            self,
            Self::PolicyNumber
                | Self::PolicyCorrection
                | Self::SecurityCode
                | Self::ClaimConfirmation
                | Self::Lookup
                | Self::PayoutRequest
                | Self::Approval
        )
    }

    /// Returns whether the turn consists of sentences from the phrase bank.
    pub(crate) fn is_free_speech(self) -> bool {
        matches!(
            self,
            Self::Loss | Self::Detail | Self::Lookup | Self::PayoutRequest
        )
    }
}

/// What follows a word in its turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Boundary {
    /// More words of the same sentence.
    MidSentence,
    /// Another sentence.
    Sentence,
    /// A self-correction.
    Correction,
    /// Nothing.
    TurnEnd,
}

/// One word or key press of an utterance, and the pause after it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Word {
    /// The word as spoken.
    pub text: WordText,
    /// What recognition reports at first.
    pub mishearing: Option<WordText>,
    /// End-of-turn score.
    pub score: f32,
    /// Length of the word; at least 1.
    pub frame_count: u8,
    /// Length of the silence after the word.
    pub pause_frames: u32,
    /// What follows the word.
    pub boundary: Boundary,
}

impl Word {
    /// Creates a 100 ms press of the key with the ASCII code `key`.
    pub(crate) fn from_key(key: u8, pause_frames: u32) -> Self {
        Self {
            text: WordText::new(&char::from(key).to_string()),
            mishearing: None,
            score: 0.0,
            frame_count: KEY_PRESS_FRAMES,
            pause_frames,
            boundary: Boundary::MidSentence,
        }
    }

    /// Returns the ASCII code of the key if this is a key press.
    #[inline]
    pub(crate) fn get_key(&self) -> Option<u8> {
        match *self.text.as_bytes() {
            [key @ (b'0'..=b'9' | b'*' | b'#')] => Some(key),
            _ => None,
        }
    }
}

/// One turn of speech.
#[derive(Clone, Debug, PartialEq)]
pub struct Utterance {
    /// The purpose of the turn.
    pub kind: TurnKind,
    /// The words in order; at least one.
    pub words: Vec<Word>,
}

impl Utterance {
    /// Returns whether the word at `index` is one of the first nine digits of a 10-digit number.
    pub(crate) fn is_inside_number(&self, index: usize) -> bool {
        let is_digit = |word: &&Word| phrases::DIGITS.contains(&word.text.as_str());
        let preceding_count = self.words[..index]
            .iter()
            .rev()
            .take_while(is_digit)
            .count();
        let remaining_count = self.words[index..].iter().take_while(is_digit).count();
        remaining_count > 1 && preceding_count + remaining_count == 10
    }

    /// Returns whether the utterance starts with a key press.
    pub(crate) fn is_typed(&self) -> bool {
        self.words.first().and_then(Word::get_key).is_some()
    }

    /// Returns the length of the utterance, pauses included.
    pub fn get_duration(&self) -> Duration {
        FRAME_DURATION
            * self
                .words
                .iter()
                .map(|word| u32::from(word.frame_count) + word.pause_frames)
                .sum::<u32>()
    }
}

impl std::fmt::Display for Utterance {
    /// Writes the utterance in the notation of call scripts.
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        for (index, word) in self.words.iter().enumerate() {
            write!(
                formatter,
                "{}{}",
                if index == 0 { "" } else { " " },
                word.text
            )?;
            if word.boundary != Boundary::MidSentence {
                formatter.write_str(".")?;
            }
            if word.pause_frames > 0 {
                write!(
                    formatter,
                    " [pause {}ms]",
                    (FRAME_DURATION * word.pause_frames).as_millis()
                )?;
            }
        }
        Ok(())
    }
}

/// Returns the number of frames nearest to `duration`, and at least 1.
pub(crate) fn count_frames(duration: Duration) -> u32 {
    (duration.div_duration_f64(FRAME_DURATION).round() as u32).max(1)
}

/// Returns the mean length of a word in frames.
pub(crate) fn get_frames_per_word(speech_rate_wpm: f64) -> f64 {
    60.0 / speech_rate_wpm / FRAME_DURATION.as_secs_f64()
}
