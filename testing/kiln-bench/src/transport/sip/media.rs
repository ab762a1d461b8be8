//! RTP for all calls of one transport, on shared sockets.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use kiln_check::PacketTransit;
use kiln_protocol::frame::SILENCE;
use kiln_protocol::{Audio, FRAME_BYTES, Timestamp};
use rtp_types::{RtpPacket, RtpPacketBuilder};
use rustc_hash::FxHashMap;

use crate::speech::KEY_PRESS_FRAMES;
use crate::transport::delayed_socket::DelayedSocket;
use crate::transport::rtcp::{PacketHeader, Reception, Reporter, SenderState};
use crate::transport::timestamping::DatagramReader;
use crate::transport::transit::TransitMeter;
use crate::transport::{CallKey, CarrierLink, CarrierPath, DenseMap};

/// The kernel's memory for about 500 ms of one call's packets.
const BUFFER_BYTES_PER_CALL: usize = 32 << 10;
const PCMU_PAYLOAD_TYPE: u8 = 0;
const EVENT_PAYLOAD_TYPE: u8 = 101;
/// Indexed by event code (RFC 4733).
const EVENT_KEYS: &[u8] = b"0123456789*#";
/// The last packet of a key press is sent three times.
const EVENT_PACKET_COUNT: u8 = KEY_PRESS_FRAMES + 2;
const EVENT_VOLUME: u8 = 10;
/// A gateway sends a packet every 20 ms, and a busy host may pause it for less than this.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_PACKET_BYTES: usize = 512;

struct Stream {
    peer: SocketAddr,
    ssrc: u32,
    sequence_number: u16,
    timestamp: u32,
    /// The packets of this SSRC, including those that the line lost.
    packet_count: u32,
    reporter: Option<Box<Reporter>>,
    transit_meter: TransitMeter,
    link: Arc<CarrierLink>,
    /// The highest sequence number received from `peer`.
    received_sequence_number: Option<u16>,
    /// When the latest RTP packet arrived.
    received_at: Timestamp,
    key_press: Option<KeyPress>,
    /// Where a copy of each packet goes.
    copy: Option<(SocketAddr, Arc<CarrierLink>)>,
}

#[derive(Clone, Copy)]
struct KeyPress {
    code: u8,
    timestamp: u32,
    packet_count: u8,
}

impl Stream {
    fn advance_sequence(&mut self) {
        self.sequence_number = self.sequence_number.wrapping_add(1);
        self.packet_count = self.packet_count.wrapping_add(1);
    }

    /// Sends the next packet of the key press in progress, unless the line `is_lost`.
    fn send_event(&mut self, socket: &DelayedSocket, is_lost: bool) {
        let Some(mut press) = self.key_press else {
            return;
        };
        press.packet_count += 1;
        self.key_press = Some(press).filter(|press| press.packet_count < EVENT_PACKET_COUNT);
        self.advance_sequence();
        let frame_count = press.packet_count.min(KEY_PRESS_FRAMES);
        let end_flag = u8::from(frame_count == KEY_PRESS_FRAMES) << 7;
        let [high, low] = (u16::from(frame_count) * FRAME_BYTES as u16).to_be_bytes();
        let payload = [press.code, end_flag | EVENT_VOLUME, high, low];
        let packet = RtpPacketBuilder::new()
            .payload_type(EVENT_PAYLOAD_TYPE)
            .marker_bit(press.packet_count == 1)
            .timestamp(press.timestamp);
        if !is_lost {
            self.send_packet(socket, packet.payload(&payload[..]));
        }
    }

    fn send_packet(&self, socket: &DelayedSocket, packet: RtpPacketBuilder<&[u8], &[u8]>) -> bool {
        let mut buffer = [0; MAX_PACKET_BYTES];
        let length = packet
            .ssrc(self.ssrc)
            .sequence_number(self.sequence_number)
            .write_into(&mut buffer)
            .expect("one frame fits in MAX_PACKET_BYTES");
        let send_to = |peer, link: &CarrierLink| {
            link.can_send() && socket.send_to(&buffer[..length], peer).is_ok()
        };
        send_to(self.peer, &self.link)
            | self
                .copy
                .as_ref()
                .is_some_and(|(peer, link)| send_to(*peer, link))
    }
}

