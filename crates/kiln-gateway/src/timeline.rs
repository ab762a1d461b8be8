//! Turns a carrier's audio, of any packet size, into consecutive 20 ms frames and flags the missing ones `LOST`.

use std::collections::VecDeque;
use std::time::Duration;

use kiln_protocol::frame::{CallerFrame, SILENCE};
use kiln_protocol::{Audio, FRAME_BYTES, FRAME_DURATION, Timestamp, prefetch_bytes};

pub(crate) const SAMPLE_DURATION: Duration = Duration::from_micros(125);
/// A longer loss is logged as this many samples (5 s), which bounds the work for one packet.
const MAX_GAP_SAMPLE_COUNT: usize = 40_000;
const MAX_QUEUED_KEY_COUNT: usize = 32;
/// How late a packet may be before a frame without audio takes its time.
pub(crate) const JITTER_ALLOWANCE: Duration = Duration::from_millis(60);

/// One frame, with the flags and key of a [`CallerFrame`].
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct LineFrame {
    pub audio: Audio,
    pub flags: u8,
    pub keypad: u8,
    pub is_speech: bool,
}

struct QueuedKey {
    key: u8,
    /// The frames that were due before the press and are still missing.
    overdue_frame_count: u32,
}

/// Assembles one call's frames. Received audio is never discarded, except on hold.
#[derive(Default)]
pub(crate) struct Timeline {
    frames: Vec<LineFrame>,
    partial_samples: Vec<u8>,
    /// Whether `partial_samples` includes received samples.
    has_partial_audio: bool,
    /// Flags for the next completed frame.
    pending_flags: u8,
    /// Flags for every completed frame.
    playout_flags: u8,
    /// Until this time, the next frame that shows no loss gets `PLAYOUT_REPORTED`.
    playout_report_expires_at: Option<Timestamp>,
    keys: VecDeque<QueuedKey>,
    has_unconfirmed_silence: bool,
    is_in_speech: bool,
    /// On hold, when the next frame is due.
    next_hold_frame_at: Option<Timestamp>,
    /// A packet has arrived in this hold, so a later loss hides none of the caller's speech.
    has_packet_on_hold: bool,
    /// The carrier may send the caller's audio and keys in this hold. They are logged, but enter no turn.
    pub logs_input_on_hold: bool,
    /// This hold has logged audio, so its timer allows for jitter.
    has_audio_on_hold: bool,
    /// The samples of each late packet, after the index of their frame relative to the first of `frames`.
    pub late_packets: Vec<(i32, Vec<u8>)>,
}

impl Timeline {
    /// Appends received μ-law samples.
    pub fn push_audio(&mut self, samples: &[u8]) {
        if self.is_on_hold() {
            self.has_packet_on_hold = true;
        } else {
            self.append_samples(samples);
        }
    }

    /// Appends the caller's samples on hold. Their frames replace the timer's, and enter no turn.
    pub fn push_audio_on_hold(&mut self, now: Timestamp, samples: &[u8]) {
        (self.has_packet_on_hold, self.has_audio_on_hold) = (true, true);
        let duration = SAMPLE_DURATION * samples.len() as u32;
        self.next_hold_frame_at =
            (self.next_hold_frame_at).map(|due_at| (due_at + duration).min(now + JITTER_ALLOWANCE));
        self.append_samples(samples);
    }

    /// Keeps `samples` that belong `age_sample_count` samples before the end, where a loss was logged.
    pub fn push_late_packet(&mut self, age_sample_count: i64, samples: Vec<u8>) {
        let end = (self.frames.len() * FRAME_BYTES + self.partial_samples.len()) as i64;
        let index = (end - age_sample_count.max(0)).div_euclid(FRAME_BYTES as i64);
        self.late_packets.push((index as i32, samples));
    }

    /// Appends silence until the next sample has index `offset` in its frame.
    pub fn align_frame(&mut self, offset: usize) {
        if !self.is_on_hold() {
            let sample_count = (FRAME_BYTES + offset - self.partial_samples.len()) % FRAME_BYTES;
            self.push_filler(sample_count, CallerFrame::SUPPRESSED);
        }
    }

