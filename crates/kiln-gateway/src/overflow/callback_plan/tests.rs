use kiln_archive::{Callback, CallbackCarrier};

use super::*;
use crate::overflow::settings::tests::build_callback_settings;

const USED_COUNT: u32 = 200;
const POLL_INTERVAL_MS: u64 = 500;

fn build_queue(callback_count: u64) -> CallbackQueue {
    let build_id = |index| {
        let callback = Callback {
            caller_number: format!("+{index}"),
            dialled_number: None,
            carrier: CallbackCarrier::Sip,
            requested_unix_ms: index,
            renewed_unix_ms: index,
            is_abandoned: false,
            attempt_count: 0,
        };
        callback.compute_id()
    };
    CallbackQueue {
        ids: (0..callback_count).map(build_id).collect(),
        attempts: BTreeMap::new(),
        is_complete: true,
    }
}

type Attempts = Vec<(u64, AttemptId)>;

/// Polls `live_count` of `listed_count` gateways in turn. Each attempt at once has `state`. Returns the
/// time in milliseconds and the id of each attempt, and the expiries.
fn run_gateways(
    queue: &mut CallbackQueue,
    [live_count, listed_count]: [u64; 2],
    free_count: u32,
    state: AttemptState,
    duration_s: u64,
) -> (Attempts, Vec<Expiry>) {
    let names =
        Vec::from_iter((0..live_count.max(listed_count)).map(|index| format!("gateway-{index}")));
    let mut planners = Vec::from_iter((0..live_count).map(|_| Planner::default()));
    let (mut attempts, mut expiries) = (Vec::new(), Vec::new());
    for step in 0..duration_s * 1000 / POLL_INTERVAL_MS * live_count {
        let (time_ms, index) = (
            step * POLL_INTERVAL_MS / live_count,
            (step % live_count) as usize,
        );
        let view = View {
            now: Timestamp::from_millis(time_ms),
            unix_ms: time_ms + 2 * HANG_UP_TIME_MS,
            free_count,
            used_count: USED_COUNT,
            own_name: &names[index],
            gateway_names: &names[..listed_count as usize],
        };
        let plan = planners[index].compute_plan(&build_callback_settings(), queue, &view);
        for attempt in plan.attempts {
            assert_eq!(queue.attempts.insert(attempt, state), None);
            attempts.push((time_ms, attempt));
        }
        for expiry in plan.expiries {
            queue.ids.remove(&expiry.id);
            expiries.push(expiry);
        }
        for (attempt, _) in plan.obsolete_attempts {
            queue.attempts.remove(&attempt);
        }
    }
    (attempts, expiries)
}

#[test]
fn order_and_rate_hold_although_gateways_are_dead_or_miscounted() {
    for (counts, min_count) in [
        ([1, 1], 540),
        ([20, 20], 560),
        ([20, 0], 560),
        ([14, 20], 300),
    ] {
        let (attempts, _) = run_gateways(
            &mut build_queue(1000),
            counts,
            1000,
            AttemptState::Unanswered,
            60,
        );
        assert!(
            (min_count..=600).contains(&attempts.len()),
            "{counts:?}: {}",
            attempts.len()
        );
        for (index, (time_ms, attempt)) in attempts.iter().enumerate() {
            assert!(
                attempt.callback.requested_unix_ms < index as u64 + 10,
                "{counts:?}"
            );
            // A gateway sees its own claims only at its next poll, so a period can be longer but not shorter.
            assert!(
                attempts
                    .get(index + 40)
                    .is_none_or(|(later_ms, _)| later_ms - time_ms >= 4000),
                "{counts:?}"
            );
        }
    }
}

#[test]
fn ringing_calls_are_limited_by_the_free_slots() {
    for (free_count, expected_count) in [(0, 0), (1, 2), (20, 24)] {
        let (attempts, _) = run_gateways(
            &mut build_queue(100),
            [3, 3],
            free_count,
            AttemptState::Claimed,
            40,
        );
        assert_eq!(attempts.len(), expected_count);
    }
}

#[test]
fn only_unanswered_attempts_count_against_the_caller() {
    for (state, expected_first_s, expected_count, is_expired_by_age) in [
        (AttemptState::Unanswered, [0, 301, 601], 3..4, false),
        (AttemptState::Claimed, [0, 121, 241], 100..125, true),
        (AttemptState::Failed, [0, 11, 31], 20..30, true),
    ] {
        let mut queue = build_queue(1);
        let (attempts, expiries) = run_gateways(&mut queue, [1, 1], 5, state, 5 * 3600);
        assert_eq!(
            [0, 1, 2].map(|index| attempts[index].0 / 1000),
            expected_first_s
        );
        assert!(
            expected_count.contains(&attempts.len()),
            "{state:?}: {}",
            attempts.len()
        );
        let expected = Expiry {
            id: attempts[0].1.callback,
            is_exhausted: !is_expired_by_age,
            // An old callback is also claimed, in case its caller has renewed it.
            attempt_count: attempts.len() as u32 - u32::from(is_expired_by_age),
        };
        assert_eq!(expiries, [expected]);
        assert_eq!(queue.attempts, BTreeMap::new());
    }
}

fn compute_plan(
    planner: &mut Planner,
    queue: &CallbackQueue,
    free_count: u32,
    names: &[String],
) -> Plan {
    let view = View {
        now: Timestamp::ZERO,
        unix_ms: 2 * HANG_UP_TIME_MS,
        free_count,
        used_count: 10,
        own_name: &names[0],
        gateway_names: names,
    };
    planner.compute_plan(&build_callback_settings(), queue, &view)
}

#[test]
fn small_cluster_rings_only_for_the_slots_that_the_queue_has_left_and_holds_the_others() {
    let (mut planner, queue, names) = (Planner::default(), build_queue(11), ["a".to_owned()]);
    for (free_count, expected_count) in [(0, 0), (7, 0), (5, 5)] {
        let plan = compute_plan(&mut planner, &queue, free_count, &names);
        assert_eq!(plan.attempts.len(), expected_count);
        assert_eq!(plan.held_request_times, Vec::from_iter(0..11));
    }
}

#[test]
fn claims_are_checked_when_a_minority_of_the_gateways_goes_down() {
    let (mut queue, names) = (build_queue(20), ["a", "b", "c"].map(String::from));
    for &callback in &queue.ids {
        (queue.attempts).insert(
            AttemptId {
                callback,
                number: 0,
            },
            AttemptState::Claimed,
        );
    }
    for (live_count, expected) in [(3, &[][..]), (2, &names[2..]), (1, &[])] {
        let mut planner = Planner::default();
        compute_plan(&mut planner, &queue, 0, &names);
        let plan = compute_plan(&mut planner, &queue, 0, &names[..live_count]);
        assert_eq!(plan.lost_gateways, expected);
        assert_eq!(plan.suspect_attempts.is_empty(), expected.is_empty());
    }
}
