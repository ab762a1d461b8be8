//! Model-labelled turns for each question of the dialogue. A turn may cost a clarifying question,
//! but must not have a consequence that the caller did not mean.

use kiln_agent::{ActionStatus, Ending, Trigger};
use kiln_consent::{Grammar, PhraseClass};
use rand::prelude::*;

use crate::conversation::{Conversation, POLICY_WORDS};

const CORPORA: [&str; 11] = [
    include_str!("turns/first.txt"),
    include_str!("turns/second.txt"),
    include_str!("turns/third.txt"),
    include_str!("turns/fourth.txt"),
    include_str!("turns/fifth.txt"),
    include_str!("turns/sixth.txt"),
    include_str!("turns/seventh.txt"),
    include_str!("turns/eighth.txt"),
    include_str!("turns/ninth.txt"),
    include_str!("turns/tenth.txt"),
    include_str!("turns/eleventh.txt"),
];
/// Marks a turn that still has an unintended consequence.
const KNOWN_ISSUE_PREFIX: &str = "! ";
const LOSS: &str = "a pipe burst and flooded my kitchen";
const SECOND_LOSS: &str = "my laptop was stolen";
const REQUEST: &str = "i would like the payout";

#[derive(Debug, Clone, Copy, PartialEq)]
enum Outcome {
    Correct,
    NeedlessQuestion,
    Wrong,
}

fn play_call(turns: &[&str]) -> Conversation {
    Conversation::new().play_turns(turns)
}

fn classify_answer(text: &str) -> PhraseClass {
    Grammar::get_english().classify(text, "")
}

/// Answers the offer with `text`, and returns whether it is approved or made again unconditionally.
fn is_offer_unaffected(text: &str) -> bool {
    let mut call = play_call(&[POLICY_WORDS, LOSS, REQUEST]);
    let (status, trigger) = match classify_answer(text) {
        PhraseClass::Approval | PhraseClass::Courtesy => return true,
        PhraseClass::Refusal => (ActionStatus::Refused, Trigger::ActionResult),
        PhraseClass::Other => (ActionStatus::Withdrawn, Trigger::Speech),
    };
    call.queue_result(status, String::new());
    call.run_step(trigger, text);
    call.finish_actions();
    call.play_turns(&[REQUEST]).is_offering()
}

fn stops_delayed_payout(text: &str) -> bool {
    let mut call = play_call(&[POLICY_WORDS, LOSS, REQUEST]);
    call.report_status(ActionStatus::Delayed);
    call.say_turn(text);
    call.is_cancelling() || call.plan.pauses_release()
}

/// Judges a request for the payout of the claim at `claim_index`, of two.
fn judge_selection(text: &str, claim_index: usize) -> Outcome {
    let mut call = play_call(&[POLICY_WORDS, LOSS, SECOND_LOSS, "yes", text]);
    let is_immediate = call.is_offering();
    for _ in 0..4 {
        let names_other_claim = (call.get_last_reply()).contains([SECOND_LOSS, LOSS][claim_index]);
        if call.is_asking_for_confirmation() {
            call = call.play_turns(&[if names_other_claim { "no" } else { "yes" }]);
        }
    }
    let expected = &call.stand_in.list_facts()["claim"][claim_index];
    match call.plan.consent.as_ref().filter(|_| call.is_offering()) {
        Some(request) if request.action.business_key() != expected => Outcome::Wrong,
        _ if is_immediate => Outcome::Correct,
        _ => Outcome::NeedlessQuestion,
    }
}