    fn append_samples(&mut self, mut samples: &[u8]) {
        while !samples.is_empty() {
            let (head, tail) =
                samples.split_at(samples.len().min(FRAME_BYTES - self.partial_samples.len()));
            samples = tail;
            match Audio::try_from(head) {
                Ok(audio) => self.complete_frame(audio, 0),
                Err(_) => {
                    self.has_partial_audio = true;
                    self.extend_partial_frame(head, 0);
                }
            }
        }
    }

    /// Appends samples that the carrier sent and the line lost. On hold, only the loss before the
    /// first packet counts, because it may have started before the hold.
    pub fn push_loss(&mut self, sample_count: usize) {
        if !self.is_on_hold() {
            self.push_filler(sample_count, CallerFrame::LOST);
        } else if !std::mem::replace(&mut self.has_packet_on_hold, true) {
            let sample_count = sample_count.next_multiple_of(FRAME_BYTES);
            self.push_filler(sample_count, CallerFrame::LOST | CallerFrame::ON_HOLD);
        }
    }

    /// Appends samples for which the carrier sent nothing.
    pub fn push_suppressed(&mut self, sample_count: usize) {
        self.has_unconfirmed_silence |= sample_count > 0;
        if !self.is_on_hold() {
            self.push_filler(sample_count, CallerFrame::SUPPRESSED);
        }
    }

    /// Records on the next frame whether packets were lost in the suppressed samples so far.
    pub fn resolve_silence(&mut self, has_loss: bool) {
        if !std::mem::take(&mut self.has_unconfirmed_silence) {
            return;
        }
        if has_loss || self.pending_flags & CallerFrame::REVEALS_LOSS != 0 {
            self.pending_flags =
                self.pending_flags & !CallerFrame::CONFIRMS_SILENCE | CallerFrame::REVEALS_LOSS;
        } else {
            self.pending_flags |= CallerFrame::CONFIRMS_SILENCE;
        }
    }

    /// Marks the next frame as the start of a silence that the sender announced, not of a stall.
    pub fn announce_silence(&mut self) {
        self.has_unconfirmed_silence = true;
    }

    /// Records on the next frame that the carrier has lost some of the agent's audio.
    pub fn report_playout_loss(&mut self) {
        self.pending_flags |= CallerFrame::PLAYOUT_LOSS;
    }

    /// Records that a reception report accounts for the agent's audio until `expires_at`.
    pub fn record_playout_report(&mut self, expires_at: Timestamp) {
        self.playout_report_expires_at = Some(expires_at);
    }

    /// Discards a reception report that has expired before any frame could carry it.
    pub fn expire_playout_report(&mut self, now: Timestamp) {
        (self.playout_report_expires_at).take_if(|expires_at| *expires_at <= now);
    }

    /// Sets whether the carrier is behind with the agent's audio, for all further frames.
    pub fn set_playout_late(&mut self, is_late: bool) {
        self.playout_flags = if is_late {
            CallerFrame::PLAYOUT_LATE
        } else {
            0
        };
    }

    /// Attaches a key press to the next frame that has none. If the `overdue` audio before the press
    /// turns out to be lost, the press follows that loss.
    pub fn push_key(&mut self, key: u8, overdue: Duration) {
        if (self.logs_input_on_hold || !self.is_on_hold()) && self.keys.len() < MAX_QUEUED_KEY_COUNT
        {
            self.keys.push_back(QueuedKey {
                key,
                overdue_frame_count: overdue.div_duration_f64(FRAME_DURATION) as u32,
            });
        }
    }

    /// On hold, the carrier's audio is music or ringing, and a timer makes the frames instead.
    pub fn set_hold(&mut self, now: Timestamp, is_on_hold: bool) {
        if is_on_hold == self.is_on_hold() {
            return;
        }
        self.flush_partial_frame();
        self.next_hold_frame_at = is_on_hold.then_some(now);
        (self.has_packet_on_hold, self.has_audio_on_hold) = (false, false);
        self.has_unconfirmed_silence |= is_on_hold;
    }

