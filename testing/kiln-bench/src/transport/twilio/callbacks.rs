//! The calls that the platform places through the REST API, while they ring.

use std::collections::VecDeque;
use std::sync::{Arc, mpsc};

use kiln_protocol::Timestamp;
use rustc_hash::FxHashMap;

use super::TwilioApi;
use super::api::OutboundCall;

pub(super) struct Callbacks {
    api: Option<Arc<TwilioApi>>,
    sender: mpsc::Sender<OutboundCall>,
    requests: mpsc::Receiver<OutboundCall>,
    /// By the called number.
    pub ringing_calls: FxHashMap<String, OutboundCall>,
    pub ringing_numbers: VecDeque<String>,
}

impl Callbacks {
    pub fn new(api: Option<Arc<TwilioApi>>) -> Self {
        let (sender, requests) = mpsc::channel();
        Self {
            api,
            sender,
            requests,
            ringing_calls: FxHashMap::default(),
            ringing_numbers: VecDeque::new(),
        }
    }

    pub fn register_number(&self, number: &str) {
        (self.api.iter()).for_each(|api| api.register_number(number, &self.sender));
    }

    /// Starts the new calls, and returns those that have rung for their whole timeout.
    pub fn poll_unanswered_calls(&mut self, now: Timestamp) -> Vec<OutboundCall> {
        for call in self.requests.try_iter() {
            self.ringing_numbers.push_back(call.number.clone());
            self.ringing_calls.insert(call.number.clone(), call);
        }
        let expired_calls = self
            .ringing_calls
            .extract_if(|_, call| call.rings_until <= now);
        expired_calls.map(|(_, call)| call).collect()
    }
}
