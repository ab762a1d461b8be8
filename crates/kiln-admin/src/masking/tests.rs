use kiln_protocol::record::{SegmentStarted, UtteranceFinalized, Word};
use serde_json::json;

use super::*;

/// `|` separates utterances, and those that end in `?` are the agent's.
fn build_records(dialogue: &str) -> Vec<Record> {
    let build_record = |(first_frame, text): (u32, &str)| Record {
        kind: Some(match text.ends_with('?') {
            true => Kind::SegmentStarted(SegmentStarted {
                text: text.into(),
                ..Default::default()
            }),
            false => Kind::UtteranceFinalized(UtteranceFinalized {
                first_frame,
                end_frame: first_frame + 50,
                words: text
                    .split(' ')
                    .map(|text| Word {
                        text: text.into(),
                        ..Default::default()
                    })
                    .collect(),
                ..Default::default()
            }),
        }),
        ..Default::default()
    };
    Vec::from_iter(iter_utterances(dialogue).map(build_record))
}

fn iter_utterances(dialogue: &str) -> impl Iterator<Item = (u32, &str)> {
    (0..).step_by(100).zip(dialogue.split('|'))
}

fn mask_dialogue(dialogue: &str) -> String {
    let mask = Mask::new(&build_records(dialogue));
    let mask_utterance = |(first_frame, text)| {
        let value =
            mask.mask_value(&json!({ "start_ms": to_milliseconds(first_frame), "text": text }));
        value["text"].as_str().unwrap().replace(PLACEHOLDER, "#")
    };
    Vec::from_iter(iter_utterances(dialogue).map(mask_utterance)).join("|")
}

#[test]
fn payment_numbers_are_masked_however_they_are_said() {
    for (dialogue, expected) in [
        ("it's 4111-1111-1111-1111 thanks", "it's # thanks"),
        (
            "sort code twenty thirty forty account 12345678",
            "sort code # account #",
        ),
        (
            "the security code is three double one",
            "the security code is #",
        ),
        ("five four <unk> two um nine and then oh seven", "#"),
        ("five|four one|go on?|two nine|oh seven", "#|#|go on?|#|#"),
        (
            "your policy number?|4111111111111112",
            "your policy number?|#",
        ),
        (
            "your policy number?|12345678 is my account",
            "your policy number?|# is my account",
        ),
        (
            "about my claim|which account?|12345678|so one two three four?",
            "about my claim|which account?|#|so #?",
        ),
        ("use GB29NWBK60161331926819 é", "use # é"),
        ("use GB29 NWBK 6016 1331 9268 19 please", "use # please"),
        (
            "my bank account for the claim is 12345678",
            "my bank account for the claim is #",
        ),
        (
            "for the claim send it to 12345678",
            "for the claim send it to #",
        ),
        (
            "your policy number?|first pay me on 12345678",
            "your policy number?|first pay me on #",
        ),
        ("737 on the back of my card", "# on the back of my card"),
        ("the last digits are 737", "the last digits are #"),
        (
            "which card?|hang on|take your time?|737",
            "which card?|hang on|take your time?|#",
        ),
        ("acct12345678 cvv737", "acct# cvv#"),
        (
            "my sort code is seventy three and then it's ninety two and then it's fifty eight",
            "my sort code is # and then it's # and then it's #",
        ),
        (
            "my account is seven three sorry let me see nine two hang on a moment zero five and then it goes eight six",
            "my account is # sorry let me see # hang on a moment # and then it goes #",
        ),
        (
            "4111 hang on let me look 1111 where was i 1111",
            "# hang on let me look # where was i #",
        ),
    ] {
        assert_eq!(mask_dialogue(dialogue), expected);
    }
}

#[test]
fn other_numbers_stay_readable() {
    for dialogue in [
        "your policy number?|482|1930|775|is it 4821930775?",
        "my mobile is oh seven seven double oh nine double oh one two three",
        "it cost one hundred and twenty thousand pounds on 3 may 2026",
        "two rooms and one card table",
        "call me back on 07700 900123",
        "your ten digit policy number?|um yes it's 4821930775",
        "i live at 221 baker street and the sofa was 1200",
        "on the 3rd of may 2026",
    ] {
        assert_eq!(mask_dialogue(dialogue), dialogue);
    }
}

