//! The offered load follows the workload.

use std::time::Duration;

use kiln_bench::timeline::{CallEvent, EndReason};
use kiln_bench::{Shard, Workload};

use crate::platform::{
    Behavior, Outcome, assert_near, build_fluent_workload, play_shard, play_workload,
};

fn build_behavior() -> Behavior {
    Behavior {
        reply_frames: 25,
        yield_frames: 15,
        ..Behavior::default()
    }
}

#[test]
fn closed_loop_ramps_up_and_holds_its_target() {
    let outcome = play_workload(&build_fluent_workload(), 100, build_behavior());
    assert_near(outcome.metrics.calls.connected_s / 90.0, 100.0, 0.01);
    assert_eq!(
        outcome
            .dials
            .iter()
            .filter(|dial| dial.time < Duration::from_secs(15))
            .count(),
        50
    );
    assert_near(
        outcome.dials.iter().filter(|dial| dial.zone == 0).count() as f64
            / outcome.dials.len() as f64,
        0.65,
        0.12,
    );
    assert!(
        outcome
            .calls
            .iter()
            .any(|call| call.end_reason == EndReason::Completed)
    );
}

#[test]
fn no_caller_is_replaced_while_the_count_exceeds_a_falling_target() {
    let mut workload = build_fluent_workload();
    let mut phase = workload.phases[1].clone();
    (phase.duration_s, phase.concurrency_fraction) = (1.0, Some(0.5));
    workload.phases[1] = phase.clone();
    phase.duration_s = 400.0;
    workload.phases.push(phase);
    let outcome = play_workload(&workload, 40, build_behavior());
    let count_calls_at = |time: Duration| {
        let calls = outcome.calls.iter();
        calls
            .filter(|call| call.answer_time < time && time < call.timeline.last().unwrap().0)
            .count()
    };
    assert_eq!(count_calls_at(Duration::from_secs(425)), 20);
    for dial in outcome
        .dials
        .iter()
        .filter(|dial| dial.time.as_secs() >= 31)
    {
        assert!(count_calls_at(dial.time) < 20, "a dial at {:?}", dial.time);
    }
}

#[test]
fn open_loop_dials_at_its_rate_whatever_the_platform_does() {
    let mut workload = build_fluent_workload();
    for phase in &mut workload.phases {
        (phase.concurrency_fraction, phase.arrival_fraction_per_s) = (None, Some(0.1));
    }
    let counts = play_workload(
        &workload,
        500,
        Behavior {
            refuses_calls: true,
            ..build_behavior()
        },
    )
    .metrics
    .calls;
    assert_near((counts.offered - counts.redials) as f64, 6000.0, 250.0);
    assert!(counts.redials > 4000);
    assert_eq!((counts.refused, counts.admitted), (counts.offered, 0));
}

#[test]
fn shards_play_the_same_callers_as_one_generator() {
    let mut workload = build_fluent_workload();
    workload.phases = Workload::get_stock("overload").unwrap().phases;
    workload.phases[3].arrival_fraction_per_s = Some(0.05);
    let summarize = |outcomes: &[Outcome]| {
        let mut caller_numbers: Vec<_> = outcomes
            .iter()
            .flat_map(|outcome| &outcome.dials)
            .map(|dial| dial.caller_number.clone())
            .collect();
        let events = outcomes
            .iter()
            .flat_map(|outcome| &outcome.calls)
            .flat_map(|call| &call.timeline);
        let mut turns: Vec<_> = events
            .filter(|(_, event)| matches!(event, CallEvent::TurnStarted(_)))
            .map(|(_, event)| event.to_string())
            .collect();
        caller_numbers.sort();
        turns.sort();
        (caller_numbers, turns)
    };
    let shards = [0, 1, 2]
        .map(|index| play_shard(&workload, 6, build_behavior(), Shard::ALL.split(index, 3)));
    assert_eq!(
        summarize(&shards),
        summarize(&[play_workload(&workload, 6, build_behavior())])
    );
}

