//! Logs a key press once, although a carrier may report it by several methods.

use std::time::Duration;

use kiln_protocol::Timestamp;

use crate::timeline::Timeline;

/// How long after the last sign of a press another method may report it.
const MERGE_PERIOD: Duration = Duration::from_millis(500);
/// The same if either method is `INFO`, which takes another path. It covers three retransmissions.
const INFO_MERGE_PERIOD: Duration = Duration::from_secs(4);

#[derive(Clone, Copy)]
pub(super) enum KeyMethod {
    Event = 1,
    Tone = 2,
    Info = 4,
}

struct Press {
    key: u8,
    /// A bit for each [`KeyMethod`] that has reported the press.
    methods: u8,
    active_at: Timestamp,
}

#[derive(Default)]
pub(super) struct Keypad {
    /// Oldest first.
    recent_presses: Vec<Press>,
}

impl Keypad {
    const MAX_PRESS_COUNT: usize = 32;

    /// `overdue` is the audio that was due before the press and has not arrived.
    pub fn start_press(
        &mut self,
        now: Timestamp,
        key: u8,
        method: KeyMethod,
        overdue: Duration,
        timeline: &mut Timeline,
    ) {
        let presses = &mut self.recent_presses;
        presses.retain(|press| now - press.active_at <= INFO_MERGE_PERIOD);
        let is_same_press = |press: &&mut Press| {
            let has_info = (press.methods | method as u8) & KeyMethod::Info as u8 != 0;
            press.key == key
                && press.methods & method as u8 == 0
                && (has_info || now - press.active_at <= MERGE_PERIOD)
        };
        if let Some(press) = presses.iter_mut().find(is_same_press) {
            (press.methods, press.active_at) = (press.methods | method as u8, now);
            return;
        }
        if presses.len() == Self::MAX_PRESS_COUNT {
            presses.remove(0);
        }
        presses.push(Press {
            key,
            methods: method as u8,
            active_at: now,
        });
        timeline.push_key(key, overdue);
    }

    /// Notes that `key` is still down.
    pub fn extend_press(&mut self, now: Timestamp, key: u8) {
        if let Some(press) = (self.recent_presses.last_mut()).filter(|press| press.key == key) {
            press.active_at = now;
        }
    }
}
