//! One call's RTP session. It owns no socket, clock or global random generator.

use std::net::SocketAddr;
use std::time::Duration;

use kiln_protocol::frame::SILENCE;
use kiln_protocol::{Audio, FRAME_BYTES, FRAME_DURATION, Timestamp};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rtcp_types::{Compound, Packet};
use rtp_types::RtpPacket;

use super::latch::{SourceLatch, Verdict};
use super::receiver::RtpReceiver;
use super::sender::{Datagram, RtpSender, TALKSPURT_GAP};
use super::srtp::SrtpDecryptor;
use super::{ConfirmedSource, RTCP_PACKET_TYPES, RtpParameters};
use crate::media::MediaEnd;
use crate::timeline::Timeline;

const REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// The time without RTP or RTCP after which the call is lost.
const MEDIA_TIMEOUT: Duration = Duration::from_secs(60);
const HOLD_TIMEOUT: Duration = Duration::from_secs(30 * 60);
/// How long a packet that needs no key from the answer to an adoption waits for that answer.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(100);
/// A pause of 60 s, with packets of 20 ms.
const MAX_EARLY_PACKET_COUNT: usize = 3072;
/// After a drop is detected, losses count as the gateway's for this long, because packets that were
/// queued before the drop may have gaps of their own.
const DROP_ATTRIBUTION_PERIOD: Duration = Duration::from_secs(2);
/// How long after a re-INVITE the carrier may still use its previous address or key.
const OVERLAP_TIMEOUT: Duration = Duration::from_secs(2);

/// What a re-INVITE replaced. It is valid until the first packet with the new address and key
/// (RFC 3264, section 8.3.1, and RFC 4568, section 7.1.4).
struct PreviousMedia {
    source: Option<SocketAddr>,
    /// Present if the key has changed.
    decryptor: Option<Box<SrtpDecryptor>>,
    expires_at: Timestamp,
}

struct EarlyPacket {
    received_at: Timestamp,
    source: SocketAddr,
    datagram: Vec<u8>,
}

pub(crate) struct RtpSession {
    parameters: RtpParameters,
    latch: SourceLatch,
    receiver: RtpReceiver,
    /// The last result of [`Self::poll_continuity_change`].
    is_reported_continuous: bool,
    /// The last result of [`Self::poll_suppression_change`].
    has_reported_all_silence: bool,
    decryptor: Option<Box<SrtpDecryptor>>,
    previous_media: Option<Box<PreviousMedia>>,
    sender: RtpSender,
    /// When to send a frame of silence, unless the agent's next frame comes first.
    next_silence_at: Timestamp,
    is_sending: bool,
    next_report_at: Timestamp,
    pub last_received_at: Timestamp,
    /// The packets that precede the answer to an adoption. Only that answer has their SRTP key, and
    /// shows whether they are hold music, because the logged direction may be stale. Likewise for the
    /// answer to a first offer, which names the carrier's address, and for one that may end a hold.
    early_packets: Option<Vec<EarlyPacket>>,
    /// The answer may name another address, so `early_packets` are from any source.
    retains_any_source: bool,
    /// The carrier's packets that a limit of this session has discarded.
    discarded_count: u32,
    /// The sum of `discarded_count` and the socket's drop count at the last loss.
    known_drop_count: u32,
    drop_attribution_end: Timestamp,
    /// The wall clock at `Timestamp::ZERO`.
    origin_unix_ms: u64,
    rng: SmallRng,
}

