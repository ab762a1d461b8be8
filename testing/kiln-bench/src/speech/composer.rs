//! Draws utterances for one caller type.

use std::sync::LazyLock;

use kiln_models::profile::ScoreTables;
use kiln_models::script::WordText;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::{Boundary, TurnKind, Utterance, Word, count_frames, get_frames_per_word, phrases};
use crate::random::{derive_rng, draw_ms};
use crate::workload::CallerType;

/// Share of the pauses in free speech that fall between sentences.
const SENTENCE_PAUSE_SHARE: f64 = 0.35;
/// Number of turns drawn to estimate the share of word gaps that are sentence boundaries.
const CALIBRATION_TURN_COUNT: usize = 4000;
/// 100 to 600 ms between two key presses.
const KEY_PAUSE_FRAMES: std::ops::RangeInclusive<u32> = 5..=30;
/// Upper bound on a drawn turn length.
const MAX_TURN_WORDS: usize = 2000;

/// The detail sentences and their lengths in words, shortest first.
static DETAILS_BY_LENGTH: LazyLock<Vec<(usize, &str)>> = LazyLock::new(|| {
    let mut sentences: Vec<_> = phrases::DETAILS
        .iter()
        .map(|&sentence| (count_words(sentence), sentence))
        .collect();
    sentences.sort_unstable();
    sentences
});

#[derive(Debug)]
pub(crate) struct Composer {
    pub caller_type: CallerType,
    scores: ScoreTables,
    sentence_pause_probability: f64,
    mid_sentence_pause_probability: f64,
}

impl Composer {
    /// Splits `pause_probability` between sentence boundaries and other word gaps, so that its mean
    /// over all gaps is unchanged and [`SENTENCE_PAUSE_SHARE`] of the pauses are between sentences.
    pub fn new(caller_type: &CallerType, scores: &ScoreTables) -> Self {
        let mut rng = derive_rng(0, "calibration", 0);
        let (mut sentence_gaps, mut all_gaps) = (0.0, 0.0);
        for _ in 0..CALIBRATION_TURN_COUNT {
            let word_count = draw_turn_length(caller_type, &mut rng);
            sentence_gaps += (draw_details(word_count, &mut rng).len() - 1) as f64;
            all_gaps += (word_count - 1) as f64;
        }
        let pauses = caller_type.pause_probability * all_gaps;
        let sentence_pauses = f64::min(pauses * SENTENCE_PAUSE_SHARE, sentence_gaps);
        Self {
            caller_type: caller_type.clone(),
            scores: scores.clone(),
            sentence_pause_probability: sentence_pauses / f64::max(sentence_gaps, 1.0),
            mid_sentence_pause_probability: ((pauses - sentence_pauses)
                / f64::max(all_gaps - sentence_gaps, 1.0))
            .min(1.0),
        }
    }

    /// Draws a turn of `kind`, which dictates `digits` if it is a number. An approval may come back as [`TurnKind::WithdrawnApproval`].
    pub fn compose_turn(&self, mut kind: TurnKind, digits: &str, rng: &mut SmallRng) -> Utterance {
        let has_correction = rng.random_bool(self.caller_type.self_correction_probability);
        let mut draft = Draft {
            composer: self,
            rng,
            words: Vec::new(),
        };
        match kind {
            TurnKind::PolicyNumber => {
                draft.push_dictation(phrases::POLICY_LEAD_INS, digits, has_correction)
            }
            TurnKind::PolicyCorrection => {
                draft.push_dictation(phrases::POLICY_CORRECTION_LEAD_INS, digits, has_correction)
            }
            TurnKind::SecurityCode => {
                draft.push_dictation(phrases::CODE_LEAD_INS, digits, has_correction)
            }
            TurnKind::PhoneNumber => {
                draft.push_dictation(phrases::PHONE_LEAD_INS, digits, has_correction)
            }
            TurnKind::Loss => draft.push_free_speech(phrases::LOSSES, has_correction),
            TurnKind::Detail => draft.push_free_speech(&[], has_correction),
            TurnKind::Lookup => draft.push_free_speech(phrases::LOOKUPS, has_correction),
            TurnKind::PayoutRequest => {
                draft.push_free_speech(phrases::PAYOUT_REQUESTS, has_correction)
            }
            TurnKind::Approval | TurnKind::WithdrawnApproval => {
                draft.push_any_sentence(phrases::APPROVALS);
                if has_correction || kind == TurnKind::WithdrawnApproval {
                    draft.start_correction();
                    draft.push_any_sentence(phrases::WITHDRAWALS);
                    kind = TurnKind::WithdrawnApproval;
                }
            }
            TurnKind::Deferral => draft.push_any_sentence(phrases::DEFERRALS),
            TurnKind::Refusal => draft.push_any_sentence(phrases::REFUSALS),
            TurnKind::Evasion => draft.push_any_sentence(phrases::EVASIONS),
            TurnKind::Presence => draft.push_any_sentence(phrases::PRESENCE_ANSWERS),
            TurnKind::ClaimConfirmation
            | TurnKind::PayoutConfirmation
            | TurnKind::OtherConfirmation => draft.push_any_sentence(phrases::CONFIRMATIONS),
            TurnKind::Denial => draft.push_any_sentence(phrases::DENIALS),
            TurnKind::RepeatRequest => draft.push_any_sentence(phrases::REPEAT_REQUESTS),
            TurnKind::Goodbye => draft.push_any_sentence(phrases::GOODBYES),
        }
        draft.set_boundary(Boundary::TurnEnd, 0);
        Utterance {
            kind,
            words: draft.words,
        }
    }

