//! The numbers that the caller says, and the audio whose content is unknown.

use std::ops::Range;

use kiln_protocol::UNKNOWN_WORD;
use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{MissingCause, Record, Word};

use super::MIN_UNEXPLAINED_DIGITS;
use super::numbers::{
    MAX_CARD_DIGITS, MIN_CARD_DIGITS, Number, Topic, ends_with_public_name, find_numbers,
    find_topic, is_linking_word, may_follow_secret_name, split_text, starts_with_secret_name,
};

/// Groups of digits within this many words of each other may be one number, said with interruptions.
const MAX_INTERRUPTION_WORDS: usize = 12;
const MIN_GROUP_DIGITS: usize = 3;
const MIN_INTERRUPTED_DIGITS: usize = super::ACCOUNT_DIGITS;

pub(super) struct SpokenNumber {
    pub number: Number,
    /// The utterances that hold it. They are whole, because word times may be wrong.
    pub frames: Range<u32>,
    pub is_late: bool,
    /// It is too short for a secret, but forms one with the groups of digits around it.
    pub is_secret_fragment: bool,
}

/// Where one of the caller's words came from.
struct WordSource {
    frames: Range<u32>,
    is_late: bool,
    /// Counts the agent's earlier turns.
    prompt_index: usize,
    /// The topic of the agent's preceding turn.
    prompt_topic: Topic,
    /// That turn names a secret, such as "card number".
    prompt_names_secret: bool,
    /// Either side has mentioned a card or an account.
    follows_payment_keyword: bool,
}

pub(super) fn list_caller_numbers(records: &[Record]) -> Vec<SpokenNumber> {
    let (words, sources) = list_caller_words(records);
    let mut numbers = find_numbers(&words);
    for number in &mut numbers {
        let (start, source) = (number.words.start, &sources[number.words.start]);
        let is_direct_answer = (0..start)
            .rev()
            .take_while(|&index| sources[index].prompt_index == source.prompt_index)
            .all(|index| is_linking_word(&words[index]));
        if number.topic == Topic::Public
            && source.follows_payment_keyword
            && !ends_with_public_name(&words[..start])
        {
            number.topic = Topic::Quantity;
        }
        if is_direct_answer || source.prompt_topic != Topic::Public {
            number.topic = number.topic.max(source.prompt_topic);
        }
        if source.follows_payment_keyword {
            number.topic = number.topic.max(Topic::PossiblePayment);
        }
    }
    mark_interrupted_numbers(&mut numbers);
    let fragment_starts = list_secret_fragments(&numbers);
    let add_source = |number: Number| {
        let sources = &sources[number.words.clone()];
        let end_frame = sources.iter().map(|source| source.frames.end).max();
        SpokenNumber {
            frames: sources[0].frames.start..end_frame.unwrap_or(0),
            is_late: sources.iter().any(|source| source.is_late),
            is_secret_fragment: fragment_starts.contains(&number.words.start),
            number,
        }
    };
    numbers.into_iter().map(add_source).collect()
}

/// Returns the caller's numbers that are longer than an account's and shorter than a card's.
pub(crate) fn list_possible_policies(records: &[Record]) -> impl Iterator<Item = String> {
    let numbers = find_numbers(&list_caller_words(records).0).into_iter();
    (numbers.map(|number| number.digits))
        .filter(|digits| (MIN_INTERRUPTED_DIGITS + 1..MIN_CARD_DIGITS).contains(&digits.len()))
}

fn mark_interrupted_numbers(numbers: &mut [Number]) {
    let is_group =
        |number: &Number| number.topic < Topic::Quantity && number.digits.len() >= MIN_GROUP_DIGITS;
    let mut groups = Vec::from_iter(numbers.iter_mut().filter(|number| is_group(number)));
    for chain in groups
        .chunk_by_mut(|left, right| right.words.start - left.words.end <= MAX_INTERRUPTION_WORDS)
    {
        if chain.iter().map(|group| group.digits.len()).sum::<usize>() >= MIN_INTERRUPTED_DIGITS {
            (chain.iter_mut()).for_each(|group| group.topic = Topic::PossiblePayment);
        }
    }
}

/// Returns the first word's index of each short group in a chain that has a payment topic and
/// at least a sort code's length.
fn list_secret_fragments(numbers: &[Number]) -> Vec<usize> {
    let has_payment_topic =
        |number: &&Number| matches!(number.topic, Topic::Payment | Topic::PossiblePayment);
    let groups = Vec::from_iter(numbers.iter().filter(has_payment_topic));
    groups
        .chunk_by(|left, right| right.words.start - left.words.end <= MAX_INTERRUPTION_WORDS)
        .filter(|chain| {
            chain.iter().map(|group| group.digits.len()).sum::<usize>() >= MIN_UNEXPLAINED_DIGITS
        })
        .flatten()
        .filter(|group| group.digits.len() < MIN_GROUP_DIGITS)
        .map(|group| group.words.start)
        .collect()
}

