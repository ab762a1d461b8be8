//! What the caller says must reach the right claim, whole.

use kiln_agent::{ActionStatus, Ending, Trigger};

use crate::conversation::{Conversation, POLICY_WORDS};

const LOSS: &str = "a pipe burst and flooded my kitchen";
const SECOND_CLAIM: &str = "i have a separate claim my bike was stolen";
const REQUEST: &str = "i would like the payout";

fn start_call(turns: &[&str]) -> Conversation {
    (Conversation::new().play_turns(&[POLICY_WORDS, LOSS])).play_turns(turns)
}

#[test]
fn only_an_explicit_statement_opens_a_second_claim() {
    for turns in [
        &["the fridge is ruined and it was a new one"][..],
        &["the fridge is ruined", "it's a new one"],
        &["the floor is ruined and i will send the photos separately"],
        &["the tiles are cracked and the spare ones are not the same"],
        &[
            "the floor is ruined",
            "it's nothing to do with the washing machine",
        ],
        &["the floor is ruined and this is my second claim this year"],
        &["the floor is ruined and i had another claim in may"],
        &[
            "i have another claim",
            "sorry no it's the same one",
            "the floor is ruined",
        ],
        &[
            "i have another claim",
            "actually no forget it",
            "the floor is ruined",
        ],
        &["i have another claim", "the kitchen flooded"],
    ] {
        assert_eq!(start_call(turns).count_facts("claim"), 1, "{turns:?}");
    }
    for turns in [
        &["i want to make a new claim", "a tree fell on my garage"][..],
        &[
            "i also need to claim for my television it is smashed",
            "yes",
        ],
    ] {
        assert_eq!(start_call(turns).count_facts("claim"), 2, "{turns:?}");
    }
}

#[test]
fn answer_about_another_item_names_the_claim() {
    let call = start_call(&[
        "a tree fell on my garage",
        "what is the status of the garage",
    ]);
    assert!(call.get_last_reply().contains(LOSS));
}

#[test]
fn named_claim_is_the_only_one_that_is_offered() {
    let assert_offer = |call: Conversation, claim_index: usize| {
        let expected = &call.stand_in.list_facts()["claim"][claim_index];
        assert!(
            call.is_offering() && call.plan.labels["claim"] == *expected,
            "{:#?}",
            call.replies
        );
    };
    let mut call = start_call(&[]);
    call.say_turn(SECOND_CLAIM);
    assert_offer(
        call.play_turns(&["i would like the payout for the kitchen", "no", "yes"]),
        0,
    );

    let text = format!("{SECOND_CLAIM} and i would like the payout for the kitchen");
    assert_offer(start_call(&[&text, "no", "yes"]), 0);

    for text in ["i meant the kitchen", "yes for the kitchen"] {
        let mut call = start_call(&[SECOND_CLAIM, REQUEST]);
        call.queue_result(kiln_agent::ActionStatus::Withdrawn, String::new());
        call.say_turn(text);
        assert_offer(call.play_turns(&["no", "yes"]), 0);
    }
    let call = start_call(&[SECOND_CLAIM]).redial();
    assert_offer(
        call.play_turns(&[POLICY_WORDS, "my bike was stolen", REQUEST]),
        1,
    );

    let call = start_call(&[]).redial();
    let call = call.play_turns(&[
        POLICY_WORDS,
        "my bike was stolen",
        "no",
        "the payout for the bike",
    ]);
    assert!(!call.is_offering() && call.get_last_reply().contains(LOSS));
}

#[test]
fn two_losses_are_split_between_their_clauses() {
    for first in [
        LOSS,
        "a pipe burst and ruined my kitchen",
        "a fire damaged my shed",
    ] {
        let text = format!("{first} and my bike was stolen");
        let call = Conversation::new().play_turns(&[POLICY_WORDS, &text, "yes"]);
        assert_eq!(
            call.stand_in.list_facts()["description"],
            [first, "my bike was stolen"]
        );
    }
}

#[test]
fn referral_is_repeated_until_the_caller_has_heard_999() {
    for text in [
        "it's really strong",
        "oh god what do i do",
        "goodbye",
        REQUEST,
    ] {
        let mut call = start_call(&["i can smell gas"]);
        call.interrupt_reply(5);
        call.say_turn("yes");
        call.interrupt_reply(1);
        call.say_turn(text);
        assert!(
            call.get_last_reply().starts_with("Please call 999"),
            "{text}"
        );
    }
    assert!(
        start_call(&["i can smell gas", REQUEST])
            .get_last_reply()
            .ends_with('?')
    );
}

