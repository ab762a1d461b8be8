//! Decides which callbacks this gateway places now. It owns no clock and makes no request.
//!
//! Every gateway reads the same queue, and derives the same window of callbacks that fit the free slots and the
//! rate. A hash gives each of them to one gateway, and to further ones while it stays unclaimed. So order and
//! rate hold for the cluster even if gateways disagree about their number (`journal/overflow.md`).

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::time::Duration;

use kiln_archive::{AttemptId, AttemptState, CallbackId, CallbackQueue};
use kiln_protocol::Timestamp;
use rustc_hash::FxBuildHasher;

use super::{CALLBACK_WAIT_TIMEOUT, CallbackSettings, RING_TIMEOUT};

/// A claim without an outcome is from a failed gateway once no call can still be ringing, greeted or queued.
const CLAIM_TIMEOUT: Duration =
    (RING_TIMEOUT.saturating_add(CALLBACK_WAIT_TIMEOUT)).saturating_add(Duration::from_secs(30));
/// For this long a claim holds a free slot.
const SLOT_TIMEOUT: Duration = RING_TIMEOUT.saturating_add(Duration::from_secs(15));
/// Until this long after a request, the caller may still be hearing its confirmation.
pub(super) const HANG_UP_TIME_MS: u64 = 10_000;
/// The wait after a failed attempt. It doubles with each.
const FAILURE_DELAY: Duration = Duration::from_secs(10);
/// The time for which each gateway in turn may leave a callback unclaimed.
const TAKEOVER_DELAY: Duration = Duration::from_millis(1500);
/// The rate limit holds over this period, or over the time of one call.
const RATE_PERIOD: Duration = Duration::from_secs(4);
/// This share of the cluster's calls ends while a callback rings, even if calls take 5 minutes and she answers in 6 s.
const ENDING_CALL_SHARE: f64 = 0.02;
/// Slots stay free for the callbacks that the rate limit allows within this time.
const HOLD_PERIOD: Duration = RING_TIMEOUT;

#[derive(Debug, Default, PartialEq)]
pub(super) struct Plan {
    pub attempts: Vec<AttemptId>,
    pub expiries: Vec<Expiry>,
    pub obsolete_attempts: Vec<(AttemptId, AttemptState)>,
    /// The request times of the callbacks to which later callers must each leave a free slot, in order.
    pub held_request_times: Vec<u64>,
    /// The claims to compare with `lost_gateways`.
    pub suspect_attempts: Vec<AttemptId>,
    /// The gateways that have gone down since the last plan.
    pub lost_gateways: Vec<String>,
}

/// A callback to give up, unless it is not exhausted and its caller has renewed it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Expiry {
    pub id: CallbackId,
    pub is_exhausted: bool,
    pub attempt_count: u32,
}

/// What a gateway knows of itself and of the cluster.
pub(super) struct View<'a> {
    pub now: Timestamp,
    pub unix_ms: u64,
    pub free_count: u32,
    pub used_count: u32,
    pub own_name: &'a str,
    pub gateway_names: &'a [String],
}

/// Times are those at which this gateway first saw a state, so no clock is compared with another.
struct Observation {
    state: AttemptState,
    claimed_at: Timestamp,
    changed_at: Timestamp,
}

#[derive(Default)]
pub(super) struct Planner {
    observations: BTreeMap<AttemptId, Observation>,
    /// Since when each callback has been in the window.
    window: BTreeMap<CallbackId, Timestamp>,
    /// From the last view.
    free_count: u32,
    gateway_names: Vec<String>,
}

impl View<'_> {
    /// Returns how many gateways come before this one for `id`.
    fn compute_rank(&self, id: CallbackId) -> u32 {
        let weigh = |name: &str| FxBuildHasher.hash_one((FxBuildHasher.hash_one(id), name));
        let own_weight = weigh(self.own_name);
        self.gateway_names
            .iter()
            .filter(|name| weigh(name) > own_weight)
            .count() as u32
    }
}

