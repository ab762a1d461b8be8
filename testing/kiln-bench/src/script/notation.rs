//! Parses the text of a script's turn: words, punctuation and bracketed directives.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use kiln_claims::{Intent, classify_utterance};
use kiln_models::script::{MAX_WORD_BYTES, WordText};

use super::numerals::check_numerals;
use crate::speech::{Boundary, TurnKind, Utterance, Word, count_frames, phrases};
use crate::workload::check_range;

// The medians of the reference profile's score tables.
const MID_SENTENCE_SCORE: f32 = 0.002;
const SENTENCE_SCORE: f32 = 0.06;
const TURN_END_SCORE: f32 = 0.968;
const KEY_PAUSE_FRAMES: u32 = 10;
const MAX_PAUSE_MS: f64 = 60_000.0;

/// Parses `text` into an utterance whose words last `frame_count` frames each.
pub(super) fn parse_utterance(text: &str, frame_count: u8) -> Result<Utterance> {
    let mut words = Vec::new();
    let mut plain_text = String::new();
    let mut remaining = text;
    while let Some((plain, rest)) = remaining.split_once('[') {
        push_words(plain, frame_count, &mut words)?;
        plain_text = plain_text + plain + " ";
        let (directive, rest) = rest
            .split_once(']')
            .with_context(|| format!("`[{rest}` has no closing bracket"))?;
        let word = words
            .last_mut()
            .with_context(|| format!("`[{directive}]` must follow a word"))?;
        apply_directive(directive, word).with_context(|| format!("`[{directive}]`"))?;
        remaining = rest;
    }
    push_words(remaining, frame_count, &mut words)?;
    check_numerals(&(plain_text + remaining))?;

    let last_word = words.last_mut().context("the turn has no words")?;
    ensure!(
        last_word.pause_frames == 0,
        "a pause must be followed by a word; use the next turn's delay_ms instead"
    );
    last_word.boundary = Boundary::TurnEnd;
    let kind = classify_turn(&mut words);
    for word in words.iter_mut().filter(|word| word.score.is_nan()) {
        word.score = match word.boundary {
            Boundary::MidSentence => MID_SENTENCE_SCORE,
            Boundary::Sentence => SENTENCE_SCORE,
            Boundary::Correction | Boundary::TurnEnd => TURN_END_SCORE,
        };
    }
    Ok(Utterance { kind, words })
}

/// Parses `text` into a turn of key presses. Spaces and hyphens between them are ignored.
pub(super) fn parse_keys(text: &str) -> Result<Utterance> {
    let mut words = Vec::new();
    for key in text
        .chars()
        .filter(|key| !key.is_whitespace() && *key != '-')
    {
        ensure!(
            matches!(key, '0'..='9' | '*' | '#'),
            "`{key}` is not one of the keys 0 to 9, * and #"
        );
        words.push(Word::from_key(key as u8, KEY_PAUSE_FRAMES));
    }
    let last_word = words.last_mut().context("the turn has no keys")?;
    (last_word.boundary, last_word.pause_frames) = (Boundary::TurnEnd, 0);
    let kind = match text.trim() {
        "1" => TurnKind::Approval,
        // It asks for an operator.
        "0" => TurnKind::Goodbye,
        _ => TurnKind::PolicyNumber,
    };
    Ok(Utterance { kind, words })
}

/// Appends the words of `text`, with each digit as a word and NaN for the score.
fn push_words(text: &str, frame_count: u8, words: &mut Vec<Word>) -> Result<()> {
    let create_word = |text: &str| -> Result<Word> {
        Ok(Word {
            text: parse_word(text)?,
            mishearing: None,
            score: f32::NAN,
            frame_count,
            pause_frames: 0,
            boundary: Boundary::MidSentence,
        })
    };
    let mut remaining = text;
    while let Some(first) = remaining.chars().next() {
        let length = if first.is_alphabetic() {
            remaining
                .find(|character| !is_word_character(character))
                .unwrap_or(remaining.len())
        } else {
            first.len_utf8()
        };
        let (token, rest) = remaining.split_at(length);
        match first {
            ']' => bail!("`]` has no opening bracket"),
            '0'..='9' => words.push(create_word(phrases::DIGITS[first as usize - '0' as usize])?),
            // A full stop before a digit separates groups of one number.
            '.' | '?' | '!' if !rest.starts_with(|next: char| next.is_ascii_digit()) => {
                if let Some(word) = words.last_mut() {
                    word.boundary = Boundary::Sentence;
                }
            }
            _ if first.is_alphabetic() => words.push(create_word(token)?),
            _ if first.is_numeric() => bail!("`{first}` is not a digit from 0 to 9"),
            _ => {}
        }
        remaining = rest;
    }
    Ok(())
}

/// Letters, combining accents, apostrophes and hyphens.
fn is_word_character(character: char) -> bool {
    character.is_alphabetic() || matches!(character, '\'' | '’' | '-' | '\u{300}'..='\u{36f}')
}