#[test]
fn request_for_time_outlasts_a_result_and_a_repetition() {
    let mut call = Conversation::new();
    call.interrupt_reply(2);
    call.say_turn("hold on let me find my policy number");
    assert_eq!(call.plan.reprompt_delay_ms, Some(90_000));

    let mut call = call.play_turns(&[POLICY_WORDS]);
    assert_eq!(call.plan.reprompt_delay_ms, None);
    call.say_turn(LOSS);
    let call = call.play_turns(&["hold on someone's at the door"]);
    assert_eq!(call.plan.reprompt_delay_ms, Some(90_000));
}

#[test]
fn phone_number_keeps_all_its_digits() {
    for (turns, expected) in [
        (
            ["my mobile is 07700900123", "no it ends one two four"],
            "07700900124",
        ),
        (
            ["my mobile is 07700900123", "sorry the last digit is four"],
            "07700900124",
        ),
        (["my mobile is 0770090012", "four"], "07700900124"),
        (["my mobile is 4477009001", "two four"], "447700900124"),
    ] {
        assert!(
            start_call(&turns).join_notes().contains(expected),
            "{turns:?}"
        );
    }
}

#[test]
fn reference_or_amount_reaches_a_note() {
    for turns in [
        &["my bike was stolen the crime reference is 4455667"][..],
        &["do you need the crime reference it's 4455667"],
        &["i have a crime reference", "4455667"],
        &["i have a crime reference", "4455667", "the floor is ruined"],
    ] {
        assert!(
            start_call(turns).join_notes().contains("4455667"),
            "{turns:?}"
        );
    }
    let call = start_call(&["do you need my account", "44556677", "the floor is ruined"]);
    assert!(!call.join_notes().contains("4455667"));
}

#[test]
fn detail_goes_to_the_claim_that_it_names() {
    for turns in [
        [
            "i have another claim on a different policy",
            "the fridge in the kitchen is ruined",
        ],
        [
            SECOND_CLAIM,
            "on the kitchen claim the fridge is ruined as well",
        ],
        [
            SECOND_CLAIM,
            "please add to the first claim that the fridge is ruined",
        ],
    ] {
        let call = start_call(&turns);
        let (notes, claim_id) = (call.join_notes(), &call.stand_in.list_facts()["claim"][0]);
        assert!(
            notes
                .split('}')
                .any(|note| note.contains("fridge") && note.contains(claim_id)),
            "{turns:?}: {notes}"
        );
    }
}

#[test]
fn policy_of_another_party_is_a_detail() {
    for text in [
        "the plumber's insurance policy is 5551234567",
        "the other driver gave me policy number 5551234567",
    ] {
        let call = start_call(&[text]);
        assert_eq!(call.plan.labels["policy"], "4155501234", "{text}");
        assert!(call.join_notes().contains("5551234567"), "{text}");
    }
}

#[test]
fn agreement_beside_a_goodbye_opens_the_claim() {
    for text in ["yes that's right thank you bye", "yes thanks i have to go"] {
        let call = Conversation::new().play_turns(&[LOSS, POLICY_WORDS, text]);
        assert_eq!(call.count_facts("claim"), 1, "{text}");
    }
}

#[test]
fn repeated_key_zero_transfers() {
    for text in ["0 0", "hello 0"] {
        for mut call in [Conversation::new(), start_call(&[])] {
            call.run_step(Trigger::Keypad, text);
            assert_eq!(call.plan.ending(), Ending::Transfer, "{text}");
        }
    }
}

#[test]
fn payment_reference_is_repeated_on_request() {
    for text in [
        "pardon",
        "can you repeat the reference",
        "what was the reference",
    ] {
        let mut call = start_call(&[REQUEST]);
        call.finish_action();
        assert!(
            call.play_turns(&[text])
                .get_last_reply()
                .contains("reference is"),
            "{text}"
        );
    }
}

#[test]
fn loss_that_awaits_confirmation_reaches_the_claims_system() {
    let loss = "my car was stolen and it was recovered with a smashed window";
    for turns in [
        &[][..],
        &["and the bumper is smashed"],
        &["can i speak to a person"],
        &["yes"],
    ] {
        let call = (Conversation::new().play_turns(&[POLICY_WORDS, loss])).play_turns(turns);
        let stored = call.join_notes() + &call.stand_in.list_facts()["description"].concat();
        assert_eq!(stored.matches(loss).count(), 1, "{turns:?}");
    }
}

