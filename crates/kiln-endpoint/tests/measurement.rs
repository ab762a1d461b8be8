//! Workers that measure a server's concurrency limit, in virtual time.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use kiln_endpoint::{Capacity, Client, Endpoint, Endpoints, Failure};
use tokio::time::{Instant, sleep};

#[derive(Default)]
struct ServerState {
    limit: AtomicU32,
    open_count: AtomicU32,
    request_count: AtomicU32,
}

#[derive(Clone)]
struct Server(Arc<ServerState>);

impl Client for Server {
    async fn send_probe(&self) -> Result<(), Failure> {
        self.0.request_count.fetch_add(1, Relaxed);
        if self.0.open_count.load(Relaxed) >= self.0.limit.load(Relaxed) {
            // The refusal arrives after the next probe has left.
            sleep(Duration::from_millis(30)).await;
            return Err(Failure::RateLimited { retry_after: None });
        }
        self.0.open_count.fetch_add(1, Relaxed);
        sleep(Duration::from_millis(400)).await;
        self.0.open_count.fetch_sub(1, Relaxed);
        Ok(())
    }
}

/// Starts `worker_count` workers within 3 s, and returns once their first rounds have ended.
async fn start_workers(
    limit: u32,
    worker_count: u32,
    max_concurrency: u32,
) -> (Server, Vec<Capacity>) {
    let server = Server(Arc::default());
    server.0.limit.store(limit, Relaxed);
    let (origin, mut capacities) = (Instant::now(), Vec::new());
    for _ in 0..worker_count {
        let endpoints = Endpoints::new(vec![Endpoint {
            name: String::new(),
            max_concurrency: NonZeroU32::new(max_concurrency),
            client: server.clone(),
        }]);
        capacities.push(endpoints.get_capacity());
        tokio::spawn(endpoints.get_capacity().measure_limit(origin.elapsed()));
        sleep(Duration::from_secs(3) / worker_count).await;
    }
    sleep(Duration::from_secs(8)).await;
    (server, capacities)
}

fn sum_slots(capacities: &[Capacity]) -> u32 {
    capacities.iter().map(Capacity::count_slots).sum()
}

#[tokio::test(start_paused = true)]
async fn slots_of_all_workers_add_up_to_the_limit() {
    for (limit, worker_count) in [(12, 3), (13, 3), (40, 3), (24, 12), (200, 30)] {
        let (_, capacities) = start_workers(limit, worker_count, 0).await;
        let slot_count = sum_slots(&capacities);
        assert!(
            (limit * 3 / 4..=limit).contains(&slot_count),
            "{slot_count} slots for a limit of {limit}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn limit_follows_the_server_up_and_then_ends_with_its_probes() {
    let (server, capacities) = start_workers(0, 3, 0).await;
    assert_eq!(sum_slots(&capacities), 3);
    server.0.limit.store(12, Relaxed);
    sleep(Duration::from_secs(300)).await;
    assert_eq!(sum_slots(&capacities), 12);
    server.0.limit.store(1000, Relaxed);
    sleep(Duration::from_secs(120)).await;
    assert_eq!(sum_slots(&capacities), 3 * 256);
    server.0.request_count.store(0, Relaxed);
    sleep(Duration::from_secs(300)).await;
    assert_eq!(server.0.request_count.load(Relaxed), 0);
}

#[tokio::test(start_paused = true)]
async fn only_an_unknown_limit_is_probed() {
    for (max_concurrency, expected_count) in [(0, 3 * 48), (100, 0)] {
        let (server, _) = start_workers(1000, 3, max_concurrency).await;
        assert_eq!(server.0.request_count.load(Relaxed), expected_count);
    }
}
