//! Scripted endpoints, in virtual time.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use kiln_endpoint::{BoxError, Client, Endpoint, Endpoints, Failure, NoCapacity, Share, Slot};
use parking_lot::Mutex;

#[derive(Default)]
struct ServerState {
    /// The HTTP status and `Retry-After` of every response, unless it succeeds.
    error: Mutex<Option<(u16, Option<&'static str>)>>,
    request_count: AtomicU32,
}

#[derive(Clone, Default)]
struct Server(Arc<ServerState>);

impl Client for Server {
    async fn send_probe(&self) -> Result<(), Failure> {
        tokio::time::sleep(Duration::from_millis(1)).await;
        self.0.request_count.fetch_add(1, Relaxed);
        (*self.0.error.lock()).map_or(Ok(()), |(status, retry_after)| {
            Err(Failure::from_http_status(
                status,
                retry_after,
                status.to_string().into(),
            ))
        })
    }
}

impl Server {
    fn set_error(&self, error: Option<(u16, Option<&'static str>)>) {
        *self.0.error.lock() = error;
    }

    fn take_request_count(&self) -> u32 {
        self.0.request_count.swap(0, Relaxed)
    }
}

/// A limit of 0 is none.
fn build_endpoints<const N: usize>(limits: [u32; N]) -> (Endpoints<Server>, [Server; N]) {
    let servers = limits.map(|_| Server::default());
    let endpoints = servers.iter().zip(limits).map(|(server, limit)| Endpoint {
        name: String::new(),
        max_concurrency: NonZeroU32::new(limit),
        client: server.clone(),
    });
    (Endpoints::new(endpoints.collect()), servers)
}

async fn open_slot(endpoints: &Endpoints<Server>) -> Result<Slot<'_, Server>, BoxError> {
    Ok(endpoints.open_request(Server::send_probe).await?.1)
}

async fn fill_slots(endpoints: &Endpoints<Server>, count: u32) -> Vec<Slot<'_, Server>> {
    let mut slots = Vec::new();
    for _ in 0..count {
        slots.push(open_slot(endpoints).await.unwrap());
    }
    slots
}

async fn lacks_capacity(endpoints: &Endpoints<Server>) -> bool {
    open_slot(endpoints)
        .await
        .is_err_and(|error| error.is::<NoCapacity>())
}

async fn advance_time(duration_ms: u64) {
    tokio::time::sleep(Duration::from_millis(duration_ms)).await;
}

#[tokio::test(start_paused = true)]
async fn shares_add_up_to_the_limit_and_grow_only_after_a_delay() {
    for limit in [1, 2, 7, 24, 100, 700] {
        for worker_count in [3, 4, 30, 930] {
            let slot_counts = (0..worker_count).map(|index| {
                let capacity = build_endpoints([limit]).0.get_capacity();
                capacity.set_share(Share {
                    index,
                    worker_count,
                });
                capacity.count_slots()
            });
            assert_eq!(slot_counts.sum::<u32>(), limit, "{worker_count} workers");
        }
    }
    let capacity = build_endpoints([60]).0.get_capacity();
    for (worker_count, expected_counts) in [(6, [10, 10]), (3, [10, 20])] {
        capacity.set_share(Share {
            index: 0,
            worker_count,
        });
        let first_count = capacity.count_slots();
        advance_time(10_000).await;
        assert_eq!([first_count, capacity.count_slots()], expected_counts);
    }
}

#[tokio::test(start_paused = true)]
async fn fallback_gets_only_the_requests_that_do_not_fit() {
    let (endpoints, servers) = build_endpoints([2, 1]);
    let mut slots = fill_slots(&endpoints, 3).await;
    assert!(lacks_capacity(&endpoints).await);
    assert_eq!(servers.each_ref().map(Server::take_request_count), [2, 1]);
    slots.clear();
    fill_slots(&endpoints, 2).await;
    assert_eq!(servers.each_ref().map(Server::take_request_count), [2, 0]);
}

#[tokio::test(start_paused = true)]
async fn failing_endpoint_gets_only_probes_until_it_recovers() {
    let (endpoints, [first, second]) = build_endpoints([4, 8]);
    first.set_error(Some((500, None)));
    fill_slots(&endpoints, 8).await;
    assert_eq!(first.take_request_count(), 3);
    advance_time(20_000).await;
    assert_eq!(first.take_request_count(), 8);
    assert_eq!(endpoints.get_capacity().count_slots(), 8);

    second.set_error(Some((401, None)));
    for _ in 0..3 {
        assert_eq!(
            open_slot(&endpoints).await.err().unwrap().to_string(),
            "401"
        );
    }
    assert_eq!(endpoints.get_capacity().count_slots(), 0);
    first.set_error(None);
    advance_time(4_100).await;
    assert_eq!(endpoints.get_capacity().count_slots(), 4);
}

#[tokio::test(start_paused = true)]
async fn invalid_request_does_not_count_against_the_endpoint() {
    let (endpoints, [server]) = build_endpoints([4]);
    server.set_error(Some((400, None)));
    for _ in 0..10 {
        assert_eq!(
            open_slot(&endpoints).await.err().unwrap().to_string(),
            "400"
        );
    }
    assert_eq!(endpoints.get_capacity().count_slots(), 4);
}

#[tokio::test(start_paused = true)]
async fn retry_after_is_waited_out_and_leaves_a_lower_window() {
    let (endpoints, [server]) = build_endpoints([0]);
    let (capacity, change_count) = (endpoints.get_capacity(), Arc::new(AtomicU32::new(0)));
    let listener_count = change_count.clone();
    capacity.set_listener(move || _ = listener_count.fetch_add(1, Relaxed));
    fill_slots(&endpoints, 20).await;
    server.set_error(Some((429, Some("5"))));
    assert!(lacks_capacity(&endpoints).await);
    server.take_request_count();
    server.set_error(None);
    advance_time(4_900).await;
    assert!(lacks_capacity(&endpoints).await);
    assert_eq!(
        (server.take_request_count(), capacity.count_slots()),
        (0, 0)
    );
    advance_time(200).await;
    assert_eq!(
        (capacity.count_slots(), change_count.load(Relaxed)),
        (15, 2)
    );
}

#[tokio::test(start_paused = true)]
async fn window_falls_without_a_pause_and_grows_only_while_it_is_full() {
    let (endpoints, [server]) = build_endpoints([0]);
    let capacity = endpoints.get_capacity();
    let slots = fill_slots(&endpoints, 19).await;
    server.set_error(Some((429, None)));
    assert!(lacks_capacity(&endpoints).await);
    server.set_error(None);
    drop(slots);
    for (request_count, expected_count) in [(15, 15), (14, 15), (15, 17), (17, 19)] {
        let slots = fill_slots(&endpoints, request_count).await;
        slots.into_iter().for_each(Slot::record_success);
        assert_eq!(capacity.count_slots(), expected_count);
        advance_time(10_000).await;
    }
    advance_time(80_000).await;
    assert_eq!(capacity.count_slots(), 256);
}
