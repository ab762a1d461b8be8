//! The agent's tools: one HTTP request to the claims system for each [`Operation`].

use std::num::NonZeroU16;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use kiln_agent::{ToolCall, ToolOutcome, Toolbox};
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::api::{Operation, Request, Response};
use crate::client::{ClaimsClient, ClientError};
use crate::limiter::{Limiter, Permit, Priority};
use crate::validation::build_lookup_failure;
pub use crate::validation::parse_response;

/// The time that a request stays open. A system may roll back when its client disconnects.
pub(crate) const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);
/// The limit of one attempt, including its waits. The controller's limit is 35 s.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(34);
/// A caller waits for a lookup, so it sends no request after the first timeout, and fails at the second.
const LOOKUP_START_TIMEOUT: Duration = Duration::from_secs(4);
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(12);
/// After each delay, a copy of any request but a payout recovers a lost response. Otherwise that
/// request would hold its permit for [`RESPONSE_TIMEOUT`].
const HEDGE_DELAYS: [Duration; 2] = [Duration::from_secs(3), Duration::from_secs(6)];
/// The range of the doubling interval between polls of a request that is reported as running.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(8);
/// A longer `Retry-After` is shortened to this.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(120);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// How a `tool` worker reaches the claims system.
#[derive(Debug, Clone)]
pub struct ToolSettings {
    /// The claims system's base URL.
    pub url: String,
    /// Its bearer token.
    pub token: Option<String>,
    /// This worker's share of the claims system's concurrency limit.
    pub max_in_flight: kiln_agent::ConcurrencyLimit,
}

impl Default for ToolSettings {
    fn default() -> Self {
        Self {
            url: "http://127.0.0.1:7800".into(),
            token: None,
            max_in_flight: const { NonZeroU16::new(33).unwrap() }.into(),
        }
    }
}

/// Builds the tools of [`KinrossAgent`](crate::KinrossAgent). Invoking one requires a Tokio runtime.
pub fn build_toolbox(settings: ToolSettings) -> Result<Toolbox, ClientError> {
    let sender = Arc::new(RequestSender {
        client: ClaimsClient::new(&settings.url, settings.token)?,
        limiter: Limiter::new(settings.max_in_flight),
        resume_times: Mutex::new([Instant::now(); Operation::ALL.len()]),
        key_resume_times: Mutex::default(),
        next_warning_time: Mutex::new(Instant::now()),
    });
    Ok(build_toolbox_with(move |request| {
        let sender = Arc::clone(&sender);
        async move {
            if request.operation.is_lookup() {
                let outcome = timeout(LOOKUP_TIMEOUT, sender.run_lookup(&request)).await;
                return (outcome.ok().flatten())
                    .unwrap_or_else(|| build_lookup_failure("the claims system did not answer"));
            }
            let outcome = timeout(ATTEMPT_TIMEOUT, async {
                let permit = sender.acquire_permit(&request).await;
                sender.send_with_permit(&request, permit).await
            })
            .await;
            let outcome = outcome.unwrap_or(ToolOutcome::Retry);
            match sender.get_key_resume_time(&request) {
                // The next attempt may go to another worker.
                Some(time) if outcome == ToolOutcome::Retry => {
                    ToolOutcome::RetryAfter(time.saturating_duration_since(Instant::now()))
                }
                _ => outcome,
            }
        }
    }))
}

/// Builds a toolbox whose tools pass their requests to `send_request`.
pub(crate) fn build_toolbox_with<F: Future<Output = ToolOutcome> + Send + 'static>(
    send_request: impl Fn(Request) -> F + Clone + Send + Sync + 'static,
) -> Toolbox {
    let tool = move |call| send_request(build_request(call).expect("each tool is an operation"));
    Operation::ALL
        .into_iter()
        .fold(Toolbox::default(), |toolbox, operation| {
            toolbox.with_tool(operation.tool_name(), tool.clone())
        })
}

/// Converts a tool call to the request that it sends. Returns `None` for another agent's tool.
pub fn build_request(call: ToolCall) -> Option<Request> {
    Some(Request {
        operation: Operation::from_tool_name(&call.tool)?,
        idempotency_key: call.idempotency_key,
        call_id: call.call_id,
        body: call.arguments,
    })
}

struct RequestSender {
    client: ClaimsClient,
    limiter: Limiter,
    /// For each operation, the end of the last `Retry-After` delay that reported an overload.
    resume_times: Mutex<[Instant; Operation::ALL.len()]>,
    /// By idempotency key, the end of the request's own `Retry-After` delay.
    key_resume_times: Mutex<FxHashMap<String, Instant>>,
    next_warning_time: Mutex<Instant>,
}

impl RequestSender {
    /// Repeats `request` until it has an outcome. Returns `None` after [`LOOKUP_START_TIMEOUT`].
    async fn run_lookup(self: &Arc<Self>, request: &Request) -> Option<ToolOutcome> {
        let deadline = Instant::now() + LOOKUP_START_TIMEOUT;
        let mut retry_delay = MIN_POLL_INTERVAL;
        loop {
            let permit = timeout_at(deadline, self.acquire_permit(request)).await;
            match self.send_with_permit(request, permit.ok()?).await {
                ToolOutcome::Retry if Instant::now() + retry_delay >= deadline => return None,
                ToolOutcome::Retry => sleep(retry_delay).await,
                outcome => return Some(outcome),
            }
            retry_delay *= 2;
        }
    }

