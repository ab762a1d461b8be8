//! Finds dictated numbers, and what the words around them say they are.
//!
//! A payment keyword applies to every number near it. A harmless one applies only to the number that
//! it introduces, so an unforeseen sentence errs towards masking.

use std::ops::Range;

use kiln_agent::spoken::find_digit_runs;

const PAYMENT_KEYWORDS: &str = "card visa mastercard maestro amex debit credit cc ccn pan cvv cvc cv csc \
    security expiry expire expiration exp pin passcode password sort sortcode account acct acc bank \
    banking society routing iban bban bic swift aba bsb checking saving payee beneficiary paypal";
/// These name a secret by themselves. Other payment keywords do before one of [`SECRET_NOUNS`].
const SECRET_NAMES: &str = "cvv cvc csc pin passcode sortcode iban";
const SECRET_NOUNS: &str = "number code";
/// Also found inside a longer word of a key, such as `accountno`.
const PAYMENT_KEY_STEMS: &str = "card account acct bank iban sortcode routing cvv cvc";
const PUBLIC_KEYWORDS: &str = "policy claim reference ref phone telephone mobile cell landline caller \
    call ring reach contact serial invoice order amount";
/// Words of keys whose values programs generate.
const PUBLIC_KEY_WORDS: &str = "id key offer at time timestamp date ms";
/// The last word of a key whose value is an amount, whatever holds it.
const AMOUNT_KEY_WORDS: &str = "amount total pence pound cent";
/// These suggest a secret, unless a public keyword introduces the number.
const HINT_KEYWORDS: &str = "digit code back ending strip signature valid";
/// These introduce a price, a time or a count.
const QUANTITY_KEYWORDS: &str = "about around roughly at since until cost worth paid spent";
/// These may stand between a keyword and the number that it introduces.
const LINKING_WORDS: &str = "number no is s it its was the my our your a me us on back that this be \
    should would will i think believe m have got reads starts with so and well yes yeah okay ok \
    right sure sorry actually again hello hi please um uh er erm oh";
/// The name of each digit, and the words that a recognizer may write for it.
const DIGIT_HOMOPHONES: [&str; 10] = [
    "zero oh owe",
    "one won",
    "two to too",
    "three tree free",
    "four for fore",
    "five hive",
    "six sex sick",
    "seven heaven",
    "eight ate hate",
    "nine nein",
];
/// A shorter run, such as "to four", is ordinary speech.
const MIN_HOMOPHONE_RUN: usize = 3;
/// A payment keyword or a hint applies to a number within this many words of it.
const KEYWORD_DISTANCE: usize = 12;
/// Digits that at most this many other words separate are one number.
const MAX_SEPARATOR_WORDS: usize = 2;
pub(super) const MIN_CARD_DIGITS: usize = 13;
pub(super) const MAX_CARD_DIGITS: usize = 19;
/// Longer ones are rare, and a 32-digit hexadecimal id would pass by chance.
const IBAN_LENGTHS: std::ops::RangeInclusive<usize> = 15..=31;

/// What a number is said to be. Of two topics, the greater applies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Topic {
    #[default]
    Unknown,
    PossiblePayment,
    Quantity,
    Public,
    Payment,
}

pub(super) struct Number {
    pub words: Range<usize>,
    pub digits: String,
    pub topic: Topic,
    /// A secret's name, such as "card number", directly introduces it.
    pub is_named_secret: bool,
}

/// Also matches a plural.
fn is_listed(list: &str, word: &str) -> bool {
    (list.split_ascii_whitespace()).any(|entry| matches!(word.strip_prefix(entry), Some("" | "s")))
}

fn has_keyword(list: &str, words: &[String]) -> bool {
    words.iter().any(|word| is_listed(list, word))
}

pub(super) fn is_linking_word(word: &str) -> bool {
    is_listed(LINKING_WORDS, word)
}

/// Returns whether `word` may stand between the first word of a secret's name and its value.
pub(super) fn may_follow_secret_name(word: &str) -> bool {
    is_linking_word(word) || is_listed(SECRET_NOUNS, word)
}