#[test]
fn labels_are_masked_by_key_or_checksum() {
    for (key, value, is_masked) in [
        ("policy", "4821930775", false),
        ("claim", "claim-4111111111111111", false),
        ("policy", "4111 1111 1111 1111", true),
        ("sort_code", "20-30-40", true),
        ("payee", "DE89370400440532013000", true),
        ("destination", "GB29 NWBK 6016 1331 9268 19", true),
        ("accountNumber", "12345678", true),
        ("ACCOUNTNO", "12345678", true),
        ("account_reference", "12345678", true),
        ("claimCVV2", "737", true),
        ("ticket", "12345678", false),
    ] {
        let mut labels = std::collections::BTreeMap::from([(key.to_owned(), value.to_owned())]);
        mask_labels(&mut labels);
        assert_eq!(labels[key], if is_masked { PLACEHOLDER } else { value });
    }
}

#[test]
fn tool_json_inherits_keys_and_hides_unexplained_numbers() {
    let mask_result = |result: &Value| {
        let value = Mask::default().mask_value(&json!({ "result": result.to_string() }));
        value["result"].as_str().unwrap().to_owned()
    };
    for secret in [
        json!({ "account": { "id": "12345678" } }),
        json!({ "bankDetails": [{ "reference": 12345678 }] }),
        json!([{ "card": { "last_ms": 12345678 } }]),
        json!({ "claim": { "destination": "12345678" } }),
        json!({ "12345678": true }),
    ] {
        assert!(!mask_result(&secret).contains("5678"), "{secret}");
    }
    let harmless = json!({
        "bank_transfer": { "amount": 2400 },
        "claim_id": "claim-12345678",
        "policy_number": "4821930775",
        "reference": 123456,
        "reported": "2027-01-09T06:00:00Z",
    });
    assert_eq!(mask_result(&harmless), harmless.to_string());
}

#[test]
fn speech_without_a_final_transcript_or_a_position_is_masked() {
    let mask = Mask::new(&build_records("my card is|4|1|1|1"));
    let value = mask.mask_value(&json!({
        "attempts": [{ "transcript": "it is seven three seven" }],
        "speech_in_hold": ["[key 4]", "[key 1]"],
    }));
    assert_eq!(
        value.to_string().replace(PLACEHOLDER, "#"),
        r#"{"attempts":[{"transcript":"it is #"}],"speech_in_hold":["[key #]","[key #]"]}"#
    );
}

#[test]
fn card_digits_that_verify_as_a_policy_are_masked() {
    let text = "i only have my card here 4111111111";
    let mut step = kiln_protocol::record::StepCommitted::default();
    step.plan.labels = [("policy".into(), "4111111111".into())].into();
    let mut records = build_records(&format!("{text}|111111"));
    records.push(Record {
        kind: Some(Kind::StepCommitted(step)),
        ..Default::default()
    });
    let masked = Mask::new(&records).mask_value(&json!({ "start_ms": 0, "text": "4111111111" }));
    assert!(
        masked["text"] == PLACEHOLDER,
        "card digits in the policy label are readable"
    );
}

#[test]
fn digits_that_are_recognized_as_other_words_are_masked() {
    let masked = mask_dialogue("the security code is won too ate");
    assert!(
        !masked.contains("won too ate"),
        "misrecognized digits are readable"
    );
    assert!(!mask_dialogue("my pin is four to nine for").contains("nine"));
    assert!(
        mask_dialogue("pay it to my account for two windows").contains("to my account for two")
    );
}

#[test]
fn number_in_the_policy_label_is_masked_only_if_the_caller_named_it_as_a_secret() {
    for (text, is_masked) in [
        ("my card number is 4821930775", true),
        ("the bank account number um it's 4821930775", true),
        ("my policy is 4821930775 and pay my account", false),
        ("i lost my card it's 4821930775", false),
    ] {
        let mut step = kiln_protocol::record::StepCommitted::default();
        step.plan.labels = [("policy".into(), "4821930775".into())].into();
        let mut records = build_records(text);
        records.push(Record {
            kind: Some(Kind::StepCommitted(step)),
            ..Default::default()
        });
        let mask = Mask::new(&records);
        let value = json!({ "text": "I found 4821930775.", "labels": { "policy": "4821930775" } });
        let readable_count = mask
            .mask_value(&value)
            .to_string()
            .matches("4821930775")
            .count();
        assert_eq!(
            (readable_count, mask.frames.len()),
            if is_masked { (0, 1) } else { (2, 0) },
            "{text}"
        );
    }
}

