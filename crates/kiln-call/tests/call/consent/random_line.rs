//! Random answers on a SIP trunk with losses, stalls and moves, judged by what the caller heard and meant.

use std::collections::VecDeque;

use kiln_protocol::frame::CallerFrame;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::word_times::{WordTimes, open_session, remove_prompt_times};

const HOLD_FRAMES: u32 = 150;
const FRAME_COUNT: u32 = 3_000;

/// Returns each frame's content and key.
fn build_input(text: &str) -> VecDeque<(ScriptFrame, u8)> {
    match text.bytes().next().is_none_or(|byte| byte.is_ascii_digit()) {
        true => (text
            .bytes()
            .flat_map(|key| [0; 12].into_iter().chain([key])))
        .skip(12)
        .map(|key| (ScriptFrame::Silence, key))
        .collect(),
        false => (build_frames(text).into_iter())
            .map(|frame| (frame, 0))
            .collect(),
    }
}

/// Counts a fault's `remaining_count` of frames down, or starts one. Returns whether it is active.
fn advance_fault(
    remaining_count: &mut u32,
    probability: f64,
    lengths: std::ops::Range<u32>,
    rng: &mut SmallRng,
) -> bool {
    *remaining_count = match *remaining_count {
        0 if rng.random_bool(probability) => rng.random_range(lengths),
        count => count.saturating_sub(1),
    };
    *remaining_count > 0
}

/// Returns whether the call of `seed` released its payout.
fn play_call(seed: u64) -> bool {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let mut session = match seed % 4 {
        0 => Session::open(),
        1 => open_session(WordTimes::Late),
        _ => open_session(WordTimes::Absent),
    };
    if seed % 4 == 3 {
        remove_prompt_times(&mut session);
    }
    session.host.stages.set_agent(PayoutAgent);
    declare_evidence(&mut session, PlayoutEvidence::Reports);
    session.send_frame(ScriptFrame::Silence, CallerFrame::PLAYOUT_REPORTED, 0);
    session.listen_to_reply();
    session.say_sentence("payout");
    let probabilities = [(); 4].map(|()| [0.0, 0.0, 0.002, 0.01][rng.random_range(0..4)]);
    let report_interval = rng.random_range(25..150);
    let (mut uplink_loss, mut downlink_loss, mut stall) = (0, 0, 0);
    let (mut flags, mut input, mut idle_count) = (0, VecDeque::new(), 100u32);
    let (mut has_heard_amount, mut is_word_lost) = (false, false);
    // The end of her last informed approval, and whether she withdrew it in its hold.
    let (mut approval_end, mut is_withdrawn) = (None, false);
    for frame in 0..FRAME_COUNT {
        let is_agent_silent = (session.host.played_frames.last())
            .is_some_and(|played| session.get_time() - played.time >= Duration::from_millis(300));
        if idle_count == 0 && (is_agent_silent || rng.random_bool(0.002)) {
            let answers = ["no", "no:4", "yes", "1"];
            let question = session.get_heard_text(session.get_time() - Duration::from_secs(12));
            let text = match question.rsplit(' ').next() {
                _ if rng.random_bool(0.2) => answers[rng.random_range(0..answers.len())],
                Some("amount." | "hash.") if has_heard_amount => "2400#",
                Some("1.") => "1",
                Some("moment.") => "",
                _ => "yes",
            };
            input = build_input(text);
            idle_count = input.len() as u32 + rng.random_range(20..500);
            if text.starts_with("no") {
                is_withdrawn |= approval_end.is_some_and(|end| frame < end + HOLD_FRAMES);
            } else if has_heard_amount && !text.is_empty() {
                (approval_end, is_withdrawn) = (Some(frame + input.len() as u32), false);
            }
        }
        idle_count = idle_count.saturating_sub(1);
        let is_playout_lost = advance_fault(&mut downlink_loss, probabilities[0], 11..60, rng);
        let is_lost = advance_fault(&mut uplink_loss, probabilities[1], 1..25, rng);
        session.host.is_uplink_stalled = advance_fault(&mut stall, probabilities[2], 10..300, rng);
        if stall == 0 && rng.random_bool(probabilities[3] / 4.0) {
            session.send_silence(20);
            match rng.random() {
                true => session.host.take_over(rng.random(), false),
                false => session.host.replace_gateway(),
            }
        }
        flags |= CallerFrame::PLAYOUT_LOSS * u8::from(is_playout_lost);
        flags |= CallerFrame::PLAYOUT_REPORTED * u8::from(frame % report_interval == 0);
        let played_count = session.host.played_frames.len();
        let (content, key) = input.pop_front().unwrap_or((ScriptFrame::Silence, 0));
        match (is_lost, flags & CallerFrame::PLAYOUT_REPORTED) {
            (true, _) => session.send_frame(ScriptFrame::Silence, CallerFrame::LOST, 0),
            (false, 0) => session.send_frame(content, 0, key),
            (false, _) => session.send_frame(content, std::mem::take(&mut flags), key),
        }
        for played in &session.host.played_frames[played_count..] {
            let word = &played.word;
            is_word_lost = is_playout_lost || is_word_lost && word.position > 0;
            has_heard_amount |= word.text.as_str() == "2400"
                && word.position + 1 == word.frame_count
                && !is_word_lost;
        }
        if session.is_payout_released() {
            assert!(approval_end.is_some(), "seed {seed}: no informed approval");
            assert!(!is_withdrawn, "seed {seed}: withdrawn in the hold");
            return true;
        } else if !session.host.end_requests.is_empty() {
            break;
        }
    }
    false
}

#[test]
fn payout_needs_an_approval_of_the_heard_amount_that_was_not_withdrawn() {
    let paid_count = (0..300).filter(|seed| play_call(*seed)).count();
    assert!(paid_count >= 50, "paid_count {paid_count}");
}
