//! Delivers each ended call at least once, signed as Standard Webhooks specifies.
//!
//! The queue is in the search index, which may be lost. So the archive holds a watermark: every call
//! with a lower id has been delivered. A new index queues all calls from the watermark again.
//!
//! An id has its controller's clock, so a new call can lie below the watermark. The change streams
//! name those calls, and the archive also holds the positions up to which all of them are delivered.

mod event;
mod transfers;

use std::time::Duration;

use aws_lc_rs::hmac;
use base64::prelude::{BASE64_STANDARD, Engine};
use futures::future::join_all;
use kiln_archive::Secret;
use kiln_net::read_unix_ms;
use kiln_protocol::CallId;

use self::event::Event;
pub use self::transfers::TransferAnnouncer;
use crate::index::StreamPositions;
use crate::restore_guard::read_lost_calls;
use crate::search::{build_id_bound, list_all_ids};
use crate::{Admin, Error, RUNTIME, Settings};

const COLLECTION: &str = "webhook";
const WATERMARK: &str = "watermark";
const POSITIONS: &str = "positions";
/// The watermark trails the clock by this much, so that few calls are archived below it.
const WATERMARK_DELAY_MS: u64 = 15 * 60 * 1000;
const MAX_CONCURRENT_REQUESTS: u32 = 128;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_KEY_BYTES: usize = 24;

/// The receiver in `webhook_url`.
pub struct Webhook {
    url: String,
    key: hmac::Key,
    client: reqwest::Client,
}

pub(crate) fn parse_secret(secret: Option<&Secret>) -> Result<hmac::Key, String> {
    secret
        .and_then(|Secret(text)| BASE64_STANDARD.decode(text.trim_start_matches("whsec_")).ok())
        .filter(|key| key.len() >= MIN_KEY_BYTES)
        .map(|key| hmac::Key::new(hmac::HMAC_SHA256, &key))
        .ok_or_else(|| format!("`console.webhook_secret`: expected at least {MIN_KEY_BYTES} bytes in base64, as from `openssl rand -base64 32`"))
}

impl Webhook {
    /// Returns `None` if `settings` has no `webhook_url`.
    pub fn new(settings: &Settings) -> Result<Option<Self>, Error> {
        let Some(url) = settings.webhook_url.clone() else {
            return Ok(None);
        };
        // A redirect would turn the POST into a GET, whose success is no delivery.
        let client = reqwest::Client::builder()
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none())
            .timeout(REQUEST_TIMEOUT);
        Ok(Some(Self {
            url,
            key: parse_secret(settings.webhook_secret.as_ref()).map_err(Error::InvalidRequest)?,
            client: client.build()?,
        }))
    }

    fn sign_message(&self, id: &str, unix_s: u64, body: &str) -> String {
        let tag = hmac::sign(&self.key, format!("{id}.{unix_s}.{body}").as_bytes());
        format!("v1,{}", BASE64_STANDARD.encode(tag))
    }

    async fn send_events(&self, events: Vec<Event>) -> Result<(), String> {
        for event in events {
            self.send_event(event).await?;
        }
        Ok(())
    }

    /// Returns the cause of a failure, without the URL, which may hold credentials.
    async fn send_event(&self, Event { id, body }: Event) -> Result<(), String> {
        let unix_s = read_unix_ms() / 1000;
        let request = (self.client.post(&self.url))
            .header("content-type", "application/json")
            .header("webhook-signature", self.sign_message(&id, unix_s, &body))
            .header("webhook-timestamp", unix_s)
            .header("webhook-id", id);
        match request.body(body).send().await {
            Ok(response) if response.status().is_success() => Ok(()),
            Ok(response) => Err(format!("status {}", response.status())),
            Err(error) => Err(format!("{:?}", error.without_url())),
        }
    }
}

