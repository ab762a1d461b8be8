//! Decodes the groups of a dictated number together, because a short group alone is often misheard.

use kiln_audio::FRAME_BYTES;
use kiln_protocol::dialogue::AnswerKind;
use kiln_protocol::split_transcript;
use kiln_protocol::worker::{AsrRequest, EarlierUtterance, Word};

use super::digits::{count_digits, find_announced_text, is_number_word};

/// An utterance of at most this many words, next to digits, may be a misheard group.
const MAX_GROUP_WORDS: usize = 4;
/// The frames of a digit at an ordinary pace. A group that has more digits may be a loop of the decoder.
const DIGIT_FRAMES: usize = 20;
/// The whole number may have this many digits fewer than its groups. More is an omitted group.
const MAX_MISSING_DIGITS: usize = 1;

/// The earlier utterances of a turn, of which those from `start_index` on are part of a number.
pub(super) struct Dictation {
    utterances: Vec<EarlierUtterance>,
    start_index: usize,
    /// The agent has asked for digits, or the caller has announced or begun a number.
    pub expects_digits: bool,
}

/// The words of an utterance, and those that replace the earlier ones.
#[derive(Debug, Default, PartialEq)]
pub(super) struct Recognition {
    pub text: String,
    pub revised_words: Vec<Word>,
}

fn split_words(text: &str) -> Vec<String> {
    split_transcript(&text.replace('-', " ")).collect()
}

fn ends_in_digits(text: &str) -> bool {
    let words = split_words(text);
    count_digits(text) >= words.len().min(2)
        && words.last().is_some_and(|word| is_number_word(word))
}

impl Dictation {
    pub fn new(options: &AsrRequest) -> Self {
        let utterances = options.earlier_utterances.clone();
        let texts = Vec::from_iter(utterances.iter().map(|utterance| &*utterance.text));
        let may_be_group = |text: &str| match find_announced_text(text) {
            Some(rest) => !rest.is_empty(),
            None => ends_in_digits(text) || split_words(text).len() <= MAX_GROUP_WORDS,
        };
        let start_index =
            (texts.iter().rposition(|text| !may_be_group(text))).map_or(0, |index| index + 1);
        let has_begun = texts[start_index..].iter().any(|text| ends_in_digits(text))
            || (texts[start_index.saturating_sub(1)..].iter())
                .any(|text| find_announced_text(text).is_some());
        let expects_digits = options.expected_answer() == AnswerKind::Digits
            || (options.may_dictate_number() && has_begun);
        Self {
            start_index: if expects_digits {
                start_index
            } else {
                texts.len()
            },
            expects_digits,
            utterances,
        }
    }

    fn get_groups(&self) -> &[EarlierUtterance] {
        &self.utterances[self.start_index..]
    }

    /// Returns the μ-law audio of the earlier groups.
    pub fn join_audio(&self) -> Vec<u8> {
        Vec::from_iter(
            self.get_groups()
                .iter()
                .flat_map(|group| group.audio.iter().copied()),
        )
    }

    fn list_words(&self) -> Vec<String> {
        Vec::from_iter(
            self.get_groups()
                .iter()
                .flat_map(|group| split_words(&group.text)),
        )
    }

    /// Returns the last group, if the text of the `whole` number only extends the earlier groups.
    pub fn find_extension(&self, whole: &str) -> Option<Recognition> {
        let words = split_words(whole);
        let rest = words.strip_prefix(&self.list_words()[..])?;
        let has_all_groups = self.get_groups().iter().all(|group| !group.text.is_empty());
        let is_number = !rest.is_empty() && rest.iter().all(|word| is_number_word(word));
        (has_all_groups && is_number).then(|| Recognition {
            text: rest.join(" "),
            revised_words: Vec::new(),
        })
    }