impl Planner {
    pub fn compute_plan(
        &mut self,
        settings: &CallbackSettings,
        queue: &CallbackQueue,
        view: &View,
    ) -> Plan {
        let (now, mut plan) = (view.now, Plan::default());
        let rate_period = RATE_PERIOD.max(Duration::from_secs_f64(1.0 / settings.max_calls_per_s));
        self.observations
            .retain(|id, _| queue.attempts.contains_key(id));
        plan.lost_gateways = self.update_gateways(view.gateway_names);
        let mut recent_count = 0;
        for (&id, &state) in &queue.attempts {
            let observation = self.observations.entry(id).or_insert(Observation {
                state,
                claimed_at: now,
                changed_at: now,
            });
            if std::mem::replace(&mut observation.state, state) != state {
                observation.changed_at = now;
            }
            let age = now - observation.claimed_at;
            recent_count += u32::from(age < rate_period);
            if !queue.is_removed(id.callback) {
                if state != AttemptState::Claimed {
                    continue;
                }
                if age < SLOT_TIMEOUT {
                    plan.held_request_times.push(id.callback.requested_unix_ms);
                }
                if !plan.lost_gateways.is_empty() && view.compute_rank(id.callback) == 0 {
                    plan.suspect_attempts.push(id);
                }
            } else if age >= 2 * rate_period && view.compute_rank(id.callback) == 0 {
                plan.obsolete_attempts.push((id, state));
            }
        }
        let mut due_attempts = Vec::new();
        for &id in &queue.ids {
            let attempts = queue.iter_attempts(id);
            let last_attempt = attempts.clone().next_back().map(|(attempt, _)| attempt);
            let number = last_attempt.map_or(0, |attempt| attempt.number + 1);
            let is_exhausted = attempts
                .filter(|(_, state)| *state == AttemptState::Unanswered)
                .count()
                >= settings.max_attempts as usize;
            let is_due = last_attempt
                .is_none_or(|attempt| now >= self.compute_retry_time(settings, attempt));
            let is_old = id.requested_unix_ms + u64::from(settings.expiry_s) * 1000 <= view.unix_ms;
            if (is_exhausted || is_old && is_due) && view.compute_rank(id) == 0 {
                plan.expiries.push(Expiry {
                    id,
                    is_exhausted,
                    attempt_count: number,
                });
            }
            if is_due && !is_exhausted {
                due_attempts.push(AttemptId {
                    callback: id,
                    number,
                });
            }
        }
        let ringing_count = plan.held_request_times.len();
        let held_count = (settings.max_calls_per_s * HOLD_PERIOD.as_secs_f64()).ceil() as usize;
        (plan.held_request_times).extend(
            due_attempts
                .iter()
                .take(held_count)
                .map(|attempt| attempt.callback.requested_unix_ms),
        );
        plan.held_request_times.sort_unstable();

        due_attempts
            .retain(|attempt| attempt.callback.requested_unix_ms + HANG_UP_TIME_MS <= view.unix_ms);
        let rate_count = ((settings.max_calls_per_s * rate_period.as_secs_f64()).round() as u32)
            .saturating_sub(recent_count);
        due_attempts.truncate(rate_count.min(settings.max_calls_per_s.ceil() as u32) as usize);
        due_attempts.truncate(self.count_slots(view).saturating_sub(ringing_count));
        let get_entry_time = |id| self.window.get(&id).copied().unwrap_or(now);
        self.window = (due_attempts.iter())
            .map(|attempt| (attempt.callback, get_entry_time(attempt.callback)))
            .collect();
        due_attempts.retain(|attempt| {
            now - self.window[&attempt.callback]
                >= TAKEOVER_DELAY * view.compute_rank(attempt.callback)
        });
        plan.attempts = due_attempts;
        plan
    }

    /// Returns how many callbacks may ring. A slot counts once it has been free at two polls, because
    /// until then an older caller in any gateway's queue may take it.
    fn count_slots(&mut self, view: &View) -> usize {
        let previous_count = std::mem::replace(&mut self.free_count, view.free_count);
        let free_count = previous_count.min(view.free_count) as usize;
        // Without a free slot the cluster may be above its limit, so an ending call frees none.
        let ending_count = (ENDING_CALL_SHARE * f64::from(view.used_count)) as usize;
        free_count + ending_count.min(free_count)
    }

    /// Returns the gateways that have gone down. A gateway that loses most of them is itself cut off.
    fn update_gateways(&mut self, names: &[String]) -> Vec<String> {
        let mut lost_names = std::mem::replace(&mut self.gateway_names, names.to_vec());
        lost_names.retain(|name| !names.contains(name));
        if lost_names.len() > names.len() {
            lost_names.clear();
        }
        lost_names
    }

    fn compute_retry_time(&self, settings: &CallbackSettings, attempt: AttemptId) -> Timestamp {
        let observation = &self.observations[&attempt];
        observation.changed_at
            + match observation.state {
                AttemptState::Claimed => CLAIM_TIMEOUT,
                AttemptState::Unanswered => Duration::from_secs(settings.retry_interval_s.into()),
                AttemptState::Failed => FAILURE_DELAY * (1 << attempt.number.min(6)),
            }
    }
}

#[cfg(test)]
mod tests;
