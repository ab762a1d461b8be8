//! The host's client: the production playout queue behind a delayed connection.

use std::time::Duration;

use kiln_protocol::frame::AgentFrame;
use kiln_protocol::ingest::SetFence;
use kiln_protocol::record::PlayoutPosition;
use kiln_protocol::{Epoch, Timestamp};

use crate::{Event, Host, PlayedFrame, Stages};

/// The interval at which a frame that the fence holds is checked again.
const RETRY_INTERVAL: Duration = Duration::from_millis(4);

pub(super) enum Downlink {
    Frames(Vec<AgentFrame>),
    Stamp(Timestamp),
    Pause,
    SetFence(SetFence),
    Fence(Epoch),
}

impl<S: Stages> Host<S> {
    pub(super) fn send_downlink(&mut self, downlink: Downlink) {
        let event = Event::Downlink(self.call.get_epoch().term, downlink);
        self.schedule_event(self.downlink_delay, event);
    }

    pub(super) fn handle_downlink(&mut self, downlink: Downlink) {
        match downlink {
            Downlink::Frames(frames) => {
                let rewinds: Vec<_> = (frames.iter())
                    .filter_map(|frame| self.queue.push_frame(frame))
                    .collect();
                for rewind in rewinds {
                    (self.call).handle_rewind(rewind.epoch, rewind.next_index, &mut self.context);
                }
                if !std::mem::replace(&mut self.is_playout_scheduled, true) {
                    self.schedule_event(self.queue.get_due_time() - self.context.now, Event::Play);
                }
            }
            Downlink::Stamp(stamp) => self.queue.fence.renew_stamp(stamp),
            Downlink::Pause => self.queue.discard_frames(),
            Downlink::Fence(epoch) => _ = self.queue.raise_epoch(epoch),
            Downlink::SetFence(SetFence { serial, thresholds }) => {
                self.queue.fence.set_thresholds(thresholds);
                if thresholds.is_none() {
                    self.confirmed_serial = Some(serial);
                    self.send_confirmation();
                }
            }
        }
    }

    pub(super) fn send_confirmation(&mut self) {
        if let Some(serial) = self.confirmed_serial.take_if(|_| !self.is_uplink_stalled) {
            (self.call).handle_fence_confirmation(serial, &mut self.context);
        }
    }

    pub(super) fn play_frame(&mut self) {
        let now = self.context.now;
        if let Some((epoch, index, audio)) = self.queue.pop_frame(now, now) {
            let word = S::decode_frame(&audio);
            self.played = PlayoutPosition {
                epoch,
                frame_count: index + 1,
            };
            if !self.is_playout_lost {
                self.played_frames.push(PlayedFrame {
                    time: now,
                    position: self.played,
                    word,
                });
            }
        }
        self.is_playout_scheduled = !self.queue.is_empty();
        if self.is_playout_scheduled {
            let stamp = Timestamp::from_micros(self.context.client_clock_us);
            self.send_downlink(Downlink::Stamp(stamp));
            let delay = (self.queue.get_due_time() - now).max(RETRY_INTERVAL);
            self.schedule_event(delay, Event::Play);
        }
    }
}