    /// Chooses between the text of the `whole` number and that of the `last` group alone. It does not
    /// know the number's length, which would tempt it to complete a number that the caller has not.
    pub fn choose_words(&self, whole: &str, last: String, last_frame_count: usize) -> Recognition {
        let count_plausible =
            |text: &str, frame_count: usize| count_digits(text).min(frame_count / DIGIT_FRAMES);
        let earlier_count: usize = (self.get_groups().iter())
            .map(|group| count_plausible(&group.text, group.audio.len() / FRAME_BYTES))
            .sum();
        let (mut words, whole_count) = (split_words(whole), count_digits(whole));
        let has_all_digits = whole_count + MAX_MISSING_DIGITS
            >= earlier_count + count_plausible(&last, last_frame_count);
        let has_new_digits =
            whole_count > count_digits(&self.list_words().join(" ")) || count_digits(&last) > 0;
        let is_remark = split_words(&last).len() > MAX_GROUP_WORDS + count_digits(&last);
        if is_remark
            || !(has_all_digits && has_new_digits && ends_in_digits(whole))
            || words.len() < 2
        {
            return Recognition {
                text: last,
                revised_words: Vec::new(),
            };
        }
        let max_last_count = (2 * last_frame_count / DIGIT_FRAMES).clamp(1, words.len() - 1);
        let last_count = split_words(&last).len().clamp(1, max_last_count);
        let text = words.split_off(words.len() - last_count).join(" ");
        let prefix = (self.utterances[..self.start_index].iter()).flat_map(|utterance| {
            spread_words(
                split_words(&utterance.text),
                std::slice::from_ref(utterance),
            )
        });
        Recognition {
            text,
            revised_words: prefix
                .chain(spread_words(words, self.get_groups()))
                .collect(),
        }
    }
}

/// Gives `words` equal shares of the frames of `utterances`.
fn spread_words(words: Vec<String>, utterances: &[EarlierUtterance]) -> Vec<Word> {
    let frames = Vec::from_iter(utterances.iter().flat_map(|utterance| {
        (utterance.first_frame..u32::MAX).take(utterance.audio.len() / FRAME_BYTES)
    }));
    let word_count = words.len();
    let locate_word = |(index, text)| {
        let first_frame = *frames.get(frames.len() * (2 * index + 1) / (2 * word_count))?;
        Some(Word {
            text,
            first_frame,
            end_frame: first_frame + 1,
        })
    };
    words
        .into_iter()
        .enumerate()
        .filter_map(locate_word)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_dictation(texts: &[&str]) -> Dictation {
        let utterances = texts.iter().zip(0..).map(|(text, index)| EarlierUtterance {
            first_frame: 100 * index,
            audio: vec![0; 60 * FRAME_BYTES].into(),
            text: text.to_string(),
        });
        Dictation::new(&AsrRequest {
            earlier_utterances: utterances.collect(),
            may_dictate_number: Some(true),
            ..Default::default()
        })
    }

    #[test]
    fn only_the_groups_of_a_number_are_decoded_again() {
        for (texts, expected) in [
            (&["a pipe burst in my kitchen"][..], (false, 0)),
            (&["no"], (false, 0)),
            (&["sorry my policy number is"], (true, 0)),
            (&["sorry my policy number is", "for a to"], (true, 1)),
            (&["my policy number is for a to"], (true, 1)),
            (
                &["a pipe burst in my kitchen", "for a to", "one nine three"],
                (true, 2),
            ),
        ] {
            let dictation = build_dictation(texts);
            assert_eq!(
                (dictation.expects_digits, dictation.get_groups().len()),
                expected,
                "{texts:?}"
            );
        }
    }

    #[test]
    fn whole_number_revises_its_groups_and_keeps_the_words_before_them() {
        let dictation = build_dictation(&["my number is", "for two", "one nine three"]);
        let whole = "Four eight two, one nine three, zero seven.";
        assert_eq!(dictation.find_extension(whole), None);
        let Recognition {
            text,
            revised_words,
        } = dictation.choose_words(whole, "Zero eleven.".into(), 60);
        assert_eq!(text, "zero seven");
        let located =
            (revised_words.iter()).map(|word| format!("{}{}", word.text, word.first_frame / 100));
        assert_eq!(
            Vec::from_iter(located).join(" "),
            "my0 number0 is0 four1 eight1 two1 one2 nine2 three2"
        );
    }

    #[test]
    fn loop_in_an_earlier_group_is_revised() {
        let dictation = build_dictation(&["four eight two two two two two two"]);
        let recognition =
            dictation.choose_words("Four eight two, one nine.", "One nine.".into(), 60);
        assert_eq!(
            (&*recognition.text, recognition.revised_words.len()),
            ("one nine", 3)
        );
    }

    #[test]
    fn whole_number_that_omits_a_group_or_a_remark_is_discarded() {
        let dictation = build_dictation(&["four eight two", "one nine three"]);
        for (whole, last) in [
            ("One nine three, zero seven.", "Zero seven."),
            ("Four eight two, one nine three.", "No, sorry."),
            (
                "Four eight two, one nine three, eight.",
                "Wait, I will find the letter.",
            ),
        ] {
            let recognition = dictation.choose_words(whole, last.into(), 60);
            assert_eq!(
                (&*recognition.text, recognition.revised_words.len()),
                (last, 0)
            );
        }
    }
}