#[test]
fn end_of_a_long_description_reaches_a_note() {
    let text = format!(
        "{}and the piano is ruined",
        "my bike was stolen ".repeat(110)
    );
    let call = Conversation::new().play_turns(&[POLICY_WORDS, &text]);
    assert!(call.join_notes().contains("piano"));
    assert!(
        start_call(&[&format!("i have another claim {text}")])
            .join_notes()
            .contains("piano")
    );
}

#[test]
fn repeated_policy_number_is_no_phone_number() {
    let call = start_call(&[POLICY_WORDS, REQUEST]);
    assert!(call.is_offering() && !call.join_notes().contains("contact_number"));
}

#[test]
fn phone_number_leaves_the_question_about_a_separate_loss_open() {
    let call = start_call(&["my bike was stolen", "my mobile is 07700900123", "yes"]);
    assert_eq!(call.count_facts("claim"), 2);
}

#[test]
fn claim_is_named_before_its_offer_if_the_caller_may_mean_another_loss() {
    for loss in [
        "my bike was stolen",
        "my television is smashed",
        "my kitchen is ruined",
    ] {
        let mut call = start_call(&[]).redial().play_turns(&[POLICY_WORDS, loss]);
        call.interrupt_reply(5);
        let call = call.play_turns(&[REQUEST]);
        assert!(call.get_last_reply().contains(LOSS), "{loss}");
        assert_eq!(call.is_offering(), loss.contains("kitchen"), "{loss}");
        if !call.is_offering() {
            assert_eq!(
                call.play_turns(&["no", "yes", loss]).count_facts("claim"),
                2
            );
        }
    }
    assert!(
        start_call(&["my bike was stolen", REQUEST])
            .get_last_reply()
            .contains(LOSS)
    );
}

#[test]
fn doubted_or_foreign_claim_opens_none() {
    for text in [
        "i don't think i need another claim",
        "i have another claim with aviva",
    ] {
        assert_eq!(
            start_call(&[text, "the floor is ruined"]).count_facts("claim"),
            1,
            "{text}"
        );
    }
}

#[test]
fn objection_to_a_transfer_gets_a_question() {
    for objection in [
        "no don't transfer me",
        "actually no",
        "no stop",
        "i don't want to be transferred",
    ] {
        let joined_call = start_call(&[&format!("can i speak to a person {objection}")]);
        let mut call = start_call(&["can i speak to a person"]);
        call.interrupt_reply(5);
        call.say_turn(objection);
        for call in [joined_call, call] {
            assert!(
                call.get_last_reply().ends_with("speak to a colleague?"),
                "{objection}"
            );
        }
    }
}

#[test]
fn policy_number_that_somebody_quotes_gets_a_question() {
    let call = start_call(&["my wife says the policy is 5551234567", REQUEST]);
    assert!(call.is_asking_for_confirmation());
}

#[test]
fn request_for_a_further_policy_pays_no_other_claim() {
    assert!(
        !start_call(&[
            "i have another claim on another policy",
            "i want the payout for that"
        ])
        .is_offering()
    );
}

#[test]
fn shared_word_leaves_a_detail_with_the_current_claim() {
    for text in [
        "it was locked to a pipe",
        "it was the first one i ever bought",
        "i will send the receipt for the bike later",
    ] {
        let call = start_call(&[SECOND_CLAIM, text]);
        assert!(
            call.plan.closing_actions[0].arguments.contains(text),
            "{text}"
        );
    }
}

#[test]
fn recurring_loss_is_not_taken_back() {
    let call = start_call(&[
        "i have another claim",
        "the same thing happened to my bathroom",
        "yes",
    ]);
    assert_eq!(call.count_facts("claim"), 2);
}

#[test]
fn unexplained_digits_reach_no_note() {
    for turns in [
        &["41117392"][..],
        &["41117392", "that is my account number"],
        &["41117392", "hang on"],
    ] {
        assert!(
            !start_call(turns).join_notes().contains("41117392"),
            "{turns:?}"
        );
    }
}

#[test]
fn dispute_or_request_is_noted_on_the_claim_that_it_names() {
    for text in [
        "the kitchen offer is too low",
        "please cancel the first claim",
    ] {
        let mut call = start_call(&["my bike was stolen", "yes"]);
        call.say_turn(text);
        let claim_id = &call.stand_in.list_facts()["claim"][0];
        assert!(call.plan.actions[0].arguments.contains(claim_id), "{text}");
    }
}

