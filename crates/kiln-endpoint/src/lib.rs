//! A stage's model servers as one worker uses them: concurrency limits, rate limits and fallback.
//!
//! The worker reports [`Capacity::count_slots`] as its slots. So the controllers' queues, hedges and
//! admission follow the endpoints without knowing them. `docs/models.md` describes the behaviour.
//! An adapter supplies only a [`Client`] for its protocol.

mod failure;
mod measurement;
mod state;

use std::num::NonZeroU32;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

pub use crate::failure::{BoxError, Failure, NoCapacity, parse_retry_after};
use crate::measurement::{MeasurementFactory, prepare_measurement};
use crate::state::EndpointState;
pub use crate::state::Share;

/// A suspended endpoint is probed after the first of these times, which doubles up to the second.
const MIN_PROBE_DELAY: Duration = Duration::from_millis(250);
const MAX_PROBE_DELAY: Duration = Duration::from_secs(4);
/// The longest `Retry-After` that is honoured.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(120);

/// Starts an HTTP client for `url`. It follows no redirect and uses no proxy, so a key goes only there.
pub fn build_http_client(url: &str) -> reqwest::ClientBuilder {
    let builder = reqwest::Client::builder()
        .no_proxy()
        .redirect(reqwest::redirect::Policy::none());
    // Plain HTTP must not require, or spend memory on, the system's root certificates.
    if url.starts_with("http:") {
        builder.tls_certs_only([])
    } else {
        builder
    }
}

/// Speaks one endpoint's protocol.
pub trait Client: Send + Sync + 'static {
    /// Sends the cheapest request which shows that the endpoint serves. It must end within a timeout.
    fn send_probe(&self) -> impl Future<Output = Result<(), Failure>> + Send;
}

/// One model server.
pub struct Endpoint<C> {
    /// Names the endpoint in logs, so it must have no secret.
    pub name: String,
    /// The most requests or streams that all workers together may have open.
    pub max_concurrency: Option<NonZeroU32>,
    /// Its client.
    pub client: C,
}

/// The slots that one worker has at its endpoints. A clone shares them.
#[derive(Clone)]
pub struct Capacity(Arc<SharedCapacity>);

struct SharedCapacity {
    limits: Vec<Option<NonZeroU32>>,
    states: Mutex<Vec<EndpointState>>,
    on_change: OnceLock<Box<dyn Fn() + Send + Sync>>,
    start_measurement: Option<MeasurementFactory>,
}

impl Capacity {
    /// Returns the requests that may be open now.
    pub fn count_slots(&self) -> u32 {
        let (states, now) = (self.0.states.lock(), Instant::now());
        states.iter().map(|state| state.count_slots(now)).sum()
    }

    /// The same for the endpoint at `index`.
    pub fn count_endpoint_slots(&self, index: usize) -> u32 {
        self.0.states.lock()[index].count_slots(Instant::now())
    }

    /// Divides the limits among the workers. Fewer slots apply at once, and more after 10 s.
    pub fn set_share(&self, share: Share) {
        for (state, limit) in self.0.states.lock().iter_mut().zip(&self.0.limits) {
            state.set_share(share.divide_limit(*limit, self.0.limits[0]), Instant::now());
        }
        self.notify_listener();
    }

    /// Gives up the slots at the endpoints with a limit, so that the first share applies only after its delay.
    pub fn release_limited_slots(&self) {
        for (state, limit) in self.0.states.lock().iter_mut().zip(&self.0.limits) {
            if limit.is_some() {
                state.set_share(0, Instant::now());
            }
        }
    }

    /// Finds the first endpoint's limit with probes, unless that is configured. `unix_time` is the
    /// wall clock at the first poll.
    pub async fn measure_limit(self, unix_time: Duration) {
        if let Some(start_measurement) = &self.0.start_measurement {
            start_measurement(self.clone(), unix_time).await;
        }
    }

    /// Sets the function to call when the slots change outside a request. Only the first one counts.
    pub fn set_listener(&self, on_change: impl Fn() + Send + Sync + 'static) {
        _ = self.0.on_change.set(Box::new(on_change));
    }

    fn notify_listener(&self) {
        if let Some(on_change) = self.0.on_change.get() {
            on_change();
        }
    }
}

/// Endpoints in the order of preference.
pub struct Endpoints<C> {
    endpoints: Vec<Arc<Endpoint<C>>>,
    capacity: Capacity,
}

impl<C: Client> Endpoints<C> {
    /// Starts with the whole of each limit, as the only worker.
    pub fn new(endpoints: Vec<Endpoint<C>>) -> Self {
        let limits = Vec::from_iter(endpoints.iter().map(|endpoint| endpoint.max_concurrency));
        let share = Share {
            index: 0,
            worker_count: 1,
        };
        let states =
            (limits.iter()).map(|limit| EndpointState::new(share.divide_limit(*limit, None)));
        let endpoints = Vec::from_iter(endpoints.into_iter().map(Arc::new));
        let start_measurement = endpoints.first().and_then(prepare_measurement);
        Self {
            endpoints,
            capacity: Capacity(Arc::new(SharedCapacity {
                start_measurement,
                states: Mutex::new(states.collect()),
                limits,
                on_change: OnceLock::new(),
            })),
        }
    }

