//! Seeded random speech and faults, with the reference profile's latency tails.

use std::time::Duration;

use kiln_call::Settings;
use kiln_check::WordKind;
use kiln_models::Profile;
use kiln_models::script::ScriptFrame::Silence;
use kiln_protocol::frame::CallerFrame;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::host::Delivery;
use crate::session::{POLICY_NUMBER, Session};

fn inject_random_faults(session: &mut Session, rng: &mut SmallRng) {
    let mut response_rng = SmallRng::from_rng(rng);
    session.host.filter_response =
        Box::new(move |response| match response_rng.random_range(0..100) {
            0 => Delivery::Fail,
            1..10 if crate::session::is_final_transcript(response) => Delivery::Drop,
            _ => Delivery::Delay(0),
        });
    let mut frame_rng = SmallRng::from_rng(rng);
    session.before_frame = Box::new(move |host| {
        match frame_rng.random_range(0..1_000) {
            0..2 => host.take_over(frame_rng.random(), false),
            2 => host.is_uplink_stalled = true,
            3..6 => host.sync_delay = Duration::from_millis(frame_rng.random_range(1..600)),
            6..12 => return CallerFrame::LOST,
            12..50 => host.is_uplink_stalled = false,
            _ => {}
        }
        0
    });
}

fn take_random_action(session: &mut Session, rng: &mut SmallRng) {
    match rng.random_range(0..12) {
        0 => session.send_noise(),
        1 => session.say_words("mm-hmm", rng.random(), WordKind::Backchannel),
        2 => session.say_words("it came through the/there", rng.random(), WordKind::Speech),
        3 => session.say_words("the floor is ruined/yes", rng.random(), WordKind::Speech),
        4 | 5 => session.say_sentence("i would like the payout"),
        6 => {
            session.say_sentence("i would like the payout");
            session.send_silence(rng.random_range(10_000..16_000));
            // This answers the confirmation, or an offer that was already open.
            session.approve_payout();
            session.send_silence(rng.random_range(5_000..9_000));
            session.approve_payout();
        }
        7 | 8 => session.approve_payout(),
        9 => session.withdraw_approval(),
        10 => session.send_frames(Silence, CallerFrame::LOST, rng.random_range(0..1_500)),
        _ => session.send_frames(Silence, CallerFrame::ON_HOLD, rng.random_range(0..3_000)),
    }
    let max_pause_ms = if rng.random() { 1_200 } else { 12_000 };
    session.send_silence(rng.random_range(0..max_pause_ms));
}

#[test]
fn random_calls_break_no_promise_and_recover() {
    let seed_count = std::env::var("KILN_CALL_SEEDS").map_or(150, |count| count.parse().unwrap());
    let mut paid_count = 0;
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut session = Session::new(
            Settings {
                max_reprompts: 100,
                ..Default::default()
            },
            Profile::reference(),
            seed,
        );
        inject_random_faults(&mut session, &mut rng);
        for text in [POLICY_NUMBER, "my kitchen flooded last night", "yes"] {
            session.say_sentence(text);
            session.send_silence(13_000);
        }
        (0..25).for_each(|_| take_random_action(&mut session, &mut rng));

        session.before_frame = Box::new(|_| 0);
        session.host.is_uplink_stalled = false;
        session.say_sentence("the fridge is broken");
        session.wait_until(|session| {
            let last_turn = session.get_last_turn();
            let is_answered = last_turn.input.transcript.ends_with("broken")
                && session.host.played_frames.last().unwrap().word.turn == last_turn.turn;
            is_answered || !session.host.end_requests.is_empty()
        });
        assert_eq!(session.host.context.metrics.platform_failures, 0);
        paid_count += session.finish_call();
    }
    assert!(paid_count > seed_count / 4, "{paid_count} payouts");
}
