"""Records each request to the claims system, and injects that system's faults."""

import asyncio
import random
import threading
from typing import Literal

import aiohttp
from aiohttp import web
from history import Address, read_clock_us
from pool_history import ClaimsRequest

ClaimsFault = Literal["claims_error", "claims_silent", "claims_slow", "claims_lost_response"]
FORWARDED_HEADERS = ("Idempotency-Key", "Kiln-Call-Id", "Content-Type")
# The API allows 30 s. Kiln's lookups time out after 12 s.
SLOW_DELAY_RANGE_S = (3, 25)


class ClaimsProxy:
    def __init__(self, address: Address, upstream_url: str, seed: int) -> None:
        self.upstream_url = upstream_url
        self.rng = random.Random(f"{seed}-claims")
        self.fault: ClaimsFault | None = None
        self.requests: list[ClaimsRequest] = []
        self.forwarding_tasks: set[asyncio.Task[web.Response]] = set()
        loop = asyncio.new_event_loop()
        loop.run_until_complete(self.start_server(address))
        threading.Thread(target=loop.run_forever, daemon=True).start()

    async def start_server(self, address: Address) -> None:
        self.session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, force_close=True)
        )
        application = web.Application()
        application.router.add_post("/{path:.*}", self.handle_request)
        runner = web.AppRunner(application, handler_cancellation=True)
        await runner.setup()
        await web.TCPSite(runner, *address).start()

    async def handle_request(self, request: web.Request) -> web.Response:
        headers = {name: request.headers.get(name, "") for name in FORWARDED_HEADERS}
        key, call_id = headers["Idempotency-Key"].strip('"'), headers["Kiln-Call-Id"]
        record = ClaimsRequest(request.path, key, call_id, await request.read(), read_clock_us())
        self.requests.append(record)
        fault = self.fault
        try:
            if fault == "claims_error":
                return web.Response(status=503)
            if fault == "claims_silent":
                await asyncio.Event().wait()
            delay_s = self.rng.uniform(*SLOW_DELAY_RANGE_S) if fault == "claims_slow" else 0
            # As the API requires, the work is finished although Kiln has disconnected.
            task = asyncio.create_task(self.forward_request(record, headers, delay_s))
            self.forwarding_tasks.add(task)
            task.add_done_callback(self.forwarding_tasks.discard)
            response = await asyncio.shield(task)
            return web.Response(status=502) if fault == "claims_lost_response" else response
        finally:
            record.ended_us = read_clock_us()

    async def forward_request(
        self, record: ClaimsRequest, headers: dict[str, str], delay_s: float
    ) -> web.Response:
        await asyncio.sleep(delay_s)
        url = self.upstream_url + record.path
        async with self.session.post(url, data=record.body, headers=headers) as response:
            body = await response.read()
        if response.status == 200:
            record.accepted_us = read_clock_us()
        return web.Response(status=response.status, body=body, content_type="application/json")
