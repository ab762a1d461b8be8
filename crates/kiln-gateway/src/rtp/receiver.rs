//! Turns a carrier's RTP packets into audio, gaps, suppressed silence and key presses.

mod hold_sound;
mod packet_counts;
mod packet_delay;
mod suppression;

use std::time::Duration;

use kiln_audio::g711::{ULAW_SILENCE, convert_alaw_to_ulaw};
use kiln_audio::vad::is_speech;
use kiln_protocol::frame::SILENCE;
use kiln_protocol::{Audio, FRAME_BYTES, Timestamp};
use rtp_types::RtpPacket;

use self::hold_sound::HoldSound;
use self::packet_counts::PacketCounts;
use self::packet_delay::PacketDelay;
use self::suppression::{MIN_PAUSE_SAMPLE_COUNT, SuppressionHistory};
use super::events::{PressTracker, TelephoneEvent};
use super::keypad::{KeyMethod, Keypad};
use super::reorder::{Continuity, ReorderBuffer};
use super::tones::{MIN_BLOCK_COUNT, ToneDetector, ToneState};
use super::{COMFORT_NOISE, MAX_HANG_UP_DELAY, PCMA, PCMU, UNORDERED_KEY};
use crate::pacing::{AudioBudget, MAX_LEAD};
use crate::timeline::{JITTER_ALLOWANCE, SAMPLE_DURATION, Timeline};

/// How late a packet may be before it starts a silence that no comfort noise or event packet announced.
/// The agent needs 200 ms of silence to end a turn, so this wait does not delay a reply.
const UNANNOUNCED_SILENCE_DELAY: Duration = Duration::from_millis(200);
/// The same directly after speech. A sender's detector keeps sending for a while after speech, so
/// this is far more likely a stall of the network, in which the agent must not take the turn.
const INTERRUPTED_SPEECH_DELAY: Duration = Duration::from_secs(2);
/// The same for a source that sends its silence. Delayed packets are logged after the silence that
/// replaced them, so filling a stall would count a pause twice.
const CONTINUOUS_SOURCE_DELAY: Duration = Duration::from_secs(5);
/// If such a source stops in speech, but might suppress a longer silence, this many samples (15 s) are
/// logged as lost before any silence.
const MAX_STALL_SAMPLE_COUNT: u32 = 120_000;
/// The limit (70 s) for any other. The media timeout ends the call before it, unless RTCP arrives.
const MEDIA_TIMEOUT_SAMPLE_COUNT: u32 = 560_000;
/// A source that sends this many quiet samples (1 s) in a row does not suppress silence.
const MAX_HANGOVER_SAMPLE_COUNT: u32 = 8000;
/// If the logged silence exceeds the sender's own by this many samples (200 ms), its packets were
/// delayed. That silence is then reported as a gap, so that it cannot release a payout.
const MAX_EXCESS_SILENCE: u32 = 1600;
/// A renumbered stream cannot show that nothing is missing, so it has lost at least this many samples
/// (60 ms), which could hide a word.
const MIN_RENUMBERING_LOSS: u32 = 480;
/// A loss exceeds the time that passed by at most this many samples (1 s), whatever the numbers say.
const MAX_EXCESS_LOSS: u32 = 8000;
/// How far the sum of those excesses may run ahead of real time.
const MAX_EXCESS_LOSS_LEAD: Duration = Duration::from_secs(2);
/// The loss (600 ms) that stands for a discarded key or utterance. A shorter one in silence is no gap.
const DISCARDED_INPUT_LOSS: u32 = 4800;
/// This many samples (80 ms) of speech have stopped the agent.
const MIN_ONSET_SAMPLE_COUNT: u32 = 640;
/// A source may pause its audio for this many samples (300 ms) after a key press.
const MAX_PAUSE_AFTER_PRESS: u32 = 2400;
/// A packet with this delay is no evidence that the caller is still silent.
const MAX_PACKET_DELAY: Duration = Duration::from_millis(30);
/// For this many samples (1 s), neither are the frames that fill a stall.
const MAX_AWAITED_SAMPLE_COUNT: u32 = 8000;
const FRAME_SAMPLE_COUNT: u32 = FRAME_BYTES as u32;

#[derive(Default)]
pub(super) struct RtpReceiver {
    reorder_buffer: ReorderBuffer,
    depacketizer: Depacketizer,
    has_exceeded_budget: bool,
}

impl RtpReceiver {
    /// `is_mid_stream` means that another gateway received the earlier packets.
    pub fn new(is_mid_stream: bool) -> Self {
        let mut receiver = Self::default();
        receiver.depacketizer.is_mid_stream = is_mid_stream;
        receiver.depacketizer.presses.is_mid_stream = is_mid_stream;
        receiver
    }

