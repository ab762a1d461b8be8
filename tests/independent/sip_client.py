"""A SIP carrier with PCMU over RTP (RFC 3550) and keypad events (RFC 4733)."""

import asyncio
import contextlib
import itertools
import random
import socket
import struct
import time
from dataclasses import dataclass

from caller import Caller
from carrier_links import is_partitioned
from history import Address, LineFault, MediaStream, PollClock, SentFrame, read_clock_us
from line_faults import FrameFilter, ReorderingLink
from sip_dialog import Dialog, Message, SipEndpoint, extract_match
from sip_hold import run_holds

CALL_ID_HEADER = "x-kiln-call-id"
INVITE_TIMEOUT_S = 2
# A gateway sends RTCP about every 5 s.
MEDIA_TIMEOUT_US = 18_000_000
# Exceeds the 15 s after which unconfirmed silence withdraws a held payout.
ABANDONED_BYE_DELAY_US = 17_000_000
RTP_HEADER = struct.Struct("!BBHII")
RTP_VERSION = 0x80
MARKER_BIT = END_BIT = 0x80
PCMU, COMFORT_NOISE, TELEPHONE_EVENT = 0, 13, 101
# RFC 3389: the noise level in -dBov.
COMFORT_NOISE_PAYLOAD = bytes([70])
SENDER_REPORT = struct.Struct("!BBHIQIII")
SOURCE_DESCRIPTION = struct.Struct("!BBHIBB5sx")
REPORT_INTERVAL_FRAME_COUNTS = (125, 375)
NTP_EPOCH_OFFSET_S = 2_208_988_800
FRAME_SAMPLE_COUNT = 160
KEY_PRESS_FRAME_COUNT = 5
END_RETRANSMISSION_COUNT = 2
EVENT_VOLUME = 10
# Ports are reused as late as possible, so that an ended call's RTP does not reach a newer call.
RTP_PORTS = itertools.cycle(range(20_000, 65_534, 2))


def bind_media_sockets(host: str) -> list[socket.socket]:
    """Return an RTP socket on an even port and an RTCP socket on the next port."""
    while True:
        port = next(RTP_PORTS)
        with contextlib.ExitStack() as stack, contextlib.suppress(OSError):
            pair = [stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(2)]
            pair[0].bind((host, port))
            pair[1].bind((host, port + 1))
            stack.pop_all()
            return pair


