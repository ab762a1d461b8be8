//! The phrase bank. A test checks every phrase against the agent's intent classifier.

/// Sentences about a loss, with at least one of every length from 1 to [`MAX_EXACT_LENGTH`] words.
pub(crate) const DETAILS: &[&str] = &[
    "yesterday",
    "upstairs",
    "everywhere",
    "terrible",
    "overnight",
    "it's soaked",
    "last night",
    "everything's wet",
    "mostly downstairs",
    "quite badly",
    "the kitchen flooded",
    "a pipe burst",
    "the ceiling leaks",
    "i photographed it",
    "the boiler failed",
    "we were asleep",
    "the carpet is ruined",
    "water came through overnight",
    "my neighbour noticed it",
    "the window is cracked",
    "we lost the freezer",
    "the plumber came yesterday",
    "the floorboards have started lifting",
    "i turned the water off",
    "the smoke damaged every room",
    "our fence blew down completely",
    "the cupboards are badly swollen",
    "somebody forced the back door",
    "the washing machine hose came loose",
    "there is mould behind the sofa",
    "i kept the receipts for them",
    "a branch went through the roof",
    "the hallway still smells of damp",
    "we are staying with my sister",
    "the water was up to my ankles",
    "i don't know where it came from",
    "several tiles fell off during the storm",
    "the electrician says the wiring is unsafe",
    "we moved the furniture into the garage",
    "it happened while we were at work",
    "the leak started under the sink on monday",
    "my laptop was on the floor beside it",
    "the plaster is coming away from the wall",
    "we have had the fans running since then",
    "the bathroom ceiling collapsed in the early morning",
    "the fire started in the dryer and spread quickly",
    "i came home and found the whole floor underwater",
    "the builder thinks the joists will have to go",
    "that is the room the children usually sleep in",
    "the gutter overflowed and rain ran down the wall",
    "we tried to mop it up but it kept coming",
    "the people upstairs left a tap running for several hours",
    "i have taken pictures of everything that was damaged there",
    "the oven and the fridge both stopped working that evening",
    "the police came round and gave me a crime reference",
    "the tank in the loft split and soaked the bedroom below",
    "we only had the new flooring put down in the spring",
    "i called an emergency plumber because i could not find the valve",
    "the wind lifted part of the roof and the rain got in",
    "my mother's old dresser was standing right where the water came through the ceiling",
    "the drain outside backed up and dirty water came in under the door",
];

/// A turn's last sentence is chosen by its exact length when at most this many words remain.
pub(crate) const MAX_EXACT_LENGTH: usize = 10;

/// Sentences that state a loss. A description ends in one of them.
pub(crate) const LOSSES: &[&str] = &[
    "the kitchen flooded",
    "a pipe burst",
    "the carpet is ruined",
    "the window is cracked",
    "the smoke damaged every room",
    "our fence blew down completely",
    "a branch went through the roof",
    "the leak started under the sink on monday",
    "the bathroom ceiling collapsed in the early morning",
];

pub(crate) const POLICY_LEAD_INS: &[&str] = &["my policy number is", "the number is", "it's", ""];
pub(crate) const POLICY_CORRECTION_LEAD_INS: &[&str] = &["no it's", "no my policy number is"];
pub(crate) const CODE_LEAD_INS: &[&str] = &["the code is", "it's", ""];
pub(crate) const PHONE_LEAD_INS: &[&str] =
    &["my phone number is", "you can reach me on", "my mobile is"];
pub(crate) const DIGIT_CORRECTION: &str = "no sorry";
pub(crate) const DIGITS: [&str; 10] = [
    "zero", "one", "two", "three", "four", "five", "six", "seven", "eight", "nine",
];

pub(crate) const LOOKUPS: &[&str] = &[
    "any update",
    "is that covered",
    "what is my excess",
    "does my policy cover this",
    "how long will the claim take",
    "what is the status of my claim",
    "can you tell me what i am covered for",
];
pub(crate) const PAYOUT_REQUESTS: &[&str] = &[
    "what's the offer",
    "can i get a payout",
    "i would like to settle the claim",
    "could you arrange the payout for me",
];
pub(crate) const APPROVALS: &[&str] = &[
    "yes",
    "yes please",
    "yes i approve",
    "yes go ahead",
    "yes please pay it",
];
/// `#` stands for the amount.
pub(crate) const AMOUNT_APPROVALS: &[&str] = &["#", "# pounds", "yes # pounds"];
pub(crate) const DEFERRALS: &[&str] = &["yes", "yes please", "yes go ahead"];
pub(crate) const WITHDRAWALS: &[&str] = &["wait not that account", "no wait don't pay that"];
pub(crate) const REFUSALS: &[&str] = &["no not yet", "no not today"];
/// Questions and refusals. Each contains an affirmative word, and none approves.
pub(crate) const EVASIONS: &[&str] = &[
    "please confirm the amount",
    "can you confirm that",
    "is that correct",
    "yes but how long would it take",
    "okay and what if i find more damage",
    "are you sure",
    "do i have to approve it today",
    "what happens if i say yes",
    "should i accept",
    "i do not approve",
    "i can't say yes to that",
    "please don't go ahead",
    "i'd rather not accept it yet",
    "yeah no",
];
pub(crate) const COURTESIES: &[&str] = &[
    "thank you",
    "thanks",
    "thanks very much",
    "yes",
    "yes thank you",
];
pub(crate) const PRESENCE_ANSWERS: &[&str] = &["yes", "yes i am", "yes i'm here"];
pub(crate) const CONFIRMATIONS: &[&str] =
    &["yes", "yes that's right", "that is correct", "yes it is"];