    /// Waits out any `Retry-After` delay first.
    async fn acquire_permit(&self, request: &Request) -> Permit {
        let resume_time = lock_mutex(&self.resume_times)[request.operation as usize];
        wait_until(self.get_key_resume_time(request).max(Some(resume_time))).await;
        let permit = self.limiter.acquire_permit(request.operation.into()).await;
        permit.expect("the limiter keeps each open waiter until it has a permit")
    }

    fn get_key_resume_time(&self, request: &Request) -> Option<Instant> {
        lock_mutex(&self.key_resume_times)
            .get(&request.idempotency_key)
            .copied()
    }

    /// Holds `permit` for as long as the claims system may be executing `request`.
    async fn send_with_permit(self: &Arc<Self>, request: &Request, permit: Permit) -> ToolOutcome {
        // In a backlog, a permit arrives just before the attempt's timeout, which must not free it.
        let (sender, request) = (Arc::clone(self), request.clone());
        let task = tokio::spawn(async move {
            let _permit = permit;
            let response = timeout(ATTEMPT_TIMEOUT, sender.send_request(&request)).await;
            Some(parse_response(&request, &response.ok()??))
        });
        task.await.ok().flatten().unwrap_or(ToolOutcome::Retry)
    }

    async fn send_request(&self, request: &Request) -> Option<Response> {
        match request.operation {
            Operation::PayOffer => self.poll_response(request, false).await,
            // A hedge could never get a second permit, so it replaces the request.
            _ if self.limiter.has_one_permit() => {
                let started_at = Instant::now();
                let mut deadlines = HEDGE_DELAYS.into_iter().map(|delay| started_at + delay);
                loop {
                    let deadline = deadlines.next().unwrap_or(Instant::now() + ATTEMPT_TIMEOUT);
                    if let Ok(response) =
                        timeout_at(deadline, self.poll_response(request, false)).await
                    {
                        break response;
                    }
                    wait_until(self.get_key_resume_time(request)).await;
                }
            }
            _ => {
                let [first_hedge, second_hedge] = HEDGE_DELAYS.map(|delay| async move {
                    sleep(delay).await;
                    wait_until(self.get_key_resume_time(request)).await;
                    let response = self.poll_response(request, true).await;
                    response.filter(|response| (200..300).contains(&response.status))
                });
                tokio::select! {
                    response = self.poll_response(request, false) => response,
                    Some(response) = first_hedge => Some(response),
                    Some(response) = second_hedge => Some(response),
                }
            }
        }
    }

    /// Sends `request` until the claims system no longer reports it as running. A hedge takes a
    /// permit for each request, at the priority of a lookup because it may free a background permit.
    async fn poll_response(&self, request: &Request, is_hedge: bool) -> Option<Response> {
        let mut poll_interval = MIN_POLL_INTERVAL;
        loop {
            let permit = match is_hedge {
                true => Some(self.limiter.acquire_permit(Priority::Lookup).await),
                false => None,
            };
            let (response, retry_delay) =
                (self.client.fetch_response(request, RESPONSE_TIMEOUT).await)
                    .inspect_err(|error| {
                        self.log_warning(&format!("claims.url does not answer: {error}"))
                    })
                    .ok()?;
            drop(permit);
            let retry_delay = retry_delay.unwrap_or_default().min(MAX_RETRY_DELAY);
            if !retry_delay.is_zero() {
                let (mut times, now) = (lock_mutex(&self.key_resume_times), Instant::now());
                times.retain(|_, time| *time > now);
                times.insert(request.idempotency_key.clone(), now + retry_delay);
            }
            match response.status {
                409 => {
                    sleep(poll_interval.max(retry_delay)).await;
                    poll_interval = MAX_POLL_INTERVAL.min(2 * poll_interval);
                    continue;
                }
                status @ (401 | 403) => self.log_warning(&format!(
                    "the claims system refuses claims.token with status {status}"
                )),
                429 | 503 if !retry_delay.is_zero() => {
                    lock_mutex(&self.resume_times)[request.operation as usize] =
                        Instant::now() + retry_delay;
                }
                _ => {}
            }
            return Some(response);
        }
    }

    fn log_warning(&self, message: &str) {
        let mut next_warning_time = lock_mutex(&self.next_warning_time);
        if *next_warning_time <= Instant::now() {
            *next_warning_time = Instant::now() + WARNING_INTERVAL;
            tracing::warn!("{message}; requests are being retried");
        }
    }
}

async fn wait_until(time: Option<Instant>) {
    if let Some(time) = time.filter(|time| *time > Instant::now()) {
        sleep_until(time).await;
    }
}

pub(crate) fn lock_mutex<T>(mutex: &Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the lock panics")
}
