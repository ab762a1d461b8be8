//! Plays one shard of a workload over a [`Transport`]. It has no clock, thread or socket of its own.

mod calls;
mod population;
mod waiting;
mod wheel;

use std::collections::VecDeque;
use std::rc::Rc;
use std::str::FromStr;
use std::time::Duration;

use kiln_models::profile::ScoreTables;
use kiln_protocol::{CallId, Timestamp, ZONE_COUNT};
use serde::{Deserialize, Serialize};

use self::calls::{CallState, CallTable};
pub(crate) use self::population::find_shard_index;
use self::population::{Identity, Population};
use self::waiting::{DetachedLine, Person, Promises};
use self::wheel::TimerWheel;
use crate::caller::Persona;
use crate::metrics::{Metrics, TurnLabels};
use crate::outcome::Outcome;
use crate::schedule::{Schedule, get_length, intersect};
use crate::session::{FinishedCall, Session, SessionSettings};
use crate::shedding;
use crate::timeline::EndReason;
use crate::transport::{CallKey, Transport, TransportEvent, TransportEventKind};
use crate::workload::Workload;

/// Calls whose sessions are prefetched together, so that their cache misses overlap.
const BATCH_SIZE: usize = 16;
/// After the last phase, a caller who has approved waits this long for the result, so every approval is judged.
pub(crate) const PAYOUT_RESULT_TIMEOUT: Duration = Duration::from_secs(30);

/// One of `count` equal shares of a workload's callers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Shard {
    /// From 0 to `count - 1`.
    pub index: u32,
    /// At least 1.
    pub count: u32,
}

impl Shard {
    /// The whole workload.
    pub const ALL: Self = Self { index: 0, count: 1 };

    /// Returns part `index` of `count` equal parts of this shard.
    pub fn split(self, index: u32, count: u32) -> Self {
        Self {
            index: self.index + self.count * index,
            count: self.count * count,
        }
    }

    fn contains(self, item_index: u64) -> bool {
        item_index % u64::from(self.count) == u64::from(self.index)
    }
}

impl FromStr for Shard {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = || {
            let (index, count) = text.split_once('/')?;
            Some(Self {
                index: index.parse().ok()?,
                count: count.parse::<u16>().ok()?.into(),
            })
        };
        parse()
            .filter(|shard| shard.index < shard.count)
            .ok_or_else(|| "expected INDEX/COUNT with INDEX from 0 to COUNT - 1".to_owned())
    }
}

/// The inputs of a [`Generator`].
#[derive(Clone, Debug)]
pub struct GeneratorSettings {
    /// The workload, whose `seed` determines every draw.
    pub workload: Workload,
    /// The workload's scaled timeline.
    pub schedule: Schedule,
    /// The profile's end-of-turn scores.
    pub scores: ScoreTables,
    /// The start of the run on the transport's clock.
    pub start: Timestamp,
    /// The callers that this generator plays.
    pub shard: Shard,
    /// Leading digits of all caller numbers. Runs on one cluster need different prefixes, because
    /// a caller's number identifies the claim.
    pub number_prefix: u16,
}

/// What a [`Generator`] reports for the history check.
#[derive(Debug)]
pub enum GeneratorOutput {
    /// The platform admitted a call.
    Admitted(CallId),
    /// The transport released an admitted call.
    Finished(Box<FinishedCall>),
}

/// A call's next frame. The serial number tells a stale timer from one for a reused key.
#[derive(Clone, Copy)]
struct FrameTimer {
    key: u32,
    serial_number: u32,
}

impl FrameTimer {
    fn get_key(&self) -> CallKey {
        CallKey(self.key as usize)
    }
}

/// Dials, plays and measures calls.
pub struct Generator {
    workload: Rc<Workload>,
    schedule: Rc<Schedule>,
    start: Timestamp,
    population: Population,
    calls: CallTable,
    promises: Promises,
    /// The serial number of the last frame timer.
    timer_count: u32,
    active_count: usize,
    /// The sum of the active calls' answer times.
    answer_time_sum: Duration,
    frame_timers: TimerWheel<FrameTimer>,
    expired_timers: Vec<FrameTimer>,
    event_batch: Vec<TransportEvent>,
    outputs: VecDeque<GeneratorOutput>,
    metrics: Metrics,
}

impl Generator {
    /// Creates a generator with no calls.
    pub fn new(settings: &GeneratorSettings) -> Self {
        let workload = Rc::new(settings.workload.clone());
        let schedule = Rc::new(settings.schedule.clone());
        Self {
            population: Population::new(settings, Rc::clone(&workload), Rc::clone(&schedule)),
            workload,
            schedule,
            start: settings.start,
            calls: CallTable::default(),
            promises: Promises::default(),
            timer_count: 0,
            active_count: 0,
            answer_time_sum: Duration::ZERO,
            frame_timers: TimerWheel::new(),
            expired_timers: Vec::new(),
            event_batch: Vec::new(),
            outputs: VecDeque::new(),
            metrics: Metrics::default(),
        }
    }

