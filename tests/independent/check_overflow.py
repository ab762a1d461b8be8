"""Checks what a caller gets when the cluster has no room (docs/overflow.md)."""

import itertools
from collections.abc import Iterator
from typing import NamedTuple

from check_service import lacks_redirect_gateway
from history import CARRIERS, Call
from overflow_history import REDIRECT_NUMBER, OverflowHistory, PhoneCall, Prompt

# SIP repeats the prompt after 20 s. Twilio adds the wait for a key, and one webhook's wait.
MAX_SILENCE_US = {"sip": 22_000_000, "twilio": 30_000_000}
MAX_FIRST_PROMPT_DELAY_US = 7_000_000
# A Twilio prompt, the wait for its key and one webhook, and then the announcement.
MAX_EXPIRY_DELAY_US = 25_000_000
FAULT_EFFECT_US = 5_000_000
# Two admissions that are closer than this may have been requested together.
ORDER_MARGIN_US = 1_500_000
# The queue's share of a slot is granted every 50 ms, but a request can ring for 5 s.
OVERTAKING_MARGIN_US = 6_000_000
# While people wait for this long, the cluster must reach this share of its capacity.
IDLE_TIMEOUT_US = 20_000_000
MIN_BUSY_SHARE = 0.5
FAREWELLS: tuple[Prompt, ...] = ("announcement", "confirmation")


class Wait(NamedTuple):
    phone_call: PhoneCall
    segment: Call
    # When the caller entered the queue.
    start_us: int
    # She has been shed or dropped, and so goes to the head of the queue.
    is_rescued: bool
    is_admitted: bool

    def get_gateway(self) -> str:
        return self.segment.streams[0].gateway if self.segment.streams else ""


def list_waits(history: OverflowHistory) -> Iterator[Wait]:
    """Yield each time that an answered caller was not admitted, and the carrier knew it."""
    for phone_call in history.phone_calls:
        segments = phone_call.segments if phone_call.transport in CARRIERS else []
        for index, segment in enumerate(segments):
            is_admitted = index + 1 < len(segments)
            has_words = any(
                segment.answered_us < word.end_us <= segment.ended_us
                for word in phone_call.heard_words
            )
            if not segment.call_id and segment.sent and (segment.streams or has_words):
                is_rescued = index > 0 and bool(segments[index - 1].call_id)
                yield Wait(phone_call, segment, segment.answered_us, is_rescued, is_admitted)


def has_gateway_fault(history: OverflowHistory, gateway: str, start_us: int, end_us: int) -> bool:
    """Without `gateway`, as on Twilio, the fault of any gateway counts."""
    return history.admitted.has_fault(gateway or "gateway", start_us - FAULT_EFFECT_US, end_us)


def has_lost_gateway(history: OverflowHistory, wait: Wait) -> bool:
    """A SIP caller who waits cannot move."""
    is_lost = any(
        fault.action == "kill"
        and wait.get_gateway() in fault.nodes
        and wait.start_us - FAULT_EFFECT_US < fault.start_us < wait.segment.ended_us
        for fault in history.admitted.faults
    )
    return history.admitted.apply_exemption("waits_at_killed_gateway", id(wait.segment), is_lost)


def is_ended_by_twilio(history: OverflowHistory, call: PhoneCall) -> bool:
    is_ended = call.ended_by == "carrier"
    is_ended &= lacks_redirect_gateway(call.segments[-1], history.admitted)
    return history.admitted.apply_exemption("twilio_calls_without_gateway", call, is_ended)


def check_policy_applied(history: OverflowHistory) -> Iterator[str]:
    policy = history.settings.policy
    for call in history.phone_calls:
        if call.is_callback() or call.list_admitted_calls() or call.ended_us >= history.end_us:
            continue
        if call.transport == "ingest" or policy == "busy":
            is_applied = call.ended_by == "refusal"
        elif policy == "redirect":
            is_applied = REDIRECT_NUMBER in call.redirect_target
        elif policy == "announcement":
            is_applied = call.ended_by == "kiln" and bool(call.list_prompt_times_us("announcement"))
        else:
            is_applied = call.ended_by not in ("refusal", "error")
        exemptions = {
            "refusals_in_gateway_fault": has_gateway_fault(
                history, "", call.dialed_us, call.ended_us
            ),
            "refusals_at_full_gateways": history.gateway_call_limit is not None,
        }
        if not is_applied and not any(
            history.admitted.apply_exemption(name, call.dialed_us, condition)
            for name, condition in exemptions.items()
        ):
            yield f"{call.format_name()}: ended by {call.ended_by} instead of the policy {policy}"


def measure_pause_us(history: OverflowHistory, wait: Wait, start_us: int, end_us: int) -> int:
    """Return how long the caller's gateway was frozen, or on Twilio any gateway."""
    return sum(
        max(0, min(end_us, fault.end_us) - max(start_us, fault.start_us))
        for fault in history.admitted.faults
        if fault.action in ("pause", "starve")
        and any(name.startswith(wait.get_gateway() or "gateway") for name in fault.nodes)
    )


def check_prompts_repeat(history: OverflowHistory) -> Iterator[str]:
    for wait in list_waits(history):
        call, end_us = wait.phone_call, wait.segment.ended_us
        words_us = [
            word.end_us for word in call.heard_words if wait.start_us < word.end_us < end_us
        ]
        for first_us, last_us in itertools.pairwise([wait.start_us, *words_us, end_us]):
            limit_us = MAX_SILENCE_US[call.transport]
            limit_us = MAX_FIRST_PROMPT_DELAY_US if first_us == wait.start_us else limit_us
            silence_us = last_us - first_us - measure_pause_us(history, wait, first_us, last_us)
            if silence_us > limit_us and not has_lost_gateway(history, wait):
                yield f"{call.format_name()}: heard nothing for {silence_us // 1000} ms of a wait"