    pub fn is_source_continuous(&self) -> bool {
        self.depacketizer.is_source_continuous
    }

    pub fn get_audio_due_time(&self) -> Option<Timestamp> {
        self.depacketizer.next_audio_at
    }

    /// Returns whether an absence of packets would now be a stall, and not silence.
    pub fn is_silence_sent(&self) -> bool {
        self.depacketizer.is_source_continuous && !self.depacketizer.is_silence_announced
    }

    /// Expects packets in silence too. The time before the first one is then a stall, in which the caller may be speaking.
    pub fn assume_continuous_source(&mut self) {
        self.depacketizer.stall_sample_limit = MAX_STALL_SAMPLE_COUNT;
        self.depacketizer.suppression.sends_silence = true;
        self.depacketizer.inherits_continuity = true;
    }

    /// Continues the wait of the previous gateway, whose audio stopped in speech. It is logged as a
    /// loss, because an owner without frames is replaced.
    pub fn assume_interrupted_speech(&mut self) {
        let limit = &mut self.depacketizer.stall_sample_limit;
        *limit = match self.depacketizer.suppression.sends_all_silence() {
            true => MEDIA_TIMEOUT_SAMPLE_COUNT,
            false => {
                (*limit).max(INTERRUPTED_SPEECH_DELAY.div_duration_f64(SAMPLE_DURATION) as u32)
            }
        };
    }

    /// Returns whether the source has sent more silence than any hangover, and has never paused.
    pub fn sends_all_silence(&self) -> bool {
        self.depacketizer.suppression.sends_all_silence()
    }

    /// Records that [`Self::sends_all_silence`] held at the previous gateway.
    pub fn assume_all_silence_sent(&mut self) {
        self.depacketizer.suppression.has_sent_long_silence = true;
    }

    pub fn get_ssrc(&self) -> Option<u32> {
        self.reorder_buffer.ssrc()
    }

    /// Returns the SSRC of a source that has suppressed a silence.
    pub fn get_pausing_ssrc(&self) -> Option<u32> {
        (self.reorder_buffer.ssrc()).filter(|_| self.depacketizer.suppression.has_paused)
    }

    /// `is_established` starts the silence timer, which otherwise starts at the first packet.
    pub fn configure(
        &mut self,
        now: Timestamp,
        event_payload_types: [Option<u8>; 2],
        is_established: bool,
    ) {
        self.depacketizer.event_payload_types = event_payload_types;
        if is_established {
            self.depacketizer.next_audio_at.get_or_insert(now);
        }
    }

    /// Returns `None` if `bytes` is not RTP, or the stream is over its rate limit.
    pub fn handle_packet(
        &mut self,
        now: Timestamp,
        bytes: &[u8],
        timeline: &mut Timeline,
    ) -> Option<()> {
        let packet = RtpPacket::parse(bytes).ok()?;
        if self.depacketizer.budget.is_exceeded(now) {
            if !std::mem::replace(&mut self.has_exceeded_budget, true) {
                tracing::warn!(
                    "dropping RTP packets that are over {MAX_LEAD:?} ahead of real time"
                );
            }
            return None;
        }
        let mut ssrc = packet.ssrc();
        // Relays send keys under an SSRC of their own, with the audio's sequence numbers or others.
        if let Some(audio_ssrc) = self.reorder_buffer.ssrc().filter(|other| *other != ssrc)
            && let Some(event) = self.depacketizer.parse_event(&packet)
        {
            if !self
                .reorder_buffer
                .is_next_sequence(packet.sequence_number())
            {
                self.depacketizer.handle_event(now, event, timeline);
                return Some(());
            }
            ssrc = audio_ssrc;
        }
        let is_late = self.reorder_buffer.handle_packet(
            now,
            ssrc,
            (&packet, bytes),
            &mut |packet, continuity| {
                self.depacketizer
                    .handle_packet(now, packet, continuity, timeline)
            },
        );
        if is_late {
            self.depacketizer.handle_late_packet(now, &packet, timeline);
            return Some(());
        }
        // The controller must learn at once that the caller has started to speak or to type.
        if self.reorder_buffer.is_wait_extended()
            && (self.depacketizer.parse_event(&packet).is_some()
                || self.depacketizer.speech_sample_count < MIN_ONSET_SAMPLE_COUNT
                    && has_speech(&packet))
        {
            self.reorder_buffer.has_urgent_packet = true;
        }
        Some(())
    }

