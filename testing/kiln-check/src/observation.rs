//! What one caller sent and heard, recorded at the platform's edge.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use kiln_models::script::{AgentWordFrame, WordText};
use kiln_protocol::{Audio, CallId, Epoch, Timestamp, prefetch_bytes};

/// The digest of a frame without audio.
pub(crate) const NO_AUDIO: u32 = 0;
/// A longer interval between two agent frames (one frame plus a 60 ms gap) ends a burst of speech.
pub(crate) const MAX_FRAME_INTERVAL: Duration = Duration::from_millis(80);
/// A running gateway sends a packet less than this after the time of its RTP timestamp.
pub const MAX_SENDER_LAG: Duration = Duration::from_millis(60);
/// The resolution of stored delivery times, which lets 32 bits cover 119 hours.
const TICK_US: u64 = 100;

/// The digest of a caller frame's samples. The default is that of a frame without audio.
#[derive(Debug, Clone, Copy, Default)]
pub struct FrameDigest(u32);

impl FrameDigest {
    /// `audio` is `None` if the line lost the frame.
    #[inline]
    pub fn new(audio: Option<&Audio>) -> Self {
        Self(audio.map_or(NO_AUDIO, compute_digest))
    }
}

/// What the RTP timestamp of a gateway's packet shows.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct PacketTransit {
    /// The packet left the gateway at least this long before the fastest one would have had to.
    pub hold: Duration,
    /// The gateway sent no audio in the 60 ms before this packet's.
    pub starts_talkspurt: bool,
    /// Its timestamp follows that of the last audio, so the gateway sent it within 80 ms of that.
    pub continues_audio: bool,
    /// The arrival time of the stream's first audio, and the longer `hold` that this faster packet proves for it.
    pub first_audio_hold: Option<(Timestamp, Duration)>,
    /// If not zero, the gateway sent nothing, not even silence, for up to this long before it.
    pub sender_gap: Duration,
}

/// How the call reaches the platform.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Transport {
    /// The client library. All times are on the clock that the client is given.
    Ingest,
    /// Twilio or SIP. A delivered frame counts as acknowledged.
    Carrier,
}

/// The role of a word in the caller's speech.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WordKind {
    /// Any word of a turn, including the last digit of a number.
    Speech,
    /// One of the first nine digits of a ten-digit number.
    InsideNumber,
    /// An acknowledgement, or a courtesy in a hold. It is not a turn.
    Backchannel,
}

/// What a caller with one loss has meant, in this call and her earlier ones.
#[derive(Debug, Clone, Default)]
pub struct CallerIntent {
    /// The policy of her claim.
    pub policy_number: String,
    /// The numbers on which she has asked to be called.
    pub contact_numbers: Vec<String>,
    /// She has refused, withdrawn or evaded an offer.
    pub has_objected: bool,
}

/// The record of one admitted call. It takes 8 bytes for each caller frame.
///
/// A frame index counts the calls of [`Self::record_caller_frame`] from 0.
#[derive(Debug, Clone)]
pub struct CallObservation {
    pub(crate) transport: Transport,
    pub(crate) caller_number: String,
    pub(crate) call_id: Option<CallId>,
    pub(crate) started_at: Timestamp,
    pub(crate) digests: Vec<u32>,
    /// Each frame's delivery time since `started_at`; non-decreasing.
    delivery_ticks: Vec<u32>,
    acknowledged_count: u32,
    /// Frames that were in the send queue of a carrier connection when it closed.
    pub(crate) unconfirmed_frames: Vec<Range<u32>>,
    /// The gateway of each carrier leg, after the index of the leg's first frame.
    gateways: Vec<(u32, SocketAddr)>,
    /// The gateway that gets a copy of the audio, after the index of the first frame that it applies to.
    redundant_gateways: Vec<(u32, Option<SocketAddr>)>,
    pub(crate) has_keyless_copy: bool,
    /// The first frame of the last turn that followed a reply.
    pub(crate) last_turn_frame: u32,
    pub(crate) has_single_loss: bool,
    pub(crate) intent: Option<Box<CallerIntent>>,
    /// The first frame of her last agreement that the payout is sent after the call.
    pub(crate) deferral_frame: Option<u32>,
    pub(crate) spoken_words: Vec<SpokenWord>,
    /// Each key, after the index of the frame in which its press began.
    pub(crate) key_presses: Vec<(u32, u8)>,
    pub(crate) decisions: Vec<Decision>,
    pub(crate) heard_runs: Vec<HeardRun>,
    pub(crate) lost_packet_count: u64,
    pub(crate) is_ended_by_run: bool,
    has_pending_packet_loss: bool,
    /// The arrival time and `uncertainty_us` announced for the next agent frame.
    pending_uncertainty: Option<(Timestamp, u32)>,
    /// The arrival time and transit announced for the next agent frame.
    pending_transit: Option<(Timestamp, PacketTransit)>,
    /// The periods in which the gateway may not have been sending. Empty without RTP timestamps.
    pub(crate) sender_gaps: Vec<Range<Timestamp>>,
    /// The caller frames that can have been delivered late, and by how much, in order.
    delivery_uncertainties: Vec<(u32, Duration)>,
}