fn parse_word(text: &str) -> Result<WordText> {
    let word = text.to_lowercase().replace('’', "'");
    let word = word.trim_end_matches(['\'', '-']);
    ensure!(
        !word.is_empty() && word.chars().all(is_word_character),
        "expected one word in letters, found `{text}`"
    );
    ensure!(
        word.len() <= MAX_WORD_BYTES,
        "`{text}` is longer than {MAX_WORD_BYTES} bytes"
    );
    Ok(WordText::new(word))
}

fn apply_directive(directive: &str, word: &mut Word) -> Result<()> {
    let directive = directive.trim().to_lowercase();
    let (name, value) = directive
        .split_once(char::is_whitespace)
        .unwrap_or((&directive, ""));
    let value = value.trim();
    match name {
        "pause" => word.pause_frames += count_frames(parse_pause(value)?),
        "heard" => word.mishearing = Some(parse_word(value)?),
        "score" => {
            word.score = value
                .parse()
                .ok()
                .context("expected a number from 0 to 1")?;
            check_range("the score", word.score.into(), 0.0, 1.0)?;
        }
        _ => bail!("expected [pause 600ms], [heard WORD] or [score 0.9]"),
    }
    Ok(())
}

fn parse_pause(text: &str) -> Result<Duration> {
    let parse_number = |unit| text.strip_suffix(unit)?.trim().parse::<f64>().ok();
    let pause_ms = parse_number("ms")
        .or_else(|| Some(parse_number("s")? * 1000.0))
        .context("expected a length such as 600ms or 1.5s")?;
    check_range("the pause in milliseconds", pause_ms, 20.0, MAX_PAUSE_MS)?;
    Ok(crate::random::convert_ms(pause_ms))
}

/// Returns the turn's kind, and marks the boundary between an approval and its withdrawal.
fn classify_turn(words: &mut [Word]) -> TurnKind {
    let classify = |words: &[Word]| {
        classify_utterance(
            &words
                .iter()
                .map(|word| word.text.as_str())
                .collect::<Vec<_>>()
                .join(" "),
        )
    };
    let sentence_end = words
        .iter()
        .position(|word| word.boundary != Boundary::MidSentence)
        .unwrap_or(0);
    if classify(&words[..=sentence_end]) == Intent::Approve
        && classify(&words[sentence_end + 1..]) == Intent::Decline
    {
        words[sentence_end].boundary = Boundary::Correction;
        return TurnKind::WithdrawnApproval;
    }
    match classify(words) {
        Intent::Approve => TurnKind::Approval,
        Intent::Decline => TurnKind::Refusal,
        Intent::Goodbye | Intent::Transfer => TurnKind::Goodbye,
        Intent::Repeat => TurnKind::RepeatRequest,
        Intent::Payout => TurnKind::PayoutRequest,
        Intent::Status | Intent::Cover => TurnKind::Lookup,
        Intent::Number => TurnKind::PolicyNumber,
        _ => TurnKind::Detail,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn digits_punctuation_and_directives_are_parsed() {
        let utterance = parse_utterance(
            "It’s 4-8 [Pause 1.5 s] 2. My kitchen [heard Chicken][score 0.5], mm-hmm!",
            15,
        )
        .unwrap();
        assert_eq!(
            utterance.to_string(),
            "it's four eight [pause 1500ms] two. my kitchen mm-hmm."
        );
        assert_eq!(utterance.words[5].mishearing, Some("chicken".into()));
        assert_eq!(
            [3, 5, 6].map(|index| utterance.words[index].score),
            [SENTENCE_SCORE, 0.5, TURN_END_SCORE]
        );
    }

    #[test]
    fn keys_are_parsed_or_refused() {
        let words = parse_keys("48-2 #").unwrap().words;
        assert_eq!(
            words.iter().filter_map(Word::get_key).collect::<Vec<_>>(),
            b"482#"
        );
        assert!(parse_keys("one").is_err() && parse_keys(" ").is_err());
    }

    #[test]
    fn withdrawal_is_recognized() {
        assert_eq!(
            parse_utterance("Yes. [pause 1s] Wait, not that account.", 15)
                .unwrap()
                .kind,
            TurnKind::WithdrawnApproval
        );
    }

    #[test]
    fn invalid_notation_names_the_cause() {
        for (text, expected) in [
            ("...", "no words"),
            ("[pause 1s] hello", "must follow a word"),
            ("hello [pause 1s]", "followed by a word"),
            ("hello [pause 600] there", "such as 600ms"),
            ("hello [pause -1s] there", "must be from 20"),
            ("hello [pause 1s there", "no closing bracket"),
            ("hello [heard two words]", "one word"),
            ("hello [score NaN]", "must be from 0"),
            ("hello [cough]", "expected [pause"),
            (
                "pneumonoultramicroscopicsilicovolcanoconiosis",
                "longer than 32",
            ),
        ] {
            let message = format!("{:#}", parse_utterance(text, 15).unwrap_err());
            assert!(message.contains(expected), "{text:?} gave {message:?}");
        }
    }
}