    /// Draws the presses of `keys`. An approval may come back as [`TurnKind::WithdrawnApproval`].
    pub fn compose_key_presses(&self, kind: TurnKind, keys: &str, rng: &mut SmallRng) -> Utterance {
        let words = keys
            .bytes()
            .map(|key| Word::from_key(key, rng.random_range(KEY_PAUSE_FRAMES)))
            .collect();
        let draft = Draft {
            composer: self,
            rng,
            words,
        };
        draft.finish_answer(kind)
    }

    /// Draws an approval that says `amount`. It may come back as [`TurnKind::WithdrawnApproval`].
    pub fn compose_amount(&self, amount: u64, rng: &mut SmallRng) -> Utterance {
        let phrase = choose_phrase(phrases::AMOUNT_APPROVALS, rng)
            .replace('#', &phrases::spell_number(amount));
        let mut draft = Draft {
            composer: self,
            rng,
            words: Vec::new(),
        };
        draft.push_phrase(&phrase, self.caller_type.pause_probability);
        draft.finish_answer(TurnKind::Approval)
    }

    /// Draws thanks or another "yes".
    pub fn compose_courtesy(&self, rng: &mut SmallRng) -> Vec<Word> {
        let phrase = choose_phrase(phrases::COURTESIES, rng);
        let mut draft = Draft {
            composer: self,
            rng,
            words: Vec::new(),
        };
        draft.push_phrase(phrase, 0.0);
        draft.set_boundary(Boundary::TurnEnd, 0);
        draft.words
    }

    /// Draws a 300 ms backchannel.
    pub fn compose_backchannel(&self, rng: &mut SmallRng) -> Word {
        Word {
            text: WordText::new(choose_phrase(phrases::BACKCHANNELS, rng)),
            mishearing: None,
            score: self.draw_score(Boundary::TurnEnd, rng),
            frame_count: 15,
            pause_frames: 0,
            boundary: Boundary::TurnEnd,
        }
    }

    fn draw_score(&self, boundary: Boundary, rng: &mut SmallRng) -> f32 {
        match boundary {
            Boundary::MidSentence => self.scores.mid_sentence.sample(rng),
            Boundary::Sentence => self.scores.sentence_boundary.sample(rng),
            Boundary::Correction | Boundary::TurnEnd => self.scores.turn_end.sample(rng),
        }
    }
}

/// An utterance under construction.
struct Draft<'a> {
    composer: &'a Composer,
    rng: &'a mut SmallRng,
    words: Vec<Word>,
}

