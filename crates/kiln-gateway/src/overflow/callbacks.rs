//! Stores callbacks in the archive, and places them.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Context;
use kiln_archive::{Archive, AttemptId, AttemptState, Callback, CallbackCarrier, CallbackId};
use kiln_net::{read_clock, read_unix_ms};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep, timeout};

use super::callback_plan::{Plan, Planner, View};
use super::{CallbackSettings, Caller, Overflow};

/// The caller waits in silence for this long at most.
const STORE_TIMEOUT: Duration = Duration::from_secs(3);
/// The limit on other requests, and on a listing.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
/// Each request occupies a thread, also after its timeout.
const MAX_CONCURRENT_REQUESTS: usize = 32;
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The interval while the queue is empty or the archive fails.
const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// This many consecutive failed polls log a warning. A new cluster's gateways start before its archive exists.
const WARNING_FAILURE_COUNT: u64 = 3;
const SWEEP_INTERVAL: Duration = Duration::from_secs(300);
/// The callbacks without an attempt that each poll reads, beyond those of one second.
const LOOKAHEAD_COUNT: usize = 256;
/// The writes after an admission or an attempt are repeated for about 17 minutes.
const MAX_WRITE_COUNT: u32 = 10;

/// A claimed attempt, for the carrier to place.
pub(crate) struct OutboundCall {
    pub attempt: AttemptId,
    pub carrier: CallbackCarrier,
    pub caller: Caller,
    /// The caller's number without separators.
    pub destination: String,
}

pub(crate) struct Callbacks {
    pub settings: CallbackSettings,
    archive: Archive,
    requests: Arc<Semaphore>,
}

impl From<Callback> for Caller {
    fn from(callback: Callback) -> Self {
        Self {
            number: callback.caller_number,
            dialled_number: callback.dialled_number,
        }
    }
}

impl Callbacks {
    pub(super) fn new(settings: CallbackSettings, archive: Archive) -> Self {
        Self {
            settings,
            archive,
            requests: Arc::new(Semaphore::new(MAX_CONCURRENT_REQUESTS)),
        }
    }

    async fn run_request<T: Send + 'static>(
        &self,
        duration: Duration,
        request: impl FnOnce(&Archive) -> Result<T, kiln_archive::Error> + Send + 'static,
    ) -> anyhow::Result<T> {
        let exchange = async {
            let (permit, archive) = (
                self.requests.clone().acquire_owned().await?,
                self.archive.clone(),
            );
            let task = tokio::task::spawn_blocking(move || (request(&archive), permit).0);
            Ok(task.await??)
        };
        timeout(duration, exchange)
            .await
            .context("the archive did not answer")?
    }

    /// Runs `request` in the background, and repeats it after a failure.
    fn spawn_write(
        self: &Arc<Self>,
        request: impl Fn(&Archive) -> Result<(), kiln_archive::Error> + Clone + Send + Sync + 'static,
    ) {
        let callbacks = self.clone();
        tokio::spawn(async move {
            for write_index in 0..MAX_WRITE_COUNT {
                if callbacks
                    .run_request(REQUEST_TIMEOUT, request.clone())
                    .await
                    .is_ok()
                {
                    return;
                }
                sleep(Duration::from_secs(1 << write_index)).await;
            }
        });
    }

    /// Deletes the callback of a caller who has just been admitted, if there is one.
    pub(super) fn cancel_callback(self: &Arc<Self>, caller_number: String) {
        let unix_ms = read_unix_ms();
        self.spawn_write(move |archive| archive.cancel_callback(&caller_number, unix_ms).map(drop));
    }

    /// Records an attempt's outcome. That of a caller who was admitted has no effect.
    pub fn finish_attempt(self: &Arc<Self>, attempt: AttemptId, state: AttemptState) {
        self.spawn_write(move |archive| archive.finish_attempt(attempt, state));
    }
}

impl Overflow {
    /// Returns whether the callback is durable, and so may be promised.
    pub async fn store_callback(&self, caller: &Caller, carrier: CallbackCarrier) -> bool {
        let Some(callbacks) = self
            .callbacks
            .as_ref()
            .filter(|_| self.offers_callback(caller, carrier))
        else {
            return false;
        };
        let unix_ms = read_unix_ms();
        let callback = Callback {
            caller_number: caller.number.clone(),
            dialled_number: caller.dialled_number.clone(),
            carrier,
            requested_unix_ms: unix_ms,
            renewed_unix_ms: unix_ms,
            is_abandoned: false,
        };
        let result =
            (callbacks.run_request(STORE_TIMEOUT, |archive| archive.put_callback(callback))).await;
        self.counters.increment(match &result {
            Ok(()) => "callbacks_stored",
            Err(_) => "callbacks_not_stored",
        });
        result.is_ok()
    }

    /// Returns the numbers of a callback that is being placed.
    pub async fn read_caller(&self, id: CallbackId) -> Option<Caller> {
        let request = self
            .callbacks
            .as_ref()?
            .run_request(STORE_TIMEOUT, move |archive| {
                archive.read_queued_callback(id)
            });
        request.await.ok()?.map(Caller::from)
    }

