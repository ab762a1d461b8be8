//! Stores callbacks in the archive, and places them.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Context;
use kiln_archive::{Archive, AttemptId, AttemptState, Callback, CallbackCarrier, CallbackId};
use kiln_net::{read_clock, read_unix_ms};
use tokio::sync::{Notify, Semaphore, mpsc};
use tokio::time::{Instant, sleep, timeout};

use super::callback_plan::{Expiry, HANG_UP_TIME_MS, Plan, Planner, View};
use super::queue_reader::{QueueReader, ReaderRole};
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
/// After an outage of the archive, no callback is placed until every gateway has noticed its end, and has
/// deleted those of the callers whom it admitted meanwhile.
const RECOVERY_DELAY: Duration = IDLE_POLL_INTERVAL.saturating_mul(3);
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
    /// Notified when the archive answers again after a failure.
    recovery: Notify,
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
            recovery: Notify::new(),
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
                let recovery = callbacks.recovery.notified();
                if callbacks
                    .run_request(REQUEST_TIMEOUT, request.clone())
                    .await
                    .is_ok()
                {
                    return;
                }
                _ = timeout(Duration::from_secs(1 << write_index), recovery).await;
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
            attempt_count: 0,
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
        let (mut planner, mut swept_at, mut has_failed) =
            (Planner::default(), Instant::now(), false);
        // A new cluster has no archive until its log has started, and so before any controller has a slot.
        let capacity = &self.link.capacity;
        while capacity.free_count.load(Relaxed) == 0 && capacity.used_count.load(Relaxed) == 0 {
            sleep(POLL_INTERVAL).await;
        }
        let (mut reader, mut resumes_at) = (QueueReader::default(), Instant::now());
        loop {
            let gateway_names = self.link.list_live_gateways();
            let role = ReaderRole::select(&own_name, &gateway_names);
            let request = callbacks.run_request(REQUEST_TIMEOUT, move |archive| {
                let queue = reader.read_queue(archive, role, read_count, read_clock())?;
                Ok((reader, queue))
            });
            let result = request.await.map(|(next_reader, queue)| {
                reader = next_reader;
                queue
            });
            match (std::mem::replace(&mut has_failed, result.is_err()), &result) {
                (false, Err(error)) => tracing::warn!("cannot read the callbacks: {error:#}"),
                (true, Ok(_)) => {
                    callbacks.recovery.notify_waiters();
                    resumes_at = Instant::now() + RECOVERY_DELAY;
                }
                _ => {}
            }
            let view = View {
                now: read_clock(),
                unix_ms: read_unix_ms(),
                free_count: capacity.free_count.load(Relaxed),
                used_count: capacity.used_count.load(Relaxed),
                own_name: &own_name,
                gateway_names: &gateway_names,
            };
            let is_idle = result.as_ref().map_or(true, |queue| queue.ids.is_empty());
            let mut plan = result.map_or_else(
                |_| Plan::default(),
                |queue| planner.compute_plan(&callbacks.settings, &queue, &view),
            );
            if Instant::now() < resumes_at {
                plan.attempts.clear();
            }
            self.execute_plan(callbacks, plan, &own_name, &outbound_calls)
                .await;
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
        own_name: &str,
        outbound_calls: &mpsc::Sender<OutboundCall>,
    ) {
        self.link
            .capacity
            .callback_slot_count
            .store(plan.held_request_times.len() as u32, Relaxed);
        self.queue.set_callback_times(plan.held_request_times);
        // The next poll repeats whatever fails here.
        let mut tasks = tokio::task::JoinSet::new();
        let can_serve = self.link.capacity.has_room.load(Relaxed) && !self.link.is_unavailable();
        for attempt in plan.attempts.into_iter().filter(|_| can_serve) {
            let (overflow, callbacks, outbound_calls) =
                (self.clone(), callbacks.clone(), outbound_calls.clone());
            let own_name = own_name.to_owned();
            tasks.spawn(async move {
                if let Some(call) = overflow
                    .claim_attempt(&callbacks, attempt, own_name)
                    .await?
                {
                    overflow.counters.increment("callbacks_placed");
                    outbound_calls.send(call).await?;
                }
                Ok(())
            });
        }
        for attempt in plan.suspect_attempts {
            let lost_gateways = plan.lost_gateways.clone();
            callbacks
                .spawn_write(move |archive| fail_lost_attempt(archive, attempt, &lost_gateways));
        }
        for expiry in plan.expiries {
            let (overflow, callbacks) = (self.clone(), callbacks.clone());
            tasks.spawn(async move {
                overflow
                    .read_valid_callback(&callbacks, expiry)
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
        own_name: String,
    ) -> anyhow::Result<Option<OutboundCall>> {
        // The plan knows only the first request, and the caller may be hearing a later one's confirmation.
        let request = move |archive: &Archive| archive.read_queued_callback(attempt.callback);
        if (callbacks.run_request(REQUEST_TIMEOUT, request).await?)
            .is_none_or(|callback| read_unix_ms() < callback.renewed_unix_ms + HANG_UP_TIME_MS)
        {
            return Ok(None);
        }
        // The callback is read again after the claim, which is deleted only after its callback.
        if !callbacks
            .run_request(REQUEST_TIMEOUT, move |archive| {
                archive.claim_attempt(attempt, &own_name)
            })
            .await?
        {
            return Ok(None);
        }
        let expiry = Expiry {
            id: attempt.callback,
            is_exhausted: false,
            attempt_count: attempt.number,
        };
        let callback = self.read_valid_callback(callbacks, expiry).await?;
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
        Expiry {
            id,
            is_exhausted,
            attempt_count,
        }: Expiry,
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
                    .run_request(REQUEST_TIMEOUT, move |archive| {
                        archive.abandon_callback(callback, attempt_count)
                    })
                    .await?
            }
        }
        self.counters.increment("callbacks_abandoned");
        Ok(None)
    }
}

/// Fails a SIP attempt whose gateway is among `lost_gateways`. A Twilio call outlives its gateway.
fn fail_lost_attempt(
    archive: &Archive,
    attempt: AttemptId,
    lost_gateways: &[String],
) -> Result<(), kiln_archive::Error> {
    if (archive.read_claimant(attempt)?).is_some_and(|name| lost_gateways.contains(&name))
        && (archive.read_queued_callback(attempt.callback)?)
            .is_some_and(|callback| callback.carrier == CallbackCarrier::Sip)
    {
        archive.finish_attempt(attempt, AttemptState::Failed)?;
    }
    Ok(())
}
