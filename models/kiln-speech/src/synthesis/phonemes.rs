//! Converts words to the British phonemes on which the voices were trained.
//!
//! The CMU dictionary is American, so its phonemes are rewritten. eSpeak NG would need no rewriting,
//! but its licence is the GPL.

use anyhow::{Result, ensure};
use piper_plus_g2p::Phonemizer as _;
use piper_plus_g2p::english::{EnglishPhonemizer, normalize_and_tokenize};

use super::numerals::expand_word;

const VOWELS: &str = "aeiouæɑɒɔəɚɛɜɪʊʌɐ";
const PRIMARY_STRESS: char = 'ˈ';
/// The lengths of the dictionary words into which an unknown word is split.
const PART_LENGTHS: std::ops::RangeInclusive<usize> = 3..=12;
/// The usual sound of each letter from a to z.
const LETTER_SOUNDS: &str = "a b k d ɛ f ɡ h ɪ dʒ k l m n ɒ p k ɹ s t ʌ v w ks i z";

pub(super) struct Phonemizer(EnglishPhonemizer);

impl Phonemizer {
    pub fn load() -> Result<Self> {
        Ok(Self(EnglishPhonemizer::new_bundled()?))
    }

    /// Returns the phonemes of each whitespace-separated word of `text`, with its punctuation.
    pub fn convert_text(&self, text: &str) -> Result<Vec<String>> {
        let words = Vec::from_iter(text.split_whitespace());
        let convert_word = |(index, word): (usize, &&str)| {
            let mut phonemes = String::new();
            let expanded = expand_word(word, words.get(index + 1).unwrap_or(&""));
            for token in
                normalize_and_tokenize(&expanded.replace([':', ';', '—'], ", ").replace('-', " "))
            {
                if token.contains(char::is_alphabetic) {
                    phonemes += &format!(" {}", convert_to_british(&self.convert_token(&token)?));
                } else {
                    phonemes.extend(token.chars().take(1).filter(|mark| ",.?!".contains(*mark)));
                }
            }
            // A silent word would be recorded as heard.
            ensure!(
                phonemes.contains(char::is_alphabetic) || !word.contains(char::is_alphanumeric),
                "word {index} of the text has no English pronunciation"
            );
            Ok(phonemes.trim_start().to_owned())
        };
        words.iter().enumerate().map(convert_word).collect()
    }

    fn convert_token(&self, token: &str) -> Result<String> {
        let lowercase = token.to_ascii_lowercase();
        // The dictionary's phonemizer removes the stress of a negation.
        match lowercase.as_str() {
            "no" => return Ok("nˈoʊ".into()),
            "not" => return Ok("nˈɑt".into()),
            // With one stress, the voice slurs three in eight amounts.
            "thousand" => return Ok("θˈaʊzˈənd".into()),
            _ if !token.contains(char::is_lowercase) => {
                return Ok(self.0.phonemize_with_prosody(token)?.0.concat());
            }
            _ => {}
        }
        if let Some(phonemes) = self.look_up_word(&lowercase) {
            return Ok(phonemes);
        }
        let (mut phonemes, mut rest) = (String::new(), lowercase.as_str());
        while let Some(letter) = rest.chars().next() {
            let known_part = PART_LENGTHS
                .rev()
                .find_map(|length| Some((length, self.look_up_word(rest.get(..length)?)?)));
            let (length, sound) = known_part.unwrap_or_else(|| {
                let sound = ('a'..='z')
                    .zip(LETTER_SOUNDS.split(' '))
                    .find(|(other, _)| *other == letter);
                (
                    letter.len_utf8(),
                    sound.map_or("", |(_, sound)| sound).to_owned(),
                )
            });
            phonemes += &sound;
            rest = &rest[length..];
        }
        Ok(phonemes)
    }

    /// Returns `None` if the dictionary lacks `word`, which shows as a stress for each spelled letter.
    fn look_up_word(&self, word: &str) -> Option<String> {
        let phonemes = self.0.phonemize_with_prosody(word).ok()?.0.concat();
        (phonemes.matches(PRIMARY_STRESS).count()
            < word.matches(char::is_alphabetic).count().max(2))
        .then_some(phonemes)
    }
}

fn convert_to_british(american: &str) -> String {
    // A space marks each end of the word.
    let rewrites = [
        (" ə", " ɐ"),
        ("dəd ", "dɪd "),
        ("təd ", "tɪd "),
        ("æ", "a"),
        ("oʊ", "əʊ"),
        ("ɚ", "əɹ"),
        ("ɜː", "ɜːɹ"),
        ("ɑ", "ɒ"),
        ("ɒː", "ɑː"),
        ("ɔːf", "ɒf"),
        ("ɔːs", "ɒs"),
        ("ɔːŋ", "ɒŋ"),
    ];
    let rhotic = rewrites
        .iter()
        .fold(format!(" {american} "), |text, (from, to)| {
            text.replace(from, to)
        });
    let mut british = String::new();
    for (offset, phoneme) in rhotic.char_indices() {
        let rest = rhotic[offset + phoneme.len_utf8()..].trim_start_matches([PRIMARY_STRESS, 'ˌ']);
        if phoneme != 'ɹ' || rest.starts_with(|next| VOWELS.contains(next)) {
            british.push(phoneme);
        } else if british.ends_with(['ɛ', 'ɪ', 'ʊ']) {
            british.push('ə');
        }
    }
    british.trim().replace("ɛə", "eə")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_word_gets_british_phonemes_or_the_text_is_refused() {
        let phonemizer = Phonemizer::load().unwrap();
        assert_eq!(
            phonemizer
                .convert_text("Not there: 40 - offer? Kinross")
                .unwrap(),
            ["nˈɒt", "ðˈeə,", "fˈɔːtiː", "", "ˈɒfə?", "kˈɪnɹˈɒs"]
        );
        assert!(phonemizer.convert_text("Pay 四千").is_err());
    }
}