    /// Reads the queue for ever, and sends the attempts that this gateway has claimed to `outbound_calls`.
    pub async fn dispatch_callbacks(
        self: Arc<Self>,
        own_name: String,
        outbound_calls: mpsc::Sender<OutboundCall>,
    ) {
        let Some(callbacks) = &self.callbacks else {
            return;
        };
        let read_count = LOOKAHEAD_COUNT + callbacks.settings.max_calls_per_s as usize;
        let (mut planner, mut swept_at, mut failure_count) =
            (Planner::default(), Instant::now(), 0_u64);
        loop {
            let result = callbacks
                .run_request(REQUEST_TIMEOUT, move |archive| {
                    archive.read_callback_queue(read_count)
                })
                .await;
            failure_count = (failure_count + 1) * u64::from(result.is_err());
            if let (WARNING_FAILURE_COUNT, Err(error)) = (failure_count, &result) {
                tracing::warn!("cannot read the callbacks: {error:#}");
            }
            let gateway_names = self.link.list_live_gateways();
            let view = View {
                now: read_clock(),
                unix_ms: read_unix_ms(),
                free_count: self.link.capacity.free_count.load(Relaxed),
                own_name: &own_name,
                gateway_names: &gateway_names,
            };
            let is_idle = result.as_ref().map_or(true, |queue| queue.ids.is_empty());
            let plan = result.map_or_else(
                |_| Plan::default(),
                |queue| planner.compute_plan(&callbacks.settings, &queue, &view),
            );
            self.execute_plan(callbacks, plan, &outbound_calls).await;
            if swept_at.elapsed() >= SWEEP_INTERVAL
                && gateway_names.iter().all(|name| *name >= own_name)
            {
                swept_at = Instant::now();
                callbacks.spawn_write(|archive| archive.sweep_callbacks(read_unix_ms()));
            }
            let interval = if is_idle {
                IDLE_POLL_INTERVAL
            } else {
                POLL_INTERVAL
            };
            sleep(interval.mul_f64(rand::random_range(0.8..1.2))).await;
        }
    }

    async fn execute_plan(
        self: &Arc<Self>,
        callbacks: &Arc<Callbacks>,
        plan: Plan,
        outbound_calls: &mpsc::Sender<OutboundCall>,
    ) {
        self.link
            .capacity
            .callback_slot_count
            .store(plan.held_slot_count, Relaxed);
        self.queue
            .set_oldest_callback(plan.oldest_due.map(|id| id.requested_unix_ms));
        // The next poll repeats whatever fails here.
        let mut tasks = tokio::task::JoinSet::new();
        let can_serve =
            self.link.capacity.has_local_room.load(Relaxed) && !self.link.is_unavailable();
        for attempt in plan.attempts.into_iter().filter(|_| can_serve) {
            let (overflow, callbacks, outbound_calls) =
                (self.clone(), callbacks.clone(), outbound_calls.clone());
            tasks.spawn(async move {
                if let Some(call) = overflow.claim_attempt(&callbacks, attempt).await? {
                    overflow.counters.increment("callbacks_placed");
                    outbound_calls.send(call).await?;
                }
                Ok(())
            });
        }
        for (id, is_by_age) in plan.expiries {
            let (overflow, callbacks) = (self.clone(), callbacks.clone());
            tasks.spawn(async move {
                overflow
                    .read_valid_callback(&callbacks, id, !is_by_age)
                    .await
                    .map(drop)
            });
        }
        for (attempt, state) in plan.obsolete_attempts {
            let callbacks = callbacks.clone();
            tasks.spawn(async move {
                callbacks
                    .run_request(REQUEST_TIMEOUT, move |archive| {
                        archive.delete_attempt(attempt, state)
                    })
                    .await
            });
        }
        tasks.join_all().await;
    }

    async fn claim_attempt(
        &self,
        callbacks: &Callbacks,
        attempt: AttemptId,
    ) -> anyhow::Result<Option<OutboundCall>> {
        // The claim comes first, because it is deleted only after its callback.
        if !callbacks
            .run_request(REQUEST_TIMEOUT, move |archive| {
                archive.claim_attempt(attempt)
            })
            .await?
        {
            return Ok(None);
        }
        let callback = self
            .read_valid_callback(callbacks, attempt.callback, false)
            .await?;
        Ok(callback.map(|(callback, destination)| OutboundCall {
            attempt,
            carrier: callback.carrier,
            caller: callback.into(),
            destination,
        }))
    }

    /// Returns a queued callback and the number to dial. One that is exhausted, expired or no longer allowed is given up.
    async fn read_valid_callback(
        &self,
        callbacks: &Callbacks,
        id: CallbackId,
        is_exhausted: bool,
    ) -> anyhow::Result<Option<(Callback, String)>> {
        let Some(callback) = callbacks
            .run_request(REQUEST_TIMEOUT, move |archive| {
                archive.read_queued_callback(id)
            })
            .await?
        else {
            return Ok(None);
        };
        let is_expired = callback.renewed_unix_ms + u64::from(callbacks.settings.expiry_s) * 1000
            <= read_unix_ms();
        match callbacks.settings.find_destination(&callback.caller_number) {
            Some(destination) if !is_exhausted && !is_expired => {
                return Ok(Some((callback, destination)));
            }
            _ => {
                callbacks
                    .run_request(REQUEST_TIMEOUT, |archive| {
                        archive.abandon_callback(callback)
                    })
                    .await?
            }
        }
        self.counters.increment("callbacks_abandoned");
        Ok(None)
    }
}
