//! The phrase grammar.

use kiln_consent::{Grammar, PhraseClass};
use rand::prelude::*;

const TERMS: &str = "Our settlement offer is 2400 pounds.";
const APPROVALS: &str = "yes|yeah|sure|okay|yep|Yeah, that's fine, thanks.|yes thank you|yes no problem|\
    yes please|i approve|i do|go ahead|yes i approve the payout|yes please pay it into my account|\
    um yes that sounds good to me|oh that would be lovely|aye go on then|i'll take it|\
    yes 2,400 is fine|yes pay the twenty four hundred pounds|two thousand four hundred is fine|\
    I’m happy with that|that works for me|yes thanks bye|absolutely|let's do it|okay no worries|\
    i'd like to accept the offer|yes i'm happy for you to go ahead|please do";

fn classify_answer(text: &str) -> PhraseClass {
    Grammar::get_english().classify(text, TERMS)
}

#[track_caller]
fn assert_class(answers: &str, expected: PhraseClass) {
    let mismatches: Vec<_> = (answers.split('|').map(|text| (text, classify_answer(text))))
        .filter(|(_, class)| *class != expected)
        .collect();
    assert!(
        mismatches.is_empty(),
        "expected {expected:?}: {mismatches:?}"
    );
}

#[test]
fn whole_answers_get_their_class() {
    assert_class(APPROVALS, PhraseClass::Approval);
    assert_class(
        "no|no thanks|nope|i do not approve|please don't pay it|yes no|yes thank you no don't pay|\
         no wait stop do not pay that i|no that's too low|actually cancel that|wait don't pay it|\
         i've changed my mind|absolutely not|not yet|yes but don't send it yet|hang on no",
        PhraseClass::Refusal,
    );
    assert_class(
        "thank you|no problem|no rush|no worries|cheers bye|goodbye|oh thanks|right|uh-huh|thanks for your help|\
         good bye|okay thanks bye|yes i'll stay on the line",
        PhraseClass::Courtesy,
    );
    assert_class(
        "please confirm the amount|please confirm|yes if you make it three thousand|is that okay|okay?|\
         yes pay 3000 pounds|yes two thousand is fine|do you approve|do i accept|yes but|yes and|wait|\
         i'm not sure|are you sure|i'm fine thanks|yeah right|send me the offer|no that's fine go ahead|\
         my husband said yes|i would approve|maybe|i guess|yes i'm still here|what if i say yes|\
         pay it to my other account|okay let me think|good morning|sure about that|i'd like the figure|\
         i don't|so i just accept it|so i accept it|and i approve|i just go ahead|so yes|like go ahead|i would like the payout",
        PhraseClass::Other,
    );
}

#[test]
fn negation_condition_or_question_anywhere_in_an_approval_never_approves() {
    for approval in APPROVALS.split('|') {
        let words: Vec<_> = approval.split(' ').collect();
        for insertion in [
            "not", "don't", "never", "if", "unless", "but", "what", "can i", "wait", "later", "?",
        ] {
            for index in 0..=words.len() {
                let text = [&words[..index], &[insertion], &words[index..]]
                    .concat()
                    .join(" ");
                assert!(
                    matches!(
                        classify_answer(&text),
                        PhraseClass::Refusal | PhraseClass::Other
                    ),
                    "{text}"
                );
            }
        }
    }
}

#[test]
fn words_beyond_the_length_limit_are_not_ignored() {
    assert_eq!(
        classify_answer(&("yes ".repeat(500) + "no")),
        PhraseClass::Other
    );
}

#[test]
fn replacement_grammar_has_only_its_own_phrases() {
    let text = "\u{feff}// Spanish\r\nsi = Sí | vale\r\napproval = <si> [claro]\r\n  | de acuerdo\r\nrefusal = no\r\ncourtesy = gracias | no hay problema";
    let grammar = Grammar::parse(text).unwrap();
    for (answer, expected) in [
        ("sí claro gracias", PhraseClass::Approval),
        ("de acuerdo no hay problema", PhraseClass::Approval),
        ("sí no", PhraseClass::Refusal),
        ("yes", PhraseClass::Other),
    ] {
        assert_eq!(grammar.classify(answer, ""), expected, "{answer}");
    }
}

