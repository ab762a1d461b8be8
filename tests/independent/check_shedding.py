"""Checks what happens to an admitted caller whom Kiln sheds or drops (docs/overflow.md)."""

import itertools
from collections.abc import Iterator

from check_overflow import has_gateway_fault, is_ended_by_twilio, list_waits
from check_service import MIN_FATAL_OUTAGE_US, OUTAGE_EFFECT_US, REPLY_TIMEOUT_US, is_dropped
from history import CARRIERS, Call, Fault
from overflow_history import REDIRECT_NUMBER, OverflowHistory, PhoneCall
from scripted_audio import PROMPT

# A shortage must be proven for this long, and its queue can outlast it.
SHORTAGE_EFFECT_US = 10_000_000
APOLOGY_SILENCE_US = 4_000_000
RESERVE_PERIOD_US = 300_000_000
# A call holds its slot from before its answer until its close is durable.
SLOT_MARGIN_US = 200_000
RESERVE_EVIDENCE_US = 3_000_000


def is_shed(call: Call) -> bool:
    return any(r["cause"].startswith("shed") for r in call.get_records("platform_failed"))


def is_shortage(fault: Fault) -> bool:
    roles = [name.partition("-")[0] for name in fault.nodes]
    return fault.action == "throttle" or roles == ["tts", "tts"]


def is_failed_by_kiln(call: Call) -> bool:
    return is_dropped(call) or (call.outcome == "ended" and is_shed(call))


def list_failed_calls(history: OverflowHistory) -> Iterator[tuple[PhoneCall, Call]]:
    for phone_call in history.phone_calls:
        for call in phone_call.list_admitted_calls():
            if is_failed_by_kiln(call):
                yield phone_call, call


def has_heard_apology(phone_call: PhoneCall, call: Call) -> bool:
    later_calls = [c for c in phone_call.list_admitted_calls() if c.answered_us > call.answered_us]
    end_us = later_calls[0].answered_us if later_calls else phone_call.ended_us
    return any(call.answered_us < t <= end_us for t in phone_call.list_prompt_times_us("apology"))


def has_lost_every_gateway(history: OverflowHistory, call: Call) -> bool:
    """A SIP call that no gateway could take before its timeout gets only a BYE."""
    is_lost = call.transport == "sip" and any(
        fault.action == "kill"
        and sum(name.startswith("gateway") for name in fault.nodes) == 3
        and fault.end_us - fault.start_us >= MIN_FATAL_OUTAGE_US
        and call.answered_us < fault.start_us < call.ended_us < fault.end_us + OUTAGE_EFFECT_US
        for fault in history.admitted.faults
    )
    return history.admitted.apply_exemption("sip_calls_without_gateway", call.call_id, is_lost)


def check_failures_announced(history: OverflowHistory) -> Iterator[str]:
    for phone_call, call in list_failed_calls(history):
        if call.transport == "ingest":
            if is_shed(call) and not call.has_shed_notice:
                yield f"{call.call_id}: the call was shed without EndCall.is_shed"
        elif not has_heard_apology(phone_call, call) and not is_ended_by_twilio(
            history, phone_call
        ):
            if not has_lost_every_gateway(history, call):
                yield f"{call.call_id}: the {call.transport} call ended without the whole apology"


def check_failed_callers_rescued(history: OverflowHistory) -> Iterator[str]:
    """After the apology she is redirected or queued, as the policy says."""
    settings = history.settings
    rescued_calls = {wait.phone_call for wait in list_waits(history) if wait.is_rescued}
    for phone_call, call in list_failed_calls(history):
        if call.transport not in CARRIERS or not has_heard_apology(phone_call, call):
            continue
        if settings.policy == "redirect" and REDIRECT_NUMBER not in phone_call.redirect_target:
            yield f"{call.call_id}: the {call.transport} caller was not redirected"
        is_queued = phone_call in rescued_calls or call is not phone_call.list_admitted_calls()[-1]
        if settings.has_queue() and not is_queued and phone_call.ended_by != "person":
            gateway = call.streams[-1].gateway
            if not has_gateway_fault(history, gateway, call.ended_us, call.ended_us):
                yield f"{call.call_id}: the {call.transport} caller was not queued"