    /// Returns whether the caller may have spoken since the newest frame: speech waits for an earlier
    /// packet, that frame's packet was delayed, or it fills a stall.
    #[inline]
    pub fn may_withhold_speech(&self, now: Timestamp) -> bool {
        let depacketizer = &self.depacketizer;
        let is_behind = match depacketizer.filled_sample_count {
            0 => {
                depacketizer.packet_delay.delay >= MAX_PACKET_DELAY
                    && depacketizer.next_audio_at > Some(now)
            }
            count => count < MAX_AWAITED_SAMPLE_COUNT && depacketizer.is_stalled(),
        };
        is_behind || (self.reorder_buffer.iter_waiting_packets()).any(|packet| has_speech(&packet))
    }

    pub fn handle_info_key(&mut self, now: Timestamp, key: u8, timeline: &mut Timeline) {
        // The packets that wait for a missing one precede the key.
        self.flush_packets(now, timeline);
        if key == UNORDERED_KEY {
            return self.depacketizer.report_discarded_input(now, timeline);
        }
        let overdue = (now - self.depacketizer.next_audio_at.unwrap_or(now))
            .saturating_sub(SAMPLE_DURATION * self.depacketizer.filled_sample_count);
        (self.depacketizer.keypad).start_press(now, key, KeyMethod::Info, overdue, timeline);
        self.depacketizer.record_press(now, 0, timeline);
    }

    /// Confirms the current silence if the source's `packet_count` shows that nothing is missing.
    pub fn handle_sender_report(
        &mut self,
        now: Timestamp,
        ssrc: u32,
        timestamp: u32,
        packet_count: u32,
        timeline: &mut Timeline,
    ) {
        if self.reorder_buffer.ssrc() != Some(ssrc) || self.reorder_buffer.poll_timeout().is_some()
        {
            return;
        }
        if self
            .depacketizer
            .counts
            .record_report(timestamp, packet_count)
            && !self.depacketizer.is_delayed(timestamp)
        {
            self.depacketizer.verified_at = Some(now);
            self.depacketizer.stall_sample_limit = 0;
            timeline.resolve_silence(false);
        }
    }

    pub fn flush_packets(&mut self, now: Timestamp, timeline: &mut Timeline) {
        self.reorder_buffer.flush(&mut |packet, continuity| {
            self.depacketizer
                .handle_packet(now, packet, continuity, timeline)
        });
    }

    pub fn set_hold(&mut self, now: Timestamp, is_on_hold: bool, timeline: &mut Timeline) {
        if is_on_hold == timeline.is_on_hold() {
            return;
        }
        self.flush_packets(now, timeline);
        if !is_on_hold {
            // Only a frame tells the controller that the hold has ended, so silence starts at once.
            // The timeline discards the silence so far, for which it has made hold frames.
            self.depacketizer.is_silence_announced = true;
            self.handle_timeout(now, timeline);
        }
        timeline.set_hold(now, is_on_hold);
        self.depacketizer.is_aligned = false;
        self.depacketizer.hold_end_timestamp = self.depacketizer.next_timestamp;
        let ended_hold = std::mem::replace(
            &mut self.depacketizer.hold_sound,
            is_on_hold.then(|| HoldSound::new(now)),
        );
        if std::mem::take(&mut self.depacketizer.has_discarded_input)
            || ended_hold.is_some_and(|sound| sound.may_be_caller(now))
        {
            self.depacketizer.report_discarded_input(now, timeline);
        }
    }

    pub fn compute_scattered_loss_share(&self) -> f32 {
        self.depacketizer.counts.compute_scattered_loss_share()
    }

    /// Prepares for the packets from `first_packet_at` until the answer that ends a hold at `now`. The
    /// carrier may play announcements until it answers, and sends the caller's audio while a lost ACK is
    /// retransmitted. So they are logged, but enter no turn.
    pub fn handle_hold_answer(
        &mut self,
        first_packet_at: Timestamp,
        now: Timestamp,
        timeline: &mut Timeline,
    ) {
        let depacketizer = &mut self.depacketizer;
        timeline.logs_input_on_hold = (depacketizer.hold_sound.as_ref())
            .is_some_and(|sound| sound.may_caller_precede_answer(now - first_packet_at));
        // A source may send nothing on hold.
        depacketizer.is_silence_announced = true;
        // The packets cover the time that the timer has filled since.
        let elapsed = first_packet_at - depacketizer.next_audio_at.unwrap_or(first_packet_at);
        let filled_count = &mut depacketizer.filled_sample_count;
        *filled_count = (*filled_count).min(elapsed.div_duration_f64(SAMPLE_DURATION) as u32);
    }

    pub fn handle_address_change(&mut self) {
        if let Some(sound) = &mut self.depacketizer.hold_sound {
            sound.has_sound = false;
        }
    }

