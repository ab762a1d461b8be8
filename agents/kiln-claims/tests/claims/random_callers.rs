//! Seeded callers who interrupt, change the subject and outpace the claims system.

use kiln_agent::{ActionStatus, Ending};
use rand::prelude::*;

use crate::conversation::{Conversation, POLICY_WORDS};

/// `{}` is a word that occurs in no other turn of the call.
const DETAILS: [&str; 12] = [
    "my {} kitchen flooded",
    "the {} carpet is ruined",
    "my {} bike was stolen",
    "i have another claim my {} shed burnt down",
    "the {} carpet is ruined am i covered",
    "yes the {} sofa is soaked",
    "no the {} ceiling collapsed",
    "the {} rug is ruined thanks bye",
    "the {} fridge is ruined can i speak to a person",
    "the {} door is smashed my mobile is 07700900123",
    "hold on the {} floor is soaked",
    "the {} wall cracked and i can smell gas",
];
const BANK_CHANGE: &str = "my account is closed";
const TRANSFER_REQUEST: &str = "can i speak to a person";
const OTHER_TURNS: [&str; 20] = [
    POLICY_WORDS,
    POLICY_WORDS,
    BANK_CHANGE,
    TRANSFER_REQUEST,
    "yes",
    "yes",
    "yes",
    "no",
    "i would like the payout",
    "i would like the payout",
    "the payout for the first claim",
    "what is the status",
    "i have another claim",
    "it's the same one",
    "please cancel the payment",
    "say that again",
    "hold on",
    "four one",
    "<unk> <unk>",
    "goodbye",
];

fn finish_next_action(call: &mut Conversation, rng: &mut SmallRng) {
    if call.pending_actions[0].tool != "pay_offer" && rng.random_bool(0.05) {
        call.report_status(
            *[ActionStatus::Delayed, ActionStatus::Rejected]
                .choose(rng)
                .unwrap(),
        );
    } else {
        call.finish_action();
    }
}

#[test]
fn random_callers_lose_no_detail_transfer_or_objection() {
    for seed in 0..3_000 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut call = Conversation::new();
        if rng.random_bool(0.3) {
            call = call.open_claim().redial();
        }
        let mut call = call.play_turns(&[POLICY_WORDS]);
        let (mut markers, mut turns) = (Vec::new(), Vec::new());
        for index in 0..rng.random_range(1..12) {
            let marker = format!("zq{}", char::from(b'a' + index));
            let text = match rng.random_bool(0.4) {
                true => DETAILS.choose(&mut rng).unwrap().replace("{}", &marker),
                false => OTHER_TURNS.choose(&mut rng).unwrap().to_string(),
            };
            if call.is_offering() {
                while call.pending_actions[0].tool != "pay_offer" {
                    call.defer_action();
                }
                call.queue_result(ActionStatus::Withdrawn, String::new());
            }
            if rng.random_bool(0.2) {
                call.interrupt_reply(1);
            }
            call.say_turn(&text);
            markers.extend(text.contains(&marker).then_some(marker));
            let expects_transfer = text == TRANSFER_REQUEST;
            turns.push(text);
            while !call.pending_actions.is_empty()
                && !call.is_offering()
                && (expects_transfer
                    || call.plan.ending() != Ending::Continue
                    || rng.random_bool(0.8))
            {
                finish_next_action(&mut call, &mut rng);
            }
            let is_account_closed = turns.iter().any(|turn| turn == BANK_CHANGE);
            assert!(
                !(is_account_closed && call.is_offering()),
                "seed {seed}: an offer followed {turns:?}"
            );
            let is_transferring =
                call.plan.ending() == Ending::Transfer || call.is_asking_to_cancel();
            assert!(
                is_transferring || !expects_transfer,
                "seed {seed}: no transfer followed {turns:?}"
            );
            if call.plan.ending() != Ending::Continue {
                break;
            }
        }
        call.finish_actions();
        // A note needs a policy, which the caller may have rejected.
        if call.plan.labels.contains_key("policy") {
            let stored = call.join_notes() + &call.stand_in.list_facts()["description"].concat();
            markers.retain(|marker| !stored.contains(marker));
            assert!(
                markers.is_empty(),
                "seed {seed}: {markers:?} of {turns:?} reached no note"
            );
        }
    }
}
