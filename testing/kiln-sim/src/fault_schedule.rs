//! Random fault schedules.

use std::ops::Range;
use std::time::Duration;

use kiln_protocol::ZONE_COUNT;
use kiln_protocol::node::Stage;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::environment::SimulationRng;
use crate::{Action, Fault, NodeKind, ScenarioClass, Target, Trigger};

/// Faults that stop or isolate their targets, and that the other two zones must mask.
const ZONE_ACTIONS: [Action; 12] = [
    Action::Kill,
    Action::PowerLoss,
    Action::WipeDisk,
    Action::RollbackDisk,
    Action::CorruptDisk,
    Action::Drain,
    Action::Pause,
    Action::Partition,
    Action::PartitionOutbound,
    Action::PartitionInbound,
    Action::SlowDisk,
    Action::ClockStep,
];
const OTHER_ACTIONS: [Action; 9] = [
    Action::PartitionClaims,
    Action::SlowLink,
    Action::BlockLink,
    Action::ResetConnections,
    Action::Delay,
    Action::PacketLoss,
    Action::FullDisk,
    Action::ArchiveOutage,
    Action::ClaimsBrownout,
];
/// The first fault comes after the cluster has started.
const FIRST_FAULT_TIME: Duration = Duration::from_secs(3);

/// Draws the faults of a scenario. Timed faults start before `period` ends.
pub(crate) fn draw_faults(
    rng: &mut SimulationRng,
    class: ScenarioClass,
    period: Duration,
) -> Vec<Fault> {
    match class {
        ScenarioClass::SingleZone => draw_sequential_faults(rng, period),
        ScenarioClass::Overlapping => draw_overlapping_faults(rng, period, 4..30, 30..18_000, true),
        ScenarioClass::LogStress if rng.random() => draw_quorum_races(rng, period),
        ScenarioClass::LogStress => draw_overlapping_faults(rng, period, 15..70, 10..2500, false),
    }
}

/// Gives the gateways a larger share of `faults`.
pub(crate) fn add_gateway_faults(
    rng: &mut SimulationRng,
    class: ScenarioClass,
    period: Duration,
    faults: &mut Vec<Fault>,
) {
    const ACTIONS: [Action; 11] = [
        Action::PartitionCarrier,
        Action::Kill,
        Action::PowerLoss,
        Action::Drain,
        Action::Pause,
        Action::Starve,
        Action::Partition,
        Action::PartitionOutbound,
        Action::PartitionInbound,
        Action::ResetConnections,
        Action::Delay,
    ];
    let draw_target = |rng: &mut SimulationRng| {
        Target::Nodes(vec![NodeKind::Gateway(rng.random_range(0..ZONE_COUNT))])
    };
    if class == ScenarioClass::SingleZone {
        for fault in faults {
            if rng.random() {
                (fault.action, fault.target) = (choose_item(rng, &ACTIONS), draw_target(rng));
            }
        }
        return;
    }
    let mut delay = FIRST_FAULT_TIME;
    for _ in 0..rng.random_range(1..10) {
        // Half of the faults hit the move that the previous one caused.
        delay = if rng.random() {
            delay + draw_duration(rng, 50..1500)
        } else {
            rng.random_range(FIRST_FAULT_TIME..period)
        };
        faults.push(Fault {
            trigger: Trigger::Start,
            delay,
            duration: draw_duration(rng, 100..12_000),
            action: choose_item(rng, &ACTIONS),
            target: draw_target(rng),
        });
    }
}

fn draw_sequential_faults(rng: &mut SimulationRng, period: Duration) -> Vec<Fault> {
    let mut faults = Vec::new();
    let mut delay = FIRST_FAULT_TIME + draw_duration(rng, 10..5000);
    while delay < period {
        let (action, zone) = (
            choose_item(rng, &ZONE_ACTIONS),
            rng.random_range(0..ZONE_COUNT),
        );
        let duration = draw_duration(rng, 100..12_000);
        let target = draw_zone_target(rng, action, zone, true);
        faults.push(Fault {
            trigger: Trigger::Start,
            delay,
            duration,
            action,
            target,
        });
        delay += duration + draw_duration(rng, 4000..8000);
    }
    faults
}

