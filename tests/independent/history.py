"""What a run records. Every time is in microseconds of the machine's monotonic clock."""

import asyncio
import bisect
import collections
import itertools
import time
from dataclasses import dataclass, field
from typing import Any, Literal, NamedTuple

import record_pb2
from scripted_audio import Epoch, WordFrame

Json = dict[str, Any]
Address = tuple[str, int]
Transport = Literal["ingest", "twilio", "sip"]
CARRIERS: tuple[Transport, ...] = ("twilio", "sip")
TRANSPORTS: tuple[Transport, ...] = (*CARRIERS, "ingest")
Outcome = Literal["refused", "open_failed", "hung_up", "abandoned", "ended", "lost"]
LineFault = Literal["loss", "reordering", "suppression", "hold", "disconnect"]
LINE_FAULTS: tuple[LineFault, ...] = ("loss", "reordering", "suppression", "hold", "disconnect")
# The flags of a logged frame.
LOST, SUPPRESSED, CONFIRMS_SILENCE, REVEALS_LOSS, ON_HOLD = 1, 2, 4, 8, 16


def read_clock_us() -> int:
    return time.monotonic_ns() // 1000


class PollClock:
    """Gives a lower bound on a message's arrival time, even if this process is descheduled."""

    def __init__(self) -> None:
        # A readable socket's message reaches its task within three event loop iterations.
        self.iteration_times_us = collections.deque([read_clock_us()], maxlen=4)

    async def record_iterations(self) -> None:
        while True:
            self.iteration_times_us.append(read_clock_us())
            await asyncio.sleep(0.002)

    def get_earliest_arrival_us(self) -> int:
        return self.iteration_times_us[0]


class SentFrame(NamedTuple):
    sent_us: int
    # Unused bits are random, so the samples identify the frame.
    audio: bytes
    # The ASCII code of a key whose press begins in this frame, or 0.
    keypad: int


class PlayedFrame(NamedTuple):
    # The frame reached the caller between `earliest_us` and `latest_us`.
    earliest_us: int
    latest_us: int
    # None for a fixed prompt over Twilio or SIP, which carry no epoch.
    epoch: Epoch | None
    word: WordFrame
    # The sender's name, if a re-INVITE had already moved the call to another gateway.
    superseded_gateway: str = ""


class LoggedFrame(NamedTuple):
    leg: int
    sequence: int
    flags: int
    client_clock_us: int
    audio: bytes
    keypad: int


class SpokenWord(NamedTuple):
    """A word in `Call.sent[first_frame:end_frame]`. A hang-up may truncate that range."""

    text: str
    first_frame: int
    end_frame: int
    intent: str
    starts_turn: bool
    ends_turn: bool
    # The agent must not start within 4 s of a pause after this word.
    protects_pause: bool
    # `text` is a key, whose press begins in the first frame. The frames are silent.
    is_typed: bool = False


@dataclass
class MediaStream:
    """A Twilio stream or RTP destination, to which `Call.sent[first_frame:end_frame]` was sent."""

    gateway: str
    first_frame: int
    end_frame: int


class CarrierHold(NamedTuple):
    """Indexes into `Call.sent`."""

    # From the request for the hold to the answer that ends it.
    frames: range
    # Those that were sent while the hold was confirmed.
    music_frames: range


@dataclass
class Call:
    transport: Transport
    caller_number: str
    policy_number: str
    dialed_us: int
    answered_us: int = 0
    ended_us: int = 0
    call_id: str = ""
    outcome: Outcome | None = None
    sent: list[SentFrame] = field(default_factory=list)
    words: list[SpokenWord] = field(default_factory=list)
    played: list[PlayedFrame] = field(default_factory=list)
    protocol_errors: list[str] = field(default_factory=list)
    # Ingest only.
    acknowledged_count: int = 0
    resume_count: int = 0
    rewind_count: int = 0
    has_shed_notice: bool = False
    # The kind of each invalid Resume, and whether a controller accepted it.
    invalid_resumes: list[tuple[str, bool]] = field(default_factory=list)
    # Twilio and SIP only.
    streams: list[MediaStream] = field(default_factory=list)
    # The indexes into `sent` that the carrier lost, and those that it suppressed as silence.
    lost_frames: set[int] = field(default_factory=set)
    suppressed_frames: set[int] = field(default_factory=set)
    holds: list[CarrierHold] = field(default_factory=list)
    # The time and summary of each SIP message, for diagnosis.
    sip_trace: list[tuple[int, str]] = field(default_factory=list)
    # Read back after the run.
    logged: list[LoggedFrame] = field(default_factory=list)
    # The samples of the frames that arrived after the log had passed them.
    late_audio: set[bytes] = field(default_factory=set)
    records: list[Json] = field(default_factory=list)

    def get_records(self, kind: str) -> list[Json]:
        """Return the records of `kind`, with the envelope's fields and `record_index` added."""
        return [
            {**record, **record["kind"][kind], "record_index": index}
            for index, record in enumerate(self.records)
            if kind in record["kind"]
        ]

    def is_ended_by_agent(self) -> bool:
        reasons = (record_pb2.CLOSE_REASON_AGENT_HUNG_UP, record_pb2.CLOSE_REASON_TRANSFERRED)
        return any(record["reason"] in reasons for record in self.get_records("call_closed"))

    def map_sent_to_logged(self) -> list[int | None]:
        """Return the log index of each sent frame, or None if the log lacks it."""
        indexes = {frame.audio: index for index, frame in enumerate(self.logged)}
        return [indexes.get(frame.audio) for frame in self.sent]

    def get_missing_frames(self) -> set[int]:
        """Return the indexes into `sent` that the log has neither in order nor as late frames."""
        audio = self.late_audio.union(frame.audio for frame in self.logged)
        return {index for index, frame in enumerate(self.sent) if frame.audio not in audio}

    def count_frames_by(self, time_us: int) -> int:
        return bisect.bisect(self.sent, time_us, key=lambda frame: frame.sent_us)

    def get_lost_caller_frames(self) -> set[int]:
        """Return `lost_frames` without those that were on hold, which no log would have."""
        return self.lost_frames.difference(*(hold.frames for hold in self.holds))

    def get_optional_frames(self) -> set[int]:
        """Return the indexes into `sent` that were suppressed or on hold, and hide no speech."""
        return self.suppressed_frames.union(*(hold.frames for hold in self.holds))


