//! The polling and the event queue that both carrier transports use.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use kiln_check::PacketTransit;
use kiln_net::read_clock;
use kiln_protocol::{Audio, Timestamp};
use mio::{Events, Poll, Registry, Token};

use super::{CallKey, TransportEvent, TransportEventKind};

/// Interval between timeout checks.
pub(super) const SCAN_INTERVAL: Duration = Duration::from_millis(50);
/// Interval between polls. It counts in the generator's lateness, but not in the time of received
/// audio, which has kernel timestamps.
const TICK_US: u64 = 2000;
const MAX_EVENT_COUNT: usize = 8192;

pub(super) struct Poller {
    poll: Poll,
    events: Events,
    next_scan_at: Timestamp,
    next_poll_at: Timestamp,
    /// The start of the last poll that returned every ready socket.
    complete_poll_at: Timestamp,
    /// The value of `complete_poll_at` before the last poll.
    drained_at: Timestamp,
}

impl Poller {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            poll: Poll::new()?,
            events: Events::with_capacity(MAX_EVENT_COUNT),
            next_scan_at: Timestamp::ZERO,
            next_poll_at: Timestamp::ZERO,
            complete_poll_at: Timestamp::ZERO,
            drained_at: Timestamp::ZERO,
        })
    }

    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Sleeps until the next tick, and returns the time.
    pub fn wait_for_tick(&mut self) -> Timestamp {
        std::thread::sleep(self.next_poll_at - read_clock());
        let now = read_clock();
        self.next_poll_at = Timestamp::from_micros((now.as_micros() + 1).next_multiple_of(TICK_US));
        now
    }

    /// Sleeps until the next tick. Returns each ready socket and whether its input has ended.
    /// If the thread waited in `epoll`, each of the gateway's writes would have to wake it.
    pub fn poll_sockets(&mut self) -> io::Result<Vec<(Token, bool)>> {
        let polled_at = self.wait_for_tick();
        self.poll.poll(&mut self.events, Some(Duration::ZERO))?;
        let events = self.events.iter();
        let sockets: Vec<_> = events
            .map(|event| (event.token(), event.is_read_closed()))
            .collect();
        self.drained_at = self.complete_poll_at;
        if sockets.len() < MAX_EVENT_COUNT {
            self.complete_poll_at = polled_at;
        }
        Ok(sockets)
    }

    /// Returns a time up to which all input was reported by the polls before the last one.
    pub fn get_drain_time(&self) -> Timestamp {
        self.drained_at
    }

    /// Returns true once in each [`SCAN_INTERVAL`].
    pub fn take_scan(&mut self, now: Timestamp) -> bool {
        let is_due = now >= self.next_scan_at;
        if is_due {
            self.next_scan_at = now + SCAN_INTERVAL;
        }
        is_due
    }
}

#[derive(Default)]
pub(super) struct EventQueue(VecDeque<TransportEvent>);

impl EventQueue {
    /// Adds an event at the current time.
    pub fn push(&mut self, call: CallKey, kind: TransportEventKind) {
        let time = read_clock();
        self.0.push_back(TransportEvent { call, time, kind });
    }

    /// Announces that the next agent frame can have arrived up to `uncertainty` before `time`.
    pub fn push_uncertainty(&mut self, call: CallKey, time: Timestamp, uncertainty: Duration) {
        if !uncertainty.is_zero() {
            let kind = TransportEventKind::ArrivalUncertain(uncertainty);
            self.0.push_back(TransportEvent { call, time, kind });
        }
    }

    pub fn push_transit(&mut self, call: CallKey, time: Timestamp, transit: PacketTransit) {
        let kind = TransportEventKind::PacketTransit(transit);
        self.0.push_back(TransportEvent { call, time, kind });
    }

    pub fn push_agent_frame(&mut self, call: CallKey, time: Timestamp, audio: Audio) {
        let position = None;
        let kind = TransportEventKind::AgentFrame { audio, position };
        self.0.push_back(TransportEvent { call, time, kind });
    }

    pub fn pop(&mut self) -> Option<TransportEvent> {
        self.0.pop_front()
    }
}
