"""What a run beyond the cluster's capacity records: every telephone call of every person."""

import functools
import itertools
from dataclasses import dataclass, field
from typing import Literal, NamedTuple

from history import Call, History, Json, Transport

Policy = Literal["busy", "announcement", "redirect", "queue", "callback"]
# What happens when a callback rings.
Reaction = Literal["accept", "voicemail", "busy", "no_answer", "trunk_failure"]
Prompt = Literal[
    "announcement", "hold", "offer", "confirmation", "greeting", "connecting", "failure", "apology"
]
# The words that end each default prompt, and occur in no other.
PROMPT_ENDINGS: dict[Prompt, str] = {
    "announcement": "emergency services. please try again later.",
    "hold": "busy. please stay on the line.",
    "offer": "this number, press 1.",
    "confirmation": "we will call you back.",
    "greeting": "to continue, press 1.",
    "connecting": "i am connecting you now.",
    "failure": "cannot arrange a call back at the moment.",
    "apology": "i am sorry, we have a technical problem and i cannot continue this call.",
}
ALLOWED_PREFIX = "+44701"
DISALLOWED_PREFIX = "+44709"
CALLER_ID = "+441632960000"
REDIRECT_NUMBER = "+441632960111"


@dataclass(frozen=True)
class OverflowSettings:
    """The cluster file's `[overflow]` table."""

    policy: Policy
    max_wait_s: int = 60
    max_calls_per_s: int = 2
    max_attempts: int = 2
    retry_interval_s: int = 15

    def has_queue(self) -> bool:
        return self.policy in ("queue", "callback")


class HeardWord(NamedTuple):
    end_us: int
    text: str


@dataclass(eq=False)
class PhoneCall:
    """One connection of a person's telephone, from its ring to its end."""

    transport: Transport
    number: str
    dialed_us: int
    # None for a call that the person dialled.
    reaction: Reaction | None = None
    caller_id: str = ""
    # The gateway that sent a callback's INVITE.
    dialing_gateway: str = ""
    answered_us: int = 0
    ended_us: int = 0
    # "person", "kiln", "carrier" after a timeout, "refusal" for a busy tone, or "error".
    ended_by: str = ""
    redirect_target: str = ""
    # The admitted calls, and the waits around them, which have no `call_id`.
    segments: list[Call] = field(default_factory=list)
    # The words of Twilio's `<Say>`.
    said_words: list[HeardWord] = field(default_factory=list)

    def is_callback(self) -> bool:
        return self.reaction is not None

    def list_admitted_calls(self) -> list[Call]:
        return [segment for segment in self.segments if segment.call_id]

    def list_key_times_us(self) -> list[int]:
        """Return when the person pressed a key while she was not admitted."""
        frames = (frame for call in self.segments if not call.call_id for frame in call.sent)
        return [frame.sent_us for frame in frames if frame.keypad]

    @functools.cached_property
    def heard_words(self) -> list[HeardWord]:
        frames = (frame for segment in self.segments for frame in segment.played)
        played = [
            HeardWord(frame.latest_us, frame.word.text.lower())
            for frame in frames
            if frame.word.position == frame.word.length - 1
        ]
        return sorted(self.said_words + played)

    def list_prompt_times_us(self, prompt: Prompt) -> list[int]:
        """Return when the person had heard `prompt`, each time."""
        expected = PROMPT_ENDINGS[prompt].split()
        texts = [word.text for word in self.heard_words]
        return [
            word.end_us
            for end, word in enumerate(self.heard_words, 1)
            if texts[max(0, end - len(expected)) : end] == expected
        ]

    def format_name(self) -> str:
        return f"{self.number} ({self.transport}, {self.dialed_us})"


class Listing(NamedTuple):
    """The output of one successful `kiln callbacks list`, by number."""

    start_us: int
    end_us: int
    rows: dict[str, Json]


@dataclass
class OverflowHistory:
    settings: OverflowSettings
    capacity: int
    # `gateway.max_calls`, if the run lowers it.
    gateway_call_limit: int | None
    phone_calls: list[PhoneCall]
    listings: list[Listing]
    # When the telephones stopped answering.
    end_us: int
    # The admitted calls, the faults and the exemptions.
    admitted: History

    def group_by_number(self) -> dict[str, list[PhoneCall]]:
        calls = sorted(self.phone_calls, key=lambda call: (call.number, call.dialed_us))
        return {key: list(group) for key, group in itertools.groupby(calls, lambda c: c.number)}

    def count_admitted_calls(self, time_us: int, margin_us: int = 0) -> int:
        """A positive `margin_us` extends each call at both ends, and a negative one shortens it."""
        return sum(
            call.answered_us - margin_us <= time_us < call.ended_us + margin_us
            for call in self.admitted.calls
        )