class Fault(NamedTuple):
    action: str
    nodes: tuple[str, ...]
    start_us: int
    # When the fault was undone and its nodes were ready again.
    end_us: int
    # The delay added to the nodes' links, or 0 for any other fault.
    delay_us: int = 0
    # The duration that the seed drew, which excludes the time that Kiln took to recover.
    injected_us: int = 0


def is_outage(faults: list[Fault], includes_workers: bool) -> bool:
    """Return whether `faults` together affect two replicas, or one role in all zones."""
    # A node's name is ROLE-ZONE-INDEX.
    failed = {tuple(name.rsplit("-", 2)[:2]) for fault in faults for name in fault.nodes}
    zone_counts = collections.Counter(
        role for role, _ in failed if includes_workers or role in ("gateway", "controller", "log")
    )
    return zone_counts["log"] >= 2 or 3 in zone_counts.values()


@dataclass
class History:
    # The documented admission limit of the whole cluster.
    admission_limit: int
    caller_count: int
    expects_faults: bool
    expects_refusals: bool
    calls: list[Call]
    faults: list[Fault]
    ledger: list[Json]
    # The output of `kiln calls list` and `kiln actions list` after the run.
    listed_calls: list[Json]
    parked_actions: list[Json]
    # The entries that followed `ledger` when operators resolved the parked actions.
    operator_ledger: list[Json]
    node_output: str
    cluster_errors: list[str]
    # With mutual TLS, the kinds of client credentials that each node accepted.
    accepted_credentials: dict[str, list[str]]
    exemptions: dict[str, set[object]] = field(default_factory=dict)

    def apply_exemption(self, name: str, case: object, condition: bool) -> bool:
        """Return `condition`, and if it holds, count `case` once under the exemption `name`."""
        if condition:
            self.exemptions.setdefault(name, set()).add(case)
        return condition

    def get_admitted_calls(self) -> list[Call]:
        return [call for call in self.calls if call.call_id]

    def list_failures(self) -> list[Fault]:
        """Return the faults that can exempt a violation. Slow links and resets cannot."""
        return [f for f in self.faults if not f.delay_us and f.action not in ("reset", "throttle")]

    def has_fault(self, name_prefix: str, start_us: int, end_us: int) -> bool:
        return any(
            name.startswith(name_prefix)
            for fault in self.list_failures()
            if fault.start_us <= end_us and start_us <= fault.end_us
            for name in fault.nodes
        )

    def has_outage(self, start_us: int, end_us: int, includes_workers: bool = False) -> bool:
        """Return whether two replicas, or one role in all zones, ever fail during the interval."""
        faults = [f for f in self.list_failures() if f.start_us < end_us and start_us < f.end_us]
        return any(
            is_outage([f for f in faults if f.start_us <= time_us < f.end_us], includes_workers)
            for time_us in (fault.start_us for fault in faults)
        )

    def measure_outage_us(self, start_us: int, end_us: int, includes_workers: bool = False) -> int:
        """Return how much of the interval had an outage. One of workers only delays replies."""
        edges_us = {time for fault in self.faults for time in (fault.start_us, fault.end_us)}
        times_us = [start_us, *sorted(t for t in edges_us if start_us < t < end_us), end_us]
        pairs = itertools.pairwise(times_us)
        return sum(
            last - first for first, last in pairs if self.has_outage(first, last, includes_workers)
        )