pub(super) struct AgentPacket {
    pub source: SocketAddr,
    /// The arrival time.
    pub time: Timestamp,
    /// `None` for silence, a keep-alive packet or RTCP.
    pub audio: Option<Audio>,
    header: PacketHeader,
}

pub(super) struct MediaSockets {
    local_ip: IpAddr,
    path: CarrierPath,
    /// Calls on one socket are told apart by the gateway's port.
    calls_per_socket: usize,
    /// They are read at each tick. On loopback, `epoll` would add its cost to the gateway's sends.
    sockets: Vec<DelayedSocket>,
    reader: DatagramReader,
    streams: DenseMap<Stream>,
    /// By socket index and peer address.
    keys: FxHashMap<(usize, SocketAddr), CallKey>,
}

impl MediaSockets {
    pub fn new(local_ip: IpAddr, path: &CarrierPath) -> Result<Self> {
        let socket = DelayedSocket::bind(local_ip, 0, path)?;
        let buffer_bytes = socket.get_buffer_bytes()?;
        Ok(Self {
            local_ip,
            path: path.clone(),
            calls_per_socket: buffer_bytes.div_ceil(BUFFER_BYTES_PER_CALL),
            sockets: vec![socket],
            reader: DatagramReader::new(MAX_PACKET_BYTES),
            streams: DenseMap::new(),
            keys: FxHashMap::default(),
        })
    }

    pub fn count_sockets(&self) -> usize {
        self.sockets.len()
    }

    /// Returns the local RTP address of the call, and binds its socket at first use.
    pub fn bind_call(&mut self, key: CallKey) -> Result<SocketAddr> {
        while self.sockets.len() <= key.0 / self.calls_per_socket {
            self.sockets
                .push(DelayedSocket::bind(self.local_ip, 0, &self.path)?);
        }
        Ok(self.sockets[key.0 / self.calls_per_socket].local_addr()?)
    }

    /// Returns whether a call on the socket of `key` has a stream to `peer`.
    pub fn is_route_in_use(&self, key: CallKey, peer: SocketAddr) -> bool {
        self.find_call(key.0 / self.calls_per_socket, peer)
            .is_some()
    }

    /// Returns the time since the last packet of the call's gateway, if that has stopped sending.
    pub fn measure_peer_silence(&mut self, key: CallKey, now: Timestamp) -> Option<Duration> {
        let silence = now - self.streams.get_mut(key.0)?.received_at;
        (silence >= SILENCE_TIMEOUT).then_some(silence)
    }

    /// Starts the call's stream or moves it to `peer`.
    pub fn set_peer(&mut self, key: CallKey, peer: SocketAddr, link: Arc<CarrierLink>) {
        let stream = match self.take_stream(key) {
            Some(previous) => Stream {
                peer,
                link,
                received_sequence_number: None,
                ..previous
            },
            None => Stream {
                peer,
                ssrc: rand::random(),
                sequence_number: rand::random(),
                timestamp: rand::random(),
                packet_count: 0,
                reporter: None,
                transit_meter: TransitMeter::default(),
                link,
                received_sequence_number: None,
                received_at: Timestamp::ZERO,
                key_press: None,
                copy: None,
            },
        };
        self.streams.insert(key.0, stream);
        self.keys.insert((key.0 / self.calls_per_socket, peer), key);
    }

    pub fn set_copy(&mut self, key: CallKey, copy: Option<(SocketAddr, Arc<CarrierLink>)>) {
        if let Some(stream) = self.streams.get_mut(key.0) {
            stream.copy = copy;
        }
    }

    pub fn stop_stream(&mut self, key: CallKey) {
        self.take_stream(key);
    }

    fn take_stream(&mut self, key: CallKey) -> Option<Stream> {
        let stream = self.streams.remove(key.0)?;
        let route = (key.0 / self.calls_per_socket, stream.peer);
        // A restarted gateway may have given the port to a newer call.
        if self.keys.get(&route) == Some(&key) {
            self.keys.remove(&route);
        }
        Some(stream)
    }

    pub fn prefetch_stream(&self, key: CallKey) {
        self.streams.prefetch(key.0);
    }

