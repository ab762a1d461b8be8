"""Runs a `PoolScenario` against a new pool, then reads the logs and the ledger back."""

import copy
import ctypes
import math
from pathlib import Path

from cluster import PROCESS_CONTEXT, wait_until
from history import Call, Fault, Transport, read_clock_us
from load import CallerPlan
from pool_cluster import MAX_IN_FLIGHT, PoolCluster
from pool_faults import PoolFaultInjector
from pool_history import PoolHistory, Publication
from pool_load import PoolCallerGroup, attach_archive_return_time
from pool_scenarios import PoolScenario
from recorder import Scenario, read_history

TRANSPORTS: tuple[Transport, ...] = ("sip", "ingest")
RAMP_US = 20_000_000
# Faults end this long before the callers hang up.
QUIET_US = 15_000_000
SETTLE_TIMEOUT_S = 100


def run_pool_load(
    cluster: PoolCluster, scenario: PoolScenario, seed: int
) -> tuple[list[Call], list[Publication], list[Fault]]:
    # The caller process needs time to start and connect.
    start_us = read_clock_us() + 3_000_000
    end_us = start_us + scenario.duration_s * 1_000_000
    plans = [
        CallerPlan(
            index,
            TRANSPORTS[index % 2],
            index % 3 == 0,
            math.inf,
            start_us + RAMP_US * index // scenario.caller_count,
            end_us,
        )
        for index in range(scenario.caller_count)
    ]
    first_address = cluster.hosts[0].address
    group = PoolCallerGroup(seed, plans, scenario.behaviours, first_address, cluster.tls_directory)
    archive_return_us = PROCESS_CONTEXT.RawValue(ctypes.c_int64)
    injector = PoolFaultInjector(cluster, scenario, seed, end_us - QUIET_US, archive_return_us)
    with PROCESS_CONTEXT.Pool(1, attach_archive_return_time, (archive_return_us,)) as pool:
        result = pool.apply_async(group.record_pool_calls)
        wait_until(lambda: read_clock_us() > start_us + 2_000_000, 10)
        faults = injector.inject_faults()
        return *result.get(scenario.duration_s + 60), faults


def is_settled(cluster: PoolCluster) -> bool:
    """Return whether every leaving host has exited, and the executor has no action left."""
    if any(host.is_running() and not host.is_serving() for host in cluster.hosts):
        return False
    calls = cluster.run_command("calls", "list", "--json", "--limit", "100000")
    return (
        calls.returncode == 0 and '"live"' not in calls.stdout and not cluster.has_deferred_calls()
    )


def record_pool_history(
    binary: Path, directory: Path, scenario: PoolScenario, seed: int
) -> PoolHistory:
    """Moves this process into a new network namespace."""
    # One host can carry all callers, including those who make two calls at once.
    capacity = 4 * scenario.caller_count
    cluster = PoolCluster(binary, directory, capacity, seed, scenario.leave_timeout_s)
    try:
        cluster.start_processes()
        calls, publications, faults = run_pool_load(cluster, scenario, seed)
        wait_until(lambda: is_settled(cluster), SETTLE_TIMEOUT_S, 1)
        claims_requests = list(cluster.claims_proxy.requests)
        history = read_history(cluster, Scenario(seed), calls, faults)
        if (result := cluster.run_command("archive", "verify")).returncode != 0:
            cluster.errors.append(f"kiln archive verify failed: {result.stdout}{result.stderr}")
        return PoolHistory(
            **vars(history),
            host_runs=copy.deepcopy(cluster.host_runs),
            publications=publications,
            claims_requests=claims_requests,
            max_in_flight=MAX_IN_FLIGHT,
            required_coverage=scenario.required_coverage,
        )
    finally:
        cluster.stop_processes()
