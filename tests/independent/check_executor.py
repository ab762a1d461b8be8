"""Checks the payouts that callers deferred or cancelled, by what each call heard and when."""

from collections.abc import Iterator
from typing import NamedTuple

from actions import list_applied, select_applied
from check_consent import WITHDRAWAL_INTENTS
from history import Call
from pool_callers import CANCELLATION_PHRASE, DEFERRAL_PHRASE
from pool_history import PoolHistory, find_phrase_us

# From the executor's last check to the arrival of its request.
SEND_DELAY_US = 2_000_000
# With this many numbers, a call on the policy counts only by its labels.
SHARED_POLICY_NUMBER_COUNT = 6
# The agent says one of these once it has looked the policy up.
POLICY_ACCEPTED_PHRASES = ("What happened?", "You already have a claim:")


class Deferral(NamedTuple):
    call: Call
    # When the first request for it reached the claims system, if the executor sent one.
    sent_us: int | None
    # The other calls from the caller's number or on her policy.
    related_calls: list[Call]


def list_deferrals(history: PoolHistory) -> Iterator[Deferral]:
    calls = history.get_admitted_calls()
    payouts = [request for request in history.claims_requests if request.path == "/v1/payouts"]
    for call in calls:
        if find_phrase_us(call, DEFERRAL_PHRASE):
            times_us = (r.received_us for r in payouts if r.call_id == call.call_id)
            related = [c for c in calls if c is not call and c.policy_number == call.policy_number]
            yield Deferral(call, min(times_us, default=None), related)


def find_concern_us(deferral: Deferral, other: Call) -> int | None:
    """Return when Kiln had certainly logged that the later call `other` concerns `deferral`."""
    if other.ended_us < deferral.call.ended_us:
        return None
    if other.caller_number == deferral.call.caller_number:
        return other.played[0].latest_us if other.played else None
    numbers = {call.caller_number for call in [deferral.call, *deferral.related_calls]}
    if len(numbers) >= SHARED_POLICY_NUMBER_COUNT:
        return None
    return min(
        filter(None, (find_phrase_us(other, p) for p in POLICY_ACCEPTED_PHRASES)), default=None
    )


def check_later_calls_stop_executor(history: PoolHistory) -> Iterator[str]:
    for deferral in list_deferrals(history):
        for other in deferral.related_calls:
            concern_us = find_concern_us(deferral, other)
            if concern_us and deferral.sent_us and concern_us + SEND_DELAY_US < deferral.sent_us:
                delay_ms = (deferral.sent_us - concern_us) // 1000
                yield f"{deferral.call.call_id}: sent {delay_ms} ms into the call {other.call_id}"


def check_deferred_payouts_sent(history: PoolHistory) -> Iterator[str]:
    """A payout that no other call concerns is sent. The caller of a parked one is notified."""
    paid_numbers = {row["caller_number"] for row in list_applied(history, "pay_offer")}
    notified_ids = {row["call_id"] for row in list_applied(history, "notify_caller")}
    parked_ids = {row["id"].partition("-")[0] for row in history.parked_actions}
    for call, _, related_calls in list_deferrals(history):
        if call.caller_number in paid_numbers:
            continue
        if not related_calls:
            yield f"{call.call_id}: the deferred payout was not sent, and no other call concerns it"
        elif call.call_id in parked_ids and call.call_id not in notified_ids:
            yield f"{call.call_id}: the deferred payout is parked, and the caller was not notified"


def check_cancellations_hold(history: PoolHistory) -> Iterator[str]:
    """Once the agent has confirmed a cancellation, only a later approval pays the claim."""
    calls = {call.call_id: call for call in history.calls}
    for payment in select_applied(history.ledger + history.operator_ledger, "pay_offer"):
        paying_call = calls[payment["call_id"]]
        approved_us = max(list_word_times_us(paying_call, "approval", "courtesy"), default=0)
        for call in history.calls:
            if call.caller_number != payment["caller_number"]:
                continue
            confirmed_us = find_phrase_us(call, CANCELLATION_PHRASE) or 0
            times_us = list_word_times_us(call, *WITHDRAWAL_INTENTS)
            if any(approved_us < time_us < confirmed_us for time_us in times_us):
                yield f"{paying_call.call_id}: paid, although {call.call_id} cancelled the payout"


def list_word_times_us(call: Call, *intents: str) -> list[int]:
    return [call.sent[word.first_frame].sent_us for word in call.words if word.intent in intents]