    /// Logs a gap, so that the agent asks again.
    pub fn report_gap(&mut self, now: Timestamp, timeline: &mut Timeline) {
        self.flush_packets(now, timeline);
        self.depacketizer.report_discarded_input(now, timeline);
    }

    /// Logs a gap unless the line was complete until just before a hang-up at `now`. No later packet
    /// will reveal a loss, in which the caller may have objected to a payout.
    pub fn handle_hang_up(&mut self, now: Timestamp, timeline: &mut Timeline) {
        self.flush_packets(now, timeline);
        let Depacketizer {
            counts,
            verified_at,
            ..
        } = &self.depacketizer;
        if counts.has_missing_packets() || now - verified_at.unwrap_or(now) > MAX_HANG_UP_DELAY {
            timeline.resolve_silence(true);
            timeline.push_loss(MAX_HANG_UP_DELAY.div_duration_f64(SAMPLE_DURATION) as usize);
        }
    }

    pub fn handle_timeout(&mut self, now: Timestamp, timeline: &mut Timeline) {
        self.reorder_buffer
            .release_packets(now, &mut |packet, continuity| {
                self.depacketizer
                    .handle_packet(now, packet, continuity, timeline)
            });
        while self.poll_timeout() <= now {
            if self.depacketizer.is_stalled() && !timeline.is_on_hold() {
                timeline.push_loss(FRAME_BYTES);
            } else {
                timeline.push_suppressed(FRAME_BYTES);
            }
            self.depacketizer.filled_sample_count += FRAME_BYTES as u32;
            self.depacketizer.budget.record_samples(now, FRAME_BYTES);
        }
    }

    #[inline]
    pub fn poll_timeout(&self) -> Timestamp {
        self.reorder_buffer
            .poll_timeout()
            .unwrap_or_else(|| self.depacketizer.get_silence_deadline())
    }
}

/// Handles packets in sequence order.
#[derive(Default)]
struct Depacketizer {
    /// See [`RtpReceiver::new`].
    is_mid_stream: bool,
    event_payload_types: [Option<u8>; 2],
    /// The RTP timestamp after the last audio packet's samples.
    next_timestamp: Option<u32>,
    /// The frames are cut as [`compute_frame_offset`] requires, for audio at `next_timestamp`.
    is_aligned: bool,
    /// When the next audio packet is due.
    next_audio_at: Option<Timestamp>,
    /// When a packet or a sender report last showed that every loss is known.
    verified_at: Option<Timestamp>,
    /// The samples logged as suppressed or lost since the last audio packet.
    filled_sample_count: u32,
    is_silence_announced: bool,
    is_in_speech: bool,
    /// The length of the speech that the stream ends with.
    speech_sample_count: u32,
    /// The samples that the source may skip for the key presses since the last audio, or 0 without any.
    press_sample_count: u32,
    /// Lost packets whose length the next audio will show.
    unlogged_loss_count: u32,
    /// How far the silence that replaced delayed packets has put the log ahead of the source.
    excess_sample_count: u32,
    /// The samples received since the last speech or suppressed silence.
    quiet_sample_count: u32,
    is_source_continuous: bool,
    /// The first audio sets `is_source_continuous`. Until then the timer must make frames, because an
    /// owner without any is replaced.
    inherits_continuity: bool,
    /// This many samples after the last audio are missing speech, unless the source shows a pause.
    stall_sample_limit: u32,
    /// The current hold has kept the caller's speech or key from the agent.
    has_discarded_input: bool,
    /// A tone that is detected within this many blocks may have started at the previous gateway.
    handover_block_count: u8,
    /// Present on hold.
    hold_sound: Option<HoldSound>,
    /// Earlier audio may be hold music.
    hold_end_timestamp: Option<u32>,
    suppression: SuppressionHistory,
    presses: PressTracker,
    tones: ToneDetector,
    keypad: Keypad,
    budget: AudioBudget,
    /// Counts the loss that exceeds the time that passed. In `budget` it would displace real audio.
    excess_loss_budget: AudioBudget,
    late_packet_budget: AudioBudget,
    counts: PacketCounts,
    packet_delay: PacketDelay,
}

