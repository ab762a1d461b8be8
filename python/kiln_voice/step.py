"""One step of a dialogue: its input, and the reply and plan that the agent builds."""

import json
import re
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Literal

from .proto import dialogue_pb2
from .proto.dialogue_pb2 import Action, ActionStatus, ConsentRequest, Expectation, Plan, StepInput


@dataclass(frozen=True)
class Result:
    """The result of an action. `status` is a lower-case name, such as "succeeded"."""

    tool: str
    status: str
    body: Any


class Step:
    """A step may run several times, often on a guess, so it must have no side effects."""

    def __init__(
        self,
        step_input: StepInput,
        state: dict[str, Any],
        prefix: str,
        send_words: Callable[[str], None],
    ) -> None:
        self.input = step_input
        self.caller_number = step_input.caller_number
        self.transcript = step_input.transcript
        self.has_gap = step_input.has_gap
        self.results = [
            Result(
                result.tool,
                ActionStatus.Name(result.status).removeprefix("ACTION_STATUS_").lower(),
                json.loads(result.body or "null"),
            )
            for result in step_input.results
        ]
        self.state = state
        # The reply so far. After a failover, it starts with the words that are already logged.
        self.text = f"{prefix} " if prefix else ""
        self.plan = Plan()
        self.unsent_text = ""
        self._send_words = send_words

    def has_heard(self, phrase: str, *, before_turn: bool = False) -> bool:
        """Returns whether `phrase` was played in full since the caller's previous turn."""

        def normalize_text(text: str) -> str:
            # Punctuation inside a word counts, so "2,400" does not contain "400".
            words = (re.sub(r"^[\W_]+|[\W_]+$", "", word) for word in text.lower().split())
            return " {} ".format(" ".join(filter(None, words)))

        if normalize_text(phrase).isspace():
            return False
        for reply in self.input.heard:
            word_count = reply.word_count_before_turn if before_turn else reply.heard_word_count
            if normalize_text(phrase) in normalize_text(" ".join(reply.text.split()[:word_count])):
                return True
        return False

    def say_text(self, text: str) -> None:
        """Appends whole words to the reply."""
        self.say_fragment(f" {text} ")

    def say_fragment(self, fragment: str) -> None:
        """Appends text that may end inside a word, such as a language model's token."""
        self.text += fragment
        *words, self.unsent_text = re.split(r"\s+", self.unsent_text + fragment)
        if text := " ".join(words).strip():
            self._send_words(text)

    def add_action(
        self,
        tool: str,
        arguments: dict[str, Any],
        *,
        business_key: str | None = None,
        is_background: bool = False,
        allow_deferral: bool = False,
    ) -> None:
        """Runs `tool` once the step is durable. A later step receives the result.

        With `allow_deferral`, the action outlasts an outage of its tool: once "delayed" it runs in
        the background, and after the call the executor repeats it until it has an outcome.
        """
        self.plan.actions.append(
            Action(
                tool=tool,
                arguments=json.dumps(arguments),
                business_key=business_key,
                is_background=is_background,
                is_deferrable=allow_deferral,
            )
        )

    def add_closing_action(self, tool: str, arguments: dict[str, Any]) -> None:
        """Runs `tool` after the call has ended, if this step is its last."""
        self.plan.closing_actions.append(Action(tool=tool, arguments=json.dumps(arguments)))

    def request_consent(
        self,
        tool: str,
        arguments: dict[str, Any],
        *,
        business_key: str,
        terms: str,
        announcement: str,
        idempotency_key: str | None = None,
        **templates: str,
    ) -> None:
        """Makes the platform read `terms`, and run `tool` only if the caller approves."""
        action = Action(
            tool=tool,
            arguments=json.dumps(arguments),
            business_key=business_key,
            idempotency_key=idempotency_key,
        )
        templates |= {"terms": terms, "announcement": announcement}
        self.plan.consent.CopyFrom(ConsentRequest(action=action, templates=templates))

    def expect_answer(
        self, kind: Literal["open", "yes_no", "digits", "description"], digit_count: int = 0
    ) -> None:
        """Tells the turn policy how long to wait in the caller's next pauses."""
        self.plan.expectation.CopyFrom(
            Expectation(kind=f"ANSWER_KIND_{kind.upper()}", digit_count=digit_count)
        )

    def hold_turn(self) -> None:
        """Lets the caller add to her turn until this reply has played, which runs the step again.

        If she does not, or hangs up, a step without a transcript follows and can act. The reply
        should announce that action, and this step must have none.
        """
        self.plan.is_provisional = True
        self.plan.needs_closing_step = True
        self.plan.accepts_last_words = True

    def switch_language(self, language: str) -> None:
        """Continues the call in `language`. Words that have already played are not repeated."""
        self.plan.language = language

    def add_label(self, name: str, value: str) -> None:
        """Adds a key by which operators can search for the call."""
        self.plan.labels[name] = value

    def end_call(self) -> None:
        self.plan.ending = dialogue_pb2.ENDING_HANG_UP

    def transfer_call(self, desk: str | None = None, *, summary: str | None = None) -> None:
        """Transfers to `[desk.NAME]` of the cluster file, which gets `summary` before it rings."""
        self.plan.ending = dialogue_pb2.ENDING_TRANSFER
        self.plan.transfer.CopyFrom(dialogue_pb2.TransferRequest(desk=desk, summary=summary))
