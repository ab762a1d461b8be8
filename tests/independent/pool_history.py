"""What a run on a pool records in addition to a `History`."""

from dataclasses import dataclass, field
from typing import Literal, NamedTuple

from history import Call, Fault, History

# The faults that stop or isolate a host without notice. A join or a leave is not a fault.
HOST_FAULTS = ("kill", "pause", "partition")
Refusal = Literal["wrong_key", "other_cluster", "other_settings", "duplicate_name"]


@dataclass
class HostRun:
    """One `kiln cluster run`. A time is 0 if the event did not occur."""

    name: str
    address: str
    started_us: int
    terminated_us: int = 0
    killed_us: int = 0
    exited_us: int = 0
    exit_status: int | None = None
    # The process ids that each of its nodes had.
    node_process_ids: dict[str, set[int]] = field(default_factory=dict)
    expected_refusal: Refusal | None = None
    # The supervisor's lines that are not JSON.
    error_output: str = ""


class Publication(NamedTuple):
    """The addresses in a response to `/gateways`."""

    time_us: int
    addresses: frozenset[str]


@dataclass
class ClaimsRequest:
    path: str
    idempotency_key: str
    call_id: str
    body: bytes
    received_us: int
    # When the response was sent or Kiln disconnected.
    ended_us: int = 0
    # When the claims system accepted the request, whether or not Kiln got the response.
    accepted_us: int = 0


@dataclass
class PoolHistory(History):
    host_runs: list[HostRun] = field(default_factory=list)
    publications: list[Publication] = field(default_factory=list)
    # Those that preceded the operators' decisions.
    claims_requests: list[ClaimsRequest] = field(default_factory=list)
    max_in_flight: int = 0
    # The keys of `pool_checker.COVERAGE` that the run must exercise.
    required_coverage: tuple[str, ...] = ()

    def has_outage(self, start_us: int, end_us: int, includes_workers: bool = False) -> bool:
        """Hosts fail one at a time or in one zone, so no outage exempts a violation."""
        return False

    def list_faults(
        self, action_prefixes: tuple[str, ...], start_us: int, end_us: int
    ) -> list[Fault]:
        return [
            fault
            for fault in self.faults
            if fault.action.startswith(action_prefixes)
            and fault.start_us <= end_us
            and start_us <= fault.end_us
        ]


def find_phrase_us(call: Call, phrase: str) -> int | None:
    """Return when the caller first heard the last word of `phrase`."""
    frames = [frame for frame in call.played if frame.word.position == frame.word.length - 1]
    heard, expected = [frame.word.text for frame in frames], phrase.split()
    ends = range(len(expected), len(heard) + 1)
    end = next((end for end in ends if heard[end - len(expected) : end] == expected), None)
    return None if end is None else frames[end - 1].latest_us