#[test]
fn caller_approves_one_payout_before_her_call_ends() {
    let mut workload = build_fluent_workload();
    for caller_type in workload.caller_types.values_mut() {
        caller_type.payout_probability = 1.0;
        caller_type.call_duration_s = kiln_models::LogNormal::new(20.0, 80.0).unwrap();
    }
    let outcome = play_workload(&workload, 10, build_behavior());
    let completed_calls: Vec<_> = outcome
        .calls
        .iter()
        .filter(|call| call.end_reason == EndReason::Completed)
        .collect();
    assert!(completed_calls.len() >= 10);
    for call in completed_calls {
        let approvals = call.timeline.iter().filter(|(_, event)| matches!(event, CallEvent::TurnStarted(text) if text.split([' ', '.']).next() == Some("yes")));
        assert_eq!(approvals.count(), 1);
    }
}

#[test]
fn caller_who_has_approved_hears_the_result_after_the_last_phase() {
    let mut workload = build_fluent_workload();
    for caller_type in workload.caller_types.values_mut() {
        caller_type.payout_probability = 1.0;
        caller_type.call_duration_s = kiln_models::LogNormal::new(20.0, 80.0).unwrap();
    }
    for call in play_workload(&workload, 60, build_behavior()).calls {
        let timeline = format!("{:?}", call.timeline);
        assert_eq!(
            call.observation.find_last_decision() == Some(true),
            timeline.contains("has been paid"),
            "{timeline}"
        );
    }
}

#[test]
fn disconnected_trunk_ends_its_calls_without_counting_them_as_dropped() {
    let mut workload = build_fluent_workload();
    workload.faults = vec![toml::from_str("at_s = 50\nduration_s = 20\naction = 'disconnect'\nrole = 'trunk'\ntrunk = 'carrier_a'").unwrap()];
    let outcome = play_workload(&workload, 30, build_behavior());
    let outage = Duration::from_secs(50)..Duration::from_secs(70);
    assert!(
        !outcome
            .dials
            .iter()
            .any(|dial| dial.zone == 0 && outage.contains(&dial.time))
    );
    assert!(
        outcome
            .calls
            .iter()
            .filter(|call| call.end_reason == EndReason::TrunkFailure)
            .count()
            > 10
    );
    assert_eq!(outcome.metrics.calls.dropped, 0);
    // The fault window, from 50 to 80 s, is windows 2 to 4 after warm-up.
    assert!(outcome.metrics.fault_turns.count > 0);
    assert_eq!(
        outcome.metrics.windows.keys().copied().collect::<Vec<_>>(),
        [0, 1, 5, 6, 7, 8]
    );
}

#[test]
fn callers_evade_press_the_invited_key_and_add_courtesies() {
    let mut workload = build_fluent_workload();
    for caller_type in workload.caller_types.values_mut() {
        caller_type.payout_probability = 1.0;
        (
            caller_type.courtesy_probability,
            caller_type.evasion_probability,
        ) = (0.5, 0.3);
    }
    let outcome = play_workload(
        &workload,
        150,
        Behavior {
            invites_key: true,
            ..build_behavior()
        },
    );
    let [
        mut offer_count,
        mut key_count,
        mut silence_count,
        mut courtesy_count,
    ] = [0.0; 4];
    for call in &outcome.calls {
        let mut offer_end = None;
        for (time, event) in &call.timeline {
            match event {
                CallEvent::AgentSpoke { text, duration, .. } if text.ends_with("press 1.") => {
                    offer_end = Some(*time + *duration)
                }
                CallEvent::TurnStarted(text) => {
                    let Some(offer_end) = offer_end.take() else {
                        continue;
                    };
                    offer_count += 1.0;
                    key_count += f64::from(text == "1.");
                    silence_count += f64::from((*time - offer_end).as_secs() >= 8);
                }
                CallEvent::Backchannel => courtesy_count += 1.0,
                _ => {}
            }
        }
    }
    assert_near(key_count / offer_count, 0.8, 0.07);
    assert_near(silence_count / offer_count, 0.1, 0.05);
    assert_near(courtesy_count / key_count, 0.5, 0.1);
}
