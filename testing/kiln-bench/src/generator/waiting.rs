//! The people whom the overflow policy holds: on the line, or with the promise of a callback.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kiln_models::script::{ScriptFrame, decode_word};
use kiln_protocol::Timestamp;
use kiln_protocol::frame::SILENCE;
use rand::Rng;

use super::calls::CallState;
use super::population::Identity;
use super::{FrameTimer, Generator};
use crate::FRAME_DURATION;
use crate::caller::Persona;
use crate::outcome::Outcome;
use crate::transport::{CallKey, Disconnection, Transport, TransportEvent, TransportEventKind};

/// From the end of a request to the key.
const REACTION_TIME: Duration = Duration::from_millis(700);
/// The prompts of a queue repeat sooner than this.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(40);

pub(super) struct Person {
    pub identity: Identity,
    pub persona: Persona,
}

pub(super) struct WaitingCall {
    pub person: Person,
    serial_number: u32,
    started_at: Duration,
    next_frame_at: Duration,
    hangs_up_at: Duration,
    heard_at: Duration,
    /// The words since the last one that the caller reacted to, in lower case and without punctuation.
    heard_text: String,
    key_due_at: Option<Duration>,
    accepts_callback: bool,
    promise: Promise,
    has_hung_up: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Promise {
    None,
    /// It was made in this call, at this time.
    New(Duration),
    /// This call keeps it.
    Earlier,
}

/// The people who were promised a callback, and are not on the line.
#[derive(Default)]
pub(super) struct Promises {
    /// By number, with the time of a promise that has not rung yet.
    people: BTreeMap<String, (Person, Option<Duration>)>,
    unrung_promises: BTreeSet<(Duration, String)>,
    answer_times: BTreeSet<(Duration, String)>,
}

impl Promises {
    pub fn is_empty(&self) -> bool {
        self.people.is_empty()
    }
}

/// Lets the session of a diverted call end without a hang-up.
pub(super) struct DetachedLine;

impl Transport for DetachedLine {
    fn dial(&mut self, _: CallKey, _: &str, _: u32) {}

    fn send_frame(&mut self, _: Timestamp, _: CallKey, _: Option<&kiln_protocol::Audio>) -> bool {
        false
    }

    fn disconnect(&mut self, _: CallKey, _: Disconnection) {}

    fn poll_event(&mut self) -> Option<TransportEvent> {
        None
    }
}

impl WaitingCall {
    fn hear_word(&mut self, time: Duration, word: &str) {
        self.heard_at = time;
        self.heard_text.push(' ');
        (self.heard_text).extend(
            word.to_lowercase()
                .chars()
                .filter(char::is_ascii_alphanumeric),
        );
        if self.heard_text.ends_with(" press 1") {
            self.key_due_at = self.accepts_callback.then_some(time + REACTION_TIME);
        } else if self.heard_text.ends_with(" we will call you back")
            && self.promise == Promise::None
        {
            self.promise = Promise::New(time);
        } else if self.heard_text.len() < 200 {
            return;
        }
        self.heard_text
            .drain(..self.heard_text.len().saturating_sub(30));
    }
}

impl Generator {
    pub(super) fn start_waiting(
        &mut self,
        key: CallKey,
        now: Duration,
        mut person: Person,
        is_callback: bool,
    ) {
        let (table, rng) = (&self.workload.overflow, &mut person.identity.overflow_rng);
        let serial_number = self.timer_count.wrapping_add(1);
        self.timer_count = serial_number;
        let call = WaitingCall {
            serial_number,
            started_at: now,
            next_frame_at: now,
            hangs_up_at: now + Duration::from_secs_f64(table.wait_timeout_s.sample(rng)),
            heard_at: now,
            heard_text: String::new(),
            key_due_at: None,
            accepts_callback: is_callback || rng.random_bool(table.accept_probability),
            promise: if is_callback {
                Promise::Earlier
            } else {
                Promise::None
            },
            has_hung_up: false,
            person,
        };
        self.frame_timers.insert(
            now,
            FrameTimer {
                key: key.0 as u32,
                serial_number,
            },
        );
        self.calls
            .replace_state(key, CallState::Waiting(Box::new(call)));
    }

    pub(super) fn advance_waiting_call(
        &mut self,
        timer: FrameTimer,
        clock: Timestamp,
        transport: &mut (impl Transport + ?Sized),
    ) {
        let (key, now) = (timer.get_key(), clock - self.start);
        let Some(CallState::Waiting(call)) = self.calls.get_mut(key) else {
            return;
        };
        if call.serial_number != timer.serial_number {
            return;
        }
        if now
            >= (call.hangs_up_at.min(call.heard_at + SILENCE_TIMEOUT)).min(self.schedule.get_end())
        {
            call.has_hung_up = true;
            return transport.disconnect(key, Disconnection::HangUp);
        }
        if call.key_due_at.take_if(|time| *time <= now).is_some() {
            transport.press_key(key, b'1');
        }
        while call.next_frame_at <= now {
            transport.send_frame(clock, key, Some(&SILENCE));
            call.next_frame_at += FRAME_DURATION;
        }
        self.frame_timers.insert(call.next_frame_at, timer);
    }