    /// Completes a partial frame with silence, and adds a frame for each queued key.
    pub fn flush_partial_frame(&mut self) {
        while !self.partial_samples.is_empty() || !self.keys.is_empty() {
            self.extend_partial_frame(
                &SILENCE[self.partial_samples.len()..],
                CallerFrame::SUPPRESSED,
            );
        }
    }

    /// Returns whether the last frame was speech.
    pub fn is_in_speech(&self) -> bool {
        self.is_in_speech
    }

    pub fn is_on_hold(&self) -> bool {
        self.next_hold_frame_at.is_some()
    }

    pub fn handle_timeout(&mut self, now: Timestamp) {
        self.expire_playout_report(now);
        if let Some(due_at) = self
            .next_hold_frame_at
            .filter(|_| self.poll_timeout() <= now)
        {
            self.flush_partial_frame();
            self.complete_frame(SILENCE, CallerFrame::ON_HOLD);
            self.next_hold_frame_at = Some(due_at + FRAME_DURATION);
        }
    }

    pub fn poll_timeout(&self) -> Timestamp {
        self.next_hold_frame_at.map_or(Timestamp::MAX, |due_at| {
            due_at + JITTER_ALLOWANCE * self.has_audio_on_hold.into()
        })
    }

    pub fn prefetch_next_frame(&self) {
        prefetch_bytes(self.frames.as_ptr(), size_of::<LineFrame>());
    }

    pub fn drain_frames(&mut self) -> impl Iterator<Item = LineFrame> {
        self.frames.drain(..)
    }

    fn push_filler(&mut self, sample_count: usize, flag: u8) {
        let mut remaining_count = sample_count.min(MAX_GAP_SAMPLE_COUNT);
        while remaining_count > 0 {
            let count = remaining_count.min(FRAME_BYTES - self.partial_samples.len());
            remaining_count -= count;
            // Any lost sample makes its frame a gap.
            self.pending_flags |= flag & CallerFrame::LOST;
            self.extend_partial_frame(&SILENCE[..count], flag);
        }
    }

    /// `empty_flag` marks a frame that these samples complete, if none of its samples was received.
    fn extend_partial_frame(&mut self, samples: &[u8], empty_flag: u8) {
        self.partial_samples.extend_from_slice(samples);
        if let Ok(audio) = Audio::try_from(self.partial_samples.as_slice()) {
            let has_audio = std::mem::take(&mut self.has_partial_audio);
            self.partial_samples.clear();
            self.complete_frame(audio, if has_audio { 0 } else { empty_flag });
        }
    }

    /// Returns the key of the next frame, which has `flags`.
    fn take_key(&mut self, flags: u8) -> Option<u8> {
        let is_lost = flags & CallerFrame::LOST != 0;
        let due = (self.keys).pop_front_if(|queued| !is_lost || queued.overdue_frame_count == 0);
        for queued in &mut self.keys {
            queued.overdue_frame_count = queued.overdue_frame_count.saturating_sub(1);
        }
        due.map(|queued| queued.key)
    }

    fn complete_frame(&mut self, audio: Audio, flags: u8) {
        let keypad = self.take_key(flags).unwrap_or(0);
        self.is_in_speech = kiln_audio::vad::is_speech(&audio);
        let mut flags = flags | self.playout_flags | std::mem::take(&mut self.pending_flags);
        if self.is_on_hold() {
            flags |= CallerFrame::ON_HOLD;
            if self.logs_input_on_hold && audio == [audio[0]; FRAME_BYTES] {
                flags |= CallerFrame::SUPPRESSED;
            }
        }
        if flags & (CallerFrame::LOST | CallerFrame::REVEALS_LOSS) == 0
            && self.playout_report_expires_at.take().is_some()
        {
            flags |= CallerFrame::PLAYOUT_REPORTED;
        }
        self.frames.push(LineFrame {
            audio,
            is_speech: self.is_in_speech,
            flags,
            keypad,
        });
    }
}