    /// Returns the slots, for the worker.
    pub fn get_capacity(&self) -> Capacity {
        self.capacity.clone()
    }

    /// Runs `open` at each endpoint with a free slot until one accepts, and returns its result and the slot.
    /// `open` should end once the server has accepted the request, before any output is used.
    ///
    /// The error is [`NoCapacity`] if waiting may help, and otherwise that of the last endpoint.
    pub async fn open_request<'a, T, F>(
        &'a self,
        open: impl Fn(&'a C) -> F,
    ) -> Result<(T, Slot<'a, C>), BoxError>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        let (mut last_error, mut is_any_busy) = (None, false);
        for index in 0..self.endpoints.len() {
            let started_at = Instant::now();
            if !self.update_state(index, |state| state.acquire_slot(started_at)) {
                is_any_busy |= self.update_state(index, |state| state.count_slots(started_at) > 0);
                continue;
            }
            let slot = Slot {
                endpoints: self,
                index,
            };
            match open(slot.get_client()).await {
                Ok(response) => return Ok((response, slot)),
                Err(Failure::RateLimited { retry_after }) => {
                    is_any_busy = true;
                    let is_window_useless = self.update_state(index, |state| {
                        state.record_rate_limit(started_at, Instant::now())
                    });
                    if is_window_useless || retry_after.is_some() {
                        self.suspend_endpoint(index, retry_after, &"it limits the rate");
                    }
                }
                Err(Failure::Unavailable(error)) => {
                    slot.record_failure(&error);
                    last_error = Some(error);
                }
                Err(Failure::Rejected(error)) => last_error = Some(error),
            }
        }
        Err((last_error.filter(|_| !is_any_busy)).unwrap_or_else(|| NoCapacity.into()))
    }

    fn update_state<T>(&self, index: usize, update: impl FnOnce(&mut EndpointState) -> T) -> T {
        update(&mut self.capacity.0.states.lock()[index])
    }

    /// Sends the endpoint nothing for `retry_after`, and then only probes until one succeeds.
    fn suspend_endpoint(
        &self,
        index: usize,
        mut retry_after: Option<Duration>,
        cause: &dyn std::fmt::Display,
    ) {
        if self.update_state(index, |state| {
            std::mem::replace(&mut state.is_suspended, true)
        }) {
            return;
        }
        let (endpoint, capacity) = (self.endpoints[index].clone(), self.capacity.clone());
        tracing::warn!(endpoint = endpoint.name, %cause, ?retry_after, "model endpoint suspended");
        capacity.notify_listener();
        tokio::spawn(async move {
            let mut delay = MIN_PROBE_DELAY;
            loop {
                let wait =
                    retry_after.map_or(delay, |time| time.clamp(MIN_PROBE_DELAY, MAX_RETRY_AFTER));
                tokio::time::sleep(wait).await;
                retry_after = match endpoint.client.send_probe().await {
                    Ok(()) | Err(Failure::Rejected(_)) => break,
                    Err(Failure::RateLimited { retry_after }) => retry_after,
                    Err(Failure::Unavailable(_)) => None,
                };
                delay = (delay * 2).min(MAX_PROBE_DELAY);
            }
            tracing::info!(endpoint = endpoint.name, "model endpoint resumed");
            capacity.0.states.lock()[index].resume();
            capacity.notify_listener();
        });
    }
}

/// One open request or stream. Dropping it frees the slot, and says nothing about the endpoint.
pub struct Slot<'a, C: Client> {
    endpoints: &'a Endpoints<C>,
    index: usize,
}

impl<'a, C: Client> Slot<'a, C> {
    /// Returns the client of the endpoint that accepted the request.
    pub fn get_client(&self) -> &'a C {
        &self.endpoints.endpoints[self.index].client
    }

    /// Ends a request whose response was complete.
    pub fn record_success(self) {
        (self.endpoints).update_state(self.index, |state| state.record_success(Instant::now()));
    }

    /// Ends a request that the endpoint failed with `cause`.
    pub fn record_failure(self, cause: &dyn std::fmt::Display) {
        if (self.endpoints).update_state(self.index, EndpointState::record_failure) {
            self.endpoints.suspend_endpoint(self.index, None, cause);
        }
    }
}

impl<C: Client> Drop for Slot<'_, C> {
    fn drop(&mut self) {
        (self.endpoints).update_state(self.index, |state| state.in_flight_count -= 1);
    }
}