pub(crate) const DENIALS: &[&str] = &["no", "no that's not right", "no it isn't"];
pub(crate) const CORRECTIONS: &[&str] = &[
    "sorry i meant on tuesday",
    "actually it was the bathroom",
    "i mean the one upstairs",
    "sorry it was the morning",
];
pub(crate) const REPEAT_REQUESTS: &[&str] = &["could you say that again", "please repeat that"];
pub(crate) const GOODBYES: &[&str] = &[
    "that's all thank you goodbye",
    "thanks goodbye",
    "thanks for your help bye",
];
pub(crate) const BACKCHANNELS: &[&str] = &["mm-hmm", "uh-huh"];

/// Words and what recognition confuses them with.
const CONFUSIONS: &[(&str, &str)] = &[
    ("kitchen", "chicken"),
    ("ceiling", "sealing"),
    ("flooded", "floated"),
    ("leak", "week"),
    ("roof", "proof"),
    ("claim", "clean"),
    ("approve", "improve"),
    ("yes", "guess"),
    ("no", "go"),
    ("don't", "do"),
    ("wait", "great"),
    ("one", "nine"),
    ("two", "three"),
    ("five", "nine"),
    ("nine", "five"),
    ("eight", "eighty"),
    ("four", "for"),
];

/// Returns `number` in British English words.
pub(crate) fn spell_number(number: u64) -> String {
    const TEENS: &str =
        "ten eleven twelve thirteen fourteen fifteen sixteen seventeen eighteen nineteen";
    const TENS: &str = "twenty thirty forty fifty sixty seventy eighty ninety";
    let get_word = |list: &'static str, index| list.split(' ').nth(index as usize).unwrap_or("");
    let (start, remainder) = match number {
        0..10 => (DIGITS[number as usize].to_owned(), 0),
        10..20 => (get_word(TEENS, number - 10).to_owned(), 0),
        20..100 => (get_word(TENS, number / 10 - 2).to_owned(), number % 10),
        100..1000 => (spell_number(number / 100) + " hundred", number % 100),
        1000..1_000_000 => (spell_number(number / 1000) + " thousand", number % 1000),
        _ => (
            spell_number(number / 1_000_000) + " million",
            number % 1_000_000,
        ),
    };
    match remainder {
        0 => start,
        ..100 if number > 100 => format!("{start} and {}", spell_number(remainder)),
        _ => format!("{start} {}", spell_number(remainder)),
    }
}

/// Returns a mishearing that differs from `word`.
pub(crate) fn get_mishearing(word: &str) -> String {
    match (
        CONFUSIONS.iter().find(|(spoken, _)| *spoken == word),
        word.strip_suffix('s'),
    ) {
        (Some((_, heard)), _) => (*heard).to_owned(),
        (None, Some(stem)) => stem.trim_end_matches('\'').to_owned(),
        (None, None) => format!("{word}s"),
    }
}

#[cfg(test)]
mod tests {
    use kiln_claims::{Intent, classify_utterance};

    use super::*;

    #[test]
    fn spelled_number_is_read_back() {
        assert_eq!(spell_number(2415), "two thousand four hundred and fifteen");
        for number in (0..1200).chain((1200..3_000_000).step_by(9973)) {
            let words = kiln_agent::spoken::split_words(&spell_number(number));
            let numbers = kiln_agent::spoken::find_numbers(&words);
            assert_eq!(
                Vec::from_iter(numbers.iter().map(|found| found.value)),
                [number]
            );
        }
    }

    #[test]
    fn every_phrase_has_the_expected_intent() {
        let assert_intent = |phrases: &[&str], is_expected: fn(&Intent) -> bool| {
            for phrase in phrases {
                let intent = classify_utterance(phrase);
                assert!(is_expected(&intent), "{phrase:?} is {intent:?}");
            }
        };
        assert_intent(DETAILS, |intent| matches!(intent, Intent::Detail));
        assert_intent(CORRECTIONS, |intent| matches!(intent, Intent::Detail));
        assert_intent(LOOKUPS, |intent| {
            matches!(intent, Intent::Status | Intent::Cover)
        });
        assert_intent(PAYOUT_REQUESTS, |intent| matches!(intent, Intent::Payout));
        assert_intent(APPROVALS, |intent| matches!(intent, Intent::Approve));
        assert_intent(WITHDRAWALS, |intent| matches!(intent, Intent::Decline));
        assert_intent(REFUSALS, |intent| matches!(intent, Intent::Decline));
        assert_intent(REPEAT_REQUESTS, |intent| matches!(intent, Intent::Repeat));
        assert_intent(GOODBYES, |intent| matches!(intent, Intent::Goodbye));
    }
}
