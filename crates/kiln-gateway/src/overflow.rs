//! Serves the callers for whom the cluster has no room, without a controller or a model.
//!
//! This module has what both carriers share. `sip/session/overflow.rs` and `twilio/overflow.rs` talk to the caller.

mod callback_plan;
mod callbacks;
mod capacity;
mod queue;
mod queue_reader;
mod settings;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kiln_archive::{Archive, CallbackCarrier};
use kiln_protocol::Audio;
use kiln_protocol::node::NodeStatus;
use kiln_protocol::record::PlayoutEvidence;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub(crate) use self::callbacks::{Callbacks, OutboundCall};
pub(crate) use self::capacity::SharedCapacity;
use self::queue::{Turn, WaitingQueue};
pub use self::settings::{
    CallbackSettings, OverflowPolicy, OverflowSettings, Prompt, PromptSettings,
};
pub(crate) use self::settings::{is_sip_uri, parse_phone_number};
use crate::leg::{CallSource, MediaLink};

/// The key that accepts the offer of a callback, and the callback itself.
pub(crate) const ACCEPT_KEY: u8 = b'1';
/// The silence between two prompts in the queue.
pub(crate) const PROMPT_INTERVAL: Duration = Duration::from_secs(20);
/// The wait for [`ACCEPT_KEY`] after a callback's greeting, which is said twice.
pub(crate) const KEY_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a callback rings.
pub(crate) const RING_TIMEOUT: Duration = Duration::from_secs(30);
/// How long an accepted callback waits for admission, before it is promised again.
pub(crate) const CALLBACK_WAIT_TIMEOUT: Duration = Duration::from_secs(60);
/// The wait after a turn whose request was refused, because another gateway's took the slot.
pub(crate) const REFUSAL_DELAY: Duration = Duration::from_millis(200);
const TURN_INTERVAL: Duration = Duration::from_millis(50);

/// What the overflow policy needs besides the gateway's settings.
#[derive(Clone, Default)]
pub struct OverflowSetup {
    /// The `[overflow]` table.
    pub settings: OverflowSettings,
    /// The audio of each of [`OverflowSettings::list_prompts`].
    pub prompts: BTreeMap<Prompt, Arc<[Audio]>>,
    /// Required with [`OverflowSettings::callback`].
    pub archive: Option<Archive>,
}

/// The numbers of a call.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct Caller {
    pub number: String,
    pub dialled_number: Option<String>,
}

impl Caller {
    /// `has_waited` for a caller whose turn in the queue has come.
    pub fn build_source(
        &self,
        playout_evidence: PlayoutEvidence,
        carrier_state: Option<Bytes>,
        has_waited: bool,
    ) -> CallSource {
        CallSource::New {
            caller_number: self.number.clone(),
            dialled_number: self.dialled_number.clone(),
            playout_evidence,
            carrier_state,
            has_waited,
        }
    }
}

/// Totals since the start of the process, by name.
#[derive(Default)]
pub(crate) struct Counters(Mutex<BTreeMap<&'static str, u64>>);

impl Counters {
    pub fn increment(&self, name: &'static str) {
        *self.0.lock().entry(name).or_default() += 1;
    }
}

pub(crate) struct Overflow {
    pub settings: OverflowSettings,
    pub callbacks: Option<Arc<Callbacks>>,
    pub counters: Counters,
    prompts: BTreeMap<Prompt, Arc<[Audio]>>,
    has_twilio_api: bool,
    queue: WaitingQueue,
    link: MediaLink,
}

impl Overflow {
    pub fn new(setup: OverflowSetup, has_twilio_api: bool, link: MediaLink) -> Self {
        Self {
            callbacks: (setup.settings.callback.clone().zip(setup.archive))
                .map(|(settings, archive)| Arc::new(Callbacks::new(settings, archive))),
            settings: setup.settings,
            counters: Counters::default(),
            prompts: setup.prompts,
            has_twilio_api,
            queue: WaitingQueue::default(),
            link,
        }
    }

    /// Grants the queue's turns for ever.
    pub async fn run_queue(self: Arc<Self>) {
        loop {
            let gateway_count = self.link.list_live_gateways().len().max(1);
            self.queue
                .grant_turns(&self.link.capacity, gateway_count as u32);
            tokio::time::sleep(TURN_INTERVAL).await;
        }
    }

    /// Returns whether refused callers wait for admission.
    pub fn has_queue(&self) -> bool {
        matches!(
            self.settings.policy,
            OverflowPolicy::Queue | OverflowPolicy::Callback
        )
    }

    pub fn get_redirect_target(&self) -> Option<&str> {
        (self.settings.redirect_to.as_deref())
            .filter(|_| self.settings.policy == OverflowPolicy::Redirect)
    }

    /// Returns the redirect's target as a URI.
    pub fn build_redirect_uri(&self) -> Option<String> {
        self.get_redirect_target().map(crate::build_target_uri)
    }

    pub fn get_max_wait(&self) -> Duration {
        Duration::from_secs(self.settings.max_wait_s.into())
    }

    pub fn get_audio(&self, prompt: Prompt) -> Arc<[Audio]> {
        self.prompts.get(&prompt).cloned().unwrap_or_default()
    }

    pub fn offers_callback(&self, caller: &Caller, carrier: CallbackCarrier) -> bool {
        self.settings.policy == OverflowPolicy::Callback
            && self.callbacks.as_ref().is_some_and(|callbacks| {
                let can_dial = match carrier {
                    CallbackCarrier::Sip => callbacks.settings.sip_trunk.is_some(),
                    CallbackCarrier::Twilio => self.has_twilio_api,
                };
                can_dial
                    && callbacks
                        .settings
                        .find_destination(&caller.number)
                        .is_some()
            })
    }

    /// Waits until a caller who has waited since `since_unix_ms` may ask for admission.
    pub async fn wait_for_turn(&self, since_unix_ms: u64, is_callback: bool) -> Turn {
        self.queue.wait_for_turn(since_unix_ms, is_callback).await
    }

    /// Returns the `since_unix_ms` that puts a caller whose call Kiln has dropped at the head of the queue.
    pub fn compute_head_position(&self) -> u64 {
        let expiry_s = (self.settings.callback.as_ref()).map_or(0, |callback| callback.expiry_s);
        kiln_net::read_unix_ms()
            .saturating_sub(u64::from(self.settings.max_wait_s.max(expiry_s)) * 1000)
    }

    /// Ends whatever an admitted caller was waiting for.
    pub fn record_admission(&self, caller: &Caller) {
        self.link.capacity.remove_dropped_caller(&caller.number);
        if let Some(callbacks) = &self.callbacks {
            callbacks.cancel_callback(caller.number.clone());
        }
    }

    pub fn write_status(&self, status: &mut NodeStatus) {
        let counters = self.counters.0.lock();
        (status.counters).extend(
            counters
                .iter()
                .map(|(name, count)| ((*name).to_owned(), *count)),
        );
        (status.gauges).insert(
            "overflow_waiting_calls".to_owned(),
            self.queue.count_waiters() as f64,
        );
    }
}