/// Returns all of the caller's words in one sequence, because a number may span several turns.
fn list_caller_words(records: &[Record]) -> (Vec<String>, Vec<WordSource>) {
    let (mut entries, mut prompt_index, mut prompt_topic) = (Vec::new(), 0, Topic::Unknown);
    let (mut has_caller_spoken, mut follows_payment_keyword) = (false, false);
    let mut prompt_names_secret = false;
    for record in records {
        let (words, frames, is_late) = match &record.kind {
            Some(Kind::UtteranceFinalized(sound)) => {
                (&sound.words, sound.first_frame..sound.end_frame, false)
            }
            Some(Kind::LateTranscript(late)) => {
                (&late.words, late.position..late.position + 1, true)
            }
            Some(Kind::SegmentStarted(segment)) => {
                if std::mem::take(&mut has_caller_spoken) {
                    (prompt_index, prompt_topic) = (prompt_index + 1, Topic::Unknown);
                    prompt_names_secret = false;
                }
                let (words, _) = split_text(&segment.text);
                prompt_topic = prompt_topic.max(find_topic(&words));
                prompt_names_secret |=
                    (0..words.len()).any(|index| starts_with_secret_name(&words[index..]));
                follows_payment_keyword |= prompt_topic == Topic::Payment;
                continue;
            }
            _ => continue,
        };
        has_caller_spoken |= !words.is_empty();
        let (words, _) = split_text(&crate::detail::join_words(words));
        follows_payment_keyword |= find_topic(&words) == Topic::Payment;
        entries.extend(words.into_iter().map(|word| {
            let source = WordSource {
                frames: frames.clone(),
                is_late,
                prompt_index,
                prompt_topic,
                prompt_names_secret,
                follows_payment_keyword,
            };
            (word, source)
        }));
    }
    entries.sort_by_key(|(_, source)| source.frames.start);
    entries.into_iter().unzip()
}

/// Returns the utterances in which the value of a named secret is due. Any word there may be a
/// misrecognized digit.
fn list_named_secret_frames(records: &[Record]) -> Vec<Range<u32>> {
    let (words, sources) = list_caller_words(records);
    let mut ranges = Vec::new();
    for (index, source) in sources.iter().enumerate() {
        let starts_turn = index == 0 || sources[index - 1].prompt_index != source.prompt_index;
        let is_name = starts_with_secret_name(&words[index..]);
        if !(is_name || (starts_turn && source.prompt_names_secret)) {
            continue;
        }
        // The value may also precede its name.
        ranges.push(source.frames.clone());
        let mut value_sources = (index + usize::from(is_name)..words.len())
            .filter(|&index| !may_follow_secret_name(&words[index]))
            .map(|index| &sources[index])
            .take(MAX_CARD_DIGITS)
            .peekable();
        let prompt_index = value_sources.peek().map(|first| first.prompt_index);
        ranges.extend(
            (value_sources.take_while(|source| Some(source.prompt_index) == prompt_index))
                .map(|source| source.frames.clone()),
        );
    }
    ranges.dedup();
    ranges
}

fn has_unknown_word(words: &[Word]) -> bool {
    words.iter().any(|word| word.text.contains(UNKNOWN_WORD))
}

/// Returns the caller's frames that may hold speech which no transcript has, or a secret that it has
/// as other words. The last range ends at `late_index`, the index in the recording of the first late frame.
pub(crate) fn list_untranscribed_frames(records: &[Record], late_index: u32) -> Vec<Range<u32>> {
    let (mut ranges, mut transcribed_end) = (list_named_secret_frames(records), 0);
    for record in records {
        match &record.kind {
            Some(Kind::UtteranceFinalized(sound)) if !sound.is_keypad => {
                transcribed_end = sound.end_frame.max(transcribed_end);
                let is_incomplete = sound.may_be_speech() || has_unknown_word(&sound.words);
                ranges.extend(is_incomplete.then_some(sound.first_frame..sound.end_frame));
            }
            Some(Kind::AudioMissing(missing)) if missing.cause() == MissingCause::Untranscribed => {
                ranges.push(missing.first_frame..missing.end_frame)
            }
            _ => {}
        }
    }
    // A hang-up cuts off the last sound before its transcript.
    ranges.push(transcribed_end..late_index);
    ranges
}

/// Returns whether some late frames lack a whole transcript.
pub(crate) fn has_untranscribed_late_frames(records: &[Record]) -> bool {
    let mut pending_sources = std::collections::BTreeSet::new();
    for record in records {
        match &record.kind {
            Some(Kind::LateFrames(late)) => _ = pending_sources.insert(late.source),
            Some(Kind::LateTranscript(late)) if has_unknown_word(&late.words) => return true,
            Some(Kind::LateTranscript(late)) => _ = pending_sources.remove(&late.source),
            _ => {}
        }
    }
    !pending_sources.is_empty()
}
