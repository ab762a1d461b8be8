//! The classification of single turns.

use kiln_claims::{Intent, classify_utterance};

#[test]
fn turns_have_the_expected_intent() {
    let cases: [(Intent, &[&str]); 11] = [
        (Intent::Transfer, &["Can I speak to a person?", "operator"]),
        (Intent::Repeat, &["Sorry, what?", "could you repeat that"]),
        (Intent::Goodbye, &["No, that's all, thanks.", "bye"]),
        (
            Intent::Approve,
            &["Yes.", "yes that's fine go ahead", "I accept the offer"],
        ),
        (
            Intent::Decline,
            &[
                "no",
                "I don't approve",
                "yes please oh no wait",
                "that offer is too low",
            ],
        ),
        (
            Intent::Payout,
            &["I'd like to settle.", "when do I get paid"],
        ),
        (
            Intent::Status,
            &[
                "any news on my claim",
                "the roof leaks. how long will this take",
            ],
        ),
        (
            Intent::Cover,
            &["Is the carpet covered?", "does my policy cover a hotel"],
        ),
        (
            Intent::Number,
            &[
                "it's 415-550-1234",
                "four one",
                "no sorry one two three four five six",
            ],
        ),
        (Intent::Unrecognized, &["", "<unk> <unk>"]),
        (
            Intent::Detail,
            &[
                "the floor is covered in mud",
                "I had to pay two plumbers",
                "oh",
                "that's all ruined now",
                "<script>é",
            ],
        ),
    ];
    for (expected, turns) in cases {
        for turn in turns {
            assert_eq!(classify_utterance(turn), expected, "{turn}");
        }
    }
}