    pub fn press_key(&mut self, call: CallKey, key: u8) {
        if let Some(stream) = self.streams.get_mut(call.0) {
            let code = EVENT_KEYS.iter().position(|other| *other == key);
            stream.key_press = code.map(|code| KeyPress {
                code: code as u8,
                timestamp: stream.timestamp.wrapping_add(FRAME_BYTES as u32),
                packet_count: 0,
            });
        }
    }

    /// Sends the next packet. A lost frame only advances the sequence number and the timestamp.
    pub fn send_frame(&mut self, key: CallKey, audio: Option<&Audio>) -> bool {
        let Some(stream) = self.streams.get_mut(key.0) else {
            return false;
        };
        let socket = &self.sockets[key.0 / self.calls_per_socket];
        stream.send_event(socket, audio.is_none());
        stream.advance_sequence();
        stream.timestamp = stream.timestamp.wrapping_add(FRAME_BYTES as u32);
        let Some(audio) = audio else { return true };
        let packet = RtpPacketBuilder::new()
            .payload_type(PCMU_PAYLOAD_TYPE)
            .timestamp(stream.timestamp);
        stream.send_packet(socket, packet.payload(&audio[..]))
    }

    pub fn send_report(&mut self, key: CallKey, reception: &Reception) {
        let Some(stream) = self.streams.get_mut(key.0) else {
            return;
        };
        let sender = SenderState {
            ssrc: stream.ssrc,
            rtp_timestamp: stream.timestamp,
            packet_count: stream.packet_count,
        };
        let report = (stream.reporter.get_or_insert_default()).build_report(reception, sender);
        if stream.link.can_send() {
            // A failed send is a lost datagram.
            let _ = self.sockets[key.0 / self.calls_per_socket].send_to(&report, stream.peer);
        }
    }

    /// Appends the packets that are waiting on a socket to `packets`.
    pub fn receive_packets(&mut self, socket_index: usize, packets: &mut Vec<AgentPacket>) {
        self.sockets[socket_index].read_datagrams(&mut self.reader, |bytes, source, read_time| {
            let audio = RtpPacket::parse(bytes)
                .ok()
                .filter(|packet| packet.payload_type() == PCMU_PAYLOAD_TYPE)
                .and_then(|packet| Audio::try_from(packet.payload()).ok());
            packets.extend(PacketHeader::parse(bytes).map(|header| AgentPacket {
                source,
                time: read_time(),
                audio: audio.filter(|audio| *audio != SILENCE),
                header,
            }));
        });
    }

    /// Returns the number of packets lost before `packet`, or `None` if a partition discards it.
    pub fn accept_packet(&mut self, key: CallKey, packet: &AgentPacket) -> Option<u32> {
        let stream = self
            .streams
            .get_mut(key.0)
            .filter(|stream| stream.link.can_receive())?;
        if let Some(reporter) = &mut stream.reporter {
            reporter.push_packet(packet.time, packet.header);
        }
        let Some(sequence_number) = packet.header.get_sequence_number() else {
            return Some(0);
        };
        stream.received_at = packet.time;
        let step = stream
            .received_sequence_number
            .map_or(1, |previous| sequence_number.wrapping_sub(previous) as i16);
        if step > 0 {
            stream.received_sequence_number = Some(sequence_number);
        }
        Some(step.max(1) as u32 - 1)
    }

    /// See [`TransitMeter::handle_packet`].
    pub fn measure_transit(&mut self, key: CallKey, packet: &AgentPacket) -> Option<PacketTransit> {
        let meter = &mut self.streams.get_mut(key.0)?.transit_meter;
        meter.handle_packet(
            packet.time,
            packet.header.get_rtp_time()?,
            packet.audio.is_some(),
        )
    }

    pub fn count_sent_packets(&self) -> BTreeMap<IpAddr, u64> {
        let mut counts = BTreeMap::new();
        for socket in &self.sockets {
            for (host, count) in socket.sent_counts.borrow().iter() {
                *counts.entry(*host).or_default() += count;
            }
        }
        counts
    }

    pub fn find_call(&self, socket_index: usize, source: SocketAddr) -> Option<CallKey> {
        self.keys.get(&(socket_index, source)).copied()
    }
}