@dataclass(eq=False)
class SipLine:
    """One call through the gateways. `gateways` maps each SIP address to the node's name.

    RTP from any gateway is played, because the promises hold at the carrier's socket.
    """

    caller: Caller
    gateways: dict[Address, str]
    endpoint: SipEndpoint
    clock: PollClock
    rng: random.Random
    faults: frozenset[LineFault]
    fault_rng: random.Random

    def __post_init__(self) -> None:
        self.call = self.caller.call
        self.destination: Address = ("", 0)
        self.received_us = read_clock_us()
        self.ssrc = self.rng.getrandbits(32)
        # Both counters wrap within the first minute.
        self.sequence = -self.rng.randrange(3000)
        self.timestamp = -self.rng.randrange(3000 * FRAME_SAMPLE_COUNT)
        # The packets that remain of the current key press: payload type, timestamp and payload.
        self.event_packets: list[tuple[int, int, bytes]] = []
        self.frame_filter = FrameFilter(self.call, self.faults, self.fault_rng)
        self.link = ReorderingLink(self.fault_rng)
        self.has_comfort_noise = "suppression" in self.faults and self.fault_rng.random() < 0.5
        self.packet_count = self.octet_count = self.next_report_frame = 0
        self.hold_task: asyncio.Task[None] | None = None
        self.sdp_version, self.sdp_direction = 1, "sendrecv"

    def build_sdp(self, direction: str) -> str:
        self.sdp_version += direction != self.sdp_direction
        self.sdp_direction = direction
        host, port = self.rtp_socket.getsockname()
        formats = {PCMU: "PCMU", TELEPHONE_EVENT: "telephone-event"}
        if self.has_comfort_noise:
            formats[COMFORT_NOISE] = "CN"
        lines = ["v=0", f"o=- 1 {self.sdp_version} IN IP4 {host}", "s=-", f"c=IN IP4 {host}"]
        lines += ["t=0 0", f"m=audio {port} RTP/AVP {' '.join(map(str, formats))}"]
        lines += [f"a=rtpmap:{number} {name}/8000" for number, name in formats.items()]
        if direction != "sendrecv":
            lines.append(f"a={direction}")
        return "\r\n".join([*lines, "a=ptime:20", ""])

    async def open_call(self) -> None:
        statuses = set()
        for address in self.rng.sample(list(self.gateways), len(self.gateways)):
            self.create_dialog(address)
            statuses.add(status := await self.dialog.send_invite(INVITE_TIMEOUT_S))
            if status == 200:
                return
            self.close_sockets()
            if status == 302:
                break
        self.call.outcome = "refused" if statuses <= {302, 503} else "open_failed"

    def create_dialog(self, gateway: Address) -> None:
        number, trace = self.call.caller_number, self.call.sip_trace
        self.rtp_socket, self.rtcp_socket = bind_media_sockets(self.endpoint.address[0])
        self.dialog = Dialog(
            self.endpoint, gateway, number, self.build_sdp, trace, self.handle_message
        )

    def close_sockets(self) -> None:
        for media_socket in (self.rtp_socket, self.rtcp_socket):
            asyncio.get_running_loop().remove_reader(media_socket.fileno())
            media_socket.close()

    def get_gateway_name(self, host: str) -> str:
        (name,) = (name for address, name in self.gateways.items() if address[0] == host)
        return name

    def handle_message(self, message: Message) -> None:
        if message.get_status():
            self.call.call_id = message.headers.get(CALL_ID_HEADER, "")
        if message.get_method() == "BYE":
            self.call.outcome = self.call.outcome or "ended"
        elif message.get_method() == "INVITE":
            host = extract_match(r"c=IN IP4 (\S+)", message.body)
            self.destination = (host, int(extract_match(r"m=audio (\d+)", message.body)))
            gateway = self.get_gateway_name(host)
            self.call.streams.append(MediaStream(gateway, len(self.call.sent), len(self.call.sent)))
            self.received_us = read_clock_us()

    def send_packet(self, payload_type: int, timestamp: int, payload: bytes) -> None:
        self.sequence += 1
        counters = (self.sequence % 2**16, timestamp % 2**32)
        header = RTP_HEADER.pack(RTP_VERSION, payload_type, *counters, self.ssrc)
        self.packet_count += 1
        self.octet_count += len(payload)
        if self.frame_filter.is_losing_packets():
            return
        if "reordering" in self.faults:
            self.link.queue_packet(len(self.call.sent) - 1, header + payload, self.destination)
        else:
            self.rtp_socket.sendto(header + payload, self.destination)

    def send_report(self) -> None:
        """Send an RTCP sender report, whose counts distinguish silence from loss."""
        ntp_time = int((time.time() + NTP_EPOCH_OFFSET_S) * 2**32) % 2**64
        counters = (self.timestamp % 2**32, self.packet_count, self.octet_count)
        report = SENDER_REPORT.pack(RTP_VERSION, 200, 6, self.ssrc, ntp_time, *counters)
        report += SOURCE_DESCRIPTION.pack(RTP_VERSION | 1, 202, 3, self.ssrc, 1, 5, b"trunk")
        if not self.frame_filter.is_losing_packets():
            self.rtcp_socket.sendto(report, (self.destination[0], self.destination[1] + 1))

    def queue_key_press(self, key: str) -> None:
        for frame_count in range(1, KEY_PRESS_FRAME_COUNT + END_RETRANSMISSION_COUNT + 1):
            flags = EVENT_VOLUME | (END_BIT if frame_count >= KEY_PRESS_FRAME_COUNT else 0)
            duration = min(frame_count, KEY_PRESS_FRAME_COUNT) * FRAME_SAMPLE_COUNT
            payload = struct.pack("!BBH", "0123456789*#".index(key), flags, duration)
            payload_type = TELEPHONE_EVENT | (MARKER_BIT if frame_count == 1 else 0)
            self.event_packets.append((payload_type, self.timestamp, payload))

    def send_frame(self, frame: SentFrame) -> None:
        index = len(self.call.sent) - 1
        self.frame_filter.classify_last_frame(is_partitioned(self.destination[0]))
        if frame.keypad:
            self.queue_key_press(chr(frame.keypad))
        if self.event_packets:
            self.send_packet(*self.event_packets.pop(0))
        was_suppressed = index - 1 in self.call.suppressed_frames
        if index not in self.call.suppressed_frames:
            marker = MARKER_BIT if was_suppressed else 0
            self.send_packet(PCMU | marker, self.timestamp, frame.audio)
        elif self.has_comfort_noise and not was_suppressed:
            self.send_packet(COMFORT_NOISE, self.timestamp, COMFORT_NOISE_PAYLOAD)
        self.link.send_due_packets(index, self.rtp_socket)
        if self.faults and index >= self.next_report_frame:
            self.send_report()
            self.next_report_frame = index + self.fault_rng.randint(*REPORT_INTERVAL_FRAME_COUNTS)
        self.timestamp += FRAME_SAMPLE_COUNT
        self.call.streams[-1].end_frame += 1
        if self.frame_filter.draw_disconnect():
            self.call.outcome = "hung_up"

    def receive_packets(self, media_socket: socket.socket) -> None:
        with contextlib.suppress(BlockingIOError):
            while True:
                packet, (host, _) = media_socket.recvfrom(2048, socket.MSG_DONTWAIT)
                if is_partitioned(host):
                    continue
                self.received_us = read_clock_us()
                audio = packet[RTP_HEADER.size :]
                is_silence = not audio.strip(b"\xff")
                if media_socket is self.rtp_socket and not self.call.outcome and not is_silence:
                    sender = "" if host == self.destination[0] else self.get_gateway_name(host)
                    earliest_us = self.clock.get_earliest_arrival_us()
                    self.caller.play_frame(audio, None, earliest_us, sender)

    def end_call(self) -> None:
        if not self.dialog.is_ended:
            self.link.send_due_packets(len(self.call.sent), self.rtp_socket)
        if self.hold_task:
            self.hold_task.cancel()
        if self.call.outcome != "abandoned" and not self.dialog.is_ended:
            self.dialog.send_bye()

    async def maintain_call(self) -> None:
        """Receive media until the dialog ends. The carrier ends a call whose media has stopped."""
        loop = asyncio.get_running_loop()
        for media_socket in (self.rtp_socket, self.rtcp_socket):
            loop.add_reader(media_socket.fileno(), self.receive_packets, media_socket)
        if "hold" in self.faults:
            self.hold_task = loop.create_task(run_holds(self.caller, self.dialog, self.fault_rng))
        while not self.dialog.is_ended:
            if self.call.ended_us and read_clock_us() - self.call.ended_us > ABANDONED_BYE_DELAY_US:
                self.dialog.send_bye()
            if read_clock_us() - self.received_us > MEDIA_TIMEOUT_US:
                self.call.outcome = self.call.outcome or "lost"
            await asyncio.sleep(0.1)
        self.close_sockets()