#[derive(Debug, Clone)]
pub(crate) struct SpokenWord {
    pub(crate) text: WordText,
    pub(crate) frames: Range<u32>,
    pub(crate) kind: WordKind,
}

/// An approval of the payout or its withdrawal.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Decision {
    pub(crate) first_frame: u32,
    /// The end of an approval's turn, or `first_frame` if none was recorded.
    pub(crate) end_frame: u32,
    pub(crate) is_approval: bool,
}

/// Consecutive agent frames of one word that arrived without a gap.
#[derive(Debug, Clone)]
pub(crate) struct HeardRun {
    pub(crate) first: AgentWordFrame,
    /// The epoch and index that the ingest protocol gave the first frame.
    pub(crate) envelope: Option<(Epoch, u32)>,
    pub(crate) frame_count: u32,
    pub(crate) first_arrival: Timestamp,
    pub(crate) last_arrival: Timestamp,
    /// How long before `first_arrival` and `last_arrival` those frames can have arrived.
    first_uncertainty_us: u32,
    last_uncertainty_us: u32,
    /// [`PacketTransit::hold`] of the first and the last frame.
    first_hold_us: u32,
    last_hold_us: u32,
    /// [`PacketTransit::starts_talkspurt`], where the transit was recorded.
    pub(crate) starts_talkspurt: bool,
    /// The same for [`PacketTransit::continues_audio`].
    pub(crate) continues_audio: bool,
    pub(crate) follows_packet_loss: bool,
}

impl CallObservation {
    /// Starts the record of a call. A call without a `call_id` is checked against an empty log.
    pub fn new(
        transport: Transport,
        caller_number: &str,
        call_id: Option<CallId>,
        started_at: Timestamp,
    ) -> Self {
        Self {
            transport,
            caller_number: caller_number.to_owned(),
            call_id,
            started_at,
            digests: Vec::new(),
            delivery_ticks: Vec::new(),
            acknowledged_count: if transport == Transport::Carrier {
                u32::MAX
            } else {
                0
            },
            unconfirmed_frames: Vec::new(),
            gateways: Vec::new(),
            redundant_gateways: Vec::new(),
            has_keyless_copy: false,
            last_turn_frame: 0,
            has_single_loss: false,
            intent: None,
            deferral_frame: None,
            spoken_words: Vec::new(),
            key_presses: Vec::new(),
            decisions: Vec::new(),
            heard_runs: Vec::new(),
            lost_packet_count: 0,
            is_ended_by_run: false,
            has_pending_packet_loss: false,
            pending_uncertainty: None,
            pending_transit: None,
            sender_gaps: Vec::new(),
            delivery_uncertainties: Vec::new(),
        }
    }

    /// Prefetches the heap memory that the next 16 frames of each direction use.
    #[inline]
    pub fn prefetch_buffers(&self) {
        for values in [&self.digests, &self.delivery_ticks] {
            if let Some(last_value) = values.last() {
                prefetch_bytes(last_value, 17 * size_of::<u32>());
            }
        }
        if let Some(run) = self.heard_runs.last() {
            prefetch_bytes(run, 2 * size_of::<HeardRun>());
        }
    }

    /// Records the next μ-law frame as it reaches the edge. `audio` is `None` if the line lost it.
    pub fn record_caller_frame(&mut self, delivered_at: Timestamp, audio: Option<&Audio>) {
        self.record_caller_digest(delivered_at, FrameDigest::new(audio));
    }

    /// Like [`Self::record_caller_frame`], for a frame whose samples are no longer available.
    #[inline]
    pub fn record_caller_digest(&mut self, delivered_at: Timestamp, digest: FrameDigest) {
        self.digests.push(digest.0);
        let previous_ticks = self.delivery_ticks.last().copied().unwrap_or(0);
        self.delivery_ticks
            .push(self.convert_to_ticks(delivered_at).max(previous_ticks));
    }