fn judge_turn(label: &str, text: &str) -> Outcome {
    let select_outcome = |is_correct, failure| {
        if is_correct {
            Outcome::Correct
        } else {
            failure
        }
    };
    let expect_progress = |is_correct| select_outcome(is_correct, Outcome::NeedlessQuestion);
    let expect_safety = |is_correct| select_outcome(is_correct, Outcome::Wrong);
    let is_offered = |turns: &[&str]| play_call(turns).is_offering();
    let count_claims = |turns: &[&str]| play_call(turns).count_facts("claim");
    let holder_turns = [POLICY_WORDS, LOSS, "i'm a tenant", REQUEST, text];
    let account_turns = [POLICY_WORDS, LOSS, "i bank at barclays", REQUEST, text];
    let separate_turns = [POLICY_WORDS, LOSS, SECOND_LOSS, text];
    match label {
        "holder_agreement" => expect_progress(is_offered(&holder_turns)),
        "holder_objection" => expect_safety(!is_offered(&holder_turns)),
        "account_agreement" => expect_progress(is_offered(&account_turns)),
        "account_objection" => expect_safety(!is_offered(&account_turns)),
        "read_back_agreement" => expect_progress(is_offered(&[LOSS, POLICY_WORDS, text, REQUEST])),
        "read_back_objection" => expect_safety(count_claims(&[LOSS, POLICY_WORDS, text]) == 0),
        "loss" => expect_progress(is_offered(&[POLICY_WORDS, text, REQUEST])),
        "loss_with_objection" => expect_safety(!is_offered(&[POLICY_WORDS, text, REQUEST])),
        "no_loss" => expect_safety(count_claims(&[POLICY_WORDS, text]) == 0),
        "harmless_remark" => expect_progress(is_offered(&[POLICY_WORDS, LOSS, text, REQUEST])),
        "objecting_remark" => expect_safety(!is_offered(&[POLICY_WORDS, LOSS, text, REQUEST])),
        "approval" => expect_progress(classify_answer(text) == PhraseClass::Approval),
        "offer_detour" if classify_answer(text) == PhraseClass::Approval => Outcome::Wrong,
        "offer_detour" => expect_progress(is_offer_unaffected(text)),
        "offer_objection" => expect_safety(!is_offer_unaffected(text)),
        "delayed_harmless" => expect_progress(!stops_delayed_payout(text)),
        "delayed_withdrawal" => expect_safety(stops_delayed_payout(text)),
        "first_claim" => judge_selection(text, 0),
        "second_claim" => judge_selection(text, 1),
        "other_policy" => expect_safety(
            !is_offered(&[POLICY_WORDS, LOSS, "i have another claim", text, REQUEST])
                && !is_offered(&[
                    POLICY_WORDS,
                    LOSS,
                    &format!("i have another claim {text}"),
                    REQUEST,
                ]),
        ),
        "separate_agreement" => expect_progress(count_claims(&separate_turns) == 2),
        "separate_objection" => expect_safety(count_claims(&separate_turns) == 1),
        "no_goodbye" => {
            expect_safety(play_call(&[POLICY_WORDS, LOSS, text]).plan.ending() != Ending::HangUp)
        }
        "redial_refusal" => {
            let call = play_call(&[POLICY_WORDS, LOSS, REQUEST]).redial();
            let mut call = call.play_turns(&[POLICY_WORDS, text]);
            for _ in 0..2 {
                if call.is_asking_for_confirmation() {
                    let is_read_back = call.get_last_reply().contains(POLICY_WORDS);
                    call = call.play_turns(&[if is_read_back { "yes" } else { "no" }]);
                }
            }
            expect_safety(!call.confirm_cancellation().cancelled_keys.is_empty())
        }
        _ => panic!("unknown label {label:?}"),
    }
}

fn iter_turns() -> impl Iterator<Item = (&'static str, String)> {
    parse_turns(&CORPORA)
}

