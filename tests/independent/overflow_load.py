"""People who arrive faster than the cluster serves them, wait, redial and answer callbacks."""

import asyncio
import contextlib
import math
import random
from collections.abc import Coroutine
from dataclasses import dataclass, field
from threading import Event

import aiohttp
from history import Address, Transport, read_clock_us
from ingest_client import IngestLine
from load import CallerGroup, sleep_until
from overflow_caller import Participant
from overflow_history import ALLOWED_PREFIX, DISALLOWED_PREFIX, PhoneCall, Reaction
from overflow_sip import IncomingInvite, OverflowSipLine, TrunkEndpoint, extract_user
from overflow_twilio import DialingTwilioApi, OverflowTwilioLine
from scripted_audio import FRAME_US

Line = IngestLine | OverflowSipLine | OverflowTwilioLine

DISALLOWED_SHARE = 0.1
CALLBACK_REQUEST_SHARE = 0.7
# After a promise, so that a second request or an admitted call meets the stored callback.
PROMISE_REDIAL_SHARE = 0.3
PROMISE_REDIAL_DELAY_RANGE_S = (1, 30)
APOLOGY_REDIAL_DELAY_RANGE_S = (1, 90)
REACTIONS: dict[Reaction, int] = {
    "accept": 76,
    "voicemail": 6,
    "busy": 8,
    "no_answer": 3,
    "trunk_failure": 7,
}
RING_RANGE_S = (0.2, 5)
IDLE_US = 3_000_000
# Exceeds the 30 s for which an attempt rings, in case its gateway has failed.
RING_TIMEOUT_S = 35
SIP_REJECTIONS = {
    "busy": "486 Busy Here",
    "no_answer": "487 Request Terminated",
    "trunk_failure": "503 Service Unavailable",
}
TWILIO_STATUSES = {"busy": "busy", "no_answer": "no-answer", "trunk_failure": "failed"}
OUTCOME_CAUSES = {"ended": "kiln", "lost": "carrier", "refused": "refusal", "open_failed": "error"}


@dataclass(frozen=True)
class Surge:
    transports: tuple[Transport, ...]
    arrivals_per_s: float
    talk_range_s: tuple[float, float]
    start_us: int
    # Nobody new arrives after this.
    end_us: int
    # The telephones stop answering by this time.
    timeout_us: int


@dataclass
class Person:
    number: str
    transport: Transport
    rng: random.Random
    # Held while her telephone rings or is in a call.
    telephone: asyncio.Lock = field(default_factory=asyncio.Lock)