impl Depacketizer {
    fn handle_packet(
        &mut self,
        now: Timestamp,
        packet: &RtpPacket,
        continuity: Continuity,
        timeline: &mut Timeline,
    ) {
        self.verified_at = Some(now);
        let lost_count = match continuity {
            Continuity::Follows { lost_count } => u32::from(lost_count),
            // No sequence number shows what the line lost since another gateway's last packet.
            Continuity::Starts if self.is_mid_stream && self.filled_sample_count > 0 => {
                self.handle_renumbering(now, 0, timeline);
                0
            }
            Continuity::Starts => {
                self.handover_block_count = MIN_BLOCK_COUNT * u8::from(self.is_mid_stream);
                timeline.resolve_silence(false);
                0
            }
            Continuity::Restarts => {
                self.counts = PacketCounts::default();
                self.presses.handle_restart();
                self.handle_renumbering(now, 0, timeline);
                0
            }
        };
        let pause = self.next_timestamp.map(|start| (start, packet.timestamp()));
        if self.counts.record_packet(lost_count, pause) {
            timeline.resolve_silence(true);
        }
        if matches!(packet.payload_type(), PCMU | PCMA) && !packet.payload().is_empty() {
            return self.handle_audio(now, packet, lost_count, timeline);
        }
        // Comfort noise, a telephone event or a keep-alive.
        self.suppression.has_announced_pause |= packet.payload_type() == COMFORT_NOISE
            && self.next_timestamp.is_some()
            && !timeline.is_on_hold();
        let event = self.parse_event(packet);
        let (is_event, event_duration) = (event.is_some(), event.map_or(0, |event| event.duration));
        if is_event {
            // Otherwise the silence before the press would count as a pause after it. Within the press,
            // the audio for its last frames may still follow.
            let elapsed_count = event_duration.saturating_sub(3 * FRAME_SAMPLE_COUNT);
            let silent_count = (self
                .count_skipped_samples(packet.timestamp().wrapping_add(elapsed_count)))
            .saturating_sub(lost_count * FRAME_BYTES as u32);
            self.fill_silence(now, silent_count, timeline);
        }
        if lost_count > 0 || is_event || packet.payload_type() == COMFORT_NOISE {
            if lost_count == 0 {
                timeline.announce_silence();
            }
            timeline.resolve_silence(
                lost_count > 0 || self.is_delayed(packet.timestamp().wrapping_add(event_duration)),
            );
        }
        // Each lost packet counts as one frame, unless an event shows that less time is missing.
        // The audio for the event's last frame may follow it.
        let mut lost_sample_count = lost_count * FRAME_SAMPLE_COUNT;
        if is_event && let Some(expected) = self.next_timestamp {
            let advance = packet
                .timestamp()
                .wrapping_add(event_duration)
                .wrapping_sub(expected) as i32;
            lost_sample_count = lost_sample_count.min(
                (advance.max(0) as u32)
                    .saturating_sub(self.filled_sample_count + FRAME_SAMPLE_COUNT),
            );
        }
        self.unlogged_loss_count =
            (self.unlogged_loss_count).max(lost_count - lost_sample_count / FRAME_SAMPLE_COUNT);
        self.push_loss(now, lost_sample_count, timeline);
        match event {
            Some(event) => self.handle_event(now, event, timeline),
            None => self.announce_silence(now),
        }
    }

    /// Logs the time since the last audio as lost, because the new numbers say nothing about it.
    fn handle_renumbering(&mut self, now: Timestamp, lost_count: u32, timeline: &mut Timeline) {
        let elapsed = now - self.next_audio_at.unwrap_or(now);
        let sample_count = (elapsed.div_duration_f64(SAMPLE_DURATION) as u32)
            .saturating_sub(self.filled_sample_count)
            .max(lost_count * FRAME_SAMPLE_COUNT)
            .max(MIN_RENUMBERING_LOSS);
        timeline.resolve_silence(true);
        self.push_loss(
            now,
            sample_count - sample_count % FRAME_SAMPLE_COUNT,
            timeline,
        );
        (self.next_timestamp, self.hold_end_timestamp) = (None, None);
        self.packet_delay = PacketDelay::default();
    }

    /// Keeps the audio of a packet whose loss has been logged.
    fn handle_late_packet(&mut self, now: Timestamp, packet: &RtpPacket, timeline: &mut Timeline) {
        let count_samples_until = |end: Option<u32>| {
            end.map_or(0, |end| {
                i64::from(end.wrapping_sub(packet.timestamp()) as i32)
            })
        };
        if !matches!(packet.payload_type(), PCMU | PCMA)
            || packet.payload().is_empty()
            || timeline.is_on_hold()
            || count_samples_until(self.hold_end_timestamp) > 0
            || self.late_packet_budget.is_exceeded(now)
        {
            return;
        }
        let chunks = decode_chunks(packet).flat_map(|(audio, count)| audio.into_iter().take(count));
        let samples = Vec::from_iter(chunks);
        self.late_packet_budget
            .record_samples(now, samples.len().max(FRAME_BYTES));
        let age = count_samples_until(self.next_timestamp) + i64::from(self.filled_sample_count);
        timeline.push_late_packet(age, samples);
    }

