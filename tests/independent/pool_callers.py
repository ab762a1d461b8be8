"""Callers with a fixed goal, for the runs on a pool."""

from collections.abc import Iterator

from caller import Caller

REPORT_PHRASE = "I am filing your report"
DEFERRAL_PHRASE = "It will be sent as soon as possible."
CANCELLATION_PHRASE = "Understood. Your claim has not been paid."


class PlainCaller(Caller):
    """Opens a claim, approves its offer, agrees to a deferral and says goodbye."""

    def generate_call(self) -> Iterator[bytes]:
        self.is_plain = True
        return super().generate_call()

    def has_heard(self, text: str) -> bool:
        return text.lower() in " ".join(self.heard_words)

    def choose_intent(self) -> str:
        intent = super().choose_intent()
        if intent in ("payout", "question"):
            return "goodbye" if self.is_finished() else "payout"
        return intent

    def is_finished(self) -> bool:
        return self.has_heard("reference")


class ReportingCaller(PlainCaller):
    """Says goodbye or hangs up once the agent has taken her report or opened her claim."""

    def is_finished(self) -> bool:
        return True

    def generate_turn(self, intent: str) -> Iterator[bytes]:
        if intent == "goodbye" and self.rng.random() < 0.5:
            self.call.outcome = "hung_up"
        yield from super().generate_turn(intent)


class CancellingCaller(PlainCaller):
    """Gives the policy number and asks to cancel its payout. She has no security code."""

    def choose_intent(self) -> str:
        intent = super().choose_intent()
        if intent in ("payout", "description"):
            has_asked = any(word.intent == "objection" for word in self.call.words)
            return "goodbye" if has_asked else "objection"
        return "refusal" if intent == "approval" else intent

    def generate_words(self, intent: str, phrase: str = "") -> Iterator[bytes]:
        phrases = {"objection": "i want to cancel the payout", "refusal": "no"}
        return super().generate_words(intent, phrases.get(intent, phrase))

    def is_referred(self) -> bool:
        return self.heard_words[-3:] == ["of", "this", "call."]
