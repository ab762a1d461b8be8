"""A client of docs/protocols.md: acknowledgements, failover and the playout fence."""

import asyncio
import contextlib
import itertools
import random
import ssl
import struct

import common_pb2
import ingest_pb2
import node_pb2
import record_pb2
from caller import Caller
from history import Address, SentFrame, read_clock_us
from ingest_pb2 import ClientControl, ControllerControl
from scripted_audio import Epoch, decode_word

UPLINK_FRAME = struct.Struct("<IIHBBQIII160s")
FRAME_ACK = struct.Struct("<II")
AGENT_FRAME = struct.Struct("<IIIIQ160s")
MAX_STAMP_AGE_US = 80_000
SILENT_CONTROLLER_TIMEOUT_US = 300_000
ACKNOWLEDGEMENT_TIMEOUT_US = 1_200_000
CALL_LOST_TIMEOUT_US = 12_000_000
ANSWER_TIMEOUT_US = 2_000_000
RING_TIMEOUT_US = 5_000_000
LATE_AUDIO_TIMEOUT_US = 400_000
MAX_LATE_AUDIO_TIMEOUT_US = 3_200_000


def add_length_prefix(body: bytes) -> bytes:
    return struct.pack("<I", len(body)) + body


def encode_epoch(epoch: Epoch) -> common_pb2.Epoch:
    return common_pb2.Epoch(term=epoch[0], attempt=epoch[1])


class Stream:
    """A call's name on one connection. `line` is None once the call has left it."""

    def __init__(self, connection: "Connection", line: "IngestLine | None") -> None:
        self.connection = connection
        self.line = line
        self.number = next(n for n in itertools.count() if n not in connection.streams)
        self.answer: ControllerControl | None = None
        connection.streams[self.number] = self

    def is_open(self) -> bool:
        return self.connection.streams.get(self.number) is self

    def send_control(self, control: ClientControl) -> None:
        if self.is_open():
            control.stream = self.number
            self.connection.controls.append(control)

    def detach_line(self) -> None:
        self.line = None
        self.connection.flush_batch()
        self.send_control(ClientControl(detach=ingest_pb2.Detach()))

    async def send_request(self, control: ClientControl) -> ControllerControl:
        """Send an Open or Resume and return its answer, which is empty after a timeout."""
        self.send_control(control)
        deadline_us = read_clock_us() + ANSWER_TIMEOUT_US
        if control.HasField("open"):
            deadline_us += RING_TIMEOUT_US
        while self.answer is None:
            if read_clock_us() > deadline_us or not (self.is_open() and self.connection.is_live()):
                self.detach_line()
                return ControllerControl()
            await asyncio.sleep(0.005)
        return self.answer


class Connection:
    def __init__(self, address: Address) -> None:
        self.address = address
        self.writer: asyncio.StreamWriter | None = None
        self.streams: dict[int, Stream] = {}
        self.controls: list[ClientControl] = []
        self.frames: list[bytes] = []
        self.received_us = 0
        self.late_frame_us = 0
        self.lacks_quorum = False

    def is_live(self) -> bool:
        silence_us = read_clock_us() - self.received_us
        return self.writer is not None and silence_us < SILENT_CONTROLLER_TIMEOUT_US

    def flush_batch(self) -> None:
        if self.writer is not None and not self.writer.is_closing():
            batch = ingest_pb2.Uplink(
                clock_us=read_clock_us(), controls=self.controls, frames=b"".join(self.frames)
            )
            self.writer.write(add_length_prefix(batch.SerializeToString()))
        self.controls.clear()
        self.frames.clear()

    async def send_batches(self) -> None:
        while True:
            self.flush_batch()
            await asyncio.sleep(0.005)

    async def receive_batches(self, client_name: str, tls: ssl.SSLContext | None) -> None:
        hello = node_pb2.Hello(
            protocol_version=1,
            service=node_pb2.SERVICE_INGEST,
            name=client_name,
            role=node_pb2.ROLE_CLIENT,
            zone=0,
        )
        while True:
            with contextlib.suppress(OSError, asyncio.IncompleteReadError):
                reader, self.writer = await asyncio.open_connection(*self.address, ssl=tls)
                with contextlib.closing(self.writer):
                    self.writer.write(add_length_prefix(hello.SerializeToString()))
                    while True:
                        (length,) = struct.unpack("<I", await reader.readexactly(4))
                        body = await reader.readexactly(length)
                        self.handle_batch(ingest_pb2.Downlink.FromString(body))
            self.writer = None
            self.streams.clear()
            self.flush_batch()
            await asyncio.sleep(0.05)

    def handle_batch(self, batch: ingest_pb2.Downlink) -> None:
        self.lacks_quorum = batch.lacks_quorum
        self.received_us = read_clock_us()
        deferred_kinds = ("end_call", "released")
        for control in batch.controls:
            if control.WhichOneof("kind") not in deferred_kinds:
                self.handle_control(control)
        for number, next_sequence in FRAME_ACK.iter_unpack(batch.acks):
            if (stream := self.streams.get(number)) and stream.line:
                stream.line.handle_acknowledgement(next_sequence)
        for number, term, attempt, index, stamp_us, audio in AGENT_FRAME.iter_unpack(batch.frames):
            if (stream := self.streams.get(number)) and stream.line:
                stream.line.handle_agent_frame(stream, (term, attempt), index, stamp_us, audio)
        for control in batch.controls:
            if control.WhichOneof("kind") in deferred_kinds:
                self.handle_control(control)

    def handle_control(self, control: ControllerControl) -> None:
        # A KeyError here means that the controller used a stream after Refused or Released.
        stream = self.streams[control.stream]
        kind = control.WhichOneof("kind")
        if kind in ("opened", "resumed", "refused"):
            stream.answer = control
        if kind in ("refused", "released"):
            del self.streams[control.stream]
        if stream.line:
            stream.line.handle_control(stream, control)


