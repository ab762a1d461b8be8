"""One refused SIP caller hears a prompt from a real gateway, which then fails."""

import asyncio
import gc
import os
import random
import signal
import threading
from collections.abc import Awaitable, Callable
from pathlib import Path

import aiohttp
import pytest
from cluster import ZONES, Cluster, Node, get_loopback_host, wait_until
from overflow_history import DISALLOWED_PREFIX, OverflowSettings, PhoneCall, Policy
from overflow_load import Person, Population, Surge
from overflow_recorder import OverflowScenario, configure_overflow

TIMEOUT_S = 60
# An admitted call moves within a second.
FAILOVER_TIMEOUT_S = 5
# Exceeds the announcement.
PAUSE_DURATION_S = 9

InjectFault = Callable[[Cluster, Node, PhoneCall], Awaitable[None]]


class SilentLineError(AssertionError):
    pass


class RefusedCaller(Population):
    def __init__(self, cluster: Cluster, inject_fault: InjectFault) -> None:
        gateways = {(node.host, node.port): node.name for node in cluster.get_nodes("gateway")}
        surge, host = Surge(("sip",), 0, (1, 1), 0, 0, 0), get_loopback_host(len(ZONES))
        super().__init__(1, surge, [], gateways, host, threading.Event())
        self.cluster = cluster
        self.inject_fault = inject_fault

    async def dial_until_prompt(self) -> PhoneCall:
        """A gateway that is short of CPU answers 503, so the caller redials."""
        while True:
            if not self.tasks:
                person = Person(DISALLOWED_PREFIX, "sip", random.Random(len(self.phone_calls)))
                self.start_task(self.run_person(person))
            await asyncio.sleep(0.2)
            if self.phone_calls[-1].segments[0].played:
                return self.phone_calls[-1]

    async def place_calls(self, session: aiohttp.ClientSession) -> None:
        async with asyncio.timeout(TIMEOUT_S):
            phone_call = await self.dial_until_prompt()
            name = phone_call.segments[0].streams[0].gateway
            (gateway,) = (node for node in self.cluster.nodes if node.name == name)
            await self.inject_fault(self.cluster, gateway, phone_call)
        self.is_stopped = True
        await asyncio.gather(*self.tasks)


def record_refused_call(directory: Path, policy: Policy, inject_fault: InjectFault) -> PhoneCall:
    cluster = Cluster(Path(os.environ["KILN_BIN"]), directory, 3, 1, 1, False, False)
    configure_overflow(cluster, OverflowScenario(1, OverflowSettings(policy), "none", 0, 3))
    try:
        cluster.start_processes()
        # Without a worker of some stage, the controllers admit nobody.
        for node in cluster.get_nodes("reasoning"):
            cluster.kill_node(node)
        controllers = cluster.get_nodes("controller")
        assert wait_until(lambda: not any(map(cluster.is_node_ready, controllers)), TIMEOUT_S)
        return RefusedCaller(cluster, inject_fault).record_phone_calls()[0][-1]
    finally:
        # `record_calls` has disabled it.
        gc.enable()
        cluster.stop_processes()


async def pause_gateway(cluster: Cluster, gateway: Node, phone_call: PhoneCall) -> None:
    cluster.processes[gateway].send_signal(signal.SIGSTOP)
    await asyncio.sleep(PAUSE_DURATION_S)
    cluster.processes[gateway].send_signal(signal.SIGCONT)
    while not phone_call.ended_us:
        await asyncio.sleep(0.1)


async def kill_gateway(cluster: Cluster, gateway: Node, phone_call: PhoneCall) -> None:
    cluster.kill_node(gateway)
    await asyncio.sleep(FAILOVER_TIMEOUT_S)


def test_last_prompt_continues_after_a_pause_of_the_gateway(tmp_path: Path) -> None:
    phone_call = record_refused_call(tmp_path, "announcement", pause_gateway)
    heard = [word.text for word in phone_call.heard_words]
    # On a busy machine, the BYE can overtake the last words.
    assert "emergency" in heard, heard


@pytest.mark.xfail(strict=True, raises=SilentLineError)
def test_known_issue_queued_sip_caller_is_moved_or_released_when_her_gateway_fails(
    tmp_path: Path,
) -> None:
    phone_call = record_refused_call(tmp_path, "queue", kill_gateway)
    if len(phone_call.segments[0].streams) == 1 and phone_call.ended_by != "kiln":
        raise SilentLineError(f"no re-INVITE or BYE within {FAILOVER_TIMEOUT_S} s of the failure")
