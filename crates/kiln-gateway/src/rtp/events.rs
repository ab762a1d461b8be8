//! Finds key presses in RFC 4733 telephone events.

use rtp_types::RtpPacket;

/// The keys of events 0 to 15.
pub(crate) const EVENT_KEYS: &[u8; 16] = b"0123456789*#ABCD";
/// Relays shift a packet's timestamp within its press, or by this many samples (20 ms).
const MAX_TIMESTAMP_SHIFT: u32 = 160;

/// One packet of a press.
#[derive(Clone, Copy)]
pub(super) struct TelephoneEvent {
    pub timestamp: u32,
    pub duration: u32,
    sequence: u16,
    code: u8,
    has_marker: bool,
    has_ended: bool,
}

impl TelephoneEvent {
    pub fn parse(packet: &RtpPacket) -> Option<Self> {
        let &[code, end_and_volume, high, low] = packet.payload().first_chunk()?;
        Some(Self {
            timestamp: packet.timestamp(),
            duration: u16::from_be_bytes([high, low]).into(),
            sequence: packet.sequence_number(),
            code,
            has_marker: packet.marker_bit(),
            has_ended: end_and_volume & 0x80 != 0,
        })
    }

    pub fn get_key(&self) -> Option<u8> {
        EVENT_KEYS.get(usize::from(self.code)).copied()
    }

    /// Returns whether this packet is part of the press whose latest packet is `press`.
    fn belongs_to(&self, press: &Self) -> bool {
        let sequence_advance = self.sequence.wrapping_sub(press.sequence) as i16;
        let shift = (self.timestamp.wrapping_sub(press.timestamp) as i32).unsigned_abs();
        if self.code != press.code {
            false
        } else if self.has_marker {
            // Some senders give every press the same timestamp.
            shift == 0 && !(press.has_ended && !self.has_ended && sequence_advance > 0)
        } else {
            // A long press continues with a new timestamp (RFC 4733, section 2.5.1.3).
            shift <= press.duration.max(MAX_TIMESTAMP_SHIFT)
                || (!press.has_ended && matches!(sequence_advance, 1..=2))
        }
    }
}

/// Groups event packets into presses. It does not assume that timestamps rise.
#[derive(Default)]
pub(super) struct PressTracker {
    /// The latest packet of each recent press, newest press first.
    presses: [Option<TelephoneEvent>; 2],
    /// A press may have started before this gateway received the stream.
    pub is_mid_stream: bool,
    pub first_audio_timestamp: Option<u32>,
    has_restarted: bool,
}

impl PressTracker {
    pub fn handle_restart(&mut self) {
        (self.has_restarted, self.is_mid_stream) = (true, false);
    }

    /// Returns whether `event` starts a press.
    pub fn handle_event(&mut self, event: TelephoneEvent) -> bool {
        if std::mem::take(&mut self.has_restarted) {
            // The numbers cannot be compared, so only an unfinished press can continue.
            let continues = self.presses[0].is_some_and(|press| {
                press.code == event.code && !press.has_ended && !event.has_marker
            });
            self.presses = [continues.then_some(event), None];
        }
        for (index, press) in self.presses.iter_mut().flatten().enumerate() {
            // An earlier press gets only delayed packets, which are close to its others.
            let is_in_range = index == 0 || event.has_ended || !event.has_marker;
            if is_in_range && event.belongs_to(press) {
                if event.sequence.wrapping_sub(press.sequence) as i16 > 0 {
                    *press = event;
                }
                return false;
            }
        }
        self.presses = [Some(event), self.presses[0]];
        // The previous gateway has logged a press that started there, or lost it in a gap.
        !std::mem::take(&mut self.is_mid_stream)
            || event.has_marker
            || (self.first_audio_timestamp)
                .is_some_and(|first| event.timestamp.wrapping_sub(first) as i32 >= 0)
    }
}
