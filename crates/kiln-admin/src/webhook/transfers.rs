//! Sends a live call's `call.transferring` event from its controller, so that it needs no console.
//!
//! The call logs each delivery. A new owner repeats an event without that record, and so does the
//! console once the call is archived. So an event that is given up here is only late.

use std::sync::Arc;
use std::time::Duration;

use kiln_log::LogReader;
use kiln_protocol::CallId;
use tokio::sync::Semaphore;

use super::Webhook;
use super::event::{Event, build_transfer_event};
use crate::detail::{CallDetail, decode_records, list_actions};
use crate::{Error, RUNTIME};

/// The delay doubles with each attempt, so the last one is about 100 s after the first.
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_ATTEMPT_COUNT: u32 = 10;
const MAX_PENDING_EVENT_COUNT: usize = 512;
/// Each read occupies a thread.
const MAX_CONCURRENT_READ_COUNT: usize = 8;

/// Delivers the events of transfers in the background.
pub struct TransferAnnouncer {
    webhook: Webhook,
    reader: LogReader,
    event_slots: Arc<Semaphore>,
    read_slots: Semaphore,
}

impl TransferAnnouncer {
    /// Creates an announcer that reads the calls through `reader`.
    pub fn new(webhook: Webhook, reader: LogReader) -> Arc<Self> {
        Arc::new(Self {
            webhook,
            reader,
            event_slots: Arc::new(Semaphore::new(MAX_PENDING_EVENT_COUNT)),
            read_slots: Semaphore::new(MAX_CONCURRENT_READ_COUNT),
        })
    }

    /// Starts to deliver the event of the call's transfer `attempt`, and calls `on_delivery` if that succeeds.
    pub fn start_delivery(
        self: &Arc<Self>,
        call_id: CallId,
        attempt: u32,
        on_delivery: impl FnOnce() + Send + 'static,
    ) {
        let Ok(permit) = self.event_slots.clone().try_acquire_owned() else {
            return;
        };
        let announcer = self.clone();
        RUNTIME.spawn(async move {
            let (_permit, mut event) = (permit, None);
            for attempt_index in 0..MAX_ATTEMPT_COUNT {
                match announcer.deliver_event(call_id, attempt, &mut event).await {
                    Ok(()) => return on_delivery(),
                    Err(cause) if attempt_index == 0 => {
                        tracing::warn!(%call_id, cause, "a transfer's delivery to `webhook_url` failed and will be retried")
                    }
                    Err(_) => {}
                }
                tokio::time::sleep(FIRST_RETRY_DELAY * (1 << attempt_index)).await;
            }
        });
    }

    /// `event` keeps the event for the next try.
    async fn deliver_event(
        self: &Arc<Self>,
        call_id: CallId,
        attempt: u32,
        event: &mut Option<Event>,
    ) -> Result<(), String> {
        if event.is_none() {
            let (_permit, announcer) = (self.read_slots.acquire().await, self.clone());
            let task = tokio::task::spawn_blocking(move || announcer.read_event(call_id, attempt));
            let result = task.await.map_err(|error| error.to_string())?;
            *event = result.map_err(|error| error.to_string())?;
        }
        let event = event.clone().ok_or("the call's log lacks the transfer")?;
        self.webhook.send_event(event).await
    }

    /// Asks only the replicas, so that an archive outage delays no event.
    fn read_event(&self, call_id: CallId, attempt: u32) -> Result<Option<Event>, Error> {
        let Some(log) = self.reader.read_live_call(call_id)? else {
            return Ok(None);
        };
        let records = decode_records(&log.records)?;
        let actions = list_actions(call_id, &records);
        let call = CallDetail::new(&log, records, actions, None, Vec::new());
        Ok(build_transfer_event(&call, attempt))
    }
}