def check_apology_waits(history: OverflowHistory) -> Iterator[str]:
    """Inside a turn, the apology starts only after a long silence."""
    for call in history.admitted.calls:
        words = [frame for frame in call.played if frame.word.position == 0]
        for first, *others in zip(words, words[1:], words[2:], words[3:], strict=False):
            if first.word.kind != PROMPT or [f.word.text for f in others] != ["am", "sorry,", "we"]:
                continue
            # A word that is still in flight cannot have been heard.
            frame_count = call.count_frames_by(first.earliest_us - 200_000)
            spoken = [word for word in call.words if word.first_frame < frame_count]
            if not spoken or (spoken[-1].ends_turn and spoken[-1].end_frame <= frame_count):
                continue
            index = min(spoken[-1].end_frame, frame_count) - 1
            silence_us = first.latest_us - call.sent[index].sent_us
            is_heard = not spoken[-1].is_typed and call.map_sent_to_logged()[index] is not None
            if is_heard and silence_us < APOLOGY_SILENCE_US:
                yield f"{call.call_id}: the apology began {silence_us // 1000} ms after speech"


def check_no_dead_air(history: OverflowHistory) -> Iterator[str]:
    """Outside an outage, an admitted call is never silent in both directions for 10 s."""
    for call in history.admitted.calls:
        spoken_us = (f.sent_us for w in call.words for f in call.sent[w.first_frame : w.end_frame])
        played_us = (frame.latest_us for frame in call.played)
        times_us = sorted([call.answered_us, *spoken_us, *played_us, call.ended_us])
        for start_us, end_us in itertools.pairwise(times_us):
            if end_us - start_us > REPLY_TIMEOUT_US:
                outage_us = history.admitted.measure_outage_us(start_us, end_us, True)
                is_delayed = end_us - start_us - outage_us <= REPLY_TIMEOUT_US
                if not history.admitted.apply_exemption("silence_in_outage", start_us, is_delayed):
                    yield f"{call.call_id}: dead air for {(end_us - start_us) // 1000} ms"


def find_shedding_us(call: Call) -> int:
    """Return when the last frame that precedes the shedding in the log was sent."""
    frame_count = call.get_records("platform_failed")[0]["frame_count"]
    pairs = zip(call.sent, call.map_sent_to_logged(), strict=True)
    times_us = (sent.sent_us for sent, index in pairs if index is not None and index < frame_count)
    return max(times_us, default=call.answered_us)


def check_shed_in_shortage(history: OverflowHistory) -> Iterator[str]:
    """A pause, a crash and an outage prove no shortage."""
    shortages = [f for f in history.admitted.faults if is_shortage(f) or f.action == "starve"]
    for call in history.admitted.calls:
        if is_shed(call):
            time_us = find_shedding_us(call)
            if not any(
                fault.start_us - SHORTAGE_EFFECT_US < time_us < fault.end_us + SHORTAGE_EFFECT_US
                for fault in shortages
            ):
                yield f"{call.call_id}: the call was shed without a shortage"


def list_reserved_redials(history: OverflowHistory) -> Iterator[PhoneCall]:
    """Yield each shed caller's next call, if it met a cluster that was no more than full.

    The limit is not known, but the calls admitted just before and after show a lower bound.
    """
    first_calls = [calls[0] for calls in history.group_by_number().values()]
    answers_us = [c.answered_us for call in first_calls for c in call.list_admitted_calls()[:1]]
    for calls in history.group_by_number().values():
        for previous, redial in itertools.pairwise(calls):
            start_us = redial.dialed_us
            if (
                redial.transport in CARRIERS
                and not redial.is_callback()
                and any(map(is_shed, previous.list_admitted_calls()[-1:]))
                and start_us - previous.ended_us < RESERVE_PERIOD_US
                and not any(
                    fault.start_us < redial.ended_us
                    and start_us < fault.end_us + SHORTAGE_EFFECT_US
                    for fault in history.admitted.faults
                    if fault.start_us < start_us + RESERVE_EVIDENCE_US
                )
            ):
                own_count = len(redial.list_admitted_calls()[:1])
                call_count = history.count_admitted_calls(start_us, SLOT_MARGIN_US) - own_count
                sides = {
                    time_us < start_us
                    for time_us in answers_us
                    if abs(time_us - start_us) < RESERVE_EVIDENCE_US
                    and call_count <= history.count_admitted_calls(time_us)
                }
                if len(sides) == 2:
                    yield redial


def check_reserve(history: OverflowHistory) -> Iterator[str]:
    for redial in list_reserved_redials(history):
        if not redial.list_admitted_calls():
            yield f"{redial.format_name()}: a shed caller's redial did not get the reserve"
