//! Relates Twilio's calls to Kiln's, because a retried voice webhook repeats its `CallSid`.
//!
//! A controller reports a call without audio to every gateway before it has it redirected. A retry
//! that precedes the report makes that call a duplicate, and one that follows it continues that call.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use kiln_client::CallCredentials;
use kiln_protocol::CallId;
use parking_lot::Mutex;
use slab::Slab;
use tokio::time::Instant;

/// Exceeds the interval between a controller's reports of one call.
const REPORT_LIFETIME: Duration = Duration::from_secs(15);

#[derive(Clone, Default)]
pub(super) struct CallSids(Arc<Mutex<Tables>>);

#[derive(Default)]
struct Tables {
    /// Each webhook and two-way stream at this gateway. It has no call until its admission.
    served_calls: Slab<(String, Option<CallId>)>,
    /// The reports of calls without audio, oldest first.
    unanswered_calls: VecDeque<(Instant, String, CallCredentials)>,
}

/// Marks a `CallSid` as served by this gateway until it is dropped.
pub(super) struct Registration {
    call_sids: CallSids,
    key: usize,
}

impl CallSids {
    pub fn register_call(&self, call_sid: &str, call_id: Option<CallId>) -> Registration {
        let key = (self.0.lock().served_calls).insert((call_sid.to_owned(), call_id));
        let call_sids = self.clone();
        Registration { call_sids, key }
    }

    /// Returns the call that an earlier webhook with `call_sid` opened.
    pub fn find_unanswered_call(&self, call_sid: &str) -> Option<CallCredentials> {
        let mut tables = self.0.lock();
        tables.expire_reports();
        let mut reports = tables.unanswered_calls.iter().rev();
        reports.find_map(|(_, sid, credentials)| (sid == call_sid).then(|| credentials.clone()))
    }

    /// Returns whether this gateway serves `call_sid` as another call.
    pub fn record_unanswered_call(&self, call_sid: &str, credentials: &CallCredentials) -> bool {
        let mut tables = self.0.lock();
        tables.expire_reports();
        let is_duplicate = (tables.served_calls.iter())
            .any(|(_, (sid, call_id))| sid == call_sid && *call_id != Some(credentials.call_id));
        if !is_duplicate && !call_sid.is_empty() {
            let report = (Instant::now(), call_sid.to_owned(), credentials.clone());
            tables.unanswered_calls.push_back(report);
        }
        is_duplicate
    }
}

impl Tables {
    fn expire_reports(&mut self) {
        let reports = &mut self.unanswered_calls;
        reports.drain(..reports.partition_point(|(time, ..)| time.elapsed() > REPORT_LIFETIME));
    }
}

impl Registration {
    pub fn set_call_id(&self, call_id: CallId) {
        self.call_sids.0.lock().served_calls[self.key].1 = Some(call_id);
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.call_sids.0.lock().served_calls.remove(self.key);
    }
}
