//! Cuts a model pool to a share of what its calls need.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result};
use kiln_cluster::{Cluster, ClusterConfig, NodeSpec};

use super::apply::sleep_until;

/// Returns the file from which the simulated worker `name` reads a limit on its slots.
pub(super) fn get_slot_limit_path(config: &ClusterConfig, name: &str) -> PathBuf {
    config.get_data_path(&format!("run/{name}.slot-limit"))
}

/// Measures the busy slots of `workers` until `end`. Returns `share` of them, and one worker's slots.
pub(super) fn measure_slots(
    cluster: &Cluster,
    workers: &[NodeSpec],
    share: f64,
    end: Instant,
) -> Result<(u32, u32)> {
    let fetch_totals = || -> Result<_> {
        let status = cluster.fetch_status()?;
        let loads = workers
            .iter()
            .filter_map(|node| status.workers.get(&node.name));
        let slot_count = loads.clone().map(|load| load.slot_count).max();
        let busy_us: u64 = loads.map(|load| load.total_busy_us).sum();
        Ok((
            Instant::now(),
            busy_us,
            slot_count.context("no target reports its slots")?,
        ))
    };
    let (start, first_busy_us, _) = fetch_totals()?;
    sleep_until(end);
    let (end, busy_us, worker_slot_count) = fetch_totals()?;
    let busy_count =
        busy_us.saturating_sub(first_busy_us) as f64 / (end - start).as_micros() as f64;
    Ok(((share * busy_count).round() as u32, worker_slot_count))
}

/// Divides `slot_count` evenly among `workers` while `wait_for_end` runs.
pub(super) fn limit_slots(
    config: &ClusterConfig,
    workers: &[NodeSpec],
    slot_count: u32,
    wait_for_end: impl FnOnce(),
) -> Result<()> {
    let paths = Vec::from_iter(
        workers
            .iter()
            .map(|node| get_slot_limit_path(config, &node.name)),
    );
    let worker_count = workers.len() as u32;
    for (path, index) in paths.iter().zip(0..) {
        let limit = slot_count / worker_count + u32::from(index < slot_count % worker_count);
        std::fs::write(path, limit.to_string())?;
    }
    wait_for_end();
    Ok(paths.iter().try_for_each(std::fs::remove_file)?)
}