/// Each schedule uses a random subset of the actions, so that rare combinations occur often in
/// some seeds instead of seldom in all.
fn draw_overlapping_faults(
    rng: &mut SimulationRng,
    period: Duration,
    fault_count: Range<u32>,
    duration_ms: Range<u32>,
    includes_workers: bool,
) -> Vec<Fault> {
    let mut actions: Vec<_> = ZONE_ACTIONS
        .into_iter()
        .chain(OTHER_ACTIONS)
        .filter(|_| rng.random())
        .collect();
    actions.extend(vec![Action::BlockLink; rng.random_range(1..6)]);
    let mut starts = Vec::new();
    let mut delay = FIRST_FAULT_TIME;
    for _ in 0..rng.random_range(fault_count) {
        // Most faults come in bursts, so that they hit the recovery from the previous one.
        delay = if rng.random_bool(0.6) {
            delay + draw_duration(rng, 1..500)
        } else {
            rng.random_range(FIRST_FAULT_TIME..period)
        };
        starts.push((Trigger::Start, delay));
    }
    for (trigger, max_delay_ms) in [
        (Trigger::PayoutPlanned, 4000),
        (Trigger::PayoutRequested, 2000),
        (Trigger::TermGranted, 20),
        (Trigger::ReplicaRestarted, 500),
    ] {
        starts.extend((0..rng.random_range(0..5)).map(|_| {
            (
                trigger,
                Duration::from_millis(max_delay_ms).mul_f64(rng.random::<f64>().powi(2)),
            )
        }));
    }
    let draw_fault = |(trigger, delay)| {
        if trigger == Trigger::PayoutPlanned && rng.random() {
            return draw_hold_stall(rng);
        }
        let action = choose_item(rng, &actions);
        let target = draw_target(rng, action, includes_workers);
        Fault {
            trigger,
            delay,
            duration: draw_duration(rng, duration_ms.clone()),
            action,
            target,
        }
    };
    starts.into_iter().map(draw_fault).collect()
}

/// Draws rounds in which a controller's links to and from the replicas stall at different times
/// while one replica loses data, so that votes arrive late, or from an incarnation that is gone.
fn draw_quorum_races(rng: &mut SimulationRng, period: Duration) -> Vec<Fault> {
    let mut faults = Vec::new();
    let mut round_start = FIRST_FAULT_TIME;
    while round_start < period {
        let mut add_fault = |rng: &mut SimulationRng, delay_ms, duration_ms, action, nodes| {
            let delay = round_start + draw_duration(rng, delay_ms);
            let duration = draw_duration(rng, duration_ms);
            faults.push(Fault {
                trigger: Trigger::Start,
                delay,
                duration,
                action,
                target: Target::Nodes(nodes),
            });
        };
        for controller in (0..ZONE_COUNT).map(NodeKind::Controller) {
            for replica in (0..ZONE_COUNT).map(NodeKind::Log) {
                for (probability, link) in
                    [(0.8, [controller, replica]), (0.3, [replica, controller])]
                {
                    if rng.random_bool(probability) {
                        add_fault(rng, 10..200, 200..1200, Action::BlockLink, link.to_vec());
                    }
                }
            }
            if rng.random_bool(0.2) {
                add_fault(rng, 100..1000, 10..500, Action::Kill, vec![controller]);
            }
        }
        let action = choose_item(rng, &[Action::Kill, Action::WipeDisk, Action::RollbackDisk]);
        let replica = NodeKind::Log(rng.random_range(0..ZONE_COUNT));
        add_fault(rng, 80..300, 5..100, action, vec![replica]);
        round_start += draw_duration(rng, 700..2500);
    }
    faults
}