    fn push_loss(&mut self, now: Timestamp, sample_count: u32, timeline: &mut Timeline) {
        let overdue_count = self.budget.count_overdue_samples(now);
        let limit = overdue_count.saturating_add(self.count_allowed_excess(now));
        let sample_count = sample_count.min(limit - limit % FRAME_SAMPLE_COUNT);
        let excess_count = sample_count.saturating_sub(overdue_count);
        self.budget
            .record_samples(now, (sample_count - excess_count) as usize);
        self.excess_loss_budget
            .record_samples(now, excess_count as usize);
        self.filled_sample_count = self.filled_sample_count.saturating_add(sample_count);
        timeline.push_loss(sample_count as usize);
    }

    /// Returns the number of samples by which a loss at `now` may exceed the time that passed.
    fn count_allowed_excess(&mut self, now: Timestamp) -> u32 {
        // The budget starts at its first record.
        self.excess_loss_budget.record_samples(now, 0);
        (self
            .excess_loss_budget
            .count_overdue_samples(now + MAX_EXCESS_LOSS_LEAD))
        .min(MAX_EXCESS_LOSS)
    }

    /// Logs a gap for input that cannot be logged at its position, so that the agent asks again.
    fn report_discarded_input(&mut self, now: Timestamp, timeline: &mut Timeline) {
        let sample_count = self.count_allowed_excess(now).min(DISCARDED_INPUT_LOSS);
        let sample_count = (sample_count - sample_count % FRAME_SAMPLE_COUNT) as usize;
        self.excess_loss_budget.record_samples(now, sample_count);
        timeline.push_loss(sample_count);
    }

    /// Returns whether the next overdue frame is missing speech, which must not end the caller's turn.
    fn is_stalled(&self) -> bool {
        !self.is_silence_announced
            && self.press_sample_count == 0
            && self.filled_sample_count < self.stall_sample_limit
    }

    /// Makes the timer produce frames as soon as audio is overdue.
    fn announce_silence(&mut self, now: Timestamp) {
        self.next_audio_at.get_or_insert(now);
        (self.is_silence_announced, self.handover_block_count) = (true, 0);
    }

    /// Audio that arrives after its time was logged as silence is still appended, so none is lost.
    fn handle_audio(
        &mut self,
        now: Timestamp,
        packet: &RtpPacket,
        lost_count: u32,
        timeline: &mut Timeline,
    ) {
        self.presses
            .first_audio_timestamp
            .get_or_insert(packet.timestamp());
        let lost_count = lost_count + std::mem::take(&mut self.unlogged_loss_count);
        self.is_aligned &= self.next_timestamp == Some(packet.timestamp());
        let skipped_count = self.count_skipped_samples(packet.timestamp());
        (self.budget).allow_delayed_samples(self.filled_sample_count.saturating_sub(skipped_count));
        self.resolve_interval(now, packet, lost_count, timeline);
        self.record_excess(packet.timestamp());
        self.packet_delay.record_packet(now, packet.timestamp());
        let payload = packet.payload();
        if !std::mem::replace(&mut self.is_aligned, true) {
            timeline.align_frame(compute_frame_offset(packet.timestamp(), payload.len()));
        }
        if self.hold_sound.is_some() && has_speech(packet) {
            self.record_sound(now, timeline);
        }
        for (mut audio, sample_count) in decode_chunks(packet) {
            let samples = &mut audio[..sample_count];
            self.replace_tones(now, samples, timeline);
            if timeline.logs_input_on_hold {
                timeline.push_audio_on_hold(now, samples);
            } else {
                timeline.push_audio(samples);
            }
        }
        self.budget.record_samples(now, payload.len());
        self.next_timestamp = Some(packet.timestamp().wrapping_add(payload.len() as u32));
        self.next_audio_at = Some(now + SAMPLE_DURATION * payload.len() as u32);
        self.filled_sample_count = 0;
        (self.is_silence_announced, self.press_sample_count) = (false, 0);
        self.is_in_speech = timeline.is_in_speech();
        self.quiet_sample_count = if self.is_in_speech {
            0
        } else {
            self.quiet_sample_count.saturating_add(payload.len() as u32)
        };
        if !timeline.is_on_hold() {
            self.suppression.record_audio(self.quiet_sample_count);
        }
        self.is_source_continuous |= std::mem::take(&mut self.inherits_continuity)
            || self.quiet_sample_count >= MAX_HANGOVER_SAMPLE_COUNT;
        self.stall_sample_limit = match self.is_in_speech {
            true if self.suppression.sends_all_silence() => MEDIA_TIMEOUT_SAMPLE_COUNT,
            true if self.is_source_continuous => MAX_STALL_SAMPLE_COUNT,
            _ => 0,
        };
        self.speech_sample_count = match self.is_in_speech {
            true => self
                .speech_sample_count
                .saturating_add(payload.len() as u32),
            false => 0,
        };
    }