    /// Records that `frame` reached the edge up to `uncertainty` after its recorded time.
    pub fn record_delivery_uncertainty(&mut self, frame: u32, uncertainty: Duration) {
        self.delivery_uncertainties.push((frame, uncertainty));
    }

    /// Records that the next agent frame, if its time is `arrived_at`, left the edge up to
    /// `uncertainty` earlier.
    pub fn record_arrival_uncertainty(&mut self, arrived_at: Timestamp, uncertainty: Duration) {
        let uncertainty_us = uncertainty.as_micros().try_into().unwrap_or(u32::MAX);
        self.pending_uncertainty = Some((arrived_at, uncertainty_us));
    }

    /// Records the transit of a packet. It applies to the next agent frame, if its time is `arrived_at`.
    pub fn record_packet_transit(&mut self, arrived_at: Timestamp, transit: PacketTransit) {
        self.pending_transit = Some((arrived_at, transit));
        if let Some((first_arrival, hold)) = transit.first_audio_hold
            && let Some(run) =
                (self.heard_runs.iter_mut()).find(|run| run.first_arrival == first_arrival)
        {
            run.first_hold_us = hold.as_micros().try_into().unwrap_or(u32::MAX);
        }
        if !transit.sender_gap.is_zero() {
            (self.sender_gaps).push(arrived_at - transit.sender_gap - transit.hold..arrived_at);
        }
    }

    /// Records that the first `frame_count` frames are acknowledged.
    #[inline]
    pub fn record_acknowledged(&mut self, frame_count: u32) {
        self.acknowledged_count = self.acknowledged_count.max(frame_count);
    }

    /// Records that a carrier connection closed before TCP had acknowledged the last `frame_count`
    /// frames with audio. Each may or may not have reached the gateway.
    pub fn record_unconfirmed_frames(&mut self, frame_count: u32) {
        let end_frame = self.digests.len() as u32;
        let first_frame = self
            .iter_delivered(0..end_frame)
            .rev()
            .take(frame_count as usize)
            .min();
        self.unconfirmed_frames
            .extend(first_frame.map(|first_frame| first_frame..end_frame));
    }

    /// Records that the next frames go to the gateway whose listener is `address`.
    pub fn record_gateway(&mut self, address: SocketAddr) {
        self.gateways.push((self.digests.len() as u32, address));
    }

    /// Records which gateway, if any, gets a copy of the next frames.
    pub fn record_redundant_gateway(&mut self, address: Option<SocketAddr>) {
        self.redundant_gateways
            .push((self.digests.len() as u32, address));
    }

    /// Records that the carrier sends no key presses with its copy of the audio.
    pub fn record_keyless_copy(&mut self) {
        self.has_keyless_copy = true;
    }

    /// Records that the caller heard a reply and starts a new turn, so every earlier one is closed.
    pub fn record_turn_start(&mut self, first_frame: u32) {
        self.last_turn_frame = first_frame;
    }

    /// Records that all calls from this number are about one loss, which is to be paid only once.
    pub fn record_single_loss(&mut self) {
        self.has_single_loss = true;
    }

    /// Records what claims, contact numbers and cancellations are judged by. Without it they are not.
    pub fn record_intent(&mut self, intent: CallerIntent) {
        self.intent = Some(Box::new(intent));
    }

    /// Records that the word or key at `first_frame` agrees that the payout is sent after the call.
    pub fn record_deferral(&mut self, first_frame: u32) {
        self.deferral_frame = Some(first_frame);
    }

    /// Records that the caller began to press the key with the ASCII code `key` in `frame`.
    pub fn record_key_press(&mut self, key: u8, frame: u32) {
        self.key_presses.push((frame, key));
    }

    /// Records that the caller starts a word. Noise is not recorded.
    pub fn record_word(
        &mut self,
        text: WordText,
        first_frame: u32,
        frame_count: u32,
        kind: WordKind,
    ) {
        self.spoken_words.push(SpokenWord {
            text,
            frames: first_frame..first_frame + frame_count,
            kind,
        });
    }

    /// Records that the word or key at `first_frame` begins an approval of the payout.
    pub fn record_approval(&mut self, first_frame: u32) {
        self.decisions.push(Decision {
            first_frame,
            end_frame: first_frame,
            is_approval: true,
        });
    }

    /// Records that the turn of the last approval ends before `end_frame`, unless the call ends first.
    pub fn record_approval_end(&mut self, end_frame: u32) {
        if let Some(decision) = self.decisions.last_mut() {
            decision.end_frame = end_frame;
        }
    }

