"""A person's behaviour in one telephone call, in which waits and admitted calls can alternate."""

import random
from collections.abc import Iterator

from caller import Caller, generate_silence
from history import Call, read_clock_us
from overflow_history import PROMPT_ENDINGS, PhoneCall

KEY_DELAY_FRAME_RANGE = (2, 150)
SPEECH_PROBABILITY = 0.002


class WaitingCaller(Caller):
    """Talks now and then, and presses 1 when a prompt asks for it, if `accepts` is set."""

    def __init__(self, call: Call, rng: random.Random, accepts: bool) -> None:
        self.accepts = accepts
        super().__init__(call, rng, False)

    def generate_call(self) -> Iterator[bytes]:
        while True:
            yield from generate_silence(1)
            text = " ".join(self.heard_words)
            if self.accepts and any(PROMPT_ENDINGS[name] in text for name in ("offer", "greeting")):
                self.heard_words.clear()
                yield from generate_silence(self.rng.randint(*KEY_DELAY_FRAME_RANGE))
                self.pending_keypad = ord("1")
            elif self.rng.random() < SPEECH_PROBABILITY:
                yield from self.generate_words("description")


class Participant:
    """Creates the caller of each segment of `phone_call`, and decides when she hangs up."""

    def __init__(
        self, phone_call: PhoneCall, rng: random.Random, accepts: bool, talk_duration_us: int
    ) -> None:
        self.phone_call = phone_call
        self.rng = rng
        self.accepts = accepts
        self.talk_duration_us = talk_duration_us

    def start_segment(self, call_id: str) -> Caller:
        """End the current segment, and start an admitted one, or a wait if `call_id` is empty."""
        phone_call, now_us = self.phone_call, read_clock_us()
        for previous in phone_call.segments[-1:]:
            previous.outcome = previous.outcome or "ended"
            previous.ended_us = previous.ended_us or now_us
        policy = str(self.rng.randrange(10**9, 9 * 10**9))
        call = Call(phone_call.transport, phone_call.number, policy, now_us, now_us)
        call.call_id = call_id
        phone_call.segments.append(call)
        rng = random.Random(self.rng.random())
        if call_id:
            return Caller(call, rng, rng.random() < 0.3)
        return WaitingCaller(call, rng, self.accepts)

    def has_finished(self) -> bool:
        """She hangs up only while the agent speaks, so that she always waits for an apology."""
        call = self.phone_call.segments[-1]
        return (
            bool(call.call_id and call.played)
            and call.played[-1].latest_us - call.answered_us > self.talk_duration_us
            and call.played[-1].epoch is not None
        )
