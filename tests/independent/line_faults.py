"""Decides which frames a carrier loses or suppresses, and reorders and duplicates its packets."""

import random
import socket
from collections.abc import Iterator

from history import Address, Call, LineFault, SpokenWord
from scripted_audio import is_silence

# The probability that a loss begins at a frame. Its length spans the limits of 3 and 20 frames.
LOSS_PROBABILITY = 0.002
LOSS_FRAME_RANGES = ((1, 2), (1, 2), (1, 2), (1, 25), (1, 25), (25, 70))
# The probability that the line loses exactly one of these words, or a whole objection.
NEGATIONS = ("no", "not", "don't", "wait")
NEGATION_LOSS_PROBABILITY = 0.4
OBJECTION_LOSS_PROBABILITY = 0.3
# The probability that the line ends at a uniform time within 5 s of the start of an answer.
DISCONNECT_PROBABILITY = 0.2
MAX_DISCONNECT_DELAY_FRAME_COUNT = 250
REORDER_PROBABILITY = DUPLICATE_PROBABILITY = 0.02
MAX_DUPLICATE_DELAY_FRAME_COUNT = 8


class FrameFilter:
    """Records the frames that do not reach the gateway in `call`."""

    def __init__(self, call: Call, faults: frozenset[LineFault], rng: random.Random) -> None:
        self.call = call
        self.faults = faults
        self.rng = rng
        # A voice activity detector sends this much silence before it suppresses any.
        self.hangover_frame_count = rng.choice([0, 2, 10])
        self.sound_end_frame = 1
        self.loss_end_frame = 0
        self.is_losing_turn = False
        self.disconnect_frame = 0

    def classify_last_frame(self, is_partitioned: bool) -> None:
        index = len(self.call.sent) - 1
        word = self.call.words[-1] if self.call.words else None
        if (word and index < word.end_frame) or not is_silence(self.call.sent[index].audio):
            self.sound_end_frame = index + 1
        if "suppression" in self.faults:
            if index >= self.sound_end_frame + self.hangover_frame_count:
                self.call.suppressed_frames.add(index)
        if "loss" in self.faults:
            self.draw_loss(index, word)
        if is_partitioned:
            self.loss_end_frame = max(self.loss_end_frame, index + 1)
        if self.is_losing_packets() and index not in self.call.suppressed_frames:
            self.call.lost_frames.add(index)

    def draw_loss(self, index: int, word: SpokenWord | None) -> None:
        if word and word.first_frame == index and word.intent == "objection":
            if word.starts_turn:
                self.is_losing_turn = self.rng.random() < OBJECTION_LOSS_PROBABILITY
            if self.is_losing_turn:
                self.loss_end_frame = word.end_frame + self.hangover_frame_count + 1
        if word and word.first_frame == index and word.text in NEGATIONS:
            if self.rng.random() < NEGATION_LOSS_PROBABILITY:
                self.loss_end_frame = max(self.loss_end_frame, word.end_frame)
        if index >= self.loss_end_frame and self.rng.random() < LOSS_PROBABILITY:
            self.loss_end_frame = index + self.rng.randint(*self.rng.choice(LOSS_FRAME_RANGES))

    def draw_disconnect(self) -> bool:
        frame_count = len(self.call.sent)
        starts_answer = any(
            word.intent in ("approval", "evasion", "refusal")
            and (word.starts_turn, word.first_frame) == (True, frame_count - 1)
            for word in self.call.words[-1:]
        )
        if "disconnect" in self.faults and starts_answer:
            if self.rng.random() < DISCONNECT_PROBABILITY:
                delay = self.rng.randrange(MAX_DISCONNECT_DELAY_FRAME_COUNT)
                self.disconnect_frame = frame_count + delay
        return frame_count == self.disconnect_frame

    def is_losing_packets(self) -> bool:
        return len(self.call.sent) <= self.loss_end_frame


class ReorderingLink:
    """Delays some packets by one frame, which is within the 40 ms that a gateway waits."""

    def __init__(self, rng: random.Random) -> None:
        self.rng = rng
        # The index of the frame after which to send each packet, and its destination.
        self.pending: list[tuple[int, bytes, Address]] = []

    def draw_delays(self) -> Iterator[int]:
        yield int(self.rng.random() < REORDER_PROBABILITY)
        if self.rng.random() < DUPLICATE_PROBABILITY:
            yield self.rng.randint(0, MAX_DUPLICATE_DELAY_FRAME_COUNT)

    def queue_packet(self, frame_index: int, packet: bytes, destination: Address) -> None:
        for delay in self.draw_delays():
            # An undelayed packet overtakes every pending one, including those of its own frame.
            position = len(self.pending) if delay else 0
            self.pending.insert(position, (frame_index + delay, packet, destination))

    def send_due_packets(self, frame_index: int, rtp_socket: socket.socket) -> None:
        for due_index, packet, destination in self.pending:
            if due_index <= frame_index:
                rtp_socket.sendto(packet, destination)
        self.pending = [entry for entry in self.pending if entry[0] > frame_index]