def check_waits_end(history: OverflowHistory) -> Iterator[str]:
    """A wait ends in admission, a promise, or the announcement at `max_wait_s` or at a drain."""
    max_wait_us = history.settings.max_wait_s * 1_000_000
    for wait in list_waits(history) if history.settings.has_queue() else ():
        call, end_us = wait.phone_call, wait.segment.ended_us
        duration_us = end_us - wait.start_us
        pause_us = measure_pause_us(history, wait, wait.start_us, end_us)
        heard = {name for name in FAREWELLS if call.list_prompt_times_us(name)}
        is_declined = call.is_callback() and not call.list_key_times_us()
        problem = ""
        if duration_us - pause_us > max_wait_us + MAX_EXPIRY_DELAY_US:
            problem = f"waited for {duration_us // 1000} ms, expected max_wait_s at most"
        elif wait.is_admitted or call.ended_by == "person" or is_declined:
            continue
        elif not heard:
            problem = f"the wait was ended by {call.ended_by} without a prompt"
        elif heard == {"announcement"} and duration_us < max_wait_us:
            if not has_gateway_fault(history, wait.get_gateway(), wait.start_us, end_us):
                problem = f"the wait expired after {duration_us // 1000} ms, before max_wait_s"
        if (
            problem
            and not has_lost_gateway(history, wait)
            and not is_ended_by_twilio(history, call)
        ):
            yield f"{call.format_name()}: {problem}"


def find_queue_end_us(wait: Wait) -> int:
    """Return when the caller was admitted, pressed a key, or the announcement can have begun."""
    keys_us = [frame.sent_us for frame in wait.segment.sent if frame.keypad]
    is_expired = not wait.is_admitted and wait.phone_call.ended_by != "person"
    return min([*keys_us, wait.segment.ended_us - MAX_EXPIRY_DELAY_US * is_expired])


def check_queue_order(history: OverflowHistory) -> Iterator[str]:
    """A gateway admits its SIP callers oldest first, after those whom Kiln has failed."""
    waits = [w for w in list_waits(history) if w.get_gateway() and not w.phone_call.is_callback()]
    for admitted, other in itertools.permutations(waits, 2):
        admitted_us = admitted.segment.ended_us
        is_ahead = other.is_rescued or other.start_us < admitted.start_us - ORDER_MARGIN_US
        if (
            admitted.is_admitted
            and not admitted.is_rescued
            and is_ahead
            and other.get_gateway() == admitted.get_gateway()
            and other.start_us + OVERTAKING_MARGIN_US < admitted_us
            and admitted_us < find_queue_end_us(other) - OVERTAKING_MARGIN_US
            and not has_gateway_fault(history, other.get_gateway(), other.start_us, admitted_us)
        ):
            yield f"{admitted.phone_call.format_name()} overtook {other.phone_call.format_name()}"


def check_new_calls_wait(history: OverflowHistory) -> Iterator[str]:
    """A gateway admits no new call at once while an older SIP caller waits at that gateway."""
    waits = [wait for wait in list_waits(history) if wait.get_gateway()]
    waited_calls = {wait.phone_call for wait in waits if not wait.is_rescued}
    for number, calls in history.group_by_number().items():
        call = calls[0]
        if call.transport != "sip" or call in waited_calls or not call.list_admitted_calls():
            continue
        gateway = call.list_admitted_calls()[0].streams[0].gateway
        for wait in waits if history.settings.has_queue() else ():
            if (
                wait.get_gateway() == gateway
                and not wait.phone_call.is_callback()
                and wait.start_us + ORDER_MARGIN_US < call.dialed_us
                and call.answered_us < find_queue_end_us(wait) - OVERTAKING_MARGIN_US
                and not has_gateway_fault(history, gateway, wait.start_us, call.answered_us)
            ):
                yield f"the new call of {number} overtook {wait.phone_call.format_name()}"


def check_slots_used(history: OverflowHistory) -> Iterator[str]:
    """Without a fault, nobody waits for long while half of the cluster is idle."""
    for wait in list_waits(history) if history.settings.has_queue() else ():
        end_us = find_queue_end_us(wait)
        start_us = end_us - IDLE_TIMEOUT_US
        if start_us < wait.start_us or any(
            fault.start_us < end_us and start_us - IDLE_TIMEOUT_US < fault.end_us
            for fault in history.admitted.faults
        ):
            continue
        peak_count = max(map(history.count_admitted_calls, range(start_us, end_us, 1_000_000)))
        if peak_count < MIN_BUSY_SHARE * history.capacity and not has_lost_gateway(history, wait):
            yield (
                f"{wait.phone_call.format_name()}: waited for 20 s while the cluster had at most "
                f"{peak_count} of {history.capacity} calls"
            )


def check_logs_belong_to_admissions(history: OverflowHistory) -> Iterator[str]:
    numbers = {call.call_id: call.caller_number for call in history.admitted.calls}
    for row in history.admitted.listed_calls:
        if row["id"] in numbers and row["caller"] != numbers[row["id"]]:
            yield f"{row['id']}: the caller is {row['caller']}, expected {numbers[row['id']]}"
        # After a fault, a carrier's or a gateway's retry can leave a call without audio.
        elif row["id"] not in numbers and not history.admitted.faults:
            yield f"{row['id']}: {row['caller']} has a log, but was not admitted"