class IngestLine:
    """One call over the ingest protocol. Late audio moves it only after `slow_links_start_us`."""

    def __init__(
        self,
        caller: Caller,
        connections: list[Connection],
        rng: random.Random,
        slow_links_start_us: float,
    ) -> None:
        self.slow_links_start_us = slow_links_start_us
        self.caller = caller
        self.call = caller.call
        self.connections = connections
        self.rng = rng
        self.opened = ingest_pb2.Opened()
        self.stream: Stream | None = None
        self.resume_counter = 0
        self.accepted_counter = 0
        self.live_epoch: Epoch = (0, 0)
        # The term, attempt and frame count of the playout position: now, and at each sent frame.
        self.position = (0, 0, 0)
        self.sent_positions: list[tuple[int, int, int]] = []
        self.is_rewinding = False
        # The arrival of the first and last late frame since a frame played or the call moved.
        self.first_late_us = self.last_late_us = 0
        self.acknowledged_us = self.attached_us = read_clock_us()
        self.close_reason = record_pb2.CLOSE_REASON_CALLER_HUNG_UP
        self.is_closing = False
        self.is_finished = False

    def list_live_connections(self) -> list[Connection]:
        live = [connection for connection in self.connections if connection.is_live()]
        return self.rng.sample(live, len(live))

    async def open_call(self) -> None:
        request = ClientControl(open=ingest_pb2.Open(caller_number=self.call.caller_number))
        answer_kinds = set()
        for connection in self.list_live_connections():
            answer = await Stream(connection, self).send_request(request)
            if answer.HasField("opened"):
                return
            answer_kinds.add(answer.WhichOneof("kind"))
        self.call.outcome = "refused" if answer_kinds == {"refused"} else "open_failed"

    def send_frame(self, frame: SentFrame) -> None:
        self.sent_positions.append(self.position)
        self.transmit_frames(len(self.call.sent) - 1)

    def transmit_frames(self, first_sequence: int) -> None:
        if self.stream is None or not self.stream.is_open():
            return
        for sequence in range(first_sequence, len(self.call.sent)):
            sent_us, audio, keypad = self.call.sent[sequence]
            position = self.sent_positions[sequence]
            header = (self.stream.number, sequence, 0, 0, keypad, sent_us)
            self.stream.connection.frames.append(UPLINK_FRAME.pack(*header, *position, audio))
        if self.is_closing:
            close = ingest_pb2.Close(frame_count=len(self.call.sent), reason=self.close_reason)
            self.stream.send_control(ClientControl(close=close))

    def end_call(self) -> None:
        if self.call.outcome == "abandoned":
            self.is_finished = True
        else:
            self.is_closing = True
            self.transmit_frames(len(self.call.sent))

    async def maintain_call(self) -> None:
        """Move the call whenever its controller fails, until the call is closed or lost."""
        probe = asyncio.create_task(self.send_invalid_resumes())
        while not self.is_finished:
            if read_clock_us() - self.acknowledged_us > CALL_LOST_TIMEOUT_US:
                break
            if self.needs_failover():
                await self.resume_call()
            await asyncio.sleep(0.03)
        probe.cancel()
        self.call.outcome = self.call.outcome or "lost"
        if self.stream:
            self.stream.detach_line()

    def is_audio_late(self) -> bool:
        timeout_us = min(LATE_AUDIO_TIMEOUT_US << self.call.resume_count, MAX_LATE_AUDIO_TIMEOUT_US)
        return self.last_late_us - max(self.first_late_us, self.slow_links_start_us) > timeout_us

    def needs_failover(self) -> bool:
        if self.stream is None or not self.stream.is_open() or self.is_audio_late():
            return True
        stall_us = read_clock_us() - max(self.acknowledged_us, self.attached_us)
        if not self.stream.connection.is_live():
            return stall_us > SILENT_CONTROLLER_TIMEOUT_US
        has_pending_frames = self.call.acknowledged_count < len(self.call.sent)
        return has_pending_frames and stall_us > ACKNOWLEDGEMENT_TIMEOUT_US

    def build_resume(self, token: bytes, counter: int) -> ClientControl:
        resume = ingest_pb2.Resume(
            call_id=self.opened.call_id,
            resume_token=token,
            leg=0,
            resume_counter=counter,
            played_epoch=encode_epoch(self.position[:2]),
            played_frame_count=self.position[2],
        )
        return ClientControl(resume=resume)

    async def resume_call(self) -> None:
        if self.stream:
            self.stream.detach_line()
            self.stream = None
        connections = self.list_live_connections()
        if self.is_audio_late():
            connections.sort(key=lambda connection: connection.late_frame_us)
        if self.resume_counter > self.accepted_counter:
            # Only a retry follows this hint, so controllers without a quorum still get resumes.
            connections.sort(key=lambda connection: connection.lacks_quorum)
        self.first_late_us = self.last_late_us = 0
        for connection in connections[:1]:
            self.resume_counter += 1
            request = self.build_resume(self.opened.resume_token, self.resume_counter)
            await Stream(connection, self).send_request(request)

    async def send_invalid_resumes(self) -> None:
        """Send resumes that the documentation says are refused, while the call continues."""
        while True:
            await asyncio.sleep(self.rng.uniform(5, 40))
            token = self.opened.resume_token
            if self.accepted_counter > 0 and self.rng.random() < 0.7:
                kind, request = "stale counter", self.build_resume(token, self.accepted_counter - 1)
            else:
                kind, request = "wrong token", self.build_resume(token[::-1], 1_000_000)
            for connection in self.list_live_connections()[:1]:
                answer = await Stream(connection, None).send_request(request)
                self.call.invalid_resumes.append((kind, answer.HasField("resumed")))

    def handle_control(self, stream: Stream, control: ControllerControl) -> None:
        match control.WhichOneof("kind"):
            case "opened":
                self.opened = control.opened
                self.call.call_id = f"{self.opened.call_id.high:016x}{self.opened.call_id.low:016x}"
                self.stream = stream
                self.acknowledged_us = read_clock_us()
            case "resumed":
                self.stream = stream
                self.attached_us = read_clock_us()
                self.accepted_counter = self.resume_counter
                self.call.resume_count += 1
                self.raise_epoch((control.resumed.term, 0))
                self.handle_acknowledgement(control.resumed.next_sequence)
                self.transmit_frames(control.resumed.next_sequence)
            case "refused":
                reason = control.refused.reason
                if reason == ingest_pb2.REFUSAL_REASON_CALL_CLOSED:
                    self.is_finished = True
                elif reason == ingest_pb2.REFUSAL_REASON_SUPERSEDED or (
                    reason == ingest_pb2.REFUSAL_REASON_UNKNOWN_CALL
                    and self.call.acknowledged_count > 0
                ):
                    name = ingest_pb2.RefusalReason.Name(reason)
                    self.call.protocol_errors.append(f"the newest Resume got {name}")
            case "fence":
                self.raise_epoch((control.fence.term, control.fence.attempt))
            case "end_call":
                self.close_reason = control.end_call.reason
                self.call.has_shed_notice |= control.end_call.is_shed
                self.call.outcome = self.call.outcome or "ended"
            case "released" if control.released.is_closed:
                self.is_finished = True

    def handle_acknowledgement(self, next_sequence: int) -> None:
        if not self.call.acknowledged_count <= next_sequence <= len(self.call.sent):
            self.call.protocol_errors.append(
                f"next_sequence is {next_sequence} with {self.call.acknowledged_count} frames "
                f"acknowledged and {len(self.call.sent)} sent"
            )
        if next_sequence > self.call.acknowledged_count:
            self.call.acknowledged_count = next_sequence
            self.acknowledged_us = read_clock_us()

    def raise_epoch(self, epoch: Epoch) -> None:
        if epoch > self.live_epoch:
            self.live_epoch = epoch
            self.is_rewinding = False

    def handle_agent_frame(
        self, stream: Stream, epoch: Epoch, index: int, stamp_us: int, audio: bytes
    ) -> None:
        self.raise_epoch(epoch)
        if epoch < self.live_epoch or self.is_closing:
            return
        now_us = read_clock_us()
        expected_index = self.position[2] if self.position[:2] == epoch else 0
        if index < expected_index:
            # A controller retransmits frames until the client reports that it has played them.
            if decode_word(audio) != self.call.played[index - expected_index].word:
                self.call.protocol_errors.append(f"epoch {epoch} changed its frame {index}")
        elif index > expected_index:
            if not self.is_rewinding:
                self.call.protocol_errors.append(
                    f"epoch {epoch} sent frame {index}, expected {expected_index}"
                )
        elif now_us - stamp_us > MAX_STAMP_AGE_US:
            self.is_rewinding = True
            self.first_late_us = self.first_late_us or now_us
            self.last_late_us = stream.connection.late_frame_us = now_us
            self.call.rewind_count += 1
            rewind = ingest_pb2.Rewind(epoch=encode_epoch(epoch), next_index=index)
            stream.send_control(ClientControl(rewind=rewind))
        else:
            self.is_rewinding = False
            self.first_late_us = self.last_late_us = 0
            self.position = (*epoch, index + 1)
            self.caller.play_frame(audio, epoch, now_us)
