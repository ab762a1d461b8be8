use std::time::Duration;

use kiln_liveness::LinkState::{self, Down, Healthy, Slow, Suspect};
use kiln_liveness::{AvoidanceReason, Heartbeat, LinkMonitor};
use kiln_protocol::Timestamp;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::Behaviour::*;

#[derive(Clone, Copy, PartialEq)]
enum Behaviour {
    Working,
    Silent,
    Late,
    Failing,
}

struct Harness {
    monitor: LinkMonitor,
    now: Timestamp,
}

impl Harness {
    fn new() -> Self {
        let mut harness = Self {
            monitor: LinkMonitor::new(Duration::from_millis(160)),
            now: Timestamp::from_millis(10_000),
        };
        (0..3).for_each(|index| harness.monitor.add_peer(index));
        assert_eq!(harness.run_peers(3000, [Working; 3]), [Healthy; 3]);
        harness
    }

    fn run_peers(&mut self, duration_ms: u64, behaviours: [Behaviour; 3]) -> [LinkState; 3] {
        for _ in 0..duration_ms / 20 {
            self.now += Duration::from_millis(20);
            for (index, behaviour) in behaviours.into_iter().enumerate() {
                let heartbeat = Heartbeat {
                    is_late: behaviour == Late,
                    ..Heartbeat::default()
                };
                if behaviour != Silent {
                    self.monitor.record_heartbeat(self.now, index, heartbeat);
                }
                if self.monitor.get_state(index) == Healthy {
                    self.monitor.record_result(index, behaviour == Failing);
                }
            }
            self.monitor.update_links(self.now);
        }
        [0, 1, 2].map(|index| self.monitor.get_state(index))
    }

    fn check_steps(steps: &[(u64, [Behaviour; 3], [LinkState; 3])]) {
        let mut harness = Self::new();
        for (index, (duration_ms, behaviours, expected)) in steps.iter().enumerate() {
            assert_eq!(
                harness.run_peers(*duration_ms, *behaviours),
                *expected,
                "step {index}"
            );
        }
    }
}

#[test]
fn successive_failures_are_each_detected_at_the_timeout() {
    Harness::check_steps(&[
        (140, [Silent, Working, Working], [Suspect, Healthy, Healthy]),
        (20, [Silent, Working, Working], [Down, Healthy, Healthy]),
        (160, [Silent, Silent, Working], [Down, Down, Healthy]),
    ]);
}

#[test]
fn silence_of_most_peers_lengthens_the_timeout() {
    Harness::check_steps(&[
        (2980, [Silent, Silent, Working], [Suspect, Suspect, Healthy]),
        (20, [Silent, Silent, Working], [Down, Down, Healthy]),
    ]);
}

#[test]
fn returning_peer_restarts_the_grace_period() {
    for (outage_ms, expected) in [(700, Suspect), (5000, Down)] {
        Harness::check_steps(&[
            (outage_ms, [Silent; 3], [expected; 3]),
            (400, [Silent, Silent, Working], [Suspect, Suspect, Healthy]),
            (480, [Silent, Working, Working], [Suspect, Healthy, Healthy]),
            (60, [Silent, Working, Working], [Down, Healthy, Healthy]),
        ]);
    }
}

#[test]
fn peers_that_are_silent_in_turn_are_kept_only_while_all_are() {
    Harness::check_steps(&[
        (120, [Silent, Working, Working], [Suspect, Healthy, Healthy]),
        (120, [Working, Silent, Working], [Healthy, Suspect, Healthy]),
        (800, [Working, Working, Silent], [Healthy, Healthy, Suspect]),
        (800, [Silent, Working, Working], [Suspect, Healthy, Healthy]),
        (500, [Silent, Working, Working], [Down, Healthy, Healthy]),
    ]);
}

#[test]
fn own_pause_counts_in_no_timeout() {
    let mut harness = Harness::new();
    harness.run_peers(20, [Working, Late, Working]);
    harness.now += Duration::from_secs(60);
    let behaviours = [Silent, Late, Working];
    assert_eq!(
        harness.run_peers(480, behaviours),
        [Suspect, Healthy, Healthy]
    );
    assert!(!harness.monitor.is_stable(2));
    assert_eq!(harness.run_peers(60, behaviours), [Down, Healthy, Healthy]);
    assert!(harness.monitor.is_stable(2) && !harness.monitor.is_stable(1));
}

#[test]
fn link_is_slow_only_if_it_is_late_throughout_a_second() {
    Harness::check_steps(&[
        (900, [Late, Working, Working], [Healthy; 3]),
        (20, [Working; 3], [Healthy; 3]),
        (900, [Late, Working, Working], [Healthy; 3]),
        (200, [Late, Working, Working], [Slow, Healthy, Healthy]),
    ]);
}