#[test]
fn named_secret_with_a_misrecognized_digit_is_masked() {
    for (dialogue, expected) in [
        (
            "the security code is seven tea seven",
            "the security code is #",
        ),
        ("my cvv is kevin three nine", "my cvv is kevin #"),
        (
            "my account number is the old one",
            "my account number is the old one",
        ),
        ("my account has 20 pounds", "my account has 20 pounds"),
    ] {
        assert_eq!(mask_dialogue(dialogue), expected);
    }
}

/// Replaces each utterance that a listener does not hear with `#`.
fn silence_dialogue(dialogue: &str) -> String {
    let records = build_records(dialogue);
    let ranges = [
        Mask::new(&records).frames,
        list_untranscribed_frames(&records, 0),
    ]
    .concat();
    let silence_utterance =
        |(first_frame, text)| match ranges.contains(&(first_frame..first_frame + 50)) {
            true => "#",
            false => text,
        };
    Vec::from_iter(iter_utterances(dialogue).map(silence_utterance)).join("|")
}

#[test]
fn named_secret_whose_digits_are_all_misrecognized_is_silenced() {
    for (dialogue, expected) in [
        ("the security code is kevin tea kevin", "#"),
        ("kevin tea kevin is the cvv", "#"),
        (
            "hello|my card number is|fun tea|kevin fine|what happened?|a flood",
            "hello|#|#|#|what happened?|a flood",
        ),
        (
            "my sort code is um|go on?|kevin tea|what else?|nothing",
            "#|go on?|#|what else?|nothing",
        ),
        (
            "your card number?|fun tea|kevin|what else?|nothing",
            "your card number?|#|#|what else?|nothing",
        ),
    ] {
        assert_eq!(silence_dialogue(dialogue), expected);
    }
    for dialogue in [
        "they stole my card|and my bag",
        "your policy number?|i forgot it",
        "pay it to your account?|yes please",
    ] {
        assert_eq!(silence_dialogue(dialogue), dialogue);
    }
}

#[test]
#[should_panic(expected = "the utterance is audible")]
fn known_issue_unnamed_number_whose_digits_are_all_misrecognized_is_silenced() {
    assert!(
        silence_dialogue("on the back it says kevin tea kevin") == "#",
        "the utterance is audible"
    );
}

#[test]
fn read_back_that_joins_masked_groups_is_masked() {
    for (dialogue, expected) in [
        (
            "my bank account|6138|and then it is 2957|i have 61382957?",
            "my bank account|#|and then it is #|i have #?",
        ),
        (
            "sort code|73|and then it is 92|i have 7392?|and then it is 58",
            "sort code|#|and then it is #|i have #?|and then it is #",
        ),
    ] {
        assert_eq!(mask_dialogue(dialogue), expected);
    }
}

#[test]
fn late_speech_event_is_masked_by_its_position() {
    let mask = Mask::new(&build_records("my card is|four five|three two|nine one"));
    let value = mask.mask_value(&json!([
        { "at_ms": 2000, "kind": "late_speech", "description": "four five" },
        { "at_ms": 2000, "kind": "gap", "description": "80 ms" },
    ]));
    assert_eq!(
        [&value[0]["description"], &value[1]["description"]],
        [PLACEHOLDER, "80 ms"]
    );
}

#[test]
fn after_an_account_came_up_only_a_name_explains_a_number() {
    let start =
        "my account has changed so could you please make a note of the new details for later";
    for (text, is_masked) in [
        ("when you pay out the claim it is", true),
        ("when you pay my claim", true),
        ("as i said on the phone it's", true),
        ("|what else?|the one for the policy is", true),
        ("and my mobile is", false),
        ("and the claim number is", false),
        ("and call me back on", false),
    ] {
        assert!(
            mask_dialogue(&format!("well {text} 71936258")).ends_with('#'),
            "{text}"
        );
        let masked = mask_dialogue(&format!("{start} {text} 7193625804"));
        assert_eq!(masked.ends_with('#'), is_masked, "{masked}");
    }
}