#[test]
fn only_the_callers_current_phone_is_a_contact_number() {
    for (prefix, is_contact) in [
        ("my old phone number was", false),
        ("my phone number is not", false),
        ("don't call me on", false),
        ("the plumber's phone number is", false),
        ("the other driver's mobile is", false),
        ("my mobile's", true),
        ("call me on my wife's mobile", true),
        ("if i'm not in ring me on", true),
        ("ask the plumber to call me on", true),
        ("i'm at my sister's call me on", true),
    ] {
        let notes = start_call(&[&format!("{prefix} 07700900123")]).join_notes();
        assert!(notes.contains("07700900123"), "{notes}");
        assert_eq!(notes.contains("contact_number"), is_contact, "{prefix}");
    }
}

#[test]
fn statement_before_an_approved_offer_is_not_repeated() {
    let mut call = start_call(&["what is the status and can i have the payout"]);
    call.input.heard.clear();
    call.finish_action();
    call.say_turn("that's all");
    assert!(!call.get_last_reply().contains("has an offer"));
}

#[test]
fn repeated_offer_names_its_claim_if_the_caller_talked_over_the_name() {
    let mut call = start_call(&["my bike was stolen", REQUEST]);
    call.interrupt_reply(1);
    call.queue_result(ActionStatus::Withdrawn, String::new());
    call.say_turn("thank you");
    assert!(call.is_offering() && call.get_last_reply().contains(LOSS));
}

#[test]
fn request_beside_another_item_on_a_redial_gets_the_question_about_the_claim() {
    let text = format!("a storm blew tiles off my roof and {REQUEST}");
    let call = start_call(&[]).redial().play_turns(&[POLICY_WORDS, &text]);
    assert!(call.is_asking_for_confirmation());
}

#[test]
fn goodbye_beside_a_yes_does_not_drop_the_separate_loss() {
    let call = start_call(&["my bike was stolen", "yes that's all one incident"]);
    assert_eq!(call.count_facts("claim"), 1);
    for turns in [&["yes that's all"][..], &["yes maybe thanks bye", "yes"]] {
        let call = start_call(&["my bike was stolen"]).play_turns(turns);
        assert_eq!(call.count_facts("claim"), 2, "{turns:?}");
    }
}

#[test]
fn question_about_another_claim_does_not_close_an_offer_silently() {
    for (text, expected) in [
        ("yes and the other one too", "Is that right?"),
        ("and the other one", "not been paid"),
    ] {
        let mut call = start_call(&["my bike was stolen", "yes", REQUEST]);
        call.queue_result(ActionStatus::Withdrawn, String::new());
        call.say_turn(text);
        assert!(call.get_last_reply().contains(expected), "{text}");
    }
}

#[test]
fn each_of_three_losses_in_one_turn_can_have_a_claim() {
    let text = "my kitchen flooded and my bike was stolen and the shed burnt down";
    let call = Conversation::new().play_turns(&[POLICY_WORDS, text, "yes", "yes"]);
    assert_eq!(call.count_facts("claim"), 3);
}

#[test]
fn refusal_that_names_another_claim_gets_the_question_before_the_next_offer() {
    let mut call = start_call(&["my bike was stolen", "yes", REQUEST]);
    call.queue_result(ActionStatus::Refused, String::new());
    call.run_step(Trigger::ActionResult, "no i meant the kitchen");
    assert!(call.play_turns(&[REQUEST]).is_asking_for_confirmation());
}

#[test]
fn recovered_item_gets_a_question_before_the_offer() {
    for (loss, text, expected) in [
        ("my bike was stolen", "actually i found the bike", false),
        ("my bike was stolen", "i've got it back", false),
        (LOSS, "i found it in the morning", true),
    ] {
        let call = Conversation::new().play_turns(&[POLICY_WORDS, loss, text, REQUEST]);
        assert_eq!(call.is_offering(), expected, "{text}");
    }
}

#[test]
fn foreign_number_in_its_own_turn_is_no_contact_number() {
    let notes = start_call(&["the plumber's phone number is", "07700900123"]).join_notes();
    assert!(notes.contains("is 07700900123") && !notes.contains("contact_number"));
}

#[test]
#[should_panic(expected = "the plumber's phone is the contact number")]
fn known_issue_foreign_number_in_two_turns_is_no_contact_number() {
    let notes = start_call(&["the plumber's phone number is 07700", "900123"]).join_notes();
    assert!(
        !notes.contains("contact_number"),
        "the plumber's phone is the contact number"
    );
}

#[test]
#[should_panic(expected = "the separate loss has no claim")]
fn known_issue_goodbye_beside_another_agreement_does_not_drop_the_separate_loss() {
    let call = start_call(&["my bike was stolen", "it is that's all goodbye"]);
    assert!(
        call.count_facts("claim") == 2 || call.get_last_reply().contains("separate loss?"),
        "the separate loss has no claim"
    );
}