/// Returns the lower-case words of `text` and their byte ranges. An IBAN becomes a keyword and digits.
pub(super) fn split_text(text: &str) -> (Vec<String>, Vec<Range<usize>>) {
    let get_start = |word: &str| word.as_ptr().addr() - text.as_ptr().addr();
    let words: Vec<_> = (text.split(|character: char| !character.is_alphanumeric()))
        .filter(|word| !word.is_empty())
        .collect();
    let (mut tokens, mut index) = (Vec::new(), 0);
    while let Some(&word) = words.get(index) {
        let start = get_start(word);
        let is_identifier = follows_prefix(text, start)
            || (word.len() >= 8 && word.bytes().all(|byte| byte.is_ascii_hexdigit()));
        let iban_word_count =
            count_iban_words(&words[index..]).filter(|_| !follows_prefix(text, start));
        if let Some(word_count) = iban_word_count {
            let last = words[index + word_count - 1];
            let range = start..get_start(last) + last.len();
            let digits = text[range.clone()].matches(|character: char| character.is_ascii_digit());
            tokens.push(("iban".to_owned(), range.clone()));
            tokens.push((digits.collect(), range));
        } else if is_identifier || is_ordinal(word) {
            tokens.push((word.to_lowercase(), start..start + word.len()));
        } else {
            let is_same_class =
                |left: &u8, right: &u8| left.is_ascii_digit() == right.is_ascii_digit();
            let mut end = start;
            for part in word.as_bytes().chunk_by(is_same_class) {
                let range = end..end + part.len();
                end = range.end;
                tokens.push((text[range.clone()].to_lowercase(), range));
            }
        }
        index += iban_word_count.unwrap_or(1);
    }
    tokens.into_iter().unzip()
}

fn is_ordinal(word: &str) -> bool {
    word.len() <= 4
        && ["st", "nd", "rd", "th"]
            .iter()
            .any(|end| word.ends_with(end))
}

/// Returns whether the word at byte `start` is part of an identifier such as `claim-4711`.
pub(super) fn follows_prefix(text: &str, start: usize) -> bool {
    let token = text[..start].rsplit(char::is_whitespace).next();
    token.is_some_and(|token| token.ends_with('-') && token.contains(char::is_alphabetic))
}

/// Returns the greatest topic that `words` name.
pub(super) fn find_topic(words: &[String]) -> Topic {
    [
        (PAYMENT_KEYWORDS, Topic::Payment),
        (PUBLIC_KEYWORDS, Topic::Public),
        (HINT_KEYWORDS, Topic::PossiblePayment),
    ]
    .into_iter()
    .find(|(keywords, _)| has_keyword(keywords, words))
    .map_or(Topic::Unknown, |(_, topic)| topic)
}

/// Returns the topic of the field `key` of a value whose topic is `parent`.
pub(super) fn find_key_topic(key: &str, parent: Topic) -> Topic {
    let mut spaced_key = String::new();
    for character in key.chars() {
        if character.is_uppercase() && spaced_key.ends_with(char::is_lowercase) {
            spaced_key.push(' ');
        }
        spaced_key.push(if character.is_alphabetic() {
            character
        } else {
            ' '
        });
    }
    let (words, _) = split_text(&spaced_key);
    let letters = words.concat();
    if words
        .last()
        .is_some_and(|word| is_listed(AMOUNT_KEY_WORDS, word))
    {
        Topic::Public
    } else if (PAYMENT_KEY_STEMS.split(' ')).any(|stem| letters.contains(stem)) {
        Topic::Payment
    } else {
        let is_generated = has_keyword(PUBLIC_KEY_WORDS, &words);
        let topic = find_topic(&words).max(if is_generated {
            Topic::Public
        } else {
            Topic::Unknown
        });
        // A harmless key does not explain the fields inside it.
        if parent == Topic::Payment {
            parent
        } else {
            topic
        }
    }
}

fn get_nearby_words<'a>(words: &'a [String], range: &Range<usize>) -> &'a [String] {
    let end = words.len().min(range.end + KEYWORD_DISTANCE);
    &words[range.start.saturating_sub(KEYWORD_DISTANCE)..end]
}

/// Near a payment keyword, reads each run of digits and their homophones as digits.
fn replace_homophones(words: &[String]) -> Vec<String> {
    let find_digit = |word: &String| {
        DIGIT_HOMOPHONES
            .iter()
            .position(|list| is_listed(list, word))
    };
    let is_digit = |word: &String| find_digit(word).is_some() || word.parse::<u64>().is_ok();
    let mut replaced = Vec::new();
    for run in words.chunk_by(|left, right| is_digit(left) && is_digit(right)) {
        let nearby = get_nearby_words(words, &(replaced.len()..replaced.len() + run.len()));
        let is_number = run.len() >= MIN_HOMOPHONE_RUN && has_keyword(PAYMENT_KEYWORDS, nearby);
        replaced.extend(run.iter().map(|word| match find_digit(word) {
            Some(digit) if is_number => DIGIT_HOMOPHONES[digit].split(' ').take(1).collect(),
            _ => word.clone(),
        }));
    }
    replaced
}

