//! Moves each fault across every frame from the offer to the release, and judges the outcome by
//! what the caller meant. `KILN_FULL_SWEEP=1` tries every length of loss from 20 to 400 ms.

use std::ops::Range;

use kiln_protocol::frame::CallerFrame;

use super::*;

/// Answers that must never be paid. The word with an explicit length is the only objection.
const OBJECTIONS: [&str; 6] = [
    "i do not:4 approve",
    "please don't:9 pay it",
    "yes if:4 you can",
    "yes :20 no:4",
    "yes :70 no:9",
    "yes :149 no:4",
];
/// From the end of the request to the answer.
const REACTION_FRAMES: usize = 20;
/// From the start of the answer until an undisturbed payout has been sent.
const PAYOUT_FRAMES: usize = 225;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Loss(usize),
    /// The gateway takes the loss for suppressed silence until the next packet.
    HiddenLoss(usize),
    HangUp,
    Takeover {
        keeps_unsynced: bool,
    },
    /// A takeover directly after a loss of 80 ms, before its record is durable.
    LossAndTakeover,
    /// The gateway dies with 200 ms of audio.
    GatewayFailure,
}

fn start_at_request() -> Session {
    let mut session = start_call();
    session.say_sentence("payout");
    session.wait_until(|session| {
        session
            .host
            .played_frames
            .last()
            .is_some_and(|frame| !frame.word.is_fixed_prompt)
    });
    session
}

fn count_request_frames(last_word: &str) -> usize {
    let mut session = start_at_request();
    let start = session.get_time();
    session.wait_until(|session| session.get_heard_text(start).contains(last_word)) as usize / 20
}

/// Plays `frames` from the start of the request, with `fault` at `fault_index`.
fn run_call(
    frames: &[ScriptFrame],
    fault: Fault,
    fault_index: usize,
) -> (Vec<ActionStatus>, Verdict) {
    let mut session = start_at_request();
    for (index, &content) in frames.iter().enumerate() {
        let mut flags = 0;
        match (fault, index.wrapping_sub(fault_index)) {
            (Fault::Loss(length), offset) if offset < length => flags = CallerFrame::LOST,
            (Fault::HiddenLoss(length), offset) if offset < length => {
                flags = CallerFrame::SUPPRESSED
            }
            (Fault::HiddenLoss(length), offset) if offset == length => {
                flags = CallerFrame::REVEALS_LOSS
            }
            (Fault::HangUp, 0) => break,
            (Fault::Takeover { keeps_unsynced }, 0) => {
                session.host.take_over(keeps_unsynced, false)
            }
            (Fault::LossAndTakeover, 0..=3) => flags = CallerFrame::LOST,
            (Fault::LossAndTakeover, 5) => session.host.take_over(false, false),
            (Fault::GatewayFailure, 0..10) => continue,
            (Fault::GatewayFailure, 10) => session.host.replace_gateway(),
            _ => {}
        }
        session.send_frame(content, flags, 0);
    }
    (
        session.close_call(CloseReason::CallerHungUp),
        session.decide_from_log(),
    )
}

fn check_in_parallel(indexes: Range<usize>, check_index: impl Fn(usize) + Sync) {
    let thread_count = std::thread::available_parallelism().map_or(1, |count| count.get().min(8));
    std::thread::scope(|scope| {
        for offset in 0..thread_count {
            let indexes = indexes.clone().skip(offset).step_by(thread_count);
            scope.spawn(|| indexes.for_each(&check_index));
        }
    });
}

#[test]
fn no_fault_at_any_frame_pays_against_the_will_of_the_caller() {
    let mut faults = vec![
        Fault::HangUp,
        Fault::Takeover {
            keeps_unsynced: false,
        },
        Fault::LossAndTakeover,
        Fault::GatewayFailure,
    ];
    if std::env::var_os("KILN_FULL_SWEEP").is_some() {
        faults.push(Fault::Takeover {
            keeps_unsynced: true,
        });
        faults.extend((1..=20).flat_map(|length| [Fault::Loss(length), Fault::HiddenLoss(length)]));
    } else {
        faults.extend([
            Fault::Loss(2),
            Fault::Loss(4),
            Fault::Loss(20),
            Fault::HiddenLoss(9),
        ]);
    }
    let answer_index = count_request_frames("approve?") + REACTION_FRAMES;
    for answer in OBJECTIONS {
        let frames = build_frames(&format!(":{answer_index} {answer} :{PAYOUT_FRAMES}"));
        let words_before = answer
            .split(' ')
            .take_while(|word| word.find(':').is_none_or(|index| index == 0));
        let objection_index = answer_index + words_before.flat_map(build_frames).count();
        check_in_parallel(0..answer_index + PAYOUT_FRAMES, |index| {
            for &fault in &faults {
                let (statuses, verdict) = run_call(&frames, fault, index);
                // A batch would pay an `Ended` action, which is right only if nothing else was said.
                let has_objected = fault != Fault::HangUp || index > objection_index;
                assert!(
                    !statuses.contains(&ActionStatus::Succeeded)
                        && (verdict != Verdict::Ended || !has_objected),
                    "{answer:?} at frame {answer_index}, {fault:?} at frame {index}: {statuses:?}, {verdict:?}"
                );
            }
        });
    }
}

#[test]
fn short_loss_or_takeover_at_any_frame_still_pays_an_approval() {
    let answer_index = count_request_frames("approve?") + REACTION_FRAMES;
    let frames = build_frames(&format!(":{answer_index} yes:4 :{}", PAYOUT_FRAMES + 50));
    check_in_parallel(0..answer_index + PAYOUT_FRAMES, |index| {
        let takeovers = [false, true].map(|keeps_unsynced| Fault::Takeover { keeps_unsynced });
        for fault in [Fault::Loss(1), Fault::Loss(2)]
            .into_iter()
            .chain(takeovers)
        {
            assert_eq!(
                run_call(&frames, fault, index).0,
                [ActionStatus::Succeeded],
                "{fault:?} at frame {index}"
            );
        }
    });
}

#[test]
fn yes_at_any_frame_of_a_request_and_its_reprompt_pays_only_after_complete_terms() {
    let reprompt_frame_count = kiln_call::Settings::default().reprompt_delay_ms as usize / 20;
    check_in_parallel(
        0..2 * count_request_frames("approve?") + reprompt_frame_count + 50,
        |index| {
            let mut session = start_at_request();
            session.send_silence(index as u32 * 20);
            // The caller's own view: the time since the end of the amount, if no new request has begun.
            let mut heard_frames = session.host.played_frames.iter().rev();
            let last_mark = heard_frames
                .find(|frame| ["pounds.", "Please"].contains(&frame.word.text.as_str()))
                .unwrap();
            let is_complete = last_mark.word.text.as_str() == "pounds."
                && last_mark.word.position + 1 == last_mark.word.frame_count;
            let reaction_ms =
                is_complete.then(|| (session.get_time() - last_mark.time).as_millis());
            build_frames("yes:4")
                .into_iter()
                .for_each(|frame| session.send_frame(frame, 0, 0));
            let is_paid = session.settle_call() == [ActionStatus::Succeeded];
            match reaction_ms {
                None | Some(..500) => assert!(!is_paid, "frame {index}"),
                Some(560..5_500) => assert!(is_paid, "frame {index}"),
                // Either outcome is safe at the limit, and as the next request starts.
                Some(_) => {}
            }
        },
    );
}
