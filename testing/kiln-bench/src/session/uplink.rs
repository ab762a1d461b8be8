//! A call's recent and next caller frames: when each is due, sent and acknowledged.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use kiln_check::FrameDigest;
use kiln_protocol::Timestamp;

use super::SessionSettings;
use crate::FRAME_DURATION;
use crate::line::Line;
use crate::metrics::Metrics;
use crate::prefetch::prefetch_value;
use crate::schedule::{Period, Schedule};

const SLOT_COUNT: u32 = 32;
/// Leaves slots for the last 160 ms of sent frames, which may be unacknowledged.
pub(super) const MAX_PLANNED_FRAME_COUNT: u32 = SLOT_COUNT - 9;
const FRAME_US: u64 = FRAME_DURATION.as_micros() as u64;

/// One frame. Delays count from its scheduled time.
#[derive(Clone, Copy, Default)]
struct Slot {
    due_delay_us: u32,
    send_delay_us: u32,
    digest: FrameDigest,
    is_lost: bool,
}

#[repr(C)]
pub(super) struct Uplink {
    pub sent_count: u32,
    pub acknowledged_count: u32,
    /// The frames whose transit is drawn. The last [`SLOT_COUNT`] of them are in `slots`.
    drawn_count: u32,
    /// The frames that [`Self::poll_sent_frame`] has returned.
    polled_count: u32,
    answered_at: Timestamp,
    longest_wait_us: u64,
    pub run_start: Timestamp,
    pub schedule: Rc<Schedule>,
    /// Indexed by sequence number, cyclically.
    slots: [Slot; SLOT_COUNT as usize],
    /// The due times of the unacknowledged frames that no longer have a slot.
    evicted_due_times: VecDeque<Timestamp>,
    has_acknowledgements: bool,
    /// The call changed controller in a fault window.
    pub is_hit_by_fault: bool,
}

impl Uplink {
    pub const HEADER_BYTES: usize = std::mem::offset_of!(Self, slots);

    pub fn new(settings: SessionSettings) -> Self {
        Self {
            sent_count: 0,
            acknowledged_count: 0,
            drawn_count: 0,
            polled_count: 0,
            answered_at: settings.run_start + settings.answer_time,
            longest_wait_us: 0,
            run_start: settings.run_start,
            schedule: settings.schedule,
            slots: Default::default(),
            evicted_due_times: VecDeque::new(),
            has_acknowledgements: settings.has_acknowledgements,
            is_hit_by_fault: false,
        }
    }

    /// Draws the transit of each frame up to `last_sequence`. Every sent frame must have been polled.
    pub fn draw_transits(&mut self, last_sequence: u32, line: &mut Line) {
        for sequence in self.drawn_count..last_sequence + 1 {
            if self.has_acknowledgements && sequence >= self.acknowledged_count + SLOT_COUNT {
                self.evicted_due_times
                    .push_back(self.get_due_time(sequence - SLOT_COUNT));
            }
            let time = self.get_scheduled_time(sequence) - self.run_start;
            let transit = line.transmit_frame(time);
            let delay_ns = (transit.arrival_time - time).as_nanos() as u64;
            let slot = self.get_slot_mut(sequence);
            slot.due_delay_us = delay_ns.div_ceil(1000).try_into().unwrap_or(u32::MAX);
            slot.is_lost = transit.is_lost;
            self.drawn_count += 1;
        }
    }

    #[inline]
    pub fn get_scheduled_time(&self, sequence: u32) -> Timestamp {
        self.add_delay(sequence, 0)
    }

    /// Returns when a frame that has a slot is due at the edge.
    #[inline]
    pub fn get_due_time(&self, sequence: u32) -> Timestamp {
        self.add_delay(sequence, self.get_slot(sequence).due_delay_us)
    }

    #[inline]
    pub fn is_lost(&self, sequence: u32) -> bool {
        self.get_slot(sequence).is_lost
    }