    /// Handles the transport's events, then dials and sends whatever is due.
    pub fn advance(&mut self, transport: &mut (impl Transport + ?Sized)) {
        self.handle_events(transport);
        let clock = transport.read_clock();
        if clock < self.start {
            return;
        }
        let now = clock - self.start;
        while let Some((identity, persona)) = self.population.poll_dial(now) {
            self.dial(now, identity, persona, transport);
        }
        self.answer_callbacks(now, transport);
        let mut expired_timers = std::mem::take(&mut self.expired_timers);
        self.frame_timers.collect_expired(now, &mut expired_timers);
        for batch in expired_timers.chunks(BATCH_SIZE) {
            self.prefetch_senders(batch, transport);
            let clock = transport.read_clock();
            for &timer in batch {
                self.send_frames(timer, clock, transport);
            }
        }
        expired_timers.clear();
        self.expired_timers = expired_timers;
    }

    /// Returns when [`Self::advance`] must next be called if the transport has no event before.
    pub fn get_deadline(&self) -> Timestamp {
        let deadlines = [
            self.frame_timers.get_deadline(),
            self.population.get_deadline(),
        ];
        deadlines
            .into_iter()
            .flatten()
            .min()
            .map_or(Timestamp::MAX, |offset| {
                self.start + offset + Duration::from_micros(1)
            })
    }

    /// Returns the next output. Drain the outputs after each [`Self::advance`].
    pub fn poll_output(&mut self) -> Option<GeneratorOutput> {
        self.outputs.pop_front()
    }

    /// Returns whether every call is released and no caller will dial again.
    pub fn is_finished(&self) -> bool {
        self.calls.is_empty()
            && self.promises.is_empty()
            && self.population.get_deadline().is_none()
    }

    /// Returns the number of answered calls that have not ended.
    pub fn get_active_count(&self) -> usize {
        self.active_count
    }

    /// Returns the sum of those calls' ages at `now`.
    pub fn sum_call_ages(&self, now: Timestamp) -> Duration {
        ((now - self.start) * self.active_count as u32).saturating_sub(self.answer_time_sum)
    }

    /// Returns the measurements so far.
    pub fn get_metrics(&self) -> &Metrics {
        &self.metrics
    }

    /// The first part of [`Self::advance`], which sends no frame.
    pub(crate) fn handle_events(&mut self, transport: &mut (impl Transport + ?Sized)) {
        let mut batch = std::mem::take(&mut self.event_batch);
        loop {
            batch.clear();
            batch.extend(std::iter::from_fn(|| transport.poll_event()).take(BATCH_SIZE));
            if batch.is_empty() {
                break;
            }
            self.prefetch_receivers(&batch);
            batch
                .iter()
                .for_each(|event| self.handle_event(event, transport));
        }
        self.event_batch = batch;
    }

    /// Prefetches the calls of `timers`. The first pass loads the indexes that the second one uses.
    fn prefetch_senders(&self, timers: &[FrameTimer], transport: &mut (impl Transport + ?Sized)) {
        let keys = timers.iter().map(FrameTimer::get_key);
        keys.clone().for_each(|key| self.calls.prefetch_header(key));
        transport.prefetch_calls(&mut keys.clone());
        for session in keys.filter_map(|key| self.calls.get_session(key)) {
            session.prefetch_for_send();
        }
    }

    /// Prefetches what the handlers of `events` use, in the passes of [`Self::prefetch_senders`].
    fn prefetch_receivers(&self, events: &[TransportEvent]) {
        for event in events {
            self.calls.prefetch_header(event.call);
        }
        for event in events {
            if let Some(session) = self.calls.get_session(event.call) {
                session.prefetch_for_event(&event.kind);
            }
        }
        for event in events {
            if let TransportEventKind::AgentFrame { .. } = event.kind
                && let Some(session) = self.calls.get_session(event.call)
            {
                session.prefetch_for_agent_word();
            }
        }
    }

    fn dial(
        &mut self,
        now: Duration,
        mut identity: Identity,
        persona: Persona,
        transport: &mut (impl Transport + ?Sized),
    ) {
        identity.record_attempt(&mut self.metrics.people.counts);
        if self.schedule.is_trunk_down(identity.trunk_index, now) {
            self.metrics.calls.trunk_failures += 1;
            return self.end_attempt(now, Person { identity, persona }, true);
        }
        self.metrics.calls.offered += 1;
        self.metrics.calls.redials += u64::from(identity.is_redial);
        let key = self.calls.allocate_key();
        transport.dial(
            key,
            &identity.caller_number,
            identity.trunk_index as u32 % ZONE_COUNT,
        );
        self.calls.replace_state(
            key,
            CallState::Dialing {
                identity,
                persona: Box::new(persona),
                dial_time: now,
            },
        );
    }

