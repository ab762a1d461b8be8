"""Runs callers and faults against a new cluster, then reads the logs and the ledger back."""

import base64
import contextlib
import json
import math
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from carrier_links import attach_partition_flags
from check_input import NO_AUDIO_FLAGS
from cluster import (
    PROCESS_CONTEXT,
    PROXY_PORT_OFFSET,
    ZONES,
    Cluster,
    get_loopback_host,
    wait_until,
)
from faults import MIXES, FaultInjector
from history import TRANSPORTS, Call, Fault, History, LineFault, LoggedFrame, read_clock_us
from load import CALLER_NUMBER_PREFIX, CallerGroup, CallerPlan
from operators import resolve_parked_actions

CALLERS_PER_PROCESS = 80
# Callers arrive during the ramp. Extra callers then exceed the capacity, and faults follow.
RAMP_US = 3_000_000
OVERLOAD_END_US = 7_000_000
SETTLE_TIMEOUT_S = 90


@dataclass(frozen=True)
class Scenario:
    seed: int
    fault_mix: str = "basic"
    duration_s: int = 110
    caller_count: int = 48
    # Concurrent calls from `kiln bench`. They add load and are not recorded.
    background_call_count: int = 0
    # The extra callers stay for the whole run.
    has_sustained_overload: bool = False
    log_group_count: int = 1
    has_tls: bool = False
    line_faults: tuple[LineFault, ...] = ()

    def get_capacity(self) -> int:
        return math.ceil((self.caller_count + self.background_call_count) / 3 + 1) * 3


def plan_callers(scenario: Scenario, start_us: int, end_us: int) -> list[CallerPlan]:
    plans = []
    has_link_delays = MIXES[scenario.fault_mix].has_link_delays()
    for index in range(scenario.caller_count * 3 // 2):
        is_extra = index >= scenario.caller_count and not scenario.has_sustained_overload
        plans.append(
            CallerPlan(
                index,
                TRANSPORTS[index % 3],
                index // 3 % 3 == 0,
                start_us + OVERLOAD_END_US if has_link_delays else math.inf,
                start_us + RAMP_US * index // scenario.caller_count,
                start_us + OVERLOAD_END_US if is_extra else end_us,
            )
        )
    return plans


@contextlib.contextmanager
def run_background_load(cluster: Cluster, scenario: Scenario) -> Iterator[None]:
    if scenario.background_call_count == 0:
        yield
        return
    command = [str(cluster.binary), "bench", "--cluster", str(cluster.config_path)]
    command += ["--calls", str(scenario.background_call_count), "--seed", str(scenario.seed)]
    command += ["--duration-scale", str(scenario.duration_s / 80)]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            yield
            if process.poll() is not None:
                cluster.errors.append(f"kiln bench exited early with status {process.returncode}")
        finally:
            # Its calls become orphans, which the cluster must also close.
            process.kill()


def run_load(cluster: Cluster, scenario: Scenario) -> tuple[list[Call], list[Fault]]:
    # The caller processes need time to start and connect.
    start_us = read_clock_us() + 2_000_000
    end_us = start_us + scenario.duration_s * 1_000_000
    plans = plan_callers(scenario, start_us, end_us)
    controllers = [
        (node.host, node.port + PROXY_PORT_OFFSET) for node in cluster.get_nodes("controller")
    ]
    gateways = {(node.host, node.port): node.name for node in cluster.get_nodes("gateway")}
    process_count = math.ceil(len(plans) / CALLERS_PER_PROCESS)
    groups = [
        CallerGroup(
            scenario.seed,
            plans[index::process_count],
            controllers,
            gateways,
            get_loopback_host(len(ZONES) + index),
            cluster.tls_directory,
            scenario.line_faults,
        )
        for index in range(process_count)
    ]
    shared_memory = (cluster.carrier_partition_flags,)
    with (
        PROCESS_CONTEXT.Pool(process_count, attach_partition_flags, shared_memory) as pool,
        run_background_load(cluster, scenario),
    ):
        result = pool.map_async(CallerGroup.record_calls, groups, chunksize=1)
        time.sleep(max(0, start_us + OVERLOAD_END_US - read_clock_us()) / 1e6)
        injector = FaultInjector(cluster, MIXES[scenario.fault_mix], scenario.seed, end_us)
        faults = injector.inject_faults()
        calls = [call for calls in result.get(scenario.duration_s + 60) for call in calls]
        return calls, faults


def export_call(cluster: Cluster, call: Call) -> None:
    texts = []
    for suffix in ("json", "jsonl"):
        path = cluster.directory / f"{call.call_id}.{suffix}"
        result = cluster.run_command("calls", "export", call.call_id, path)
        if result.returncode != 0:
            call.protocol_errors.append(f"kiln calls export failed: {result.stderr.strip()}")
            return
        texts.append(path.read_text())
        path.unlink()
    call.records = json.loads(texts[0])["records"]
    for row in map(json.loads, texts[1].splitlines()):
        audio = base64.b64decode(row["audio"])
        header = (row["leg"], row["sequence"], row["flags"], row["client_clock_us"])
        if row["late_position"] is None:
            call.logged.append(LoggedFrame(*header, audio, row["keypad"]))
        elif not row["flags"] & NO_AUDIO_FLAGS:
            call.late_audio.add(audio)


def read_history(
    cluster: Cluster, scenario: Scenario, calls: list[Call], faults: list[Fault]
) -> History:
    """Wait until the cluster has closed every call, and read back what it has stored."""
    rating = cluster.capacity // len(ZONES)
    if not wait_until(cluster.is_ready, 30):
        status = cluster.run_command("cluster", "status").stdout
        cluster.errors.append(f"the cluster is not ready 30 s after the last fault:\n{status}")
    wait_until(
        lambda: all(row["state"] != "live" for row in cluster.run_list_command("calls")),
        SETTLE_TIMEOUT_S,
        interval_s=0.5,
    )
    with ThreadPoolExecutor(4) as executor:
        admitted_calls = [call for call in calls if call.call_id]
        list(executor.map(lambda call: export_call(cluster, call), admitted_calls))
    listed_calls = cluster.run_list_command("calls")
    background_ids = {
        row["id"] for row in listed_calls if not row["caller"].startswith(CALLER_NUMBER_PREFIX)
    }
    ledger = cluster.read_ledger()
    parked_actions = cluster.run_list_command("actions")
    history = History(
        admission_limit=len(ZONES) * (rating + math.ceil(rating * 0.005)),
        caller_count=scenario.caller_count,
        expects_faults=scenario.fault_mix != "none",
        expects_refusals=scenario.background_call_count == 0,
        calls=calls,
        faults=faults,
        ledger=[entry for entry in ledger if entry["request"]["call_id"] not in background_ids],
        listed_calls=listed_calls,
        parked_actions=parked_actions,
        operator_ledger=[],
        node_output="".join(path.read_text() for path in cluster.directory.glob("output/*.log")),
        cluster_errors=cluster.errors,
        accepted_credentials=cluster.probe_credentials(),
    )
    resolve_parked_actions(cluster, history)
    history.operator_ledger = cluster.read_ledger()[len(ledger) :]
    return history


def record_history(binary: Path, directory: Path, scenario: Scenario) -> History:
    cluster = Cluster(
        binary,
        directory,
        scenario.get_capacity(),
        scenario.seed,
        scenario.log_group_count,
        scenario.has_tls,
        MIXES[scenario.fault_mix].has_power_loss(),
    )
    try:
        cluster.start_processes()
        return read_history(cluster, scenario, *run_load(cluster, scenario))
    finally:
        cluster.stop_processes()
