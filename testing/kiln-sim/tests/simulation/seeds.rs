//! Random fault schedules. `.ci/steps/simulation.sh` runs more seeds on the release build.

use std::thread::available_parallelism;
use std::time::Duration;

use kiln_sim::{Action, Fault, NodeKind, Scenario, Target, Trigger, run_scenario, run_scenarios};

#[test]
fn random_faults_break_no_promise() {
    let mut payout_count = 0;
    run_scenarios(
        (0..24).map(Scenario::from_seed),
        available_parallelism().unwrap(),
        |outcome| {
            assert_eq!(outcome.failures, [], "seed {}", outcome.seed);
            payout_count += outcome.coverage.0["payouts.paid"];
        },
    );
    assert!(payout_count > 0);
}

#[test]
fn log_hosts_join_and_leave_under_random_faults() {
    let scenarios = (0..8).map(|seed| Scenario::from_seed(seed).add_log_pool());
    run_scenarios(scenarios, available_parallelism().unwrap(), |outcome| {
        assert_eq!(outcome.failures, [], "seed {}", outcome.seed);
        assert!(outcome.coverage.0["pool.new_slots"] > 3);
    });
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..3 {
        let [first, second] = [(); 2].map(|()| run_scenario(&Scenario::from_seed(seed)));
        assert_ne!(first.digest, 0);
        assert_eq!(
            (first.digest, first.coverage),
            (second.digest, second.coverage),
            "seed {seed}"
        );
    }
}

#[test]
fn the_progress_check_reports_a_dropped_call() {
    let mut scenario = Scenario::new(1, Duration::from_secs(30));
    scenario.faults.push(Fault {
        trigger: Trigger::Start,
        delay: Duration::from_secs(6),
        duration: Duration::from_secs(20),
        action: Action::Kill,
        target: Target::Nodes(vec![NodeKind::Log(0), NodeKind::Log(1)]),
    });
    let checks: Vec<_> = run_scenario(&scenario)
        .failures
        .into_iter()
        .map(|failure| failure.check)
        .collect();
    assert_eq!(checks, ["no_progress"]);
}
