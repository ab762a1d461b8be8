"""Runs a group of callers, who dial and redial until a deadline, in one process."""

import asyncio
import gc
import random
from dataclasses import dataclass

import aiohttp
import uvloop
from caller import Caller
from history import Call, Transport, read_clock_us
from ingest_client import Connection, IngestLine
from scripted_audio import FRAME_US
from twilio_client import PollClock, TwilioLine

CALLER_NUMBER_PREFIX = "+4470"


@dataclass(frozen=True)
class CallerPlan:
    index: int
    transport: Transport
    start_us: int
    end_us: int


async def sleep_until(time_us: int) -> None:
    await asyncio.sleep(max(0, time_us - read_clock_us()) / 1e6)


async def run_call(line: IngestLine | TwilioLine, end_us: int) -> None:
    call = line.call
    await line.open_call()
    call.answered_us = read_clock_us()
    if not call.call_id:
        return
    maintenance = asyncio.create_task(line.maintain_call())
    while call.outcome is None:
        if read_clock_us() >= end_us:
            call.outcome = "hung_up"
        elif audio := line.caller.produce_frame():
            line.send_frame(audio)
            await sleep_until(call.answered_us + len(call.sent) * FRAME_US)
    call.ended_us = call.ended_us or read_clock_us()
    line.end_call()
    await maintenance


class CallerGroup:
    def __init__(
        self,
        seed: int,
        plans: list[CallerPlan],
        controllers: list[tuple[str, int]],
        gateways: dict[str, str],
    ) -> None:
        self.seed = seed
        self.plans = plans
        self.connections = [Connection(address) for address in controllers]
        self.gateways = gateways
        self.clock = PollClock()
        self.calls: list[Call] = []

    def record_calls(self) -> list[Call]:
        # A full collection of the growing history would pause every caller.
        gc.disable()
        uvloop.run(self.run_callers())
        return self.calls

    async def run_callers(self) -> None:
        connector = aiohttp.TCPConnector(limit=0, force_close=True)
        async with (
            aiohttp.ClientSession(connector=connector) as session,
            asyncio.TaskGroup() as group,
        ):
            tasks = [group.create_task(self.clock.record_iterations())]
            client_name = f"independent-{self.plans[0].index}"
            for connection in self.connections:
                tasks.append(group.create_task(connection.send_batches()))
                tasks.append(group.create_task(connection.receive_batches(client_name)))
            await asyncio.gather(*(self.run_caller(plan, session) for plan in self.plans))
            for task in tasks:
                task.cancel()

    async def run_caller(self, plan: CallerPlan, session: aiohttp.ClientSession) -> None:
        rng = random.Random(f"{self.seed}-caller-{plan.index}")
        await sleep_until(plan.start_us)
        claim_count = 0
        has_new_claim = True
        while read_clock_us() < plan.end_us:
            if has_new_claim:
                claim_count += 1
                number = f"{CALLER_NUMBER_PREFIX}{plan.index:05}{claim_count:03}"
                # A third of the claims share one policy.
                policy = rng.choice([4821930775, *rng.sample(range(10**9, 9 * 10**9), 2)])
            call = Call(plan.transport, number, str(policy), read_clock_us())
            self.calls.append(call)
            caller = Caller(call, random.Random(rng.random()))
            line_rng = random.Random(rng.random())
            line = (
                IngestLine(caller, self.connections, line_rng)
                if plan.transport == "ingest"
                else TwilioLine(caller, self.gateways, session, self.clock, line_rng)
            )
            await run_call(line, plan.end_us)
            # Otherwise she redials about the same claim, even if it has been paid.
            has_new_claim = call.outcome == "ended" and rng.random() < 0.7
            await asyncio.sleep(rng.uniform(0.1, 1))