impl Admin {
    /// Sends the calls that are due at `unix_ms`, until none is left or a whole batch fails. Returns
    /// the number of calls that wait for a retry.
    pub fn deliver_calls(&self, webhook: &Webhook, unix_ms: u64) -> Result<u32, Error> {
        self.index.refresh()?;
        let positions = self.index.get_stream_positions()?;
        let delivered_positions = self.read_delivered_positions()?;
        let watermark = self.read_watermark(unix_ms)?;
        self.index.enqueue_deliveries(watermark)?;
        (self.index).enqueue_late_deliveries(delivered_positions, &positions, watermark)?;
        loop {
            let call_ids = self
                .index
                .list_due_deliveries(unix_ms, MAX_CONCURRENT_REQUESTS)?;
            let events = self
                .reader
                .archive()
                .map_concurrently(&call_ids, |&id| self.build_events(id));
            let deliver_call = |(call_id, events): (CallId, Result<Vec<Event>, Error>)| async move {
                let result = match events {
                    Ok(events) => webhook.send_events(events).await,
                    Err(error) => Err(error.to_string()),
                };
                (call_id, result)
            };
            let results =
                RUNTIME.block_on(join_all(call_ids.into_iter().zip(events).map(deliver_call)));
            if let Some((call_id, Err(cause))) = results.iter().find(|(_, result)| result.is_err())
            {
                tracing::warn!(%call_id, cause, "a delivery to `webhook_url` failed and will be retried");
            }
            let outcomes = Vec::from_iter(results.iter().map(|(id, result)| (*id, result.is_ok())));
            self.index.record_deliveries(&outcomes, unix_ms)?;
            if !outcomes.iter().any(|&(_, is_delivered)| is_delivered) {
                return self.index.count_failed_deliveries();
            }
        }
    }

    /// Raises the watermark to the oldest call that is live or undelivered at `unix_ms`.
    pub fn advance_webhook_watermark(&self, unix_ms: u64) -> Result<(), Error> {
        let mut positions = self.read_delivered_positions()?;
        positions.extend(self.index.get_delivery_positions()?);
        let watermark = self.read_watermark(unix_ms)?;
        if !self.index.has_delivery_before(watermark)? {
            self.put_json(COLLECTION, POSITIONS, &positions)?;
        }
        let limit = self.compute_watermark_limit(unix_ms)?;
        // Live calls are listed first, so a call that is archived in between is seen in the index.
        let live = self.reader.list_all_live_calls()?;
        let oldest_id = (live.calls.iter().map(|call| call.call_id))
            .chain(self.index.find_oldest_undelivered(watermark)?)
            .fold(limit, CallId::min);
        if live.unavailable_groups.is_empty() && oldest_id > watermark {
            self.put_json(COLLECTION, WATERMARK, &oldest_id)?;
        }
        Ok(())
    }

    /// Starts at the end of each stream when the webhook is first enabled.
    fn read_delivered_positions(&self) -> Result<StreamPositions, Error> {
        if let Some(positions) = self.read_json(COLLECTION, POSITIONS)? {
            return Ok(positions);
        }
        self.index.refresh()?;
        let positions = self.index.get_stream_positions()?;
        self.put_json(COLLECTION, POSITIONS, &positions)?;
        Ok(positions)
    }

    /// Creates the watermark when the webhook is first enabled.
    fn read_watermark(&self, unix_ms: u64) -> Result<CallId, Error> {
        if let Some(watermark) = self.read_json(COLLECTION, WATERMARK)? {
            return Ok(watermark);
        }
        let initial_id = self.compute_watermark_limit(unix_ms)?;
        self.put_json(COLLECTION, WATERMARK, &initial_id)?;
        Ok(initial_id)
    }

    /// The watermark never passes the newest archived call, because `unix_ms` may be ahead.
    fn compute_watermark_limit(&self, unix_ms: u64) -> Result<CallId, Error> {
        let newest = (self.index).search_archive(&[], list_all_ids(), 1, |_| false)?;
        let end_ms = newest.first().map_or(0, |call| call.id.unix_ms() + 1);
        Ok(build_id_bound(end_ms.min(unix_ms - WATERMARK_DELAY_MS)))
    }

    /// Returns no event for an erased or lost call. The audio is not read, as that would be all of the archive.
    fn build_events(&self, call_id: CallId) -> Result<Vec<Event>, Error> {
        let log = match self.read_log(call_id) {
            Err(Error::NotFound(_))
                if read_lost_calls(self.reader.archive())?.contains(&call_id) =>
            {
                return Ok(Vec::new());
            }
            result => result?,
        };
        let call = self.build_call_detail(&log, None, Vec::new())?;
        Ok(event::list_final_events(&call))
    }
}