    fn handle_event(&mut self, event: &TransportEvent, transport: &mut (impl Transport + ?Sized)) {
        let time = event.time - self.start;
        match self.calls.get_mut(event.call) {
            Some(CallState::Dialing { .. }) => {
                return self.finish_dial(event, transport);
            }
            Some(CallState::Active { session, .. }) => {
                match (session.handle_event(event, &mut self.metrics), &event.kind) {
                    (Ok(()), _) => {}
                    (Err(reason), TransportEventKind::Diverted) => {
                        return self.divert_call(event.call, time, reason);
                    }
                    (Err(reason), _) => self.end_call(event.call, time, reason, transport),
                }
            }
            Some(CallState::Waiting(_)) => return self.handle_waiting_event(event, transport),
            Some(CallState::Closing(session)) => session.handle_event(event, &mut self.metrics),
            Some(CallState::Vacant) | None => return,
        }
        if matches!(event.kind, TransportEventKind::Released(_)) {
            let state = self.calls.remove(event.call);
            self.finish_session(state, time);
        }
    }

    /// Ends the session of a call that stays on the line, in the overflow queue.
    fn divert_call(&mut self, key: CallKey, time: Duration, reason: EndReason) {
        if let Some((person, _)) = self.close_session(key, time, reason, &mut DetachedLine) {
            let state = self.calls.replace_state(key, CallState::Vacant);
            self.finish_session(state, time);
            self.start_waiting(key, time, person, false);
        }
    }

    fn finish_session(&mut self, state: CallState, time: Duration) {
        if let CallState::Closing(session) = state {
            let mut call = session.finish(time, &mut self.metrics);
            call.observation.record_single_loss();
            self.outputs
                .push_back(GeneratorOutput::Finished(Box::new(call)));
        }
    }

    fn finish_dial(&mut self, event: &TransportEvent, transport: &(impl Transport + ?Sized)) {
        use TransportEventKind::{Answered, Diverted, Released};
        if !matches!(event.kind, Answered(_) | Diverted | Released(_)) {
            return;
        }
        let CallState::Dialing {
            identity,
            persona,
            dial_time,
        } = self.calls.replace_state(event.call, CallState::Vacant)
        else {
            return;
        };
        let (time, persona) = (event.time - self.start, *persona);
        let mut person = Person { identity, persona };
        if let Answered(call_id) = event.kind {
            (self.metrics.admission).record(time.saturating_sub(dial_time));
            return self.start_session(event.call, call_id, time, person, transport);
        }
        self.metrics.calls.refused += 1;
        (person.identity.history).record_outcome(Outcome::Refused, time, &mut self.metrics.people);
        self.metrics.refusal.record(time.saturating_sub(dial_time));
        if let Diverted = event.kind {
            return self.start_waiting(event.call, time, person, false);
        }
        self.calls.remove(event.call);
        self.end_attempt(time, person, true);
    }

    fn end_attempt(&mut self, time: Duration, person: Person, has_failed: bool) {
        let counts = &mut self.metrics.people.counts;
        (self.population).handle_call_end(
            time,
            person.identity,
            person.persona,
            has_failed,
            counts,
        );
    }

    fn start_session(
        &mut self,
        key: CallKey,
        call_id: CallId,
        time: Duration,
        Person {
            mut identity,
            persona,
        }: Person,
        transport: &(impl Transport + ?Sized),
    ) {
        self.outputs.push_back(GeneratorOutput::Admitted(call_id));
        self.metrics.calls.admitted += 1;
        identity.record_admission(&mut self.metrics.people.counts);
        (identity.history).record_outcome(Outcome::Admitted, time, &mut self.metrics.people);
        let settings = SessionSettings {
            key,
            call_id,
            seed: identity.draw_call_seed(),
            caller_number: &identity.caller_number,
            trunk: Some(&self.workload.trunks[identity.trunk_index]),
            schedule: Rc::clone(&self.schedule),
            run_start: self.start,
            answer_time: time,
            has_acknowledgements: transport.has_acknowledgements(),
            has_keyless_copy: transport.has_keyless_copy(),
        };
        let session = Session::new(persona, settings);
        let serial_number = self.timer_count.wrapping_add(1);
        self.timer_count = serial_number;
        let timer = FrameTimer {
            key: key.0 as u32,
            serial_number,
        };
        self.frame_timers
            .insert(session.get_deadline() - self.start, timer);
        let trunk_index = identity.trunk_index;
        self.calls.replace_state(
            key,
            CallState::Active {
                serial_number,
                trunk_index,
                session,
                identity,
            },
        );
        self.active_count += 1;
        self.answer_time_sum += time;
    }

