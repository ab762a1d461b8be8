"""The scenarios of `run_check.py --pool`."""

import math
from dataclasses import dataclass
from typing import Literal

# See `pool_callers.py`.
Behaviour = Literal["random", "report", "payout"]


@dataclass(frozen=True)
class Track:
    """Methods of `PoolFaultInjector`, which run one after another in a random order."""

    steps: tuple[str, ...]
    interval_range_s: tuple[float, float]
    start_s: float = 0
    # No step starts later.
    end_s: float = math.inf


@dataclass(frozen=True)
class PoolScenario:
    tracks: tuple[Track, ...]
    # The callers take these in turn.
    behaviours: tuple[Behaviour, ...]
    caller_count: int
    # Keys of `pool_checker.COVERAGE`.
    required_coverage: tuple[str, ...]
    # Of the archive or the claims system.
    outage_range_s: tuple[float, float] = (10, 30)
    leave_timeout_s: int = 600
    duration_s: int = 210


HOST_STEPS = ("remove_host", "restart_host", "restart_with_empty_disk", "partition_zone")
POOL_SCENARIOS = {
    "membership": PoolScenario(
        (
            Track(
                (*HOST_STEPS, "add_host", "restart_with_old_disk", "pause_host")
                + ("kill_joining_host", "kill_leaving_host"),
                (0.5, 3),
            ),
            Track(("fail_archive",), (50, 90), start_s=40),
        ),
        ("random",),
        24,
        ("a host fault",),
    ),
    # A host hands its log slots over a minute before its deadline.
    "handover": PoolScenario(
        (Track(("remove_host_and_disk", "return_departed_host", "start_foreign_hosts"), (0.5, 3)),),
        ("random",),
        24,
        ("a departure", "a refused host"),
        leave_timeout_s=70,
    ),
    "reports": PoolScenario(
        (
            Track(HOST_STEPS, (2, 8), start_s=10, end_s=60),
            Track(("fail_claims_system",), (300, 300), start_s=10),
            Track(("partition_executor",), (0, 0), start_s=100),
        ),
        ("report", "report", "random"),
        30,
        ("a report after its call",),
        outage_range_s=(100, 115),
    ),
    "executor": PoolScenario(
        (
            Track(HOST_STEPS, (10, 25), start_s=30),
            Track(("fail_archive",), (20, 40), start_s=25),
            Track(("lose_claims_responses",), (10, 20), start_s=60),
        ),
        ("payout", "payout", "payout", "random"),
        40,
        ("a deferred payout that is sent", "a deferred payout that a later call stops"),
        outage_range_s=(35, 60),
    ),
}