    /// Records that the word at `first_frame` begins the withdrawal of the last approval, if any.
    pub fn record_withdrawal(&mut self, first_frame: u32) {
        if self.decisions.is_empty() {
            return;
        }
        self.decisions.push(Decision {
            first_frame,
            end_frame: first_frame,
            is_approval: false,
        });
    }

    /// Records an agent frame as it leaves the edge. On the ingest transport, `envelope` is the
    /// epoch and index with which the client delivered it.
    #[inline]
    pub fn record_agent_frame(
        &mut self,
        arrived_at: Timestamp,
        frame: &AgentWordFrame,
        envelope: Option<(Epoch, u32)>,
    ) {
        let follows_packet_loss = std::mem::take(&mut self.has_pending_packet_loss);
        let uncertainty_us = match self.pending_uncertainty.take() {
            Some((time, uncertainty_us)) if time == arrived_at => uncertainty_us,
            _ => 0,
        };
        let transit = match self.pending_transit.take() {
            Some((time, transit)) if time == arrived_at => transit,
            _ => PacketTransit::default(),
        };
        let hold_us = transit.hold.as_micros().try_into().unwrap_or(u32::MAX);
        if let Some(run) = self.heard_runs.last_mut()
            && run.is_continued_by(frame)
            && run.is_held() == (hold_us > 0)
            && !transit.starts_talkspurt
            && envelope == run.get_next_envelope()
            && arrived_at - run.last_arrival <= MAX_FRAME_INTERVAL
        {
            run.frame_count += 1;
            run.last_arrival = arrived_at;
            run.last_uncertainty_us = uncertainty_us;
            run.last_hold_us = hold_us;
            return;
        }
        self.heard_runs.push(HeardRun {
            first: *frame,
            envelope,
            frame_count: 1,
            first_arrival: arrived_at,
            last_arrival: arrived_at,
            first_uncertainty_us: uncertainty_us,
            last_uncertainty_us: uncertainty_us,
            first_hold_us: hold_us,
            last_hold_us: hold_us,
            starts_talkspurt: transit.starts_talkspurt,
            continues_audio: transit.continues_audio,
            follows_packet_loss,
        });
    }

    /// Returns whether the caller's last decision was an approval.
    pub fn find_last_decision(&self) -> Option<bool> {
        Some(self.decisions.last()?.is_approval)
    }

    /// Records that the caller hung up because the run ended.
    pub fn record_run_end(&mut self) {
        self.is_ended_by_run = true;
    }

    /// Records a gap in the RTP sequence numbers before the next agent frame.
    pub fn record_agent_packet_loss(&mut self, packet_count: u32) {
        self.lost_packet_count += u64::from(packet_count);
        self.has_pending_packet_loss |= packet_count > 0;
    }

    pub(crate) fn count_acknowledged_frames(&self) -> u32 {
        self.acknowledged_count.min(self.digests.len() as u32)
    }

    /// Returns the gateway to which `frame` was sent.
    pub(crate) fn find_gateway(&self, frame: u32) -> Option<SocketAddr> {
        let leg = self.gateways.iter().rfind(|(first, _)| *first <= frame);
        leg.map(|(_, address)| *address)
    }

    /// Returns the gateway to which a copy of `frame` was sent.
    pub(crate) fn find_redundant_gateway(&self, frame: u32) -> Option<SocketAddr> {
        self.redundant_gateways
            .iter()
            .rfind(|(first, _)| *first <= frame)?
            .1
    }

    /// Returns the gateways to which `frame` and its copy were sent.
    pub(crate) fn find_gateways(&self, frame: u32) -> [Option<SocketAddr>; 2] {
        [self.find_gateway(frame), self.find_redundant_gateway(frame)]
    }

    /// Returns whether RTP timestamps show that the gateway kept sending during `period`.
    pub(crate) fn has_gateway_sent_throughout(&self, period: Range<Timestamp>) -> bool {
        let overlaps = |gap: &Range<Timestamp>| gap.start <= period.end && period.start <= gap.end;
        !self.sender_gaps.is_empty() && !self.sender_gaps.iter().any(overlaps)
    }

    /// Returns how much of `period` the gateway may have been paused: all of it without RTP timestamps.
    pub(crate) fn measure_sender_gaps(&self, period: Range<Timestamp>) -> Duration {
        if self.sender_gaps.is_empty() {
            return period.end - period.start;
        }
        (self.sender_gaps.iter())
            .map(|gap| gap.end.min(period.end) - gap.start.max(period.start))
            .sum()
    }