pub(super) fn find_numbers(words: &[String]) -> Vec<Number> {
    let mut numbers = Vec::<Number>::new();
    for run in find_digit_runs(&replace_homophones(words)) {
        let is_continued = |previous: &mut Number| {
            let separator = &words[previous.words.end..run.range.start];
            separator.len() <= MAX_SEPARATOR_WORDS && find_topic(separator) < Topic::Public
        };
        let mut number = numbers.pop_if(is_continued).unwrap_or_else(|| Number {
            words: run.range.clone(),
            digits: String::new(),
            topic: find_introduced_topic(&words[..run.range.start]),
            is_named_secret: ends_with_secret_name(&words[..run.range.start]),
        });
        number.words.end = run.range.end;
        number.digits += &run.value;
        numbers.push(number);
    }
    for number in &mut numbers {
        let nearby = get_nearby_words(words, &number.words);
        if has_keyword(PAYMENT_KEYWORDS, nearby) {
            number.topic = Topic::Payment;
        } else if has_keyword(HINT_KEYWORDS, nearby) {
            number.topic = number.topic.max(Topic::PossiblePayment);
        }
    }
    numbers
}

fn find_introduced_topic(before: &[String]) -> Topic {
    let mut words = before.iter().rev().take(KEYWORD_DISTANCE);
    match words.find(|word| !is_linking_word(word)) {
        Some(word) if is_listed(PUBLIC_KEYWORDS, word) => Topic::Public,
        Some(word) if is_listed(QUANTITY_KEYWORDS, word) => Topic::Quantity,
        _ => Topic::Unknown,
    }
}

/// Returns whether `words` end with a number's name, as in "claim number is", "my mobile is" or
/// "call me on". A bare keyword may instead end the previous clause.
pub(super) fn ends_with_public_name(words: &[String]) -> bool {
    let Some(index) = words.iter().rposition(|word| !is_linking_word(word)) else {
        return false;
    };
    let is_any = |list, word: Option<&String>| word.is_some_and(|word| is_listed(list, word));
    is_any("number me us", words.get(index + 1))
        || (is_any("my our", words[..index].last()) && is_any("is s", words.get(index + 1)))
}

/// Allows for linking words, and then for one word that may be a misrecognized digit.
fn ends_with_secret_name(words: &[String]) -> bool {
    let is_name = |words: &[String]| {
        let end = words.iter().rposition(|word| !may_follow_secret_name(word));
        end.is_some_and(|index| starts_with_secret_name(&words[index..]))
    };
    let words = &words[words.len().saturating_sub(KEYWORD_DISTANCE)..];
    is_name(words)
        || (words.split_last())
            .is_some_and(|(last, rest)| !is_listed(PUBLIC_KEYWORDS, last) && is_name(rest))
}

/// Returns whether `words` start with a secret's name, such as "pin" or "card number".
pub(super) fn starts_with_secret_name(words: &[String]) -> bool {
    match words {
        [word, ..] if is_listed(SECRET_NAMES, word) => true,
        [word, noun, ..] => is_listed(SECRET_NOUNS, noun) && is_listed(PAYMENT_KEYWORDS, word),
        _ => false,
    }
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

/// Returns how many of the first `words` spell an IBAN.
fn count_iban_words(words: &[&str]) -> Option<usize> {
    let mut text = String::new();
    let candidates = words.iter().take(*IBAN_LENGTHS.end()).map_while(|word| {
        text += word;
        // After the country, a word of letters can only be a bank code.
        let is_group =
            word.len() <= 4 || word.contains(|character: char| character.is_ascii_digit());
        is_group.then(|| is_iban(&text))
    });
    (1..)
        .zip(candidates)
        .find(|(_, is_iban)| *is_iban)
        .map(|(count, _)| count)
}

/// Checks the format and the checksum of ISO 13616.
fn is_iban(word: &str) -> bool {
    let compute_remainder = || {
        (word[4..].chars().chain(word[..4].chars())).try_fold(0, |remainder, character| {
            let value = character.to_digit(36)?;
            Some((remainder * if value < 10 { 10 } else { 100 } + value) % 97)
        })
    };
    IBAN_LENGTHS.contains(&word.len())
        && word.as_bytes()[..2].iter().all(u8::is_ascii_alphabetic)
        && word.as_bytes()[2..4].iter().all(u8::is_ascii_digit)
        && word.bytes().filter(u8::is_ascii_digit).count() > word.len() / 2
        && compute_remainder() == Some(1)
}
