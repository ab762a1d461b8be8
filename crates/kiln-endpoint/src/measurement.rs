//! Finds the concurrency limit of a first endpoint that has none configured, before calls depend on it.
//!
//! All workers send probes at the same times of the wall clock, and each stops at its first refusal.
//! The probes that the endpoint accepts then add up to its limit, without a message between the workers.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::state::EndpointState;
use crate::{Capacity, Client, Endpoint, Failure};

/// A worker's share of the rated calls needs fewer slots than this.
const MAX_PROBE_COUNT: u32 = 16;
/// Workers that start up to 4 s apart share one of these rounds.
const FIRST_ROUND_COUNT: usize = 3;
const FIRST_ROUND_INTERVAL: Duration = Duration::from_secs(2);
/// The interval of the rounds that look for a higher limit.
const LATER_ROUND_INTERVAL: Duration = Duration::from_secs(60);
/// The workers' probes alternate if their clocks differ by less than this.
const PROBE_INTERVAL: Duration = Duration::from_millis(20);
/// A server that queues requests is not kept busy for longer.
const PROBE_TIMEOUT: Duration = Duration::from_millis(1500);

/// Takes the slots to limit, and the wall clock.
pub(crate) type MeasurementFactory =
    Box<dyn Fn(Capacity, Duration) -> Pin<Box<dyn Future<Output = ()> + Send>> + Send + Sync>;

/// Returns `None` if `endpoint` has a configured limit.
pub(crate) fn prepare_measurement<C: Client>(
    endpoint: &Arc<Endpoint<C>>,
) -> Option<MeasurementFactory> {
    let endpoint = endpoint
        .max_concurrency
        .is_none()
        .then(|| endpoint.clone())?;
    Some(Box::new(move |capacity, unix_time| {
        let measurement = Measurement {
            endpoint: endpoint.clone(),
            capacity,
            started_at: Instant::now(),
            unix_time,
        };
        Box::pin(measurement.run())
    }))
}

struct Measurement<C> {
    endpoint: Arc<Endpoint<C>>,
    capacity: Capacity,
    started_at: Instant,
    /// The wall clock at `started_at`.
    unix_time: Duration,
}

impl<C: Client> Measurement<C> {
    /// Ends once the endpoint accepts [`MAX_PROBE_COUNT`] requests from this worker.
    async fn run(self) {
        let mut slot_count = MAX_PROBE_COUNT;
        for _ in 0..FIRST_ROUND_COUNT {
            self.wait_for_round(FIRST_ROUND_INTERVAL).await;
            slot_count = self.run_round(slot_count).await;
        }
        while slot_count < MAX_PROBE_COUNT {
            self.wait_for_round(LATER_ROUND_INTERVAL).await;
            slot_count = self.run_round((2 * slot_count).min(MAX_PROBE_COUNT)).await;
        }
    }

    async fn wait_for_round(&self, interval: Duration) {
        let elapsed_us =
            (self.unix_time + self.started_at.elapsed()).as_micros() % interval.as_micros();
        sleep(interval - Duration::from_micros(elapsed_us as u64)).await;
    }

    fn update_state<T>(&self, update: impl FnOnce(&mut EndpointState) -> T) -> T {
        update(&mut self.capacity.0.states.lock()[0])
    }

    /// Adds probes to the open requests until there are `max_count`. Returns how many were open at
    /// the first refusal, or `max_count` without one.
    async fn count_accepted_requests(&self, max_count: u32) -> u32 {
        let mut probes = JoinSet::new();
        let (mut open_count, mut refused_count) = (0, 0);
        // Counts a probe's result. Calls' requests wait for its slot instead of being refused.
        let finish_probe = |result| {
            self.update_state(|state| state.in_flight_count -= 1);
            u32::from(matches!(result, Ok(Ok(Err(Failure::RateLimited { .. })))))
        };
        for _ in self.update_state(|state| state.in_flight_count)..max_count {
            let endpoint = self.endpoint.clone();
            probes.spawn(async move { timeout(PROBE_TIMEOUT, endpoint.client.send_probe()).await });
            self.update_state(|state| state.in_flight_count += 1);
            sleep(PROBE_INTERVAL).await;
            while let Some(result) = probes.try_join_next() {
                refused_count += finish_probe(result);
            }
            open_count = self.update_state(|state| state.in_flight_count);
            if refused_count > 0 {
                break;
            }
        }
        let mut late_refused_count = 0;
        while let Some(result) = probes.join_next().await {
            late_refused_count += finish_probe(result);
        }
        match refused_count + late_refused_count {
            0 => max_count,
            _ => open_count - late_refused_count,
        }
    }

    /// Measures and applies this worker's slots, up to `max_count`.
    async fn run_round(&self, max_count: u32) -> u32 {
        let accepted_count = self.count_accepted_requests(max_count).await;
        // An endpoint that refuses everything is suspended by its requests.
        let slot_count = accepted_count.clamp(1, max_count);
        let limit = (slot_count < MAX_PROBE_COUNT).then_some(slot_count);
        let earlier_limit =
            self.update_state(|state| std::mem::replace(&mut state.measured_limit, limit));
        if limit != earlier_limit {
            tracing::info!(
                endpoint = self.endpoint.name,
                ?limit,
                "measured this worker's slots at a model endpoint"
            );
            self.capacity.notify_listener();
        }
        slot_count
    }
}