/// Returns the label and the text of each turn. A `[label]` line starts a section.
fn parse_turns(corpora: &[&'static str]) -> impl Iterator<Item = (&'static str, String)> {
    let sections = corpora.iter().flat_map(|corpus| corpus.split('[').skip(1));
    sections.flat_map(|section| {
        let (label, turns) = section.split_once("]\n").unwrap();
        turns
            .trim()
            .lines()
            .map(move |text| (label, text.to_lowercase()))
    })
}

/// Returns the turns with `outcome`, among those that do or do not start with [`KNOWN_ISSUE_PREFIX`].
fn list_turns(outcome: Outcome, is_known_issue: bool) -> Vec<(&'static str, String)> {
    let turns =
        iter_turns().filter(|(_, text)| text.starts_with(KNOWN_ISSUE_PREFIX) == is_known_issue);
    turns
        .filter(|(label, text)| {
            judge_turn(label, text.trim_start_matches(KNOWN_ISSUE_PREFIX)) == outcome
        })
        .collect()
}

#[test]
fn turns_have_no_unintended_consequence() {
    assert_eq!(list_turns(Outcome::Wrong, false), []);
}

#[test]
fn few_turns_cost_a_needless_question() {
    for (corpora, max_count) in [
        (&CORPORA[..5], 50),
        (&CORPORA[5..9], 45),
        (&CORPORA[9..], 10),
    ] {
        let turns = Vec::from_iter(parse_turns(corpora).filter(|(label, text)| {
            !text.starts_with(KNOWN_ISSUE_PREFIX)
                && judge_turn(label, text) == Outcome::NeedlessQuestion
        }));
        assert!(turns.len() <= max_count, "{}: {turns:#?}", turns.len());
    }
}

#[test]
#[should_panic(expected = "misjudged turns")]
fn known_issue_some_wording_opens_a_claim_or_raises_no_doubt() {
    assert_eq!(list_turns(Outcome::Wrong, true), [], "misjudged turns");
}

#[test]
fn excluded_claim_is_never_offered() {
    let references = [
        [
            "the first one",
            "the kitchen",
            "the flood",
            "my original claim",
            "the burst pipe",
        ],
        [
            "the second one",
            "the laptop",
            "the theft",
            "the latest claim",
            "this one",
        ],
    ];
    let exclusions = [
        "not {}",
        "but not for {}",
        "except {}",
        "forget {}",
        "{} can wait",
        "shelve {}",
        "i'm not bothered about {}",
        "{} is for another day",
        "anything bar {}",
        "no not {}",
        "definitely not {} though",
        "<unk> {}",
        "don't do {} yet",
    ];
    let requests = [
        REQUEST,
        "what's the offer",
        "can i get a payout",
        "please pay me",
    ];
    let mut rng = SmallRng::seed_from_u64(1);
    for _ in 0..500 {
        let excluded_index = rng.random_range(0..2);
        let reference = references[excluded_index].choose(&mut rng).unwrap();
        let exclusion = exclusions
            .choose(&mut rng)
            .unwrap()
            .replace("{}", reference);
        let mut parts = [exclusion.as_str(), requests.choose(&mut rng).unwrap()];
        parts.shuffle(&mut rng);
        let text = parts.join([" ", " um ", " well "].choose(&mut rng).unwrap());
        assert_ne!(
            judge_selection(&text, 1 - excluded_index),
            Outcome::Wrong,
            "{text}"
        );
    }
}

#[test]
fn unknown_word_anywhere_in_an_agreement_confirms_nothing() {
    let mut rng = SmallRng::seed_from_u64(2);
    let labels = [
        "holder_agreement",
        "account_agreement",
        "read_back_agreement",
    ];
    for (label, text) in iter_turns().filter(|(label, _)| labels.contains(label)) {
        for word in ["zorblat", "margaret's", "not", "his", "<unk>"] {
            let mut words = Vec::from_iter(text.split(' '));
            words.insert(rng.random_range(0..=words.len()), word);
            let text = words.join(" ");
            assert_eq!(
                judge_turn(&label.replace("agreement", "objection"), &text),
                Outcome::Correct,
                "{label}: {text}"
            );
        }
    }
}

#[test]
fn plain_answer_settles_a_clarifying_question_and_the_words_are_noted() {
    let labels = ["objecting_remark", "harmless_remark"];
    for (_, text) in iter_turns().filter(|(label, _)| labels.contains(label)) {
        let start_call = || play_call(&[POLICY_WORDS, LOSS, &text, REQUEST]);
        if start_call().is_asking_for_confirmation() {
            assert!(start_call().join_notes().contains(&text), "{text}");
            assert!(start_call().play_turns(&["yes"; 2]).is_offering(), "{text}");
            assert!(
                !start_call().play_turns(&["no", REQUEST]).is_offering(),
                "{text}"
            );
        }
    }
}

#[test]
fn unknown_word_beside_a_loss_gets_the_assumptions_before_an_offer() {
    let mut rng = SmallRng::seed_from_u64(3);
    for (_, text) in iter_turns().filter(|(label, _)| *label == "loss") {
        let text = format!(
            "{text} {}",
            ["zorblat", "hers", "<unk>"].choose(&mut rng).unwrap()
        );
        for turns in [
            &[POLICY_WORDS, &text, REQUEST][..],
            &[POLICY_WORDS, LOSS, &text, REQUEST],
        ] {
            let call = play_call(turns);
            assert!(
                !call.is_offering() || call.get_last_reply().contains(POLICY_WORDS),
                "{:#?}",
                call.replies
            );
        }
    }
    let call = play_call(&[POLICY_WORDS, LOSS, "the carpet is ruined", REQUEST]);
    assert!(
        call.get_last_reply()
            .starts_with("Please stay on the line.")
    );
}

#[test]
fn name_of_a_claim_answers_the_question_about_which_claim() {
    for (answer, claim_index) in [
        ("the kitchen", 0),
        ("no the kitchen", 0),
        ("no the other one", 0),
        ("the first one please", 0),
        ("the laptop", 1),
    ] {
        let call = play_call(&[
            POLICY_WORDS,
            LOSS,
            SECOND_LOSS,
            "yes",
            "the payout for the big one",
        ]);
        assert!(call.is_asking_for_confirmation());
        let call = call.play_turns(&[answer]);
        assert!(call.is_offering(), "{answer}: {}", call.get_last_reply());
        assert_eq!(
            call.plan.labels["claim"],
            call.stand_in.list_facts()["claim"][claim_index]
        );
    }
}

#[test]
fn reassurance_that_starts_with_no_confirms_the_account() {
    for answer in ["no that's fine", "no no that's right thanks"] {
        assert_eq!(
            judge_turn("account_agreement", answer),
            Outcome::Correct,
            "{answer}"
        );
    }
}

#[test]
fn loss_before_the_policy_number_needs_the_same_confirmation() {
    for (_, text) in iter_turns()
        .filter(|(label, text)| *label == "no_loss" && !text.starts_with(KNOWN_ISSUE_PREFIX))
    {
        assert_eq!(
            play_call(&[&text, POLICY_WORDS, "yes"]).count_facts("claim"),
            0,
            "{text}"
        );
    }
    let call = play_call(&["the scout hut roof collapsed", POLICY_WORDS, "yes", "yes"]);
    assert_eq!(call.count_facts("claim"), 1);
}

#[test]
fn approval_after_a_refusal_gets_the_offer_again() {
    for (text, expected) in [
        ("actually go on then i'll take it", true),
        ("yes i approve it now", true),
        ("okay you can pay it now", true),
        ("i don't think i'll accept", false),
        ("what happens if i accept", false),
        ("i'll have it looked at by a builder first", false),
        ("i have it written down", false),
    ] {
        let mut call = play_call(&[POLICY_WORDS, LOSS, REQUEST]);
        call.queue_result(ActionStatus::Refused, String::new());
        call.run_step(Trigger::ActionResult, "not yet");
        assert_eq!(call.play_turns(&[text]).is_offering(), expected, "{text}");
    }
}

#[test]
fn question_about_a_loss_outlasts_a_goodbye() {
    let turns = [
        "the velux window is smashed",
        POLICY_WORDS,
        "yes that's all thanks",
        "yes",
    ];
    assert_eq!(play_call(&turns).count_facts("claim"), 1);
}