/// Stalls the caller's audio from about a payout's commit until after its hold would have ended.
fn draw_hold_stall(rng: &mut SimulationRng) -> Fault {
    Fault {
        trigger: Trigger::PayoutPlanned,
        delay: draw_duration(rng, 100..800),
        duration: draw_duration(rng, 2500..6000),
        action: choose_item(rng, &[Action::PartitionOutbound, Action::Pause]),
        target: Target::Nodes(vec![NodeKind::Client]),
    }
}

fn draw_target(rng: &mut SimulationRng, action: Action, includes_workers: bool) -> Target {
    let [zone, other_zone] = [(); 2].map(|()| rng.random_range(0..ZONE_COUNT));
    let select_nodes =
        |predicate: fn(&NodeKind) -> bool| NodeKind::list_all().filter(predicate).collect();
    // The client holds the callers' side of the history, so it never exits.
    let can_target_client =
        !action.ends_process() && !requires_replica(action) && action != Action::Drain;
    Target::Nodes(match (action, rng.random_range(0..20)) {
        (Action::ClaimsBrownout, _) | (Action::Kill | Action::Partition, 0) => {
            vec![NodeKind::Claims]
        }
        (Action::PartitionClaims, _) | (Action::SlowLink, 10..) => {
            Stage::ALL.map(|stage| NodeKind::Worker(stage, zone)).into()
        }
        (Action::BlockLink, choice) => {
            let (controller, replica) = (NodeKind::Controller(zone), NodeKind::Log(other_zone));
            let next_replica =
                NodeKind::Log((other_zone + rng.random_range(1..ZONE_COUNT)) % ZONE_COUNT);
            match choice {
                0..5 => vec![controller, replica],
                5..10 => vec![controller, replica, next_replica],
                10..13 => vec![replica, controller],
                13..16 => vec![replica, next_replica],
                16..18 => vec![controller, NodeKind::Client],
                _ => vec![NodeKind::Client, controller],
            }
        }
        (Action::ArchiveOutage, _) | (_, 1) if !action.damages_disk() => {
            select_nodes(|node| matches!(node, NodeKind::Log(_)))
        }
        (Action::PowerLoss | Action::Delay | Action::PacketLoss, 2..6) => {
            select_nodes(|node| node.zone().is_some())
        }
        (_, 6..10) if can_target_client => vec![NodeKind::Client],
        _ => return draw_zone_target(rng, action, zone, includes_workers),
    })
}

fn draw_zone_target(
    rng: &mut SimulationRng,
    action: Action,
    zone: u32,
    includes_workers: bool,
) -> Target {
    Target::Nodes(
        match rng.random_range(0..if includes_workers { 10 } else { 6 }) {
            _ if requires_replica(action) => vec![NodeKind::Log(zone)],
            0..2 => vec![NodeKind::Log(zone)],
            2..5 => return Target::BusiestController,
            5 => vec![NodeKind::Controller(zone)],
            6..8 => NodeKind::list_all()
                .filter(|node| node.zone() == Some(zone))
                .collect(),
            _ => vec![NodeKind::Worker(choose_item(rng, &Stage::ALL), zone)],
        },
    )
}

fn requires_replica(action: Action) -> bool {
    action.damages_disk() || matches!(action, Action::SlowDisk | Action::FullDisk)
}

fn choose_item<T: Copy>(rng: &mut SimulationRng, items: &[T]) -> T {
    *items.choose(rng).expect("`items` is not empty")
}

/// Draws a duration whose logarithm is uniform in `range_ms`.
fn draw_duration(rng: &mut SimulationRng, range_ms: Range<u32>) -> Duration {
    let logarithm = rng.random_range(f64::from(range_ms.start).ln()..f64::from(range_ms.end).ln());
    Duration::from_micros((logarithm.exp() * 1000.0) as u64)
}