impl RtpSession {
    /// `unix_ms` is the wall clock at `now`.
    pub fn new(now: Timestamp, unix_ms: u64, seed: u64, parameters: RtpParameters) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut session = Self {
            parameters: RtpParameters {
                remote_key: None,
                ..parameters.clone()
            },
            latch: SourceLatch::new(None),
            receiver: RtpReceiver::new(parameters.is_adopted),
            is_reported_continuous: false,
            has_reported_all_silence: false,
            decryptor: None,
            previous_media: None,
            sender: RtpSender::new(
                now,
                parameters.local_key.as_ref(),
                parameters.is_adopted,
                &mut rng,
            ),
            next_silence_at: now,
            is_sending: true,
            next_report_at: now + draw_report_interval(&mut rng),
            last_received_at: now,
            early_packets: (parameters.is_adopted || parameters.remote.is_none()).then(Vec::new),
            retains_any_source: !parameters.is_adopted,
            discarded_count: 0,
            known_drop_count: 0,
            drop_attribution_end: Timestamp::ZERO,
            origin_unix_ms: unix_ms.saturating_sub(now.as_micros() / 1000),
            rng,
        };
        if parameters.is_adopted && parameters.is_source_continuous {
            session.receiver.assume_continuous_source();
        }
        if parameters.is_adopted && parameters.sends_all_silence {
            session.receiver.assume_all_silence_sent();
            session.has_reported_all_silence = true;
        }
        session.reconfigure(now, parameters);
        session
    }

    pub fn reconfigure(&mut self, now: Timestamp, parameters: RtpParameters) {
        if parameters.local_key != self.parameters.local_key {
            self.sender = RtpSender::new(now, parameters.local_key.as_ref(), true, &mut self.rng);
        }
        let mut previous_decryptor = None;
        if parameters.remote_key != self.parameters.remote_key {
            let is_mid_stream = parameters.is_adopted || self.decryptor.is_some();
            previous_decryptor = self.decryptor.take();
            self.decryptor = parameters
                .remote_key
                .clone()
                .map(|key| Box::new(SrtpDecryptor::new(key, is_mid_stream)));
        }
        let [old_address, new_address] = [&self.parameters, &parameters]
            .map(|parameters| parameters.remote.as_ref().map(|remote| remote.rtp_address));
        if new_address != old_address || previous_decryptor.is_some() {
            // The previous source of a call on hold sends music.
            let has_overlap = self.parameters.is_established
                && !self.is_on_hold()
                && parameters.local_key.is_some() == self.parameters.local_key.is_some();
            self.previous_media = has_overlap.then(|| {
                Box::new(PreviousMedia {
                    source: self.latch.get_translated_source().or(old_address),
                    decryptor: previous_decryptor,
                    expires_at: now + OVERLAP_TIMEOUT,
                })
            });
        }
        if new_address != old_address {
            self.latch = SourceLatch::new(old_address);
            self.receiver.handle_address_change();
        }
        if parameters.is_answer_pending && self.is_on_hold() && self.early_packets.is_none() {
            (self.early_packets, self.retains_any_source) = (Some(Vec::new()), true);
        }
        let event_payload_types = parameters.remote.as_ref().map_or([None; 2], |remote| {
            [remote.event_payload_type, remote.offered_event_payload_type]
        });
        self.receiver
            .configure(now, event_payload_types, parameters.is_established);
        (self.parameters, self.last_received_at) = (parameters, now);
    }

    /// See [`RtpReceiver::assume_interrupted_speech`].
    pub fn assume_interrupted_speech(&mut self) {
        self.receiver.assume_interrupted_speech();
    }

    /// Returns whether the carrier is expected to send packets during silence too.
    pub fn expects_continuous_packets(&self) -> bool {
        self.receiver.is_source_continuous() && !self.is_on_hold()
    }

    /// See [`RtpReceiver::may_withhold_speech`].
    #[inline]
    pub fn may_withhold_speech(&self, now: Timestamp) -> bool {
        self.receiver.may_withhold_speech(now)
    }

    /// Returns when the next packet is due, if [`Self::expects_continuous_packets`].
    pub fn get_packet_due_time(&self) -> Option<Timestamp> {
        let due_at = self.receiver.get_audio_due_time()?;
        (self.expects_continuous_packets()).then(|| due_at.max(self.last_received_at))
    }

    /// Returns whether the carrier sends packets during silence, if that has changed.
    pub fn poll_continuity_change(&mut self) -> Option<bool> {
        let is_continuous = self.receiver.is_silence_sent();
        // Hold music says nothing about the caller's own stream.
        (!self.is_on_hold()
            && std::mem::replace(&mut self.is_reported_continuous, is_continuous) != is_continuous)
            .then_some(is_continuous)
    }

    /// Returns [`RtpReceiver::sends_all_silence`], if that has changed.
    pub fn poll_suppression_change(&mut self) -> Option<bool> {
        let sends_all_silence = self.receiver.sends_all_silence();
        (std::mem::replace(&mut self.has_reported_all_silence, sends_all_silence)
            != sends_all_silence)
            .then_some(sends_all_silence)
    }

    /// Returns the source at the negotiated address, once. One that never pauses is left out, because it
    /// reaches the next owner before any other port's probation ends.
    pub fn poll_confirmed_source(&mut self) -> Option<ConfirmedSource> {
        let address = self.parameters.remote.as_ref()?.rtp_address;
        let ssrc = self.receiver.get_pausing_ssrc()?;
        let confirmed = &mut self.parameters.confirmed_source;
        (matches!(self.latch, SourceLatch::Negotiated)
            && confirmed.is_none_or(|source| source.address != address))
        .then(|| *confirmed.insert(ConfirmedSource { address, ssrc }))
    }

    /// Returns whether the carrier has yet to accept the re-INVITE of an adoption or a handover.
    pub fn is_move_pending(&self) -> bool {
        self.parameters.is_adopted && !self.parameters.is_established
    }

    pub fn is_on_hold(&self) -> bool {
        self.parameters
            .remote
            .as_ref()
            .is_some_and(|remote| remote.is_on_hold)
    }

    /// Handles a datagram. Returns `None` if it is malformed, not authentic, not from the carrier or
    /// over the rate limit.
    #[inline]
    pub fn handle_packet(
        &mut self,
        now: Timestamp,
        source: SocketAddr,
        datagram: &[u8],
        timeline: &mut Timeline,
    ) -> Option<()> {
        timeline.expire_playout_report(now);
        if RTCP_PACKET_TYPES.contains(datagram.get(1)?) {
            return self.handle_rtcp(now, source, datagram, timeline);
        }
        let is_source_unknown = self.retains_any_source && self.early_packets.is_some();
        let Some(remote) = self
            .parameters
            .remote
            .as_ref()
            .filter(|_| !is_source_unknown)
        else {
            return self.retain_early_packet(now, source, datagram);
        };
        let verdict = self.latch.check_rtp_source(remote, source);
        self.previous_media
            .take_if(|previous| previous.expires_at <= now);
        if verdict == Verdict::Rejected && self.previous_media.as_ref()?.source != Some(source) {
            return None;
        }
        if self.early_packets.is_some() {
            return self.retain_early_packet(now, source, datagram);
        }
        let plaintext;
        let mut packet = datagram;
        let mut has_previous_key = false;
        if self.parameters.local_key.is_some() {
            plaintext = self.decryptor.as_mut()?.decrypt_rtp(packet).or_else(|| {
                has_previous_key = true;
                self.previous_media
                    .as_mut()?
                    .decryptor
                    .as_mut()?
                    .decrypt_rtp(packet)
            })?;
            packet = &plaintext;
        }
        if verdict == Verdict::Undecided {
            let ssrc = RtpPacket::parse(packet).ok()?.ssrc();
            let is_stranger = (self.parameters.confirmed_source).is_some_and(|confirmed| {
                confirmed.address == remote.rtp_address && confirmed.ssrc != ssrc
            });
            return (!is_stranger).then(|| self.latch.retain_packet(now, source, packet));
        }
        if source == remote.rtp_address && self.latch.get_translated_source().is_some() {
            // The audio so far may be a stranger's.
            RtpPacket::parse(packet).ok()?;
            self.receiver.report_gap(now, timeline);
        }
        if self.receiver.handle_packet(now, packet, timeline).is_none() {
            let is_rate_limited = RtpPacket::parse(packet).is_ok();
            self.discarded_count = self.discarded_count.wrapping_add(is_rate_limited.into());
            return None;
        }
        if verdict == Verdict::Accepted && !has_previous_key {
            self.previous_media = None;
        }
        if source == remote.rtp_address {
            self.latch = SourceLatch::Negotiated;
        }
        self.last_received_at = self.last_received_at.max(now);
        Some(())
    }

    fn retain_early_packet(
        &mut self,
        now: Timestamp,
        source: SocketAddr,
        datagram: &[u8],
    ) -> Option<()> {
        let packets = self.early_packets.as_mut()?;
        self.last_received_at = now;
        self.discarded_count += u32::from(packets.len() == MAX_EARLY_PACKET_COUNT);
        (packets.len() < MAX_EARLY_PACKET_COUNT).then(|| {
            packets.push(EarlyPacket {
                received_at: now,
                source,
                datagram: datagram.to_vec(),
            })
        })
    }

    /// Returns whether packets that this session or its socket dropped may explain a loss at `now`.
    pub fn may_have_caused_loss(&mut self, now: Timestamp, socket_drop_count: u32) -> bool {
        let drop_count = socket_drop_count.wrapping_add(self.discarded_count);
        // A packet on its way to the ring lowers `socket_drop_count` for a moment.
        if drop_count.wrapping_sub(self.known_drop_count) as i32 > 0 {
            self.known_drop_count = drop_count;
            self.drop_attribution_end = now + DROP_ATTRIBUTION_PERIOD;
        }
        now < self.drop_attribution_end
    }

    fn handle_rtcp(
        &mut self,
        now: Timestamp,
        source: SocketAddr,
        datagram: &[u8],
        timeline: &mut Timeline,
    ) -> Option<()> {
        let remote = self.parameters.remote.as_ref()?;
        // A report from another port must name one of the call's SSRCs.
        let mut is_from_carrier = self.latch.is_rtcp_source(remote, source);
        if !is_from_carrier
            && !(remote.list_ips().chain([remote.rtcp_address.ip()])).any(|ip| ip == source.ip())
        {
            return None;
        }
        let plaintext;
        let mut packet = datagram;
        if self.parameters.local_key.is_some() {
            plaintext = self.decryptor.as_mut()?.decrypt_rtcp(packet)?;
            packet = &plaintext;
        }
        let scattered_share = self.receiver.compute_scattered_loss_share();
        let (mut packets, mut playout) = (Compound::parse(packet).ok()?, None);
        for packet in [packets.next()?.ok()?]
            .into_iter()
            .chain(packets.map_while(Result::ok))
        {
            let block = match &packet {
                Packet::Sr(report) => {
                    is_from_carrier |= self.receiver.get_ssrc() == Some(report.ssrc());
                    self.receiver.handle_sender_report(
                        now,
                        report.ssrc(),
                        report.rtp_timestamp(),
                        report.packet_count(),
                        timeline,
                    );
                    self.sender.find_report_block(report.report_blocks())
                }
                Packet::Rr(report) => self.sender.find_report_block(report.report_blocks()),
                _ => None,
            };
            if let Some(block) = block.filter(|_| playout.is_none()) {
                playout = Some(
                    self.sender
                        .handle_report_block(now, &block, scattered_share),
                );
            }
        }
        if let Some(playout) = &playout {
            if playout.has_loss {
                timeline.report_playout_loss();
            }
            if let Some(expires_at) = playout.expires_at {
                timeline.record_playout_report(expires_at);
            }
        }
        (is_from_carrier || playout.is_some()).then(|| self.last_received_at = now)
    }

    /// Handles a key that the carrier sent in a SIP `INFO` request.
    pub fn handle_info_key(&mut self, now: Timestamp, key: u8, timeline: &mut Timeline) {
        self.receiver.handle_info_key(now, key, timeline);
    }

    /// Starts or ends the hold in `timeline`, after the packets that precede the change.
    pub fn set_hold(&mut self, now: Timestamp, is_on_hold: bool, timeline: &mut Timeline) {
        if timeline.is_on_hold()
            && !is_on_hold
            && !self.is_move_pending()
            && let Some(first) = self.early_packets.iter().flatten().next()
        {
            self.receiver
                .handle_hold_answer(first.received_at, now, timeline);
            self.release_early_packets(timeline);
        }
        self.receiver.set_hold(now, is_on_hold, timeline);
        timeline.logs_input_on_hold = is_on_hold && !self.is_on_hold();
        if !(self.is_move_pending() || self.parameters.is_answer_pending && self.is_on_hold()) {
            self.release_early_packets(timeline);
        }
    }

    fn release_early_packets(&mut self, timeline: &mut Timeline) {
        let Some(remote) = &self.parameters.remote else {
            return;
        };
        let mut packets = self.early_packets.take().unwrap_or_default();
        if self.retains_any_source {
            packets.retain(|packet| {
                self.latch.check_rtp_source(remote, packet.source) != Verdict::Rejected
            });
        }
        let mut has_started = false;
        for packet in packets {
            has_started |= self
                .handle_packet(
                    packet.received_at,
                    packet.source,
                    &packet.datagram,
                    timeline,
                )
                .is_some();
            // After the first usable packet, the sequence numbers show a loss.
            if !has_started {
                timeline.push_loss(FRAME_BYTES);
            }
        }
    }

    /// Returns when the early packets count as speech without an answer. On hold they never do.
    fn get_answer_deadline(&self) -> Option<Timestamp> {
        let first = self.early_packets.as_ref()?.first()?;
        let needs_answer = self.parameters.remote.is_none()
            || self.is_on_hold()
            || self.parameters.local_key.is_some();
        (!needs_answer).then(|| first.received_at + ANSWER_TIMEOUT)
    }

    /// Delivers the packets that are waiting for a missing one or for the answer.
    pub fn flush_packets(&mut self, now: Timestamp, timeline: &mut Timeline) {
        let has_early_packets = (self.early_packets.as_ref()).is_some_and(|list| !list.is_empty());
        if has_early_packets && !self.is_on_hold() {
            self.release_early_packets(timeline);
        }
        self.receiver.flush_packets(now, timeline);
    }

    pub fn handle_hang_up(&mut self, now: Timestamp, timeline: &mut Timeline) {
        self.receiver.handle_hang_up(now, timeline);
    }

    /// Only the gateway that owns the call's playout may send RTP.
    pub fn set_sending(&mut self, is_sending: bool) {
        self.is_sending = is_sending;
    }

    /// Sends no silence before `time`. The agent's audio is not affected.
    pub fn defer_silence(&mut self, time: Timestamp) {
        self.next_silence_at = self.next_silence_at.max(time);
    }

    /// Sends a frame of the agent's audio, with the RTP timestamp of `now`.
    pub fn play_frame(&mut self, now: Timestamp, audio: &Audio, send: &mut impl FnMut(Datagram)) {
        self.send_frame(now, audio, send);
        self.next_silence_at = self.sender.next_frame_at + TALKSPURT_GAP;
    }

    /// Returns the time that the last RTP timestamp stands for. A new talkspurt skips the time that
    /// the playout is behind, so frames that caught up with it would run ahead of their timestamps.
    pub fn get_last_frame_time(&self) -> Timestamp {
        self.sender.next_frame_at - FRAME_DURATION
    }

    fn send_frame(&mut self, now: Timestamp, audio: &Audio, send: &mut impl FnMut(Datagram)) {
        let Some(remote) = (self.parameters.remote.as_ref())
            .filter(|remote| self.is_sending && !remote.is_on_hold)
        else {
            return;
        };
        // A carrier behind NAT listens where it sends from, and any other where its SDP says.
        let destinations = [Some(remote.rtp_address), self.latch.get_translated_source()];
        self.sender
            .send_frame(now, remote.payload_type, audio, |bytes| {
                for destination in destinations.into_iter().flatten() {
                    send(Datagram {
                        is_rtcp_port: false,
                        destination,
                        bytes,
                    });
                }
            });
    }

    pub fn handle_timeout(
        &mut self,
        now: Timestamp,
        timeline: &mut Timeline,
        send: &mut impl FnMut(Datagram),
    ) -> Result<(), MediaEnd> {
        if self
            .get_answer_deadline()
            .is_some_and(|deadline| deadline <= now)
        {
            self.release_early_packets(timeline);
        }
        for (received_at, packet) in self.latch.handle_timeout(now) {
            self.receiver.handle_packet(received_at, &packet, timeline);
        }
        if self.get_receive_deadline() <= now {
            self.receiver.handle_timeout(now, timeline);
        }
        while self.get_silence_due_time() <= now {
            self.send_frame(now, &SILENCE, send);
            self.next_silence_at = self.sender.next_frame_at;
        }
        if now < self.next_report_at {
            return Ok(());
        }
        // The controller limits the wait for a move.
        let timeout = if timeline.is_on_hold() || self.is_move_pending() {
            HOLD_TIMEOUT
        } else {
            MEDIA_TIMEOUT
        };
        if now - self.last_received_at >= timeout {
            return Err(MediaEnd::Failed);
        }
        self.next_report_at = now + draw_report_interval(&mut self.rng);
        self.send_report(now, send);
        Ok(())
    }

    #[inline]
    pub fn poll_timeout(&self) -> Timestamp {
        self.get_receive_deadline()
            .min(self.get_silence_due_time())
            .min(self.next_report_at)
            .min(self.get_answer_deadline().unwrap_or(Timestamp::MAX))
    }

    /// The time that a source spends on probation is not silence.
    fn get_receive_deadline(&self) -> Timestamp {
        match self.latch.poll_timeout() {
            Timestamp::MAX => self.receiver.poll_timeout(),
            deadline => deadline,
        }
    }

    fn get_silence_due_time(&self) -> Timestamp {
        let RtpParameters {
            sends_silence,
            is_established,
            remote,
            ..
        } = &self.parameters;
        match remote {
            Some(remote)
                if self.is_sending && *sends_silence && *is_established && !remote.is_on_hold =>
            {
                self.next_silence_at
            }
            _ => Timestamp::MAX,
        }
    }

    fn send_report(&mut self, now: Timestamp, send: &mut impl FnMut(Datagram)) {
        let unix_ms = self.origin_unix_ms + now.as_micros() / 1000;
        if let Some(remote) = &self.parameters.remote
            && !remote.rtp_address.ip().is_unspecified()
            && let Some(report) = self.sender.build_report(now, unix_ms)
        {
            send(Datagram {
                is_rtcp_port: remote.rtcp_address != remote.rtp_address,
                destination: remote.rtcp_address,
                bytes: &report,
            });
        }
    }
}

fn draw_report_interval(rng: &mut SmallRng) -> Duration {
    REPORT_INTERVAL.mul_f64(rng.random_range(0.5..1.5))
}

#[cfg(test)]
mod tests;
