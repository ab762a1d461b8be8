//! The turn policy by itself.

use kiln_agent::spoken::build_english_word_lists;
use kiln_call::policy::{Lexicon, PROTECTED_WAIT_MS, Pause, TurnSettings};
use kiln_protocol::dialogue::AnswerKind;
use kiln_protocol::worker::WordLists;

fn build_pause(transcript: &str) -> Pause<'_> {
    Pause {
        transcript,
        score: Some(0.97),
        ..Default::default()
    }
}

fn decide_wait_ms(pause: &Pause, number_length: u32) -> u32 {
    let lists = WordLists {
        number_length,
        ..build_english_word_lists()
    };
    TurnSettings::default()
        .decide_wait(pause, &Lexicon::from(&lists))
        .wait_ms
}

#[test]
fn only_a_number_of_known_length_is_protected() {
    for (transcript, expected_digit_count, number_length, is_protected) in [
        ("four eight two one nine three oh seven", 8, 10, false),
        ("four eight two one nine three oh", 8, 0, true),
        ("forty-eight twenty one double seven ninety", 8, 0, false),
        ("forty eight twenty", 8, 0, true),
        ("it is 4,821", 0, 10, true),
        ("4,821,951,775", 0, 10, false),
        ("abc 123", 0, 0, false),
        ("abc 123", 3, 10, false),
        ("january 3", 0, 10, false),
        ("call me on 3", 0, 10, true),
    ] {
        let mut pause = build_pause(transcript);
        if expected_digit_count > 0 {
            pause.expectation.set_kind(AnswerKind::Digits);
            pause.expectation.digit_count = expected_digit_count;
        }
        let wait_ms = decide_wait_ms(&pause, number_length);
        assert!(
            if is_protected {
                wait_ms > 4_000
            } else {
                wait_ms < 640
            },
            "{transcript}: {wait_ms}"
        );
    }
}

#[test]
fn number_with_a_gap_is_complete_only_if_the_gap_is_short_and_the_score_agrees() {
    let complete = Pause {
        has_gap: true,
        ..build_pause("3 5 8 1 2 0 <unk> 3 5 8")
    };
    assert!(decide_wait_ms(&complete, 10) < 640);
    for pause in [
        Pause {
            score: Some(0.4),
            ..complete
        },
        Pause {
            score: None,
            ..complete
        },
        Pause {
            may_have_lost_phrase: true,
            ..complete
        },
        Pause {
            transcript: "<unk> 5 8 1 2 0 4 3 5 8",
            ..complete
        },
        Pause {
            transcript: "3 5 8 1 2 0 4 3 5 8",
            is_keypad: true,
            may_have_lost_phrase: true,
            ..complete
        },
    ] {
        assert_eq!(decide_wait_ms(&pause, 10), PROTECTED_WAIT_MS, "{pause:?}");
    }
}

#[test]
fn slow_dictation_lengthens_later_waits_and_old_pauses_decay() {
    let mut pause = Pause {
        score: Some(0.6),
        ..build_pause("the floor is ruined")
    };
    let mut add_pauses = |count, duration_ms, follows_digit| {
        for _ in 0..count {
            pause
                .statistics
                .add_words(if follows_digit { 0 } else { 16 });
            pause.statistics.add_pause(duration_ms, follows_digit);
        }
        decide_wait_ms(&pause, 10)
    };
    assert!(add_pauses(0, 0, false) < 640);
    assert!(add_pauses(3, 1_500, true) > 1_000);
    assert!(add_pauses(30, 400, false) < 640);
}

#[test]
fn wait_falls_as_the_score_rises_and_is_long_only_at_the_lowest_scores() {
    let waits_ms: Vec<u32> = (0..=1_000u16)
        .map(|index| Pause {
            score: Some(f32::from(index) / 1_000.0),
            ..build_pause("the floor is ruined")
        })
        .map(|pause| decide_wait_ms(&pause, 10))
        .collect();
    assert!(waits_ms.is_sorted_by(|earlier, later| earlier >= later));
    assert!(waits_ms[2] > 4_000 && waits_ms[20] < 2_300 && waits_ms[500] < 640);
}

#[test]
fn complete_answer_to_a_closed_question_ends_the_turn() {
    // 0.2 is the score that the shipped recognizer gives to a trailing comma.
    for (transcript, score, expected_ms) in [
        ("yes i approve", 0.2, 300..640),
        ("no it isn't", 0.2, 300..640),
        ("that is correct", 0.2, 300..640),
        ("yes", 0.0, 1_000..2_300),
        ("yes please", 0.2, 300..640),
        ("yes it", 0.2, 1_500..2_300),
        ("yes i", 0.2, 2_000..4_900),
        ("yes but people", 0.2, 2_000..4_900),
        ("no the water came from upstairs", 0.2, 1_500..2_300),
        ("yes and", 0.99, 4_100..4_900),
        ("yes it is the", 0.99, 4_100..4_900),
        ("no four eight", 0.99, 4_100..4_900),
    ] {
        let mut pause = build_pause(transcript);
        pause.score = Some(score);
        pause.expectation.set_kind(AnswerKind::YesNo);
        let wait_ms = decide_wait_ms(&pause, 10);
        assert!(expected_ms.contains(&wait_ms), "{transcript}: {wait_ms}");
    }
}

