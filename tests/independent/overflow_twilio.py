"""Twilio's side of waits, redirects and callbacks: the TwiML verbs, and outbound calls."""

import asyncio
from collections.abc import Callable
from urllib.parse import parse_qsl, urlsplit
from xml.etree.ElementTree import Element

from aiohttp import web
from history import SentFrame, read_clock_us
from overflow_caller import Participant
from overflow_history import HeardWord
from twilio_api import CALLS_PATH, TwilioApi
from twilio_client import RING_TIMEOUT_S, VOICE_PATH, TwilioLine

WORD_DURATION_S = 0.3
DEFAULT_READ_TIMEOUT_MS = 15_000


class DialingTwilioApi(TwilioApi):
    """Also places calls, and passes the fields of each request to `on_call`."""

    def __init__(self, host: str, on_call: Callable[[dict[str, str]], None]) -> None:
        super().__init__(host)
        self.on_call = on_call

    def list_routes(self) -> list[web.RouteDef]:
        return [*super().list_routes(), web.post(f"{CALLS_PATH}.json", self.handle_new_call)]

    async def handle_new_call(self, request: web.Request) -> web.Response:
        self.on_call({name: str(value) for name, value in (await request.post()).items()})
        return web.json_response({}, status=201)


class OverflowTwilioLine(TwilioLine):
    """Runs every verb. A `<Connect>` with a new id starts a segment, and so does a wait."""

    participant: Participant
    # Set during a `<Gather>`.
    digit: asyncio.Future[str] | None = None
    stream_closed_us = 0

    def select_segment(self, call_id: str) -> None:
        if call_id != self.call.call_id and not self.call.outcome:
            self.call.ended_us = self.stream_closed_us if self.call.call_id else 0
            self.caller = self.participant.start_segment(call_id)
            self.call = self.caller.call

    async def follow_url(self, url: str) -> bool:
        policy = dict(parse_qsl(urlsplit(url).fragment))
        return await self.post_webhook(url, int(policy.get("rt", DEFAULT_READ_TIMEOUT_MS)) / 1000)

    async def open_call(self) -> None:
        if not await self.post_webhook(VOICE_PATH, RING_TIMEOUT_S):
            self.call.outcome = "open_failed"
        elif self.twiml.find("Reject") is not None:
            self.call.outcome = "refused"

    async def connect_stream(self) -> None:
        parameter = self.twiml.find("Connect/Stream/Parameter[@name='call_id']")
        if parameter is not None:
            self.select_segment(parameter.attrib["value"])
            await super().connect_stream()

    def send_frame(self, frame: SentFrame) -> None:
        if frame.keypad and self.digit and not self.digit.done():
            self.digit.set_result(chr(frame.keypad))
        super().send_frame(frame)

    async def say_text(self, verb: Element) -> None:
        self.select_segment("")
        for text in (verb.text or "").lower().split():
            await asyncio.sleep(WORD_DURATION_S)
            if self.call.outcome:
                return
            self.participant.phone_call.said_words.append(HeardWord(read_clock_us(), text))
            self.caller.heard_words.append(text)

    async def gather_digit(self, verb: Element) -> str:
        async def run_prompt() -> None:
            for child in verb:
                await self.say_text(child)
            await asyncio.sleep(int(verb.attrib["timeout"]))

        self.digit = digit = asyncio.get_running_loop().create_future()
        prompt = asyncio.create_task(run_prompt())
        waits: list[asyncio.Future[None] | asyncio.Future[str]] = [prompt, digit]
        try:
            await asyncio.wait(waits, return_when=asyncio.FIRST_COMPLETED)
        finally:
            prompt.cancel()
        return digit.result() if digit.done() else ""

    async def run_verbs(self) -> str:
        """Run the current document, and return the URL that continues the call, if any."""
        for verb in self.twiml:
            if self.call.outcome:
                break
            match verb.tag:
                case "Connect":
                    if self.socket is None:
                        await self.connect_stream()
                    await self.run_stream()
                    self.stream_closed_us = read_clock_us()
                case "Say":
                    await self.say_text(verb)
                case "Pause":
                    await asyncio.sleep(int(verb.get("length", 1)))
                case "Gather":
                    if digit := await self.gather_digit(verb):
                        self.form["Digits"] = digit
                        return verb.attrib["action"]
                case "Redirect":
                    return verb.text or ""
                case "Dial":
                    self.participant.phone_call.redirect_target = "".join(verb.itertext())
                    break
                case "Hangup":
                    break
                case _:
                    raise ValueError(f"the TwiML verb {verb.tag} is not supported")
        return ""

    async def run_document(self) -> None:
        while (url := await self.run_verbs()) and not self.call.outcome:
            if not await self.follow_url(url):
                self.call.outcome = self.call.outcome or "lost"
            self.form.pop("Digits", None)
        if not self.call.outcome:
            self.call.outcome = "ended"
            self.call.ended_us = self.stream_closed_us if self.call.call_id else 0