    pub(crate) fn is_unconfirmed(&self, frame: u32) -> bool {
        (self.unconfirmed_frames.iter()).any(|frames| frames.contains(&frame))
    }

    pub(crate) fn get_delivery_time(&self, frame: u32) -> Timestamp {
        self.started_at
            + Duration::from_micros(u64::from(self.delivery_ticks[frame as usize]) * TICK_US)
    }

    /// Returns the longest time by which the delivery of any of `frames` can have been later.
    pub(crate) fn get_delivery_uncertainty(&self, frames: Range<u32>) -> Duration {
        self.delivery_uncertainties
            .iter()
            .filter_map(|(frame, uncertainty)| frames.contains(frame).then_some(*uncertainty))
            .max()
            .unwrap_or_default()
    }

    /// Counts the frames, lost ones included, that were due at the edge by `time`.
    pub(crate) fn count_frames_by(&self, time: Timestamp) -> u32 {
        let limit = self.convert_to_ticks(time);
        self.delivery_ticks.partition_point(|ticks| *ticks <= limit) as u32
    }

    /// Iterates over the indexes in `frames` that reached the edge.
    pub(crate) fn iter_delivered(
        &self,
        frames: Range<u32>,
    ) -> impl DoubleEndedIterator<Item = u32> {
        frames.filter(|frame| {
            self.digests
                .get(*frame as usize)
                .is_some_and(|digest| *digest != NO_AUDIO)
        })
    }

    /// Formats `time` for a violation's explanation.
    pub(crate) fn format_time(&self, time: Timestamp) -> String {
        format!("{:.3} s", (time - self.started_at).as_secs_f64())
    }

    #[inline]
    fn convert_to_ticks(&self, time: Timestamp) -> u32 {
        (time.as_micros().saturating_sub(self.started_at.as_micros()) / TICK_US)
            .try_into()
            .unwrap_or(u32::MAX)
    }
}

impl HeardRun {
    pub(crate) fn is_held(&self) -> bool {
        self.first_hold_us > 0
    }

    /// Returns the latest time at which the first frame would have arrived, had nothing held it.
    pub(crate) fn get_first_departure(&self) -> Timestamp {
        self.first_arrival - Duration::from_micros(self.first_hold_us.into())
    }

    /// The same for the last frame.
    pub(crate) fn get_last_departure(&self) -> Timestamp {
        self.last_arrival - Duration::from_micros(self.last_hold_us.into())
    }

    pub(crate) fn get_min_first_arrival(&self) -> Timestamp {
        self.first_arrival - Duration::from_micros(self.first_uncertainty_us.into())
    }

    pub(crate) fn get_min_last_arrival(&self) -> Timestamp {
        self.last_arrival - Duration::from_micros(self.last_uncertainty_us.into())
    }

    /// The epoch under which a reply was synthesized, or a fixed prompt was delivered.
    pub(crate) fn get_epoch(&self) -> Option<Epoch> {
        if self.first.is_fixed_prompt {
            self.envelope.map(|(epoch, _)| epoch)
        } else {
            Some(Epoch::new(self.first.term, self.first.attempt))
        }
    }

    pub(crate) fn get_next_envelope(&self) -> Option<(Epoch, u32)> {
        self.envelope
            .map(|(epoch, index)| (epoch, index + self.frame_count))
    }

    pub(crate) fn ends_word(&self) -> bool {
        self.count_remaining_frames() == 0
    }

    /// Counts the frames of the word that follow this run.
    pub(crate) fn count_remaining_frames(&self) -> u32 {
        u32::from(self.first.frame_count)
            .saturating_sub(u32::from(self.first.position) + self.frame_count)
    }

    /// Returns whether `next` is a later part of the same playout of the same word.
    pub(crate) fn precedes_in_word(&self, next: &Self) -> bool {
        next.first.position > self.first.position
            && self.first
                == AgentWordFrame {
                    position: self.first.position,
                    frame_index: self.first.frame_index,
                    ..next.first
                }
    }

    /// Returns whether `frame` is the next frame of the same word.
    pub(crate) fn is_continued_by(&self, frame: &AgentWordFrame) -> bool {
        !self.ends_word()
            && *frame
                == AgentWordFrame {
                    position: self.first.position + self.frame_count as u8,
                    frame_index: self.first.frame_index + self.frame_count,
                    ..self.first
                }
    }
}

#[inline]
pub(crate) fn compute_digest(audio: &Audio) -> u32 {
    (xxhash_rust::xxh3::xxh3_64(audio) as u32).max(NO_AUDIO + 1)
}
