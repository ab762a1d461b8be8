"""Runs a group of callers, who dial and redial until a deadline, in one process."""

import asyncio
import copy
import gc
import random
from dataclasses import dataclass
from pathlib import Path

import aiohttp
import uvloop
from caller import Caller
from history import Address, Call, Json, LineFault, PollClock, Transport, read_clock_us
from ingest_client import Connection, IngestLine
from scripted_audio import FRAME_US
from sip_client import SipLine
from sip_dialog import SipEndpoint
from tls import create_context
from twilio_api import TwilioApi
from twilio_client import TwilioLine

CALLER_NUMBER_PREFIX = "+4470"
TWILIO_PORT_OFFSET = 2
SIP_PORT_OFFSET = 3
# The share of SIP calls that has each selected line fault.
LINE_FAULT_SHARE = 0.7

Line = IngestLine | TwilioLine | SipLine


@dataclass(frozen=True)
class CallerPlan:
    index: int
    transport: Transport
    uses_keypad: bool
    # Infinite if the run delays no link.
    slow_links_start_us: float
    start_us: int
    end_us: int

    def has_ended(self) -> bool:
        return read_clock_us() >= self.end_us


async def sleep_until(time_us: int) -> None:
    await asyncio.sleep(max(0, time_us - read_clock_us()) / 1e6)


async def run_call(line: Line, plan: CallerPlan) -> None:
    call = line.call
    await line.open_call()
    call.answered_us = read_clock_us()
    if not call.call_id:
        return
    maintenance = asyncio.create_task(line.maintain_call())
    while call.outcome is None:
        if plan.has_ended():
            call.outcome = "hung_up"
        elif line.caller.produce_frame():
            line.send_frame(call.sent[-1])
            await sleep_until(call.answered_us + len(call.sent) * FRAME_US)
    call.ended_us = call.ended_us or read_clock_us()
    line.end_call()
    await maintenance


class CallerGroup:
    def __init__(
        self,
        seed: int,
        plans: list[CallerPlan],
        controllers: list[Address],
        gateways: dict[Address, str],
        carrier_host: str,
        tls_directory: Path | None,
        line_faults: tuple[LineFault, ...],
    ) -> None:
        self.seed = seed
        self.plans = plans
        self.connections = [Connection(address) for address in controllers]
        self.twilio_gateways = {
            f"{host}:{port + TWILIO_PORT_OFFSET}": name for (host, port), name in gateways.items()
        }
        self.sip_gateways = {
            (host, port + SIP_PORT_OFFSET): name for (host, port), name in gateways.items()
        }
        self.sip_endpoint = SipEndpoint(carrier_host)
        self.twilio_api = TwilioApi(carrier_host)
        self.tls_directory = tls_directory
        self.line_faults = line_faults
        self.callback_errors: list[BaseException] = []
        self.clock = PollClock()
        self.calls: list[Call] = []

    def record_calls(self) -> list[Call]:
        # A full collection of the growing history would pause every caller.
        gc.disable()
        uvloop.run(self.run_callers())
        if self.callback_errors:
            raise self.callback_errors[0]
        return self.calls

    def handle_loop_error(self, loop: asyncio.AbstractEventLoop, context: Json) -> None:
        """Fail the run if a callback raises, as it does for a malformed SIP message."""
        loop.default_exception_handler(context)
        if (error := context.get("exception")) and not isinstance(error, OSError):
            self.callback_errors.append(error)

    async def run_callers(self) -> None:
        asyncio.get_running_loop().set_exception_handler(self.handle_loop_error)
        await self.sip_endpoint.bind_socket()
        api_server = await self.twilio_api.start_server()
        tls = create_context(self.tls_directory)
        connector = aiohttp.TCPConnector(limit=0, force_close=True)
        async with (
            aiohttp.ClientSession(connector=connector) as session,
            asyncio.TaskGroup() as group,
        ):
            tasks = [group.create_task(self.clock.record_iterations())]
            client_name = f"independent-{self.sip_endpoint.address[0]}"
            for connection in self.connections:
                tasks.append(group.create_task(connection.send_batches()))
                tasks.append(group.create_task(connection.receive_batches(client_name, tls)))
            await self.place_calls(session)
            for task in tasks:
                task.cancel()
        await api_server.cleanup()

    async def place_calls(self, session: aiohttp.ClientSession) -> None:
        await asyncio.gather(*(self.run_caller(plan, session) for plan in self.plans))

    def create_line(
        self, plan: CallerPlan, caller: Caller, session: aiohttp.ClientSession, rng: random.Random
    ) -> Line:
        match caller.call.transport:
            case "ingest":
                return IngestLine(caller, self.connections, rng, plan.slow_links_start_us)
            case "twilio":
                return TwilioLine(
                    caller, self.twilio_gateways, session, self.twilio_api, self.clock, rng
                )
            case "sip":
                # Drawn from a copy, so that `rng` gives the same values with any `line_faults`.
                fault_rng = random.Random(copy.copy(rng).random())
                faults = frozenset(
                    fault for fault in self.line_faults if fault_rng.random() < LINE_FAULT_SHARE
                )
                return SipLine(
                    caller, self.sip_gateways, self.sip_endpoint, self.clock, rng, faults, fault_rng
                )

    async def run_caller(self, plan: CallerPlan, session: aiohttp.ClientSession) -> None:
        rng = random.Random(f"{self.seed}-caller-{plan.index}")
        await sleep_until(plan.start_us)
        claim_count = 0
        has_new_claim = True
        while not plan.has_ended():
            if has_new_claim:
                claim_count += 1
                number = f"{CALLER_NUMBER_PREFIX}{plan.index:05}{claim_count:03}"
                # A third of the claims share one policy.
                policy = rng.choice([4821930775, *rng.sample(range(10**9, 9 * 10**9), 2)])
            call = Call(plan.transport, number, str(policy), read_clock_us())
            self.calls.append(call)
            caller = Caller(call, random.Random(rng.random()), plan.uses_keypad)
            line = self.create_line(plan, caller, session, random.Random(rng.random()))
            await run_call(line, plan)
            # Otherwise the caller redials about the same claim, even if it has been paid.
            has_new_claim = call.outcome == "ended" and rng.random() < 0.7
            await asyncio.sleep(rng.uniform(0.1, 1))