impl Draft<'_> {
    /// Ends a turn of `kind`, with a withdrawal if it is an approval that the caller corrects.
    fn finish_answer(mut self, mut kind: TurnKind) -> Utterance {
        let probability = self.composer.caller_type.self_correction_probability;
        if kind == TurnKind::Approval && self.rng.random_bool(probability) {
            self.start_correction();
            self.push_any_sentence(phrases::WITHDRAWALS);
            kind = TurnKind::WithdrawnApproval;
        }
        self.set_boundary(Boundary::TurnEnd, 0);
        Utterance {
            kind,
            words: self.words,
        }
    }

    /// Appends detail sentences, then one of `key_sentences` if there are any.
    fn push_free_speech(&mut self, key_sentences: &[&'static str], has_correction: bool) {
        let word_count = draw_turn_length(&self.composer.caller_type, self.rng);
        let key_sentence = key_sentences.choose(self.rng).copied();
        let detail_word_count = word_count.saturating_sub(key_sentence.map_or(0, count_words));
        for sentence in draw_details(detail_word_count, self.rng)
            .into_iter()
            .chain(key_sentence)
        {
            self.push_phrase(sentence, self.composer.mid_sentence_pause_probability);
            let pause_frames = self.draw_pause(self.composer.sentence_pause_probability);
            self.set_boundary(Boundary::Sentence, pause_frames);
        }
        if has_correction {
            self.start_correction();
            self.push_any_sentence(phrases::CORRECTIONS);
        }
    }

    fn push_dictation(&mut self, lead_ins: &[&'static str], digits: &str, has_correction: bool) {
        self.push_any_sentence(lead_ins);
        if has_correction {
            let mut wrong_digits = digits.as_bytes().to_vec();
            if let Some(last_digit) = wrong_digits.last_mut() {
                *last_digit ^= 1;
            }
            self.push_digits(&wrong_digits);
            self.start_correction();
            self.push_any_sentence(&[phrases::DIGIT_CORRECTION]);
        }
        self.push_digits(digits.as_bytes());
    }

    /// Appends the ASCII `digits` in groups of 2 to 4.
    fn push_digits(&mut self, digits: &[u8]) {
        let mut remaining = digits;
        while !remaining.is_empty() {
            let group_length = match remaining.len() {
                length @ ..=4 => length,
                length => self.rng.random_range(2..=4.min(length - 2)),
            };
            let (group, rest) = remaining.split_at(group_length);
            for digit in group {
                self.push_word(phrases::DIGITS[usize::from(digit - b'0')], 0);
            }
            let pause = draw_ms(&self.composer.caller_type.digit_pause_ms, self.rng);
            self.set_boundary(Boundary::MidSentence, count_frames(pause));
            remaining = rest;
        }
    }

    fn start_correction(&mut self) {
        let pause_frames = self.draw_pause(1.0);
        self.set_boundary(Boundary::Correction, pause_frames);
    }

    fn push_any_sentence(&mut self, sentences: &[&'static str]) {
        let sentence = choose_phrase(sentences, self.rng);
        self.push_phrase(sentence, self.composer.caller_type.pause_probability);
    }

    fn push_phrase(&mut self, phrase: &str, pause_probability: f64) {
        for text in phrase.split_whitespace() {
            let pause_frames = self.draw_pause(pause_probability);
            self.push_word(text, pause_frames);
        }
    }

    fn push_word(&mut self, text: &str, pause_frames: u32) {
        let caller_type = &self.composer.caller_type;
        let is_misheard = self
            .rng
            .random_bool(caller_type.transcript_revision_probability);
        self.words.push(Word {
            text: WordText::new(text),
            mishearing: is_misheard.then(|| WordText::new(&phrases::get_mishearing(text))),
            score: self.composer.draw_score(Boundary::MidSentence, self.rng),
            // Stochastic rounding keeps the mean rate exact.
            frame_count: (get_frames_per_word(caller_type.speech_rate_wpm)
                + self.rng.random::<f64>()) as u8,
            pause_frames,
            boundary: Boundary::MidSentence,
        });
    }

    /// Replaces the boundary, score and pause of the last word.
    fn set_boundary(&mut self, boundary: Boundary, pause_frames: u32) {
        let score = self.composer.draw_score(boundary, self.rng);
        if let Some(word) = self.words.last_mut() {
            *word = Word {
                boundary,
                score,
                pause_frames,
                ..*word
            };
        }
    }

    fn draw_pause(&mut self, probability: f64) -> u32 {
        if self.rng.random_bool(probability) {
            count_frames(draw_ms(&self.composer.caller_type.pause_ms, self.rng))
        } else {
            0
        }
    }
}

fn draw_turn_length(caller_type: &CallerType, rng: &mut SmallRng) -> usize {
    (caller_type.turn_length_words.sample(rng).round() as usize).clamp(1, MAX_TURN_WORDS)
}

/// Draws detail sentences with `word_count` words in all.
fn draw_details(mut word_count: usize, rng: &mut SmallRng) -> Vec<&'static str> {
    let find_length =
        |minimum: usize| DETAILS_BY_LENGTH.partition_point(|(length, _)| *length < minimum);
    let mut sentences = Vec::new();
    while word_count > 0 {
        let min_length = if word_count <= phrases::MAX_EXACT_LENGTH {
            word_count
        } else {
            4
        };
        let candidates = &DETAILS_BY_LENGTH[find_length(min_length)..find_length(word_count + 1)];
        let (length, sentence) = candidates
            .choose(rng)
            .expect("the bank has every length up to MAX_EXACT_LENGTH");
        sentences.push(*sentence);
        word_count -= length;
    }
    sentences
}

fn choose_phrase(phrases: &[&'static str], rng: &mut SmallRng) -> &'static str {
    phrases.choose(rng).expect("phrase lists are not empty")
}

fn count_words(sentence: &str) -> usize {
    sentence.split_whitespace().count()
}

#[cfg(test)]
mod tests {
    use kiln_claims::{Intent, classify_utterance};
    use kiln_models::Profile;

    use super::*;
    use crate::Workload;

    fn compose_turns(kind: TurnKind, count: u64) -> Vec<Utterance> {
        let workload = Workload::get_stock("peak").unwrap();
        let composer = Composer::new(
            &workload.caller_types["regular"],
            &Profile::reference().end_of_turn_score,
        );
        (0..count)
            .map(|index| {
                composer.compose_turn(kind, "4821930775", &mut derive_rng(7, "turn", index))
            })
            .collect()
    }

    fn get_share<T>(items: &[T], predicate: impl Fn(&T) -> bool) -> f64 {
        items.iter().filter(|item| predicate(item)).count() as f64 / items.len() as f64
    }

    #[test]
    fn free_speech_follows_the_caller_type_and_the_profile() {
        let turns = compose_turns(TurnKind::Detail, 20_000);
        let words: Vec<Word> = turns.iter().flat_map(|turn| turn.words.clone()).collect();
        let select = |predicate: fn(&Word) -> bool| {
            words.iter().copied().filter(predicate).collect::<Vec<_>>()
        };
        let gaps =
            select(|word| matches!(word.boundary, Boundary::MidSentence | Boundary::Sentence));
        let pauses = select(|word| word.pause_frames > 0 && word.boundary != Boundary::Correction);
        let ends = select(|word| matches!(word.boundary, Boundary::TurnEnd | Boundary::Correction));
        let mid_sentence = select(|word| word.boundary == Boundary::MidSentence);
        let frame_count: f64 = words.iter().map(|word| f64::from(word.frame_count)).sum();

        for (name, actual, expected, tolerance) in [
            (
                "pause probability",
                get_share(&gaps, |word| word.pause_frames > 0),
                0.08,
                0.004,
            ),
            (
                "sentence pause share",
                get_share(&pauses, |word| word.boundary == Boundary::Sentence),
                0.35,
                0.02,
            ),
            (
                "revision probability",
                get_share(&words, |word| word.mishearing.is_some()),
                0.06,
                0.003,
            ),
            (
                "corrections per turn",
                ends.len() as f64 / 20_000.0 - 1.0,
                0.03,
                0.005,
            ),
            (
                "turn_end median",
                get_share(&ends, |word| word.score < 0.968),
                0.5,
                0.02,
            ),
            (
                "mid_sentence p90",
                get_share(&mid_sentence, |word| word.score < 0.17),
                0.9,
                0.01,
            ),
            (
                "turn length median",
                get_share(&turns, |turn| turn.words.len() <= 8),
                0.5,
                0.04,
            ),
            (
                "words per minute",
                words.len() as f64 / frame_count * 3000.0,
                170.0,
                0.5,
            ),
        ] {
            assert!(
                (actual - expected).abs() < tolerance,
                "{name} is {actual}, expected {expected}"
            );
        }
        assert!(words.iter().all(|word| word.mishearing != Some(word.text)));
    }

    #[test]
    fn dictation_has_groups_of_two_to_four_digits_and_ends_in_the_policy_number() {
        for turn in compose_turns(TurnKind::PolicyNumber, 500) {
            let texts: Vec<_> = turn.words.iter().map(|word| word.text.as_str()).collect();
            assert_eq!(
                classify_utterance(&texts.join(" ")),
                Intent::Number,
                "{turn}"
            );
            assert!(
                texts
                    .join(" ")
                    .ends_with("four eight two one nine three zero seven seven five")
            );
            let digits = &turn.words[turn.words.len() - 10..];
            assert!(
                digits
                    .split_inclusive(|word| word.pause_frames > 0)
                    .all(|group| (2..=4).contains(&group.len())),
                "{turn}"
            );
        }
    }
}