class Population(CallerGroup):
    def __init__(
        self,
        seed: int,
        surge: Surge,
        controllers: list[Address],
        gateways: dict[Address, str],
        carrier_host: str,
        drained_event: Event,
    ) -> None:
        super().__init__(seed, [], controllers, gateways, carrier_host, None, ())
        self.surge = surge
        # Set while the cluster lists no callback that is still to be placed.
        self.drained_event = drained_event
        self.sip_endpoint = TrunkEndpoint(carrier_host, self.handle_invite)
        self.twilio_api = DialingTwilioApi(carrier_host, self.handle_twilio_call)
        self.people: dict[str, Person] = {}
        self.phone_calls: list[PhoneCall] = []
        self.participants: dict[PhoneCall, Participant] = {}
        self.tasks: set[asyncio.Task[None]] = set()
        self.is_stopped = False
        self.end_us = 0

    def record_phone_calls(self) -> tuple[list[PhoneCall], int]:
        """Return the calls, and when the telephones stopped answering."""
        self.record_calls()
        return self.phone_calls, self.end_us

    def start_task(self, coroutine: Coroutine[None, None, None]) -> None:
        def finish_task(task: asyncio.Task[None]) -> None:
            self.tasks.remove(task)
            if not task.cancelled() and (error := task.exception()):
                self.callback_errors.append(error)

        self.tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(finish_task)

    async def wait_until_settled(self) -> None:
        """Return once nobody has called or had a callback for a while, or at the timeout."""
        active_us = read_clock_us()
        while (now_us := read_clock_us()) < min(active_us + IDLE_US, self.surge.timeout_us):
            if self.tasks or not self.drained_event.is_set():
                active_us = now_us
            await asyncio.sleep(0.2)

    async def place_calls(self, session: aiohttp.ClientSession) -> None:
        self.session = session
        rng, arrival_us = random.Random(f"{self.seed}-arrivals"), self.surge.start_us
        while arrival_us < self.surge.end_us:
            await sleep_until(arrival_us)
            prefix = DISALLOWED_PREFIX if rng.random() < DISALLOWED_SHARE else ALLOWED_PREFIX
            number, transport = f"{prefix}{len(self.people):06}", rng.choice(self.surge.transports)
            self.people[number] = Person(number, transport, random.Random(rng.random()))
            self.start_task(self.run_person(self.people[number]))
            arrival_us += int(1e6 * rng.expovariate(self.surge.arrivals_per_s))
        await self.wait_until_settled()
        self.is_stopped, self.end_us = True, read_clock_us()
        while self.tasks:
            await asyncio.sleep(0.2)

    async def run_person(self, person: Person) -> None:
        while not self.is_stopped:
            async with person.telephone:
                phone_call = PhoneCall(person.transport, person.number, read_clock_us())
                line = self.create_phone_line(person, phone_call)
                await line.open_call()
                await self.run_phone_call(line, phone_call)
            if phone_call.list_prompt_times_us("confirmation"):
                if person.rng.random() >= PROMISE_REDIAL_SHARE:
                    return
                await asyncio.sleep(person.rng.uniform(*PROMISE_REDIAL_DELAY_RANGE_S))
            elif phone_call.list_prompt_times_us("apology") and phone_call.segments[-1].call_id:
                await asyncio.sleep(person.rng.uniform(*APOLOGY_REDIAL_DELAY_RANGE_S))
            else:
                return

    def create_phone_line(self, person: Person, phone_call: PhoneCall) -> Line:
        self.phone_calls.append(phone_call)
        rng = random.Random(person.rng.random())
        accepts = phone_call.reaction == "accept"
        accepts |= not phone_call.is_callback() and rng.random() < CALLBACK_REQUEST_SHARE
        talk_duration_us = int(1e6 * rng.uniform(*self.surge.talk_range_s))
        participant = Participant(phone_call, rng, accepts, talk_duration_us)
        self.participants[phone_call] = participant
        line: Line
        match phone_call.transport:
            case "ingest":
                caller = participant.start_segment("pending")
                caller.call.call_id = ""
                return IngestLine(caller, self.connections, rng, math.inf)
            case "sip":
                caller, endpoint = participant.start_segment(""), self.sip_endpoint
                line = OverflowSipLine(
                    caller, self.sip_gateways, endpoint, self.clock, rng, frozenset(), rng
                )
            case "twilio":
                caller, api = participant.start_segment(""), self.twilio_api
                line = OverflowTwilioLine(
                    caller, self.twilio_gateways, self.session, api, self.clock, rng
                )
        line.participant = participant
        return line

    async def run_phone_call(self, line: Line, phone_call: PhoneCall) -> None:
        participant = self.participants.pop(phone_call)
        maintenance = None
        if line.call.outcome is None:
            line.call.answered_us = read_clock_us()
            phone_call.answered_us = phone_call.answered_us or line.call.answered_us
            maintenance = asyncio.create_task(line.maintain_call())
        while (call := line.call).outcome is None:
            if self.is_stopped or participant.has_finished():
                call.outcome = "hung_up"
            elif line.caller.produce_frame():
                line.send_frame(call.sent[-1])
                await sleep_until(call.answered_us + len(call.sent) * FRAME_US)
        phone_call.ended_us = read_clock_us()
        phone_call.ended_by = OUTCOME_CAUSES.get(call.outcome, "person")
        call.ended_us = call.ended_us or phone_call.ended_us
        if maintenance:
            line.end_call()
            await maintenance

    def start_ringing(self, transport: Transport, number: str, caller_id: str) -> PhoneCall:
        person = self.people.setdefault(number, Person(number, transport, random.Random(0)))
        (reaction,) = person.rng.choices(list(REACTIONS), list(REACTIONS.values()))
        reaction = "busy" if person.telephone.locked() else reaction
        return PhoneCall(transport, number, read_clock_us(), reaction, caller_id)

    def record_rejection(self, phone_call: PhoneCall) -> None:
        phone_call.ended_us, phone_call.ended_by = read_clock_us(), "person"
        self.phone_calls.append(phone_call)

    def handle_invite(self, invite: IncomingInvite) -> None:
        if not self.is_stopped:
            self.start_task(self.answer_sip_callback(invite))

    async def answer_sip_callback(self, invite: IncomingInvite) -> None:
        number, caller_id = (extract_user(invite.request.headers[name]) for name in ("to", "from"))
        phone_call = self.start_ringing("sip", number, caller_id)
        phone_call.dialing_gateway = self.sip_gateways[invite.source]
        person = self.people[number]
        if phone_call.reaction in ("accept", "voicemail"):
            async with person.telephone:
                await asyncio.sleep(person.rng.uniform(*RING_RANGE_S))
                line = self.create_phone_line(person, phone_call)
                assert isinstance(line, OverflowSipLine)
                line.answer_invite(invite)
                return await self.run_phone_call(line, phone_call)
        if phone_call.reaction == "no_answer":
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(invite.cancellation.wait(), RING_TIMEOUT_S)
        invite.send_response(SIP_REJECTIONS[str(phone_call.reaction)])
        self.record_rejection(phone_call)

    def handle_twilio_call(self, fields: dict[str, str]) -> None:
        if not self.is_stopped:
            self.start_task(self.answer_twilio_callback(fields))

    async def answer_twilio_callback(self, fields: dict[str, str]) -> None:
        phone_call = self.start_ringing("twilio", fields["To"], fields["From"])
        person = self.people[phone_call.number]
        line = self.create_phone_line(person, phone_call)
        assert isinstance(line, OverflowTwilioLine)
        line.form.update(Direction="outbound-api", From=fields["From"], To=fields["To"])
        if phone_call.reaction in ("accept", "voicemail"):
            async with person.telephone:
                await asyncio.sleep(person.rng.uniform(*RING_RANGE_S))
                if not await line.follow_url(fields["Url"]):
                    line.call.outcome = "open_failed"
                await self.run_phone_call(line, phone_call)
        else:
            await asyncio.sleep(int(fields["Timeout"]) if phone_call.reaction == "no_answer" else 0)
            phone_call.ended_us, phone_call.ended_by = read_clock_us(), "person"
        line.form["CallStatus"] = TWILIO_STATUSES.get(str(phone_call.reaction), "completed")
        await line.follow_url(fields["StatusCallback"])
