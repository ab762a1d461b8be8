//! Three controllers' admission against modelled resources, in virtual time.

use kiln_protocol::node::Stage;

use super::*;

const STEP: Duration = Duration::from_millis(50);
const RATED_COUNT: u32 = 1000;

/// A call's demand on the workers starts after its greeting.
struct Fixture {
    controllers: Vec<Admission>,
    now: Timestamp,
    /// The pool, its slots and the slots that one call needs.
    pool: (Stage, f64, f64),
    /// The calls that fill each controller's event loop.
    loop_capacities: [f64; 3],
    worker_loop_capacity: f64,
    worker_baseline_utilization: f64,
    /// The calls that fill the controllers' 32-core machine, and other programs' share of it.
    machine: Option<(f64, f64)>,
    log_limit: u32,
    longest_ring: Duration,
    ring_timeout_count: u32,
}

impl Fixture {
    fn new(rated_call_count: u32) -> Self {
        let settings = AdmissionSettings {
            rated_call_count,
            controller_count: 3,
            ..Default::default()
        };
        let now = Timestamp::from_millis(100_000);
        Self {
            controllers: (0..3)
                .map(|_| Admission::new(settings.clone(), now))
                .collect(),
            now,
            pool: (Stage::Tts, 1e6, 0.16),
            loop_capacities: [1e6; 3],
            worker_loop_capacity: 1e6,
            worker_baseline_utilization: 0.0,
            machine: None,
            log_limit: u32::MAX,
            longest_ring: Duration::ZERO,
            ring_timeout_count: 0,
        }
    }

    fn sum_calls(&self, get_count: impl Fn(&Reservations) -> f64) -> f64 {
        self.controllers
            .iter()
            .map(|admission| get_count(&admission.reservations))
            .sum()
    }

    fn sample_resources(&mut self, index: usize) {
        let (stage, slot_count, slots_per_call) = self.pool;
        let call_count = self.sum_calls(|calls| calls.count.into());
        let active_count = self.sum_calls(|calls| calls.active_count);
        let admission = &mut self.controllers[index];
        let mut samples = PoolSamples::default();
        samples[stage as usize] = PoolSample {
            slot_count,
            utilization: active_count * slots_per_call / slot_count,
            request_count: admission.reservations.active_count * slots_per_call,
            established_request_count: admission.reservations.established_count * slots_per_call,
            loop_utilization: (self.worker_baseline_utilization
                + active_count / self.worker_loop_capacity)
                .min(1.0),
        };
        let utilization =
            (f64::from(admission.reservations.count) / self.loop_capacities[index]).min(1.0);
        let event_loop = LoopSample {
            utilization,
            run_share: utilization,
            ..Default::default()
        };
        let machine = self.machine.map(|(capacity, other_share)| MachineSample {
            core_count: 32.0,
            idle_core_count: 32.0 * (1.0 - other_share - call_count / capacity).max(0.0),
            process_core_count: 32.0 / 9.0 * call_count / capacity,
            node_count: 3,
            quota: None,
        });
        admission.record_cpu_sample(event_loop, machine);
        admission.record_pool_samples(&samples, self.now);
    }

    /// Offers calls without end. Returns the calls in progress and the last reason for a refusal.
    fn offer_calls(&mut self, duration_s: u32) -> (u32, Refusal) {
        let mut last_refusal = Refusal::NotReady;
        for _ in 0..duration_s * 20 {
            self.now += STEP;
            let loads: Vec<Load> = self.controllers.iter().map(Admission::get_load).collect();
            for index in 0..loads.len() {
                if self.controllers[index].is_estimate_due(self.now) {
                    self.sample_resources(index);
                }
                let admission = &mut self.controllers[index];
                let other_loads = loads
                    .iter()
                    .enumerate()
                    .filter(|(other, _)| *other != index);
                admission.update_quota(
                    Some(ClientReport {
                        other_controllers: other_loads.map(|(_, load)| *load).sum::<Load>().into(),
                        controller_count: loads.len() as u32,
                        ..Default::default()
                    }),
                    self.log_limit,
                );
                while admission
                    .count_free_slots()
                    .inspect_err(|refusal| last_refusal = *refusal)
                    .is_ok()
                {
                    admission.ringing_calls.push_back(RingingCall {
                        agent: Default::default(),
                        route: Route {
                            client_index: 0,
                            stream: 0,
                        },
                        open: Default::default(),
                        arrived_at: self.now,
                    });
                }
                while let Some((call, result)) = admission.poll_ringing_call(self.now) {
                    self.longest_ring = self.longest_ring.max(self.now - call.arrived_at);
                    self.ring_timeout_count += u32::from(result.is_err());
                    if result.is_ok() {
                        admission
                            .reservations
                            .reserve_slot(admission.reservations.count as usize, self.now);
                    }
                }
            }
        }
        (
            self.sum_calls(|calls| calls.count.into()) as u32,
            last_refusal,
        )
    }

    #[track_caller]
    fn assert_calls(
        &mut self,
        duration_s: u32,
        expected_counts: std::ops::RangeInclusive<u32>,
        expected_refusal: Refusal,
    ) {
        let (count, refusal) = self.offer_calls(duration_s);
        assert!(
            expected_counts.contains(&count) && refusal == expected_refusal,
            "{count} calls, {refusal:?}"
        );
    }

    fn end_calls_above(&mut self, call_count: usize) {
        for admission in &mut self.controllers {
            (call_count / 3..100_000).for_each(|index| admission.reservations.release_slot(index));
        }
    }
}

