//! Spelled names, postcodes and references.

use super::digits::{parse_group, parse_repeat_count};
use super::{Match, find_matches, get_word};

/// For each letter, its words in the ICAO alphabet and its names as recognizers write them.
const LETTER_NAMES: [&str; 26] = [
    "alpha alfa ay",
    "bravo bee",
    "charlie see cee",
    "delta dee",
    "echo ee",
    "foxtrot ef eff",
    "golf gee",
    "hotel aitch haitch",
    "india eye",
    "juliet juliett jay",
    "kilo kay",
    "lima el ell",
    "mike emm",
    "november en",
    "oscar",
    "papa pee",
    "quebec cue queue",
    "romeo ar",
    "sierra ess",
    "tango tee tea",
    "uniform",
    "victor vee",
    "whiskey whisky",
    "xray ex",
    "yankee wye",
    "zulu zed zee",
];

/// Finds sequences of two or more spelled characters, with at least one letter, in upper case:
/// "S M I double T", "sierra whiskey one" and "B for Bob, A as in apple". "Oh" is zero after a
/// digit and otherwise a letter.
pub fn find_spellings(words: &[String]) -> Vec<Match<String>> {
    find_matches(words, |words, start| {
        let (mut text, mut end) = (String::new(), start);
        while let Some((characters, next)) = parse_characters(words, end, &text) {
            text.push_str(&characters);
            end = next;
        }
        (text.len() >= 2 && text.contains(char::is_alphabetic)).then_some((text, end))
    })
}

fn parse_letter(word: &str) -> Option<char> {
    match word.as_bytes() {
        b"oh" => Some('O'),
        [letter @ b'a'..=b'z'] => Some(letter.to_ascii_uppercase().into()),
        _ => ('A'..='Z').zip(LETTER_NAMES).find_map(|(letter, names)| {
            names.split(' ').any(|name| name == word).then_some(letter)
        }),
    }
}

fn parse_characters(words: &[String], start: usize, prefix: &str) -> Option<(String, usize)> {
    let [word, second, third, fourth] = [0, 1, 2, 3].map(|offset| get_word(words, start + offset));
    let is_digit = |character: char| character.is_ascii_digit();
    match (word, second) {
        ("double", "you" | "u") => return Some(("W".into(), start + 2)),
        ("x", "ray") => return Some(("X".into(), start + 2)),
        ("oh", _) if prefix.ends_with(is_digit) => return Some(("0".into(), start + 1)),
        _ if word.contains(is_digit) && word.bytes().all(|byte| byte.is_ascii_alphanumeric()) => {
            return Some((word.to_uppercase(), start + 1));
        }
        _ => {}
    }
    if let (Some(repeat_count), Some(letter)) = (parse_repeat_count(word), parse_letter(second)) {
        return Some((letter.to_string().repeat(repeat_count), start + 2));
    }
    let Some(letter) = parse_letter(word) else {
        // "K" after a digit is a letter here, not a thousand.
        return parse_group(
            if second == "k" {
                &words[..=start]
            } else {
                words
            },
            start,
        );
    };
    let is_example =
        |example: &str| example.len() > 1 && example.starts_with(letter.to_ascii_lowercase());
    let word_count = match (second, third) {
        ("for" | "like", example) if is_example(example) => 3,
        ("as", "in") if is_example(fourth) => 4,
        _ => 1,
    };
    Some((letter.into(), start + word_count))
}

#[cfg(test)]
mod tests {
    use super::super::list_values;
    use super::*;

    #[test]
    fn parses_letters_alphabets_and_examples() {
        for (text, expected) in [
            ("it's S-M-I-T-H", "SMITH"),
            ("B for Bob, E as in echo, double L", "BELL"),
            ("sierra whiskey one A, two double A", "SW1A2AA"),
            ("my postcode is EH1 2NG", "EH12NG"),
            ("x-ray double-u four oh nine K", "XW409K"),
            ("jay oh ee", "JOE"),
        ] {
            assert_eq!(list_values(find_spellings, text), [expected], "{text}");
        }
        assert!(list_values(find_spellings, "I had a leak at 42").is_empty());
    }
}
