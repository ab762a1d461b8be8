//! Finds dictated numbers, and what the words around them say they are.

use std::ops::Range;

use kiln_agent::spoken::find_digit_runs;

const PAYMENT_KEYWORDS: &str = "card visa mastercard amex debit credit cvv cvc security expiry expires \
    expiration pin sort sortcode account bank routing iban checking savings";
const PUBLIC_KEYWORDS: &str = "policy claim reference phone telephone mobile cell landline caller call \
    ring reach contact serial invoice order amount";
/// A keyword applies to a number that starts within this many words after it.
const KEYWORD_DISTANCE: usize = 8;
/// A payment keyword also applies to a number that ends within this many words before it.
const TRAILING_KEYWORD_DISTANCE: usize = 4;
/// Digits that at most this many other words separate are one number.
const MAX_SEPARATOR_WORDS: usize = 2;
pub(super) const MIN_CARD_DIGITS: usize = 13;
const MAX_CARD_DIGITS: usize = 19;

/// What a number is said to be. Of two topics, the greater applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Topic {
    Public,
    Payment,
}

pub(super) struct Number {
    pub words: Range<usize>,
    pub digits: String,
    pub topic: Option<Topic>,
}

/// Returns the lower-case words of `text` and their byte ranges. An IBAN becomes a keyword and digits.
pub(super) fn split_text(text: &str) -> (Vec<String>, Vec<Range<usize>>) {
    let mut tokens = Vec::new();
    for word in text.split(|character: char| !character.is_alphanumeric()) {
        let start = word.as_ptr().addr() - text.as_ptr().addr();
        let range = start..start + word.len();
        if is_iban(word) && !text[..start].ends_with('-') {
            tokens.push(("iban".to_owned(), range.clone()));
            tokens.push((word.replace(char::is_alphabetic, ""), range));
        } else if !word.is_empty() {
            tokens.push((word.to_lowercase(), range));
        }
    }
    tokens.into_iter().unzip()
}

/// Returns the topic of the last keyword in `words`.
pub(super) fn find_topic(words: &[String]) -> Option<Topic> {
    words.iter().rev().find_map(|word| {
        [
            (PAYMENT_KEYWORDS, Topic::Payment),
            (PUBLIC_KEYWORDS, Topic::Public),
        ]
        .into_iter()
        .find(|(keywords, _)| keywords.split(' ').any(|keyword| keyword == word))
        .map(|(_, topic)| topic)
    })
}

pub(super) fn find_numbers(words: &[String]) -> Vec<Number> {
    let mut numbers = Vec::<Number>::new();
    for run in find_digit_runs(words) {
        let (before, after) = (&words[..run.range.start], &words[run.range.end..]);
        let is_continued = |previous: &mut Number| {
            let separator = &before[previous.words.end..];
            separator.len() <= MAX_SEPARATOR_WORDS && find_topic(separator).is_none()
        };
        let mut number = numbers.pop_if(is_continued).unwrap_or_else(|| Number {
            words: run.range.clone(),
            digits: String::new(),
            topic: find_topic(&before[before.len().saturating_sub(KEYWORD_DISTANCE)..]),
        });
        number.words.end = run.range.end;
        number.digits += &run.value;
        if after.iter().take(2).any(|word| word == "is" || word == "s") {
            number.topic = (number.topic).max(find_topic(
                &after[..after.len().min(TRAILING_KEYWORD_DISTANCE)],
            ));
        }
        numbers.push(number);
    }
    numbers
}

/// Checks the length and the Luhn checksum.
pub(super) fn is_card_number(digits: &str) -> bool {
    let weights = digits.bytes().rev().zip([1, 2].into_iter().cycle());
    let products = weights.map(|(digit, weight)| u32::from(digit - b'0') * weight);
    (MIN_CARD_DIGITS..=MAX_CARD_DIGITS).contains(&digits.len())
        && products
            .map(|product| product / 10 + product % 10)
            .sum::<u32>()
            .is_multiple_of(10)
}

/// Checks the format and the checksum of ISO 13616.
fn is_iban(word: &str) -> bool {
    let compute_remainder = || {
        (word[4..].chars().chain(word[..4].chars())).try_fold(0, |remainder, character| {
            let value = character.to_digit(36)?;
            Some((remainder * if value < 10 { 10 } else { 100 } + value) % 97)
        })
    };
    (15..=31).contains(&word.len())
        && word.as_bytes()[..2].iter().all(u8::is_ascii_alphabetic)
        && word.as_bytes()[2..4].iter().all(u8::is_ascii_digit)
        && compute_remainder() == Some(1)
}