    /// Logs what lies between the previous audio and `packet` as loss or as suppressed silence.
    fn resolve_interval(
        &mut self,
        now: Timestamp,
        packet: &RtpPacket,
        lost_count: u32,
        timeline: &mut Timeline,
    ) {
        let advance = (self.next_timestamp).map_or(0, |expected| {
            packet.timestamp().wrapping_sub(expected) as i32
        });
        // A relay that renumbers its packets shows an upstream loss only in the timestamps.
        let is_jump = advance >= FRAME_BYTES as i32 && advance as u32 > self.press_sample_count;
        let starts_talkspurt = self.suppression.is_pause_plausible(self.is_in_speech)
            && (packet.marker_bit() || !(self.is_in_speech || self.is_source_continuous));
        let is_unexplained_jump = is_jump && !(self.is_silence_announced || starts_talkspurt);
        if is_jump
            && lost_count == 0
            && (self.is_silence_announced || advance >= MIN_PAUSE_SAMPLE_COUNT)
        {
            self.suppression.record_pause(self.quiet_sample_count);
            self.suppression.has_unannounced_pause |= !self.is_silence_announced;
        }
        if advance >= FRAME_BYTES as i32 * 2 && lost_count == 0 {
            self.tones = ToneDetector::default();
        }
        if advance <= -(MIN_RENUMBERING_LOSS as i32) || (advance < 0 && lost_count > 0) {
            self.handle_renumbering(now, lost_count, timeline);
        } else if lost_count > 0 || is_unexplained_jump {
            let sample_count = match self.next_timestamp {
                Some(_) => (advance as u32).saturating_sub(self.filled_sample_count),
                None => lost_count * FRAME_SAMPLE_COUNT,
            };
            timeline.resolve_silence(true);
            self.push_loss(now, sample_count, timeline);
            // A jump that the lost packets account for is no sign of suppressed silence.
            let lost_sample_count = lost_count as usize * packet.payload().len();
            if is_unexplained_jump && advance as usize > lost_sample_count {
                (self.quiet_sample_count, self.is_source_continuous) = (0, false);
            }
        } else {
            self.fill_silence(now, advance.max(0) as u32, timeline);
            timeline.resolve_silence(self.is_delayed(packet.timestamp()));
        }
    }

    /// Logs a key for each DTMF tone in `samples` and mutes the rest of the tone, which is not speech.
    fn replace_tones(&mut self, now: Timestamp, samples: &mut [u8], timeline: &mut Timeline) {
        for block in samples.as_chunks_mut().0 {
            let is_in_handover = self.handover_block_count > 0;
            self.handover_block_count = self.handover_block_count.saturating_sub(1);
            match self.tones.handle_block(block) {
                ToneState::Absent => continue,
                // The previous gateway has logged this key, unless it received too little of the tone.
                ToneState::Starts(_) if is_in_handover => {
                    self.report_discarded_input(now, timeline)
                }
                ToneState::Starts(key) => {
                    self.keypad
                        .start_press(now, key, KeyMethod::Tone, Duration::ZERO, timeline)
                }
                ToneState::Continues(key) => self.keypad.extend_press(now, key),
            }
            block.fill(ULAW_SILENCE);
        }
    }

    /// Logs the rest of the `sample_count` samples that the source skipped after its last audio.
    fn fill_silence(&mut self, now: Timestamp, sample_count: u32, timeline: &mut Timeline) {
        if sample_count == 0 {
            return;
        }
        if self.press_sample_count == 0
            || sample_count > self.filled_sample_count + MAX_EXCESS_SILENCE
        {
            (self.quiet_sample_count, self.is_source_continuous) = (0, false);
        }
        // Silence counts toward a payout's hold, so it cannot exceed the time that passed.
        let elapsed = now - self.next_audio_at.unwrap_or(now) + JITTER_ALLOWANCE;
        let elapsed_frame_count =
            elapsed.div_duration_f64(SAMPLE_DURATION) as u32 / FRAME_BYTES as u32;
        let missing_count = sample_count
            .saturating_sub(self.excess_sample_count)
            .min(elapsed_frame_count * FRAME_BYTES as u32)
            .saturating_sub(self.filled_sample_count);
        self.filled_sample_count += missing_count;
        self.budget.record_samples(now, missing_count as usize);
        timeline.push_suppressed(missing_count as usize);
    }