    #[inline]
    pub fn prefetch_next_slots(&self) {
        prefetch_value(self.get_slot(self.sent_count));
        prefetch_value(self.get_slot(self.sent_count + 1));
    }

    #[inline]
    pub fn prefetch_unacknowledged_slot(&self) {
        prefetch_value(self.get_slot(self.acknowledged_count));
    }

    /// Records that the next frame was sent at `clock`.
    #[inline]
    pub fn record_send(&mut self, clock: Timestamp, digest: FrameDigest) {
        let delay_us = clock.as_micros() - self.get_scheduled_time(self.sent_count).as_micros();
        let slot = self.get_slot_mut(self.sent_count);
        (slot.send_delay_us, slot.digest) = (delay_us.try_into().unwrap_or(u32::MAX), digest);
        self.sent_count += 1;
    }

    /// Returns the sequence number, send time and digest of each sent frame once.
    #[inline]
    pub fn poll_sent_frame(&mut self) -> Option<(u32, Timestamp, FrameDigest)> {
        let sequence = self.polled_count;
        (sequence < self.sent_count).then(|| {
            self.polled_count += 1;
            let slot = self.get_slot(sequence);
            (
                sequence,
                self.add_delay(sequence, slot.send_delay_us),
                slot.digest,
            )
        })
    }

    /// Records the wait of each frame that the acknowledgement of `frame_count` frames covers first.
    #[inline]
    pub fn handle_acknowledgement(
        &mut self,
        time: Timestamp,
        frame_count: u32,
        metrics: &mut Metrics,
    ) {
        while self.acknowledged_count < frame_count.min(self.sent_count) {
            let due_time = self.take_oldest_due_time();
            self.acknowledged_count += 1;
            let wait_us = time.as_micros().saturating_sub(due_time.as_micros());
            self.longest_wait_us = self.longest_wait_us.max(wait_us);
            match self
                .schedule
                .get_interval_period(due_time - self.run_start, time - self.run_start)
            {
                Period::Steady => metrics.frame_ack.record_rounded(time - due_time),
                Period::Fault => metrics.frame_ack_fault.record_rounded(time - due_time),
                Period::WarmUp => {}
            }
        }
    }

    /// Records a released call's failover time, which is infinite if a fault left frames unacknowledged.
    pub fn record_failover(&mut self, time: Duration, metrics: &mut Metrics) {
        let is_waiting = self.has_acknowledgements && self.acknowledged_count < self.sent_count;
        let due_time = is_waiting.then(|| self.take_oldest_due_time() - self.run_start);
        if due_time.is_some_and(|due_time| {
            self.schedule.get_interval_period(due_time, time) == Period::Fault
        }) {
            metrics.failover.record_or_infinite(None);
        } else if self.is_hit_by_fault {
            metrics
                .failover
                .record(Duration::from_micros(self.longest_wait_us));
        }
    }

    #[inline]
    fn take_oldest_due_time(&mut self) -> Timestamp {
        if self.acknowledged_count + SLOT_COUNT >= self.drawn_count {
            return self.get_due_time(self.acknowledged_count);
        }
        self.take_evicted_due_time()
    }

    #[cold]
    #[inline(never)]
    fn take_evicted_due_time(&mut self) -> Timestamp {
        self.evicted_due_times
            .pop_front()
            .expect("draw_transits saves the due time before it reuses a slot")
    }

    #[inline]
    fn add_delay(&self, sequence: u32, delay_us: u32) -> Timestamp {
        Timestamp::from_micros(
            self.answered_at.as_micros()
                + FRAME_US * (u64::from(sequence) + 1)
                + u64::from(delay_us),
        )
    }

    #[inline]
    fn get_slot(&self, sequence: u32) -> &Slot {
        &self.slots[(sequence % SLOT_COUNT) as usize]
    }

    #[inline]
    fn get_slot_mut(&mut self, sequence: u32) -> &mut Slot {
        &mut self.slots[(sequence % SLOT_COUNT) as usize]
    }
}
