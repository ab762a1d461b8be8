"""Callers who follow a pool's published gateways, over SIP and the ingest protocol."""

import asyncio
import ctypes
import dataclasses
import logging
import random
from pathlib import Path

import aiohttp
from caller import Caller
from cluster import FIRST_PORT
from history import Call, read_clock_us
from ingest_client import Connection, IngestLine
from load import CALLER_NUMBER_PREFIX, CallerGroup, CallerPlan, Line, run_call, sleep_until
from pool_callers import DEFERRAL_PHRASE, CancellingCaller, PlainCaller, ReportingCaller
from pool_cluster import METRICS_TOKEN
from pool_history import Publication, find_phrase_us
from pool_network import HUB_ADDRESS, get_host_name
from pool_scenarios import Behaviour
from sip_client import SipLine
from tls import create_context

SUPERVISOR_PORT = FIRST_PORT + 39
POLL_INTERVAL_S = 0.5
IDLE_CONNECTION_TIMEOUT_US = 5_000_000
# What follows a deferred payout, with weights.
FOLLOW_UPS = {"nothing": 4, "cancel": 2, "hang_up": 1, "approve": 1, "other_phone": 2}
# Of two calls at once from one number.
CONCURRENT_CALL_PROBABILITY = 0.15
# From the archive's return. The executor polls every 5 s.
REDIAL_OFFSET_RANGE_US = (-10_000_000, 8_000_000)

# When the current or last archive outage ends. The recorder's process writes it.
archive_return_us = ctypes.c_int64()


def attach_archive_return_time(value: ctypes.c_int64) -> None:
    global archive_return_us
    archive_return_us = value


class PoolSipLine(SipLine):
    def get_gateway_name(self, host: str) -> str:
        """A call can move to a gateway that is not published."""
        return f"gateway-{get_host_name(host)}-0"


class PoolCallerGroup(CallerGroup):
    def __init__(
        self,
        seed: int,
        plans: list[CallerPlan],
        behaviours: tuple[Behaviour, ...],
        first_address: str,
        tls_directory: Path | None,
    ) -> None:
        super().__init__(seed, plans, [], {}, HUB_ADDRESS, tls_directory, ())
        self.behaviours = behaviours
        self.first_address = first_address
        self.publications: list[Publication] = []

    def record_pool_calls(self) -> tuple[list[Call], list[Publication]]:
        # It warns of each write to the connection of a killed host.
        logging.getLogger("asyncio").setLevel(logging.ERROR)
        return self.record_calls(), self.publications

    async def place_calls(self, session: aiohttp.ClientSession) -> None:
        async with asyncio.TaskGroup() as group:
            follower = group.create_task(self.follow_gateways(session))
            await super().place_calls(session)
            follower.cancel()

    async def follow_gateways(self, session: aiohttp.ClientSession) -> None:
        """Ask one supervisor until it fails, and then another, as a dispatcher would."""
        address, rng = self.first_address, random.Random(self.seed)
        headers = {"Authorization": f"Bearer {METRICS_TOKEN}"}
        async with asyncio.TaskGroup() as group:
            while True:
                try:
                    async with asyncio.timeout(1):
                        url = f"http://{address}:{SUPERVISOR_PORT}/gateways"
                        async with session.get(url, headers=headers) as response:
                            gateways = await response.json()
                except (TimeoutError, aiohttp.ClientError):
                    address = rng.choice([host for host, _ in self.sip_gateways] or [address])
                    await asyncio.sleep(0.05)
                    continue
                self.sip_gateways.clear()
                for gateway in gateways:
                    host, port = gateway["sip"].split(":")
                    self.sip_gateways[host, int(port)] = gateway["name"]
                addresses = frozenset(host for host, _ in self.sip_gateways)
                self.publications.append(Publication(read_clock_us(), addresses))
                for host in addresses.difference(c.address[0] for c in self.connections):
                    self.connections.append(Connection((host, FIRST_PORT)))
                    group.create_task(self.maintain_connection(self.connections[-1]))
                await asyncio.sleep(POLL_INTERVAL_S)

    async def maintain_connection(self, connection: Connection) -> None:
        """Keep the connection while its host is published or answers."""
        tls = create_context(self.tls_directory)
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(connection.send_batches())]
            tasks.append(group.create_task(connection.receive_batches("independent", tls)))
            connection.received_us = read_clock_us()
            while read_clock_us() - connection.received_us < IDLE_CONNECTION_TIMEOUT_US:
                await asyncio.sleep(POLL_INTERVAL_S)
            for task in tasks:
                task.cancel()
        connection.streams.clear()
        self.connections.remove(connection)

    def create_line(
        self, plan: CallerPlan, caller: Caller, session: aiohttp.ClientSession, rng: random.Random
    ) -> Line:
        if plan.transport == "ingest":
            return IngestLine(caller, self.connections, rng, plan.slow_links_start_us)
        endpoint, clock = self.sip_endpoint, self.clock
        return PoolSipLine(caller, self.sip_gateways, endpoint, clock, rng, frozenset(), rng)

    async def run_caller(self, plan: CallerPlan, session: aiohttp.ClientSession) -> None:
        behaviour = self.behaviours[plan.index // 2 % len(self.behaviours)]
        if behaviour == "random":
            return await super().run_caller(plan, session)
        rng = random.Random(f"{self.seed}-caller-{plan.index}")

        async def place_call(kind: type[Caller], number: str, duration_us: int = 2**40) -> Call:
            call = Call(plan.transport, number, policy, read_clock_us())
            end_us = min(plan.end_us, call.dialed_us + duration_us)
            if end_us > call.dialed_us:
                self.calls.append(call)
                caller = kind(call, random.Random(rng.random()), False)
                line = self.create_line(plan, caller, session, random.Random(rng.random()))
                await run_call(line, dataclasses.replace(plan, end_us=end_us))
            return call

        await sleep_until(plan.start_us)
        for claim_index in range(0, 1000, 2):
            if plan.has_ended():
                return
            number, other_number = (
                f"{CALLER_NUMBER_PREFIX}{plan.index:05}{claim_index + i:03}" for i in range(2)
            )
            policy = str(rng.randrange(10**9, 9 * 10**9))
            if behaviour == "report":
                await place_call(ReportingCaller, number)
            elif rng.random() < CONCURRENT_CALL_PROBABILITY:
                kinds = (PlainCaller, rng.choice([PlainCaller, Caller]))
                await asyncio.gather(*(place_call(kind, number) for kind in kinds))
            elif find_phrase_us(await place_call(PlainCaller, number), DEFERRAL_PHRASE):
                (follow_up,) = rng.choices(list(FOLLOW_UPS), list(FOLLOW_UPS.values()))
                if follow_up != "nothing":
                    await sleep_until(
                        archive_return_us.value + rng.randint(*REDIAL_OFFSET_RANGE_US)
                    )
                match follow_up:
                    case "cancel":
                        await place_call(CancellingCaller, number)
                    case "other_phone":
                        await place_call(CancellingCaller, other_number)
                    case "hang_up":
                        await place_call(PlainCaller, number, rng.randint(500_000, 5_000_000))
                    case "approve":
                        await place_call(PlainCaller, number)
            await asyncio.sleep(rng.uniform(0.1, 1))