#[test]
fn lone_key_ends_an_answer_only_if_the_question_offered_it() {
    for (transcript, digit_count, expected_ms) in [
        ("1", 1, 500),
        ("1", 0, PROTECTED_WAIT_MS),
        ("1 4", 1, PROTECTED_WAIT_MS),
    ] {
        let mut pause = build_pause(transcript);
        pause.is_keypad = true;
        pause.expectation.set_kind(AnswerKind::YesNo);
        pause.expectation.digit_count = digit_count;
        assert_eq!(decide_wait_ms(&pause, 10), expected_ms, "{pause:?}");
    }
}

#[test]
fn frequent_pauses_lengthen_a_doubtful_wait() {
    let [frequent_ms, rare_ms] = [3, 30].map(|words_per_pause| {
        let mut pause = Pause {
            score: Some(0.4),
            ..build_pause("the floor is ruined")
        };
        for _ in 0..8 {
            pause.statistics.add_words(words_per_pause);
            pause.statistics.add_pause(480, false);
        }
        decide_wait_ms(&pause, 10)
    });
    assert!(
        frequent_ms > 1_500 && rare_ms < 640,
        "{frequent_ms}, {rare_ms}"
    );
}

#[test]
fn gap_caps_a_doubtful_wait_only_if_it_may_hide_the_last_words() {
    for (may_have_lost_ending, expected_ms) in [(true, 2_200..2_401), (false, 4_000..4_101)] {
        let pause = Pause {
            score: Some(0.005),
            has_gap: true,
            may_have_lost_ending,
            ..build_pause("the <unk> is badly")
        };
        assert!(expected_ms.contains(&decide_wait_ms(&pause, 10)));
    }
}

#[test]
fn noisy_line_shortens_borderline_waits_but_not_protected_ones() {
    for (transcript, score, expected_ms) in [
        ("the floor is ruined", 0.34, 620),
        ("it ruined the", 0.97, 4_800),
    ] {
        let clean = Pause {
            score: Some(score),
            ..build_pause(transcript)
        };
        assert!(decide_wait_ms(&clean, 10) > 1_500);
        assert_eq!(
            decide_wait_ms(
                &Pause {
                    noise_rate: 5.0,
                    ..clean
                },
                10
            ),
            expected_ms
        );
    }
}

#[test]
fn longest_wait_grows_with_each_long_pause_after_the_first() {
    let mut pause = build_pause("it came through the");
    (0..5).for_each(|_| pause.statistics.add_interrupted_pause(1_400, false));
    for expected_ms in [4_800, 5_300, 5_800, 6_300, 6_500] {
        pause.statistics.add_pause(2_220, false);
        assert_eq!(decide_wait_ms(&pause, 10), expected_ms);
        let doubtful = Pause {
            transcript: "it came through",
            score: Some(0.0),
            ..pause
        };
        assert!(decide_wait_ms(&doubtful, 10) <= 5_200);
    }
}

#[test]
fn word_lists_come_from_the_agent() {
    let lexicon = Lexicon::from(&WordLists {
        determiners: vec!["Der".into()],
        ..Default::default()
    });
    let decide = |text| {
        TurnSettings::default()
            .decide_wait(&build_pause(text), &lexicon)
            .wait_ms
    };
    assert!(decide("es ist der") >= PROTECTED_WAIT_MS);
    assert!(decide("ich rufe an") < 640);
}

#[test]
fn line_with_gaps_shortens_doubtful_waits_but_not_protected_ones() {
    let doubtful = Pause {
        score: Some(0.36),
        ..build_pause("the floor is ruined")
    };
    assert!(decide_wait_ms(&doubtful, 10) > 1_500);
    assert!(
        decide_wait_ms(
            &Pause {
                gap_rate: 5.0,
                ..doubtful
            },
            10
        ) < 1_100
    );
    let unfinished = Pause {
        gap_rate: 50.0,
        noise_rate: 50.0,
        ..build_pause("it ruined the")
    };
    assert_eq!(decide_wait_ms(&unfinished, 10), PROTECTED_WAIT_MS);
}

#[test]
fn complete_sentence_instead_of_the_requested_digits_gets_no_long_wait() {
    for (transcript, score, expected_ms) in [
        ("could you say that again", 0.7, 620..2_500),
        ("i do not have it", 0.9, 620..2_500),
        ("the policy number", 0.05, 4_000..5_300),
        ("my policy number is", 0.7, 4_000..5_300),
    ] {
        let mut pause = build_pause(transcript);
        pause.score = Some(score);
        pause.expectation.set_kind(AnswerKind::Digits);
        (0..4).for_each(|_| pause.statistics.add_pause(940, false));
        let wait_ms = decide_wait_ms(&pause, 10);
        assert!(expected_ms.contains(&wait_ms), "{transcript}: {wait_ms}");
    }
}