    pub(super) fn handle_waiting_event(
        &mut self,
        event: &TransportEvent,
        transport: &(impl Transport + ?Sized),
    ) {
        let time = event.time - self.start;
        let Some(CallState::Waiting(call)) = self.calls.get_mut(event.call) else {
            return;
        };
        let call_id = match &event.kind {
            TransportEventKind::AgentFrame { audio, .. } => {
                if let Some(ScriptFrame::Agent(word)) = decode_word(audio)
                    && word.position + 1 == word.frame_count
                {
                    call.hear_word(time, word.text.as_str());
                }
                return;
            }
            TransportEventKind::Said(text) => {
                return text
                    .split_whitespace()
                    .for_each(|word| call.hear_word(time, word));
            }
            TransportEventKind::Answered(call_id) if !call.has_hung_up => Some(*call_id),
            TransportEventKind::Released(_) => None,
            _ => return,
        };
        let CallState::Waiting(mut call) = self.calls.replace_state(event.call, CallState::Vacant)
        else {
            return;
        };
        let people = &mut self.metrics.people;
        if let Some(call_id) = call_id {
            match call.promise {
                Promise::Earlier => people.counts.callbacks_served += 1,
                _ => people
                    .queue_wait
                    .record(time.saturating_sub(call.started_at)),
            }
            return self.start_session(event.call, call_id, time, call.person, transport);
        }
        self.calls.remove(event.call);
        let number = call.person.identity.caller_number.clone();
        let promised_at = match call.promise {
            Promise::None => {
                if time < self.schedule.get_end() {
                    (call.person.identity.history).record_outcome(Outcome::Abandoned, time, people);
                }
                return self.end_attempt(time, call.person, true);
            }
            Promise::Earlier => None,
            Promise::New(promised_at) => {
                people.counts.callbacks_promised += 1;
                (call.person.identity.history).record_outcome(Outcome::Promised, time, people);
                call.person.identity.record_settlement(&mut people.counts);
                self.promises
                    .unrung_promises
                    .insert((promised_at, number.clone()));
                Some(promised_at)
            }
        };
        self.promises
            .people
            .insert(number, (call.person, promised_at));
    }

    /// Notes the callbacks that ring, and answers those that are due.
    pub(super) fn answer_callbacks(
        &mut self,
        now: Duration,
        transport: &mut (impl Transport + ?Sized),
    ) {
        if now >= self.schedule.get_end() {
            self.promises = Promises::default();
            return;
        }
        while let Some(number) = transport.poll_ringing_number() {
            self.record_ring(now, number);
        }
        while let Some((_, number)) = (self
            .promises
            .answer_times
            .first()
            .filter(|(time, _)| *time <= now))
        .cloned()
        {
            self.promises.answer_times.pop_first();
            let Some((person, _)) = self.promises.people.remove(&number) else {
                continue;
            };
            let key = self.calls.allocate_key();
            if transport.answer_callback(key, &number) {
                self.start_waiting(key, now, person, true);
            } else {
                self.calls.remove(key);
                self.promises.people.insert(number, (person, None));
            }
        }
    }

    fn record_ring(&mut self, now: Duration, number: String) {
        let table = &self.workload.overflow;
        let Some((person, promised_at)) = self.promises.people.get_mut(&number) else {
            self.metrics.people.counts.callbacks_unexpected += 1;
            return;
        };
        let rng = &mut person.identity.overflow_rng;
        if rng.random_bool(table.answer_probability) {
            let delay = Duration::from_secs_f64(table.answer_delay_s.sample(rng));
            self.promises
                .answer_times
                .insert((now + delay, number.clone()));
        }
        if let Some(promised_at) = promised_at.take() {
            self.record_first_ring(now, promised_at, &number);
        }
    }

    fn record_first_ring(&mut self, now: Duration, promised_at: Duration, number: &str) {
        let (people, unrung_promises) =
            (&mut self.metrics.people, &mut self.promises.unrung_promises);
        let oldest_time = unrung_promises
            .first()
            .map_or(promised_at, |(time, _)| *time);
        unrung_promises.remove(&(promised_at, number.to_owned()));
        people.counts.callbacks_rung += 1;
        people.callback_wait.record(now.saturating_sub(promised_at));
        people
            .callback_overtaking
            .record(promised_at.saturating_sub(oldest_time));
    }
}
