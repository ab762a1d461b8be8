"""The carrier's side of Twilio Media Streams, as docs/telephony.md describes it."""

import asyncio
import base64
import collections
import contextlib
import random
from dataclasses import dataclass
from urllib.parse import parse_qsl, urljoin, urlsplit
from xml.etree import ElementTree

import aiohttp
from caller import Caller
from carrier_links import is_partitioned
from history import Json, MediaStream, PollClock, SentFrame, read_clock_us
from twilio_api import TwilioApi, sign_request

REQUEST_TIMEOUT_S = 2
RING_TIMEOUT_S = 7
MAX_RETRY_COUNT = 5
VOICE_PATH = "/twilio/voice#rc=2&rp=ct,rt,5xx"
STREAM_SID = "MZ1"
NETWORK_ERRORS = (aiohttp.ClientError, OSError)


async def send_event(socket: aiohttp.ClientWebSocketResponse, event: str, body: Json) -> bool:
    """Return whether the message was written to `socket`."""
    with contextlib.suppress(*NETWORK_ERRORS):
        await socket.send_json({"event": event, "streamSid": STREAM_SID, event: body})
        return True
    return False


@dataclass(eq=False)
class TwilioLine:
    """One call through the gateways. `gateways` maps each `host:port` to the node's name."""

    caller: Caller
    gateways: dict[str, str]
    session: aiohttp.ClientSession
    api: TwilioApi
    clock: PollClock
    rng: random.Random

    def __post_init__(self) -> None:
        self.call = self.caller.call
        self.call_sid = self.api.create_call_sid()
        # The fields of the next webhook.
        self.form = {"From": self.call.caller_number, "CallSid": self.call_sid}
        self.twiml = ElementTree.Element("Response")
        self.socket: aiohttp.ClientWebSocketResponse | None = None
        self.gateway_host = ""
        # Frames for the current stream. None ends the call.
        self.queue: asyncio.Queue[SentFrame | None] = asyncio.Queue()

    async def post_webhook(self, path: str, timeout_s: float = REQUEST_TIMEOUT_S) -> bool:
        """Store the TwiML response. As Twilio does, retry only as the URL's fragment allows."""
        policy = dict(parse_qsl(urlsplit(path).fragment))
        retried_failures = policy.get("rp", "ct").split(",")
        addresses = collections.deque(self.rng.sample(list(self.gateways), len(self.gateways)))
        for _ in range(1 + min(int(policy.get("rc", 1)), MAX_RETRY_COUNT)):
            try:
                async with asyncio.timeout(timeout_s):
                    if await self.post_through_balancer(path, addresses):
                        return True
                failure = "5xx"
            except TimeoutError:
                failure = "rt"
            if failure not in retried_failures:
                break
        return False

    async def post_through_balancer(self, path: str, addresses: collections.deque[str]) -> bool:
        """The load balancer uses the next gateway that accepts a connection."""
        for _ in range(len(addresses)):
            addresses.rotate()
            if is_partitioned(addresses[0].partition(":")[0]):
                continue
            url = urlsplit(urljoin("http://balancer", path))._replace(netloc=addresses[0]).geturl()
            headers = sign_request(url, self.form)
            with contextlib.suppress(aiohttp.ClientError):
                async with self.session.post(url, data=self.form, headers=headers) as response:
                    if response.status == 200:
                        self.twiml = ElementTree.fromstring(await response.text())
                    return response.status == 200
        return False

    async def connect_stream(self) -> None:
        element = self.twiml.find("Connect/Stream")
        if element is None:
            return
        parameters = {child.attrib["name"]: child.attrib["value"] for child in element}
        self.call.call_id = parameters["call_id"]
        url = element.attrib["url"]
        gateway = self.gateways[urlsplit(url).netloc]
        with contextlib.suppress(*NETWORK_ERRORS):
            async with asyncio.timeout(REQUEST_TIMEOUT_S):
                # Twilio documents no timeout, so some streams outlast a paused gateway.
                socket = await self.session.ws_connect(
                    url, heartbeat=self.rng.choice([1, 5]), headers=sign_request(url, {})
                )
            start = {
                "streamSid": STREAM_SID,
                "callSid": self.call_sid,
                "customParameters": parameters,
            }
            await send_event(socket, "start", start)
            self.socket, self.gateway_host = socket, urlsplit(url).hostname or ""
            self.queue = asyncio.Queue()
            self.call.streams.append(MediaStream(gateway, len(self.call.sent), len(self.call.sent)))
            if self.call.outcome:
                self.end_call()

    async def open_call(self) -> None:
        await self.post_webhook(VOICE_PATH, RING_TIMEOUT_S)
        await self.connect_stream()
        if not self.call.call_id:
            self.call.outcome = "open_failed" if self.twiml.find("Reject") is None else "refused"

    def send_frame(self, frame: SentFrame) -> None:
        self.queue.put_nowait(frame)

    def end_call(self) -> None:
        self.queue.put_nowait(None)

    async def maintain_call(self) -> None:
        """Run the call's TwiML, and each document with which the REST API replaces it."""
        async with asyncio.TaskGroup() as group:
            while True:
                document = group.create_task(self.run_document())
                redirect = group.create_task(self.api.redirects[self.call_sid].get())
                await asyncio.wait([document, redirect], return_when=asyncio.FIRST_COMPLETED)
                if document.done() or self.call.outcome:
                    redirect.cancel()
                    return
                document.cancel()
                await asyncio.wait([document])
                if self.socket is not None:
                    await send_event(self.socket, "stop", {})
                    group.create_task(self.socket.close())
                self.socket, self.twiml = None, ElementTree.fromstring(redirect.result())
                await self.connect_stream()

    async def run_document(self) -> None:
        """Follow the redirect each time a stream closes, until the call ends."""
        closed_us = read_clock_us()
        while True:
            if self.socket is not None:
                await self.run_stream()
                closed_us = read_clock_us()
            if self.call.outcome:
                return
            await asyncio.sleep(sum(int(p.get("length", 1)) for p in self.twiml.iter("Pause")))
            if not await self.post_webhook(self.twiml.findtext("Redirect", "")):
                self.call.outcome = self.call.outcome or "lost"
            elif self.twiml.find("Redirect") is None:
                self.call.outcome = self.call.outcome or "ended"
                self.call.ended_us = closed_us
            else:
                await self.connect_stream()

    async def run_stream(self) -> None:
        if self.socket is None:
            return
        sender = asyncio.create_task(self.send_media(self.socket))
        try:
            await self.receive_media(self.socket)
        finally:
            sender.cancel()
        await self.socket.close()
        self.socket = None

    async def send_media(self, socket: aiohttp.ClientWebSocketResponse) -> None:
        timestamp_ms = 0
        while (frame := await self.queue.get()) is not None:
            if is_partitioned(self.gateway_host):
                # The stream fails as it would after an unanswered ping.
                await asyncio.sleep(1)
                break
            if frame.keypad:
                await send_event(socket, "dtmf", {"digit": chr(frame.keypad)})
            payload = base64.b64encode(frame.audio).decode()
            media = {"payload": payload, "timestamp": str(timestamp_ms)}
            if not await send_event(socket, "media", media):
                return
            self.call.streams[-1].end_frame += 1
            timestamp_ms += 20
        if frame is None and self.call.outcome != "abandoned":
            await send_event(socket, "stop", {})
        await socket.close()

    async def receive_media(self, socket: aiohttp.ClientWebSocketResponse) -> None:
        async for message in socket:
            if message.type != aiohttp.WSMsgType.TEXT:
                return
            event = message.json()
            if is_partitioned(self.gateway_host):
                continue
            if event["event"] == "media" and not self.call.outcome:
                audio = base64.b64decode(event["media"]["payload"])
                self.caller.play_frame(audio, None, self.clock.get_earliest_arrival_us())
            elif event["event"] == "mark":
                await send_event(socket, "mark", event["mark"])
