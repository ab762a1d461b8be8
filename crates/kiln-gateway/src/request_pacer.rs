//! Paces a gateway's requests to a carrier that limits them (`journal/carrier-limits.md`).
//!
//! Nothing waits until the carrier throttles a request. From then on, each request that it does not throttle
//! permits another, and a timer permits a few more, which find any spare capacity. So all gateways together
//! send about 1.5 times what the carrier accepts, whether it limits the rate or the concurrency, and they
//! need neither a setting nor each other's state.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kiln_protocol::ingest::MoveCause;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

/// Pacing ends this long after the last throttled request, once none waits.
const PACING_PERIOD: Duration = Duration::from_secs(5);
/// The timer's permits, as a share of the accepted requests.
const PROBE_SHARE: f64 = 0.5;
/// The timer's least rate a second, for all gateways together and for each.
const MIN_CLUSTER_PROBE_RATE: f64 = 16.0;
const MIN_PROBE_RATE: f64 = 1.0;
/// The time constant of the rate of accepted requests.
const RATE_PERIOD: Duration = Duration::from_millis(500);

/// The most urgent comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Priority {
    Consent,
    Failover,
    /// The caller still hears the agent.
    Planned,
    /// No call's continuation depends on the request.
    Background,
}

impl From<MoveCause> for Priority {
    fn from(cause: MoveCause) -> Self {
        match cause {
            MoveCause::Consent => Self::Consent,
            MoveCause::Failover => Self::Failover,
            MoveCause::Planned => Self::Planned,
            MoveCause::Abandoned => Self::Background,
        }
    }
}

/// A request's position in the queue, which its repetitions keep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket {
    pub priority: Priority,
    number: u64,
}

#[derive(Default)]
struct State {
    ticket_count: u64,
    queue: BTreeMap<Ticket, oneshot::Sender<Permit>>,
    pacing: Option<Pacing>,
}

struct Pacing {
    throttled_at: Instant,
    permit_count: usize,
    /// The requests accepted since the timer's last permit.
    accepted_count: u32,
}

#[derive(Clone)]
pub(crate) struct RequestPacer {
    state: Arc<Mutex<State>>,
    count_gateways: Arc<dyn Fn() -> usize + Send + Sync>,
}

/// Allows one request. Dropping it passes it on.
pub(crate) struct Permit(Option<RequestPacer>);

impl RequestPacer {
    pub fn new(count_gateways: impl Fn() -> usize + Send + Sync + 'static) -> Self {
        Self {
            state: Arc::default(),
            count_gateways: Arc::new(count_gateways),
        }
    }

    pub fn issue_ticket(&self, priority: Priority) -> Ticket {
        let mut state = self.state.lock();
        state.ticket_count += 1;
        Ticket {
            priority,
            number: state.ticket_count,
        }
    }

    /// Returns a permit if no request has to wait.
    pub fn try_acquire_permit(&self) -> Option<Permit> {
        self.state.lock().take_permit().then(|| self.build_permit())
    }

    /// Queues `ticket` at once. Dropping the future leaves the queue.
    pub fn acquire_permit(&self, ticket: Ticket) -> impl Future<Output = Permit> + use<> {
        let (sender, receiver) = oneshot::channel();
        let mut state = self.state.lock();
        let permit = state.take_permit().then(|| self.build_permit());
        if permit.is_none() {
            state.queue.insert(ticket, sender);
        }
        async move {
            match permit {
                Some(permit) => permit,
                None => receiver.await.unwrap_or(Permit(None)),
            }
        }
    }

    fn build_permit(&self) -> Permit {
        Permit(Some(self.clone()))
    }

    fn release_permit(&self) {
        let state = &mut *self.state.lock();
        while let Some((_, sender)) = state.queue.pop_first() {
            match sender.send(self.build_permit()) {
                Ok(()) => return,
                Err(mut permit) => permit.0 = None,
            }
        }
        if let Some(pacing) = &mut state.pacing {
            pacing.permit_count += 1;
        }
    }

    async fn run_timer(self) {
        let (mut accepted_rate, mut measured_at) = (0.0, Instant::now());
        loop {
            let min_rate = MIN_CLUSTER_PROBE_RATE / (self.count_gateways)().max(1) as f64;
            let rate = min_rate
                .max(MIN_PROBE_RATE)
                .max(PROBE_SHARE * accepted_rate);
            sleep(Duration::from_secs_f64(rand::random_range(0.5..1.5) / rate)).await;
            let elapsed = std::mem::replace(&mut measured_at, Instant::now()).elapsed();
            let mut state = self.state.lock();
            let is_idle = state.queue.is_empty();
            (state.pacing)
                .take_if(|pacing| is_idle && pacing.throttled_at.elapsed() >= PACING_PERIOD);
            let Some(pacing) = &mut state.pacing else {
                return;
            };
            let weight = 1.0 - (-elapsed.div_duration_f64(RATE_PERIOD)).exp();
            let sample = f64::from(std::mem::take(&mut pacing.accepted_count))
                / elapsed.as_secs_f64().max(f64::EPSILON);
            accepted_rate += weight * (sample - accepted_rate);
            if pacing.permit_count == 0 {
                drop(state);
                self.release_permit();
            }
        }
    }
}

impl State {
    fn take_permit(&mut self) -> bool {
        self.pacing.as_mut().is_none_or(|pacing| {
            let has_permit = pacing.permit_count > 0;
            pacing.permit_count -= usize::from(has_permit);
            has_permit
        })
    }
}

impl Permit {
    /// Records the carrier's response. A throttled request passes no permit on.
    pub fn record_response(mut self, is_throttled: bool) {
        let Some(pacer) = self.0.take() else { return };
        let (mut state, now) = (pacer.state.lock(), Instant::now());
        match (&mut state.pacing, is_throttled) {
            (None, false) => {}
            (None, true) => {
                state.pacing = Some(Pacing {
                    throttled_at: now,
                    permit_count: 0,
                    accepted_count: 0,
                });
                tokio::spawn(pacer.clone().run_timer());
            }
            (Some(pacing), true) => pacing.throttled_at = now,
            (Some(pacing), false) => {
                pacing.accepted_count += 1;
                drop(state);
                pacer.release_permit();
            }
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        if let Some(pacer) = self.0.take() {
            pacer.release_permit();
        }
    }
}

#[cfg(test)]
mod tests;
