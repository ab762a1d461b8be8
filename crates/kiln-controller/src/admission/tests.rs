//! Admission against scripted load samples, in virtual time.

use kiln_protocol::node::Stage;

use super::*;

const STEP: Duration = Duration::from_millis(100);
const RATED_COUNT: u32 = 2000;
const IDLE_MACHINE: CpuSample = CpuSample {
    core_count: 4,
    idle_core_count: 4.0,
    controller_count: 3,
};

struct Fixture {
    admission: Admission,
    now: Timestamp,
    tts_slot_count: f64,
    tts_slots_per_call: f64,
}

impl Fixture {
    fn new(tts_slot_count: f64) -> Self {
        let settings = AdmissionSettings {
            rated_call_count: RATED_COUNT,
            ..Default::default()
        };
        let now = Timestamp::from_millis(1000);
        let mut fixture = Self {
            admission: Admission::new(settings, now),
            now,
            tts_slot_count,
            tts_slots_per_call: 0.16,
        };
        fixture.advance_time(1);
        fixture
    }

    fn advance_time(&mut self, duration_s: u32) {
        for _ in 0..duration_s * 10 {
            self.now += STEP;
            let established_count = (0..self.admission.get_reserved_count() as usize)
                .filter(|index| self.admission.is_established(*index, self.now))
                .count();
            let mut samples = PoolSamples::default();
            samples[Stage::Tts as usize] = PoolSample {
                slot_count: self.tts_slot_count,
                request_count: established_count as f64 * self.tts_slots_per_call,
            };
            self.admission.update_limits(&samples, STEP, self.now);
        }
    }

    fn record_cpu_samples(&mut self, idle_core_count: f64, sample_count: usize) {
        for _ in 0..sample_count {
            self.admission.record_cpu_sample(CpuSample {
                idle_core_count,
                ..IDLE_MACHINE
            });
        }
    }

    fn record_passes(&mut self, interval_ms: u64, pass_count: usize) {
        for _ in 0..pass_count {
            self.now += Duration::from_millis(interval_ms);
            self.admission.record_pass(self.now, self.now);
        }
    }

    /// Admits calls until one is refused. Returns the reservation count and the reason.
    fn admit_burst(&mut self) -> (u32, Refusal) {
        loop {
            let count = self.admission.get_reserved_count();
            match self.admission.count_free_slots(0.0) {
                Ok(_) => self.admission.reserve_slot(count as usize, self.now),
                Err(refusal) => return (count, refusal),
            }
        }
    }
}

#[test]
fn undersized_pool_limits_a_burst_before_any_request() {
    let (count, refusal) = Fixture::new(100.0).admit_burst();
    assert_eq!((count, refusal), (532, Refusal::Utilization));
    assert_eq!(Fixture::new(480.0).admit_burst(), (2010, Refusal::Capacity));
}

#[test]
fn pool_limit_follows_the_measured_demand() {
    let mut fixture = Fixture::new(100.0);
    fixture.tts_slots_per_call = 0.08;
    fixture.admit_burst();
    fixture.advance_time(15);
    assert_eq!(fixture.admit_burst().0, 532, "new calls are no evidence");
    fixture.advance_time(60);
    assert!((1050..=1063).contains(&fixture.admit_burst().0));

    (200..1063).for_each(|index| fixture.admission.release_slot(index));
    fixture.tts_slots_per_call = 0.32;
    fixture.advance_time(60);
    assert!((266..=270).contains(&fixture.admit_burst().0));
}

#[test]
fn new_calls_reserve_cpu_until_their_load_is_measurable() {
    let mut fixture = Fixture::new(480.0);
    fixture.record_cpu_samples(1.5, 5);
    let (count, refusal) = fixture.admit_burst();
    assert!((300..400).contains(&count) && refusal == Refusal::Cpu);
    fixture.advance_time(5);
    assert_eq!(fixture.admit_burst().0, count);
    fixture.advance_time(15);
    assert_eq!(fixture.admit_burst().0, 2 * count);
    assert!(!fixture.admission.is_starved());

    fixture.record_cpu_samples(0.5, 5);
    fixture.advance_time(20);
    assert_eq!(fixture.admit_burst(), (2 * count, Refusal::Cpu));
    assert!(fixture.admission.is_starved());
}

#[test]
fn half_busy_large_machine_admits_a_burst_of_its_rating() {
    let mut fixture = Fixture::new(480.0);
    let sample = CpuSample {
        core_count: 32,
        idle_core_count: 16.0,
        controller_count: 20,
    };
    (0..5).for_each(|_| fixture.admission.record_cpu_sample(sample));
    assert_eq!(fixture.admit_burst(), (2010, Refusal::Capacity));
}

#[test]
fn short_stall_does_not_lower_the_limit() {
    let mut fixture = Fixture::new(480.0);
    fixture.record_cpu_samples(4.0, 5);
    let expected_limit = fixture.admission.compute_limit();
    assert!(expected_limit.0 > MIN_CPU_LIMIT);
    fixture.record_passes(3000, 1);
    fixture.record_passes(40, 10);
    fixture.record_cpu_samples(0.0, 2);
    assert_eq!(fixture.admit_burst(), expected_limit);
}

#[test]
fn late_event_loop_stops_admission_until_it_recovers() {
    let mut fixture = Fixture::new(480.0);
    fixture.record_passes(40, 40);
    assert_eq!(fixture.admit_burst(), (MIN_CPU_LIMIT, Refusal::Cpu));
    fixture.record_passes(3, 300);
    assert_eq!(fixture.admit_burst(), (2010, Refusal::Capacity));
}