    fn send_frames(
        &mut self,
        timer: FrameTimer,
        clock: Timestamp,
        transport: &mut (impl Transport + ?Sized),
    ) {
        let key = timer.get_key();
        let Some(CallState::Active {
            serial_number,
            trunk_index,
            session,
            identity,
        }) = self.calls.get_mut(key)
        else {
            return self.advance_waiting_call(timer, clock, transport);
        };
        if *serial_number != timer.serial_number {
            return;
        }
        let now = clock - self.start;
        let run_end = self.schedule.get_end();
        let result = if now >= run_end + PAYOUT_RESULT_TIMEOUT
            || (now >= run_end && !session.is_awaiting_payout())
        {
            Err(EndReason::HungUp)
        } else if self.schedule.is_trunk_down(*trunk_index, now) {
            Err(EndReason::TrunkFailure)
        } else {
            session.send_due_frames(clock, transport, &mut self.metrics)
        };
        match result {
            Ok(()) => {
                self.frame_timers
                    .insert(session.get_deadline() - self.start, timer);
                if session.has_finished_turns() {
                    record_turns(
                        session,
                        identity,
                        &self.workload,
                        &self.schedule,
                        &mut self.metrics,
                    );
                }
            }
            Err(reason) => self.end_call(key, now, reason, transport),
        }
    }

    fn end_call(
        &mut self,
        key: CallKey,
        time: Duration,
        reason: EndReason,
        transport: &mut (impl Transport + ?Sized),
    ) {
        if let Some((person, reason)) = self.close_session(key, time, reason, transport) {
            let has_failed = !matches!(reason, EndReason::Completed | EndReason::HungUp);
            self.end_attempt(time, person, has_failed);
        }
    }

    fn close_session(
        &mut self,
        key: CallKey,
        time: Duration,
        reason: EndReason,
        transport: &mut (impl Transport + ?Sized),
    ) -> Option<(Person, EndReason)> {
        let CallState::Active {
            mut identity,
            mut session,
            ..
        } = self.calls.replace_state(key, CallState::Vacant)
        else {
            return None;
        };
        let reason = session.end_call(time, reason, transport);
        record_turns(
            &mut session,
            &identity,
            &self.workload,
            &self.schedule,
            &mut self.metrics,
        );
        self.active_count -= 1;
        self.answer_time_sum -= session.get_answer_time();

        let counts = &mut self.metrics.calls;
        let measured = self.schedule.get_warm_up_end()..self.schedule.get_end();
        counts.connected_s +=
            get_length(&intersect(&(session.get_answer_time()..time), &measured)).as_secs_f64();
        counts.dropped += u64::from(reason.is_platform_failure());
        counts.shed += u64::from(reason == EndReason::Shed);
        counts.silence_timeouts += u64::from(reason == EndReason::SilenceTimeout);
        counts.trunk_failures += u64::from(reason == EndReason::TrunkFailure);
        let failure = match reason {
            EndReason::Shed => Some(Outcome::Shed),
            _ => reason.is_platform_failure().then_some(Outcome::Dropped),
        };
        if let Some(outcome) = failure {
            (identity.history).record_outcome(outcome, time, &mut self.metrics.people);
        }

        let (persona, closing_session) = session.close(reason);
        self.calls
            .replace_state(key, CallState::Closing(Box::new(closing_session)));
        Some((Person { identity, persona }, reason))
    }
}

fn record_turns(
    session: &mut Session<Persona>,
    identity: &Identity,
    workload: &Workload,
    schedule: &Schedule,
    metrics: &mut Metrics,
) {
    for turn in session.take_finished_turns() {
        // Later turns have no load beside them.
        if turn.end_time > schedule.get_end() {
            continue;
        }
        let labels = TurnLabels {
            // A turn that a fault caught while it waited for its reply belongs to the fault.
            period: schedule.get_interval_period(turn.end_time, turn.get_wait_end()),
            reply_period: schedule.get_interval_period(turn.end_time, turn.exchange_end_time),
            warm_up_end: schedule.get_warm_up_end(),
            caller_type: workload
                .caller_types
                .get_index(identity.type_index)
                .map_or("", |(name, _)| name),
            trunk: workload
                .trunks
                .get_index(identity.trunk_index)
                .map_or("", |(name, _)| name),
        };
        metrics.record_turn(&turn, &labels);
        let is_shed = turn.reply_delay.is_none()
            && shedding::is_answered_by_notice(
                turn.get_wait_end(),
                session.read_timeline(),
                schedule,
            );
        metrics.calls.shed_turns += u64::from(is_shed);
        if shedding::is_shortage_settled(turn.end_time, schedule)
            && shedding::find_notice_time(session.read_timeline()).is_none()
        {
            (metrics.shortage_turns).record_or_infinite(turn.get_voice_to_voice());
        }
    }
}
