"""Decides when a run ends. Outages extend it while a transport still lacks a payout."""

import contextlib
import ctypes
import http.client
import time

from actions import select_applied
from cluster import Cluster
from history import TRANSPORTS, Fault, has_every_gateway, is_outage, read_clock_us
from load import get_caller_transport

MAX_DURATION_FACTOR = 3
POLL_INTERVAL_S = 1
# The time in which a new call reaches a payout under faults.
REDIAL_US = 60_000_000


def compute_extended_end_us(start_us: int, duration_us: int, faults: list[Fault]) -> int:
    """Add the injected duration of each outage. A slow recovery adds nothing."""
    outage_us = counted_until_us = 0
    for fault in sorted(faults, key=lambda fault: fault.start_us):
        if not fault.delay_us and is_outage([fault], includes_workers=True):
            end_us = fault.start_us + fault.injected_us
            outage_us += max(0, end_us - max(fault.start_us, counted_until_us))
            counted_until_us = max(counted_until_us, end_us)
    # Such a fault ends every Twilio call.
    if any(has_every_gateway(fault.nodes) for fault in faults):
        outage_us += REDIAL_US
    return start_us + min(duration_us + outage_us, MAX_DURATION_FACTOR * duration_us)


def has_every_payout(cluster: Cluster) -> bool:
    """Return False also while a fault keeps the claims server from answering."""
    with contextlib.suppress(OSError, http.client.HTTPException):
        payouts = select_applied(cluster.read_ledger(), "pay_offer")
        return {get_caller_transport(row["caller_number"]) for row in payouts} >= set(TRANSPORTS)
    return False


def maintain_deadline(
    end_us: ctypes.c_int64, start_us: int, cluster: Cluster, faults: list[Fault]
) -> None:
    """Update the shared `end_us` as `faults` grows. It never falls below its initial value."""
    planned_end_us = end_us.value
    while read_clock_us() < end_us.value:
        is_covered = has_every_payout(cluster)
        now_us = read_clock_us()
        if now_us >= end_us.value:
            return
        if is_covered:
            end_us.value = max(planned_end_us, now_us)
            return
        end_us.value = compute_extended_end_us(start_us, planned_end_us - start_us, faults)
        time.sleep(POLL_INTERVAL_S)
