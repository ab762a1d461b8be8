//! x
fn main() {
    let a: Vec<String> = std::env::args().collect();
    let seed = a[2].parse().unwrap();
    let mut s = kiln_sim::Scenario::new(seed, std::time::Duration::from_secs(200));
    s.workload = kiln_bench::Workload::get_stock(&a[1]).unwrap(); s.workload.seed = seed; s.workload.phases[1].duration_s = 125.0;
    if std::env::var("MED").is_err() { for t in s.workload.trunks.values_mut() { t.jitter_ms = kiln_models::LogNormal::new(6.5, 28.0).unwrap(); } }
    s.profile = std::sync::Arc::new(kiln_models::Profile::reference()); s.call_count = 1270;
    kiln_sim::run_scenario(&s);
}