    fn parse_event(&self, packet: &RtpPacket) -> Option<TelephoneEvent> {
        let is_event = self
            .event_payload_types
            .contains(&Some(packet.payload_type()));
        is_event.then(|| TelephoneEvent::parse(packet))?
    }

    fn handle_event(&mut self, now: Timestamp, event: TelephoneEvent, timeline: &mut Timeline) {
        self.record_press(now, event.duration, timeline);
        match (self.presses.handle_event(event), event.get_key()) {
            (true, Some(key)) => {
                self.keypad
                    .start_press(now, key, KeyMethod::Event, Duration::ZERO, timeline)
            }
            (false, Some(key)) => self.keypad.extend_press(now, key),
            (_, None) => {}
        }
    }

    /// A continuous source gets no timer, which would log the time of a stall after the press twice.
    fn record_press(&mut self, now: Timestamp, event_duration: u32, timeline: &Timeline) {
        let elapsed = now - self.next_audio_at.unwrap_or(now);
        let sample_count = event_duration.max(elapsed.div_duration_f64(SAMPLE_DURATION) as u32);
        self.press_sample_count = self
            .press_sample_count
            .max(sample_count.saturating_add(MAX_PAUSE_AFTER_PRESS));
        self.record_sound(now, timeline);
        if !self.is_source_continuous {
            self.announce_silence(now);
        }
    }

    /// Records speech or a key, which the agent does not get on hold.
    fn record_sound(&mut self, now: Timestamp, timeline: &Timeline) {
        self.has_discarded_input |= timeline.logs_input_on_hold;
        if let Some(sound) = &mut self.hold_sound {
            sound.record_sound(now);
        }
    }

    /// Adds up the excess of separate silences, until it is reported as a gap.
    fn record_excess(&mut self, timestamp: u32) {
        self.excess_sample_count = if self.is_delayed(timestamp) {
            0
        } else {
            self.count_excess_samples(timestamp)
        };
    }

    fn count_excess_samples(&self, timestamp: u32) -> u32 {
        let filled_count = self.next_timestamp.map_or(0, |_| self.filled_sample_count);
        (self.excess_sample_count.saturating_add(filled_count))
            .saturating_sub(self.count_skipped_samples(timestamp))
    }

    fn count_skipped_samples(&self, timestamp: u32) -> u32 {
        self.next_timestamp.map_or(0, |expected| {
            (timestamp.wrapping_sub(expected) as i32).max(0) as u32
        })
    }

    /// Returns whether far more silence has been logged than the sender had reached at `timestamp`.
    fn is_delayed(&self, timestamp: u32) -> bool {
        self.count_excess_samples(timestamp) >= MAX_EXCESS_SILENCE
    }

    #[inline]
    fn get_silence_deadline(&self) -> Timestamp {
        let first_delay = if self.is_silence_announced {
            Duration::ZERO
        } else if self.is_source_continuous {
            CONTINUOUS_SOURCE_DELAY
        } else if self.is_in_speech || self.suppression.announces_pauses() {
            INTERRUPTED_SPEECH_DELAY
        } else {
            UNANNOUNCED_SILENCE_DELAY
        };
        self.next_audio_at.map_or(Timestamp::MAX, |due_at| {
            due_at + first_delay.max(JITTER_ALLOWANCE + SAMPLE_DURATION * self.filled_sample_count)
        })
    }
}

/// Iterates over an audio packet as padded μ-law frames, each with its number of samples.
fn decode_chunks(packet: &RtpPacket) -> impl Iterator<Item = (Audio, usize)> {
    packet.payload().chunks(FRAME_BYTES).map(|chunk| {
        let mut audio = SILENCE;
        let samples = &mut audio[..chunk.len()];
        samples.copy_from_slice(chunk);
        if packet.payload_type() == PCMA {
            convert_alaw_to_ulaw(samples);
        }
        (audio, chunk.len())
    })
}

fn has_speech(packet: &RtpPacket) -> bool {
    matches!(packet.payload_type(), PCMU | PCMA)
        && decode_chunks(packet).any(|(audio, _)| is_speech(&audio))
}

/// Returns the index in its frame of a packet's first sample. It does not depend on earlier packets, so
/// every gateway that receives a stream cuts equal frames. Packets of whole frames are never split.
fn compute_frame_offset(timestamp: u32, sample_count: usize) -> usize {
    let common_divisor = (1..=FRAME_BYTES)
        .rfind(|divisor| {
            FRAME_BYTES.is_multiple_of(*divisor) && sample_count.is_multiple_of(*divisor)
        })
        .expect("1 divides both");
    timestamp as usize % FRAME_BYTES / common_divisor * common_divisor
}

#[cfg(test)]
mod tests;