#[test]
fn burst_rings_and_fills_the_cluster_at_a_steady_rate() {
    let mut fixture = Fixture::new(RATED_COUNT);
    fixture.assert_calls(10, 1250..=1350, Refusal::Rate);
    fixture.assert_calls(15, 3030..=3032, Refusal::Capacity);
    assert!(fixture.longest_ring > Duration::from_secs(4));
    assert_eq!(fixture.ring_timeout_count, 0);
}

#[test]
fn lost_or_slow_controller_leaves_the_rating_to_the_others() {
    let mut fixture = Fixture::new(RATED_COUNT);
    fixture.controllers.pop();
    fixture.assert_calls(26, 3030..=3032, Refusal::Capacity);

    let mut fixture = Fixture::new(RATED_COUNT);
    fixture.loop_capacities[0] = 700.0;
    fixture.assert_calls(60, 3030..=3032, Refusal::Capacity);
    assert!(fixture.controllers[0].reservations.count < 650);
}

#[test]
fn failover_does_not_push_the_cluster_over_its_rating() {
    let mut fixture = Fixture::new(RATED_COUNT);
    let (count, _) = fixture.offer_calls(30);
    for index in 0..fixture.controllers[2].reservations.count as usize {
        fixture.controllers[2].reservations.release_slot(index);
        fixture.controllers[index % 2]
            .reservations
            .reserve_slot(5000 + index, Timestamp::ZERO);
    }
    assert_eq!(fixture.offer_calls(10).0, count);
}

#[test]
fn pool_limit_starts_from_the_plan_and_follows_the_measured_demand() {
    let mut fixture = Fixture::new(RATED_COUNT);
    fixture.pool = (Stage::Tts, 100.0, 0.08);
    fixture.assert_calls(19, 579..=581, Refusal::Utilization);
    fixture.assert_calls(90, 1143..=1159, Refusal::Utilization);
    fixture.pool.2 = 0.32;
    fixture.offer_calls(30);
    fixture.end_calls_above(200);
    fixture.offer_calls(60);
    fixture.end_calls_above(200);
    fixture.assert_calls(60, 283..=348, Refusal::Utilization);
}

#[test]
fn pool_that_loses_slots_has_the_capacity_of_the_earlier_need() {
    for (slot_count, expected_capacities) in [(120.0, Some(245..=255)), (330.0, None)] {
        let mut fixture = Fixture::new(RATED_COUNT);
        fixture.pool.1 = 600.0;
        fixture.assert_calls(60, 3030..=3032, Refusal::Capacity);
        fixture.pool.1 = slot_count;
        fixture.offer_calls(1);
        assert_eq!(fixture.controllers[0].find_shortage(), None);
        fixture.offer_calls(20);
        let capacity = (fixture.controllers[0].find_shortage()).map(|budget| budget.capacity);
        match expected_capacities {
            Some(range) => assert!(range.contains(&capacity.unwrap()), "{capacity:?}"),
            None => assert_eq!(capacity, None),
        }
    }
}

#[test]
fn slow_claims_system_refuses_no_call() {
    let mut fixture = Fixture::new(RATED_COUNT);
    fixture.pool = (Stage::Tool, 300.0, 0.2);
    fixture.assert_calls(60, 3030..=3032, Refusal::Capacity);
}

#[test]
fn starved_workers_or_a_starved_log_stop_admission() {
    for refusal in [Refusal::Utilization, Refusal::Log] {
        let mut fixture = Fixture::new(RATED_COUNT);
        fixture.offer_calls(40);
        match refusal {
            Refusal::Log => fixture.log_limit = 2100,
            _ => fixture.worker_loop_capacity = 7500.0,
        }
        fixture.offer_calls(3);
        fixture.end_calls_above(1800);
        fixture.assert_calls(30, 2090..=2130, refusal);
    }
}

#[test]
fn ringing_calls_are_refused_in_time_if_the_limit_falls() {
    let mut fixture = Fixture::new(RATED_COUNT);
    let (count, _) = fixture.offer_calls(5);
    fixture.log_limit = 0;
    fixture.assert_calls(6, count..=count + 30, Refusal::Log);
    assert!(fixture.ring_timeout_count > 400 && fixture.longest_ring == RING_TIMEOUT);
}

#[test]
fn machine_that_is_rated_too_high_is_not_filled() {
    let mut fixture = Fixture::new(33_334);
    fixture.machine = Some((62_000.0, 0.0));
    fixture.assert_calls(90, 50_000..=53_000, Refusal::Cpu);
}

#[test]
fn other_programs_on_the_machine_refuse_no_call_that_fits() {
    for other_share in [0.6, 1.0] {
        let mut fixture = Fixture::new(RATED_COUNT);
        fixture.machine = Some((62_000.0, other_share));
        fixture.assert_calls(26, 3030..=3032, Refusal::Capacity);
    }
}

#[test]
fn load_of_idle_workers_lowers_neither_the_limit_nor_the_answer_rate() {
    for (idle_utilization, later_utilization) in [(0.2, 0.0), (1.0, 0.0), (0.2, 0.2)] {
        let mut fixture = Fixture::new(RATED_COUNT);
        fixture.worker_baseline_utilization = idle_utilization;
        for _ in 0..60 {
            fixture.now += ESTIMATE_INTERVAL;
            (0..3).for_each(|index| fixture.sample_resources(index));
        }
        fixture.worker_baseline_utilization = later_utilization;
        fixture.assert_calls(10, 1250..=1350, Refusal::Rate);
        fixture.assert_calls(15, 3030..=3032, Refusal::Capacity);
    }
}