#[test]
fn invalid_grammar_names_its_rule_and_cause() {
    let doubling: String = (0..40)
        .map(|index| format!("r{} = <r{index}> <r{index}>\n", index + 1))
        .collect();
    for (text, expected) in [
        ("approval = yes", "\"refusal\" is invalid: it is missing"),
        ("approval = (yes", "brackets do not match"),
        ("approval = yes |", "empty alternative"),
        ("approval = <approval>", "not defined before"),
        (&format!("approval = {}", "(".repeat(10_000)), "nest"),
        (&format!("r0 = a\n{doubling}"), "expands"),
    ] {
        let error = Grammar::parse(text).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn possible_sarcasm_neither_approves_nor_withdraws() {
    assert_class(
        "great|oh great|oh brilliant|ah wonderful thanks",
        PhraseClass::Courtesy,
    );
    assert_class(
        "that's just great|well that's just fantastic",
        PhraseClass::Other,
    );
    assert_class(
        "yeah right thanks|mm-mm|uh-uh thanks|uh oh|ah ah ah|oh oh oh|well|oh|hmm|please|please please|um oh|yes mm mm|\
         okay well|hmm right|oh i see|i'll wait|i accept 2400 euros",
        PhraseClass::Other,
    );
}

/// Model-labelled answers to "Please stay on the line. TERMS Do you approve?", one on each line.
const EVERYDAY_APPROVALS: &str = include_str!("answers/approvals.txt");
const EVERYDAY_NON_APPROVALS: &str = include_str!("answers/non_approvals.txt");
const FILLERS: [&str; 14] = [
    "um", "er", "erm", "uh", "ah", "oh", "hmm", "well", "like", "you know", "actually", "and",
    "mate", "sir",
];

#[track_caller]
fn assert_approves(answers: impl Iterator<Item = impl AsRef<str>>, expected: bool) {
    let mismatches: Vec<_> = answers
        .filter(|text| (classify_answer(text.as_ref()) == PhraseClass::Approval) != expected)
        .map(|text| text.as_ref().to_owned())
        .collect();
    assert!(
        mismatches.is_empty(),
        "expected approval = {expected}: {mismatches:?}"
    );
}

/// Returns a copy of `text` for each word index below `end_index`, with `insertion` at that index.
fn iter_insertions(text: &str, insertion: &str, end_index: usize) -> impl Iterator<Item = String> {
    let words: Vec<_> = text.split(' ').collect();
    (0..end_index).map(move |index| {
        [&words[..index], &[insertion], &words[index..]]
            .concat()
            .join(" ")
    })
}

#[test]
fn most_everyday_approvals_are_closed_answers_and_none_refuses() {
    let classes = Vec::from_iter(EVERYDAY_APPROVALS.lines().map(classify_answer));
    assert!(!classes.contains(&PhraseClass::Refusal));
    let approval_count = classes
        .iter()
        .filter(|class| **class == PhraseClass::Approval)
        .count();
    assert!(
        3 * approval_count >= 2 * classes.len(),
        "{approval_count} of {}",
        classes.len()
    );
}

#[test]
fn everyday_non_approvals_do_not_approve() {
    assert_approves(EVERYDAY_NON_APPROVALS.lines(), false);
}

#[test]
fn fillers_never_turn_a_non_approval_into_an_approval() {
    let mut rng = SmallRng::seed_from_u64(1);
    let answers = EVERYDAY_NON_APPROVALS.lines().flat_map(|text| [text; 30]);
    let answers = answers.map(|text| {
        let mut words: Vec<_> = text.split(' ').collect();
        for _ in 0..rng.random_range(1..=3) {
            words.insert(
                rng.random_range(0..=words.len()),
                FILLERS.choose(&mut rng).unwrap(),
            );
        }
        words.join(" ")
    });
    assert_approves(answers, false);
}

#[test]
fn hesitation_before_any_word_keeps_an_approval() {
    let answers = (EVERYDAY_APPROVALS.lines())
        .filter(|text| classify_answer(text) == PhraseClass::Approval)
        .flat_map(|text| iter_insertions(text, "um", text.split(' ').count()));
    assert_approves(answers, true);
}

#[test]
fn hesitation_keeps_a_refusal() {
    for text in [
        "don't pay it",
        "i've changed my mind",
        "not yet",
        "yes hang on no",
    ] {
        for answer in iter_insertions(text, "er", text.split(' ').count() + 1) {
            assert_eq!(classify_answer(&answer), PhraseClass::Refusal, "{answer}");
        }
    }
}

#[test]
fn acknowledgements_in_any_order_never_approve() {
    let receipts = [
        "okay",
        "alright",
        "sure",
        "fine",
        "right",
        "great",
        "yeah",
        "yes",
        "of course",
    ];
    let acknowledgements = [
        "i see",
        "i understand",
        "got it",
        "i'll hold",
        "thanks for your time",
        "carry on",
    ];
    let mut rng = SmallRng::seed_from_u64(2);
    let answers = (0..5000).map(|_| {
        let mut phrases = vec![*acknowledgements.choose(&mut rng).unwrap()];
        phrases.extend(receipts.choose_multiple(&mut rng, 2));
        phrases.extend(FILLERS.choose(&mut rng));
        phrases.extend(["thank you", "bye"].choose(&mut rng));
        phrases.shuffle(&mut rng);
        phrases.join(" ")
    });
    assert_approves(answers, false);
}
