"""Checks how hosts join, leave and are refused, against docs/deployment.md."""

from collections.abc import Iterator

from pool_history import HOST_FAULTS, HostRun, PoolHistory, Refusal

JOIN_TIMEOUT_US = 10_000_000
# A host is `down` within 5 s. The dispatcher may need 2 s to find another supervisor.
UNPUBLISH_TIMEOUT_US = 7_000_000
REFUSAL_CAUSES: dict[Refusal, str] = {
    "wrong_key": "certificate",
    "other_cluster": "cluster",
    "other_settings": "`controller`",
    "duplicate_name": "name",
}


def list_member_runs(history: PoolHistory) -> list[HostRun]:
    return [run for run in history.host_runs if run.expected_refusal is None]


def measure_join_us(history: PoolHistory, run: HostRun) -> int | None:
    """Return the time until the gateway of a new host was published."""
    times_us = (p.time_us for p in history.publications if run.address in p.addresses)
    return next(
        (time_us - run.started_us for time_us in times_us if time_us > run.started_us), None
    )


def list_observed_joins(history: PoolHistory) -> Iterator[HostRun]:
    """Yield each host's first run, if the dispatcher was polling and no host failed meanwhile."""
    for run in {run.name: run for run in reversed(list_member_runs(history))}.values():
        end_us = run.started_us + JOIN_TIMEOUT_US
        is_polled = history.publications[0].time_us < run.started_us
        is_polled &= end_us < history.publications[-1].time_us
        if is_polled and not 0 < run.killed_us < end_us:
            yield run


def check_joins(history: PoolHistory) -> Iterator[str]:
    for run in list_observed_joins(history):
        join_us = measure_join_us(history, run)
        if join_us is None or join_us > JOIN_TIMEOUT_US:
            yield f"{run.name} was not published within 10 s of its start, but after {join_us} us"


def check_exits(history: PoolHistory) -> Iterator[str]:
    for run in list_member_runs(history):
        if run.killed_us:
            continue
        if run.terminated_us and run.exit_status != 0:
            yield f"{run.name} has exit status {run.exit_status} after SIGTERM: {run.error_output}"
        elif not run.terminated_us and run.exit_status is not None:
            yield f"{run.name} exited by itself with status {run.exit_status}: {run.error_output}"


def check_nodes_keep_running(history: PoolHistory) -> Iterator[str]:
    for run in history.host_runs:
        for name, process_ids in run.node_process_ids.items():
            if len(process_ids) > 1:
                yield f"{name} restarted {len(process_ids) - 1} times while its host ran"


def check_stopped_hosts_unpublished(history: PoolHistory) -> Iterator[str]:
    for run in list_member_runs(history):
        stopped_us = run.terminated_us or run.killed_us
        starts_us = (
            other.started_us for other in history.host_runs if other.address == run.address
        )
        restarted_us = min((time for time in starts_us if time > stopped_us), default=2**63)
        if stopped_us and any(
            run.address in publication.addresses
            and stopped_us + UNPUBLISH_TIMEOUT_US < publication.time_us < restarted_us
            for publication in history.publications
        ):
            yield f"{run.name} was still published 7 s after it was stopped"


def check_refusals(history: PoolHistory) -> Iterator[str]:
    for run in history.host_runs:
        if (refusal := run.expected_refusal) is None:
            continue
        if run.exit_status != 2 or REFUSAL_CAUSES[refusal] not in run.error_output:
            yield f"a host with {refusal} has exit status {run.exit_status}: {run.error_output!r}"
        if run.node_process_ids or measure_join_us(history, run) is not None:
            yield f"a host with {refusal} started nodes"


def check_calls_admitted(history: PoolHistory) -> Iterator[str]:
    """The pool has room, so only the failure of a host may refuse a call."""
    for call in history.calls:
        has_host_fault = bool(history.list_faults(HOST_FAULTS, call.dialed_us, call.answered_us))
        if not call.call_id and not history.apply_exemption(
            "refusals_in_host_fault", call.dialed_us, has_host_fault
        ):
            yield f"the {call.transport} call from {call.caller_number} has outcome {call.outcome}"
