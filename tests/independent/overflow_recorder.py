"""Runs a surge and faults against a new cluster with an overflow policy."""

import json
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from carrier_links import attach_partition_flags
from cluster import PROCESS_CONTEXT, PROXY_PORT_OFFSET, ZONES, Cluster, get_loopback_host
from faults import MIXES, FaultInjector
from history import CARRIERS, TRANSPORTS, read_clock_us
from overflow_history import (
    ALLOWED_PREFIX,
    CALLER_ID,
    REDIRECT_NUMBER,
    Listing,
    OverflowHistory,
    OverflowSettings,
)
from overflow_load import Population, Surge
from overflow_sip import TRUNK_PORT
from recorder import Scenario, read_history

PROFILE_PATH = Path(__file__).parents[2] / "profiles" / "reference.toml"
LISTING_INTERVAL_S = 1
# The cluster is full by then.
FAULT_START_US = 20_000_000
# No pool shortage starts in the surge's last part, so that shed callers redial into a full cluster.
RECOVERY_US = 90_000_000
# The longest documented delay of a callback is 2 minutes.
SETTLE_TIMEOUT_US = 200_000_000
# As a share of what the cluster can serve.
OFFERED_LOAD = 1.7
SHORT_TALK_RANGE_S = (5, 25)
# With shortages, calls last long enough to be shed.
LONG_TALK_RANGE_S = (20, 45)


@dataclass(frozen=True)
class OverflowScenario:
    seed: int
    settings: OverflowSettings
    fault_mix: str
    duration_s: int
    capacity: int
    gateway_call_limit: int | None = None

    def has_shortages(self) -> bool:
        return self.fault_mix in ("pool", "bandwidth", "starvation")


def configure_overflow(cluster: Cluster, scenario: OverflowScenario) -> None:
    settings, top_lines = scenario.settings, []
    lines = ["[overflow]", f'policy = "{settings.policy}"', f"max_wait_s = {settings.max_wait_s}"]
    if settings.policy == "redirect":
        lines.append(f'redirect_to = "{REDIRECT_NUMBER}"')
    if settings.policy == "callback":
        lines += ["[overflow.callback]", f'allowed_prefixes = ["{ALLOWED_PREFIX}"]']
        lines.append(f'caller_id = "{CALLER_ID}"')
        lines.append(f'sip_trunk = "sip:{get_loopback_host(len(ZONES))}:{TRUNK_PORT}"')
        for name in ("max_calls_per_s", "max_attempts", "retry_interval_s"):
            lines.append(f"{name} = {getattr(settings, name)}")
    if scenario.gateway_call_limit:
        lines += ["[gateway]", f"max_calls = {scenario.gateway_call_limit}"]
    if scenario.has_shortages():
        # The `tts` pool then fits the capacity, and one of its three workers does not.
        slot_count = max(1, scenario.capacity // 13)
        profile = re.sub(
            r"(?s)(\[tts\].*?slots_per_worker = )\d+",
            rf"\g<1>{slot_count}",
            PROFILE_PATH.read_text(),
        )
        (cluster.directory / "profile.toml").write_text(profile)
        top_lines.append('profile = "profile.toml"')
    text = "\n".join([*top_lines, cluster.config_path.read_text(), *lines, ""])
    cluster.config_path.write_text(text)


def record_listings(
    cluster: Cluster, drained_event: threading.Event, stop_event: threading.Event
) -> list[Listing]:
    listings = []
    while not stop_event.wait(LISTING_INTERVAL_S):
        start_us = read_clock_us()
        result = cluster.run_command("callbacks", "list", "--json")
        is_drained = False
        if result.returncode == 0:
            rows = {row["caller"]: row for row in json.loads(result.stdout)}
            listings.append(Listing(start_us, read_clock_us(), rows))
            is_drained = all(row["state"] == "given_up" for row in rows.values())
        (drained_event.set if is_drained else drained_event.clear)()
    return listings


def plan_surge(scenario: OverflowScenario) -> Surge:
    talk_range_s = LONG_TALK_RANGE_S if scenario.has_shortages() else SHORT_TALK_RANGE_S
    # The caller process needs time to start and connect.
    start_us = read_clock_us() + 2_000_000
    end_us = start_us + scenario.duration_s * 1_000_000
    return Surge(
        # A native client is never queued, and so overtakes those who are.
        CARRIERS if scenario.settings.has_queue() else TRANSPORTS,
        OFFERED_LOAD * scenario.capacity / (sum(talk_range_s) / 2),
        talk_range_s,
        start_us,
        end_us,
        end_us + SETTLE_TIMEOUT_US,
    )


def run_surge(cluster: Cluster, scenario: OverflowScenario) -> OverflowHistory:
    stop_event = threading.Event()
    shared_memory = (cluster.carrier_partition_flags,)
    with (
        PROCESS_CONTEXT.Manager() as manager,
        PROCESS_CONTEXT.Pool(1, attach_partition_flags, shared_memory) as pool,
        ThreadPoolExecutor(1) as executor,
    ):
        surge, drained_event = plan_surge(scenario), manager.Event()
        population = Population(
            scenario.seed,
            surge,
            [(n.host, n.port + PROXY_PORT_OFFSET) for n in cluster.get_nodes("controller")],
            {(node.host, node.port): node.name for node in cluster.get_nodes("gateway")},
            get_loopback_host(len(ZONES)),
            drained_event,
        )
        listings = executor.submit(record_listings, cluster, drained_event, stop_event)
        try:
            result = pool.apply_async(Population.record_phone_calls, [population])
            time.sleep(max(0, surge.start_us + FAULT_START_US - read_clock_us()) / 1e6)
            mix = MIXES[scenario.fault_mix]
            last_fault_us = surge.end_us - RECOVERY_US * (scenario.fault_mix == "pool")
            faults = FaultInjector(cluster, mix, scenario.seed, last_fault_us).inject_faults()
            phone_calls, end_us = result.get((surge.timeout_us - read_clock_us()) / 1e6 + 90)
        finally:
            stop_event.set()
    calls = [call for phone_call in phone_calls for call in phone_call.list_admitted_calls()]
    base_scenario = Scenario(scenario.seed, scenario.fault_mix, caller_count=scenario.capacity)
    return OverflowHistory(
        scenario.settings,
        scenario.capacity,
        scenario.gateway_call_limit,
        sorted(phone_calls, key=lambda phone_call: phone_call.dialed_us),
        listings.result(),
        end_us,
        read_history(cluster, base_scenario, calls, faults),
    )


def record_overflow_history(
    binary: Path, directory: Path, scenario: OverflowScenario
) -> OverflowHistory:
    cluster = Cluster(binary, directory, scenario.capacity, scenario.seed, 1, False, False)
    configure_overflow(cluster, scenario)
    try:
        cluster.start_processes()
        return run_surge(cluster, scenario)
    finally:
        cluster.stop_processes()