#[test]
fn only_a_link_that_recovers_on_losing_its_load_stays_avoided() {
    for (late_duration_ms, expected) in [(1500, Slow), (6000, Healthy)] {
        Harness::check_steps(&[
            (
                late_duration_ms,
                [Late, Working, Working],
                [Slow, Healthy, Healthy],
            ),
            (1000, [Working; 3], [expected, Healthy, Healthy]),
        ]);
    }
}

#[test]
fn failing_peer_is_avoided_and_probed_until_it_recovers() {
    let mut harness = Harness::new();
    harness.run_peers(60, [Failing, Working, Working]);
    assert_eq!(
        harness.monitor.get_avoidance_reason(0),
        Some(AvoidanceReason::Failing)
    );
    assert_eq!(
        harness.run_peers(60_000, [Failing, Working, Working]),
        [Slow, Healthy, Healthy]
    );
    assert_eq!(harness.run_peers(32_000, [Working; 3]), [Healthy; 3]);
}

#[test]
fn peers_that_fail_alike_are_kept() {
    let mut harness = Harness::new();
    for _ in 0..500 {
        assert_eq!(harness.run_peers(20, [Failing; 3]), [Healthy; 3]);
    }
}

#[test]
fn occasional_failures_avoid_no_peer() {
    let (mut harness, mut rng) = (Harness::new(), SmallRng::seed_from_u64(1));
    for _ in 0..1000 {
        let behaviours = [(); 3].map(|_| {
            if rng.random_bool(0.02) {
                Failing
            } else {
                Working
            }
        });
        assert_eq!(harness.run_peers(20, behaviours), [Healthy; 3]);
    }
}

#[test]
fn timeout_is_doubled_while_several_peers_have_recently_stalled() {
    let mut harness = Harness::new();
    harness.monitor = harness.monitor.with_stall_tolerance();
    for (index, silence_ms, expected, recovery_ms) in [
        (0, 200, Down, 3000),
        (0, 200, Down, 3000),
        (1, 200, Down, 3000),
        (2, 200, Suspect, 3000),
        (0, 320, Down, 30_000),
        (2, 200, Down, 0),
    ] {
        let mut behaviours = [Working; 3];
        behaviours[index] = Silent;
        assert_eq!(harness.run_peers(silence_ms, behaviours)[index], expected);
        harness.run_peers(recovery_ms, [Working; 3]);
    }
}

/// Runs peers in `zones` for 1 s, and then for `duration_ms` without the first `silent_count`.
/// This process pauses for `pause_ms` in between. Returns the state of the first peer.
fn run_zones(zones: &[u32], silent_count: usize, pause_ms: u64, duration_ms: u64) -> LinkState {
    let mut monitor = LinkMonitor::new(Duration::from_millis(500));
    for (index, zone) in zones.iter().enumerate() {
        monitor.add_peer_in_zone(index, *zone);
    }
    for time_ms in (20..=1000 + duration_ms).step_by(20) {
        let has_fault = time_ms > 1000;
        let now = Timestamp::from_millis(time_ms + pause_ms * u64::from(has_fault));
        for index in silent_count * usize::from(has_fault)..zones.len() {
            monitor.record_heartbeat(now, index, Heartbeat::default());
        }
        monitor.update_links(now);
    }
    monitor.get_state(0)
}

#[test]
fn zone_with_most_of_the_peers_is_down_at_the_timeout_unless_another_zone_is_silent_too() {
    let zones = [0, 0, 0, 0, 1, 2];
    assert_eq!(run_zones(&zones, 4, 0, 500), Down);
    assert_eq!(run_zones(&zones, 5, 0, 500), Suspect);
}

#[test]
fn only_an_own_pause_of_half_the_timeout_lengthens_it() {
    assert_eq!(run_zones(&[0, 1, 2], 1, 200, 500), Down);
    assert_eq!(run_zones(&[0, 1, 2], 1, 300, 500), Suspect);
}

#[test]
fn interval_of_an_idle_link_is_not_silence_in_either_direction() {
    let mut monitor = LinkMonitor::new(Duration::from_millis(500));
    monitor.add_peer(0);
    let heartbeat = Heartbeat {
        outbound_silence: Duration::from_millis(150),
        idle_interval: Duration::from_millis(150),
        is_late: false,
    };
    monitor.record_heartbeat(Timestamp::from_millis(1000), 0, heartbeat);
    for silence_ms in (20..=400).step_by(20) {
        monitor.update_links(Timestamp::from_millis(1000 + silence_ms));
        let expected = if silence_ms < 400 { Healthy } else { Suspect };
        assert_eq!(monitor.get_state(0), expected, "silence_ms {silence_ms}");
    }
}
