use kiln_liveness::{CoreLimit, MachineSample};

const OFFERED_CALL_COUNT: usize = 600;
const FIXED_CORE_COUNT: f64 = 0.02;
const CORES_PER_CALL: f64 = 0.0005;

/// Returns the calls of one of six nodes, of which `sharing_count` share `core_count` cores with other programs.
fn offer_calls(core_count: u32, other_core_count: f64, sharing_count: f64) -> usize {
    let (mut limit, mut call_count) = (CoreLimit::default(), 0_usize);
    for _ in 0..400 {
        let process_core_count = FIXED_CORE_COUNT + CORES_PER_CALL * call_count as f64;
        let busy_core_count = other_core_count + sharing_count * process_core_count;
        let sample = MachineSample {
            core_count,
            idle_core_count: (f64::from(core_count) - busy_core_count).max(0.0),
            process_core_count,
            node_count: 6,
        };
        limit.record_sample(call_count, sample);
        call_count = (limit.compute_limit(0.7) as usize)
            .clamp(call_count, call_count + 4)
            .min(OFFERED_CALL_COUNT);
    }
    call_count
}

#[test]
fn nodes_on_a_shared_core_leave_a_quarter_of_their_cpu_time_idle() {
    for available_core_count in [0.4, 0.8, 1.0] {
        let call_count = offer_calls(1, 1.0 - available_core_count, 6.0);
        let utilization =
            6.0 * (FIXED_CORE_COUNT + CORES_PER_CALL * call_count as f64) / available_core_count;
        assert!(
            (0.68..0.77).contains(&utilization),
            "available_core_count {available_core_count}, utilization {utilization}"
        );
    }
}

#[test]
fn other_programs_and_nodes_on_other_cores_refuse_no_call_that_fits() {
    assert_eq!(offer_calls(8, 8.0, 6.0), OFFERED_CALL_COUNT);
    assert_eq!(offer_calls(1, 0.0, 1.0), OFFERED_CALL_COUNT);
}
