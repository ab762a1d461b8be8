"""Each check of overflow, callbacks and shedding fails when its violation is planted."""

from collections.abc import Callable

import pytest
from history import (
    Call,
    Fault,
    History,
    LoggedFrame,
    MediaStream,
    PlayedFrame,
    SentFrame,
    SpokenWord,
    Transport,
)
from overflow_checker import OVERFLOW_CHECKS
from overflow_history import (
    ALLOWED_PREFIX,
    CALLER_ID,
    DISALLOWED_PREFIX,
    PROMPT_ENDINGS,
    HeardWord,
    Listing,
    OverflowHistory,
    OverflowSettings,
    PhoneCall,
    Prompt,
    Reaction,
)
from scripted_audio import PROMPT, REPLY, WordFrame

S = 1_000_000
GATEWAY = "gateway-z0-0"
SHED_RECORD = {"kind": {"platform_failed": {"cause": "shed"}}, "frame_count": 1}

Mutation = Callable[[OverflowHistory], None]
CASES: list[tuple[Mutation, str, str]] = []


def expect_violation(check_name: str, message: str) -> Callable[[Mutation], Mutation]:
    def register_mutation(mutation: Mutation) -> Mutation:
        CASES.append((mutation, check_name, message))
        return mutation

    return register_mutation


def build_played_frame(time_us: int, text: str, kind: int = REPLY) -> PlayedFrame:
    return PlayedFrame(time_us, time_us, None, WordFrame(kind, 0, 1, text, 0, 0, 0, 0, (1, 1), 0))


def add_call(
    history: OverflowHistory,
    index: int,
    start_s: int,
    reaction: Reaction | None = None,
    transport: Transport = "sip",
) -> PhoneCall:
    call = PhoneCall(transport, f"{ALLOWED_PREFIX}{index}", start_s * S, reaction, CALLER_ID)
    call.dialing_gateway, call.ended_by = GATEWAY, "person"
    call.answered_us = call.ended_us = call.dialed_us
    history.phone_calls.append(call)
    return call


def add_segment(call: PhoneCall, duration_s: int) -> Call:
    segment = Call(call.transport, call.number, "1", call.ended_us, call.ended_us)
    segment.sent.append(SentFrame(call.ended_us, b"first", 0))
    segment.streams.append(MediaStream(GATEWAY, 0, 1))
    call.ended_us = segment.ended_us = call.ended_us + duration_s * S
    call.segments.append(segment)
    return segment


def add_prompt(call: PhoneCall, prompt: Prompt, end_us: int) -> None:
    words = reversed(PROMPT_ENDINGS[prompt].split())
    call.said_words += [HeardWord(end_us - index, text) for index, text in enumerate(words)]


def add_wait(call: PhoneCall, duration_s: int, presses_key: bool = False) -> Call:
    segment = add_segment(call, duration_s)
    for time_us in range(segment.answered_us + S, segment.ended_us, 20 * S):
        add_prompt(call, "greeting" if call.is_callback() else "offer", time_us)
    if presses_key:
        segment.sent.append(SentFrame(segment.answered_us + 2 * S, b"key", ord("1")))
    return segment


def add_admission(history: OverflowHistory, call: PhoneCall, duration_s: int) -> Call:
    segment = add_segment(call, duration_s)
    segment.call_id, segment.outcome = f"call-{len(history.admitted.calls)}", "hung_up"
    segment.logged.append(LoggedFrame(0, 0, 0, 0, b"first", 0))
    times_us = range(segment.answered_us + S // 2, segment.ended_us, 5 * S)
    segment.played = [build_played_frame(time_us, "hello") for time_us in times_us]
    history.admitted.calls.append(segment)
    history.admitted.listed_calls.append({"id": segment.call_id, "caller": call.number})
    return segment


def add_promise(
    history: OverflowHistory, index: int, start_s: int, transport: Transport = "sip"
) -> PhoneCall:
    call = add_call(history, index, start_s, None, transport)
    add_wait(call, 5, presses_key=True)
    add_prompt(call, "confirmation", call.ended_us)
    call.ended_by = "kiln"
    return call


def add_served_callback(
    history: OverflowHistory, index: int, start_s: int, transport: Transport = "sip"
) -> PhoneCall:
    call = add_call(history, index, start_s, "accept", transport)
    add_wait(call, 3, presses_key=True)
    add_admission(history, call, 10)
    return call


def add_shed_call(
    history: OverflowHistory, index: int, transport: Transport = "sip", is_told: bool = True
) -> PhoneCall:
    """The call is shed in the shortage of `build_history`."""
    call = add_call(history, index, 105, None, transport)
    segment = add_admission(history, call, 8)
    segment.outcome, segment.records, call.ended_by = "ended", [SHED_RECORD], "kiln"
    if is_told:
        add_prompt(call, "apology", call.ended_us)
    return call


def build_history() -> OverflowHistory:
    """Return a valid history, with a promise and a shed call on each carrier."""
    faults = [Fault("throttle", ("log-z0-0",), 100 * S, 110 * S)]
    admitted = History(2, 2, True, True, [], faults, [], [], [], [], "", [], {})
    history = OverflowHistory(OverflowSettings("callback"), 2, None, [], [], 1000 * S, admitted)
    transports: tuple[Transport, ...] = ("sip", "twilio")
    for index, transport in enumerate(transports):
        add_promise(history, index, 10, transport)
        add_served_callback(history, index, 30, transport)
        call = add_shed_call(history, index + 2, transport)
        add_wait(call, 3)
        add_admission(history, call, 10)
        call.ended_by = "person"
    rows = {call.number: {"state": "waiting"} for call in history.phone_calls}
    history.listings.append(Listing(20 * S, 20 * S, rows))
    return history


@expect_violation("check_policy_applied", "ended by refusal instead of the policy callback")
def refuse_caller(history: OverflowHistory) -> None:
    add_call(history, 9, 200).ended_by = "refusal"


@expect_violation("check_policy_applied", "instead of the policy redirect")
def redirect_to_another_number(history: OverflowHistory) -> None:
    history.settings = OverflowSettings("redirect")
    history.phone_calls.clear()
    add_call(history, 9, 200).redirect_target = "<tel:+15550100>"


@expect_violation("check_policy_applied", "instead of the policy announcement")
def hang_up_without_announcement(history: OverflowHistory) -> None:
    history.settings = OverflowSettings("announcement")
    history.phone_calls.clear()
    add_call(history, 9, 200).ended_by = "kiln"


@expect_violation("check_failed_callers_rescued", "not queued")
def hang_up_after_apology(history: OverflowHistory) -> None:
    add_shed_call(history, 9)


@expect_violation("check_prompts_repeat", "heard nothing")
def omit_second_prompt(history: OverflowHistory) -> None:
    add_wait(call := add_call(history, 9, 200), 30)
    call.said_words = [word for word in call.said_words if word.end_us < 210 * S]


@expect_violation("check_waits_end", "expected max_wait_s at most")
@expect_violation("check_slots_used", "at most 0 of 2 calls")
def wait_beyond_timeout(history: OverflowHistory) -> None:
    add_wait(add_call(history, 9, 200), 90)


@expect_violation("check_waits_end", "without a prompt")
def hang_up_on_waiting_caller(history: OverflowHistory) -> None:
    add_wait(call := add_call(history, 9, 200), 10)
    call.ended_by = "kiln"


@expect_violation("check_waits_end", "before max_wait_s")
def announce_early(history: OverflowHistory) -> None:
    hang_up_on_waiting_caller(history)
    add_prompt(history.phone_calls[-1], "announcement", 210 * S)


@expect_violation("check_queue_order", "overtook")
def admit_later_waiting_caller(history: OverflowHistory) -> None:
    add_wait(add_call(history, 8, 200), 30)
    add_wait(call := add_call(history, 9, 205), 5)
    add_admission(history, call, 10)


@expect_violation("check_queue_order", "overtook")
def admit_caller_before_shed_one(history: OverflowHistory) -> None:
    add_wait(shed_call := add_shed_call(history, 8), 30)
    shed_call.ended_by = "person"
    add_wait(call := add_call(history, 9, 100), 25)
    add_admission(history, call, 10)


@expect_violation("check_new_calls_wait", "overtook")
def admit_new_call_before_queue(history: OverflowHistory) -> None:
    add_wait(add_call(history, 8, 200), 30)
    add_admission(history, add_call(history, 9, 205), 10)


@expect_violation("check_logs_belong_to_admissions", "was not admitted")
def log_waiting_caller(history: OverflowHistory) -> None:
    history.admitted.faults.clear()
    history.admitted.listed_calls.append({"id": "other", "caller": ALLOWED_PREFIX})


@expect_violation("check_logs_belong_to_admissions", "the caller is")
def log_caller_id_as_caller(history: OverflowHistory) -> None:
    history.admitted.listed_calls[0]["caller"] = CALLER_ID


@expect_violation("check_promises_stored", "no callback is listed")
def lose_stored_callback(history: OverflowHistory) -> None:
    history.listings[0].rows.clear()


@expect_violation("check_promises_kept", "not served after 1 unanswered")
def give_up_after_one_attempt(history: OverflowHistory) -> None:
    add_promise(history, 9, 200)
    add_call(history, 9, 220, "busy")
    add_call(history, 9, 240, "trunk_failure")


@expect_violation("check_promises_kept", "without an attempt after the last promise")
@expect_violation("check_confirmation_not_interrupted", "during the confirmation")
def ring_during_second_confirmation(history: OverflowHistory) -> None:
    add_promise(history, 9, 200)
    add_call(history, 9, 220, "busy")
    add_promise(history, 9, 236)
    add_call(history, 9, 240, "busy")


@expect_violation("check_placed_once", "without a request")
def call_without_request(history: OverflowHistory) -> None:
    add_call(history, 9, 200, "busy")


@expect_violation("check_placed_once", "after her admission")
def call_served_person_again(history: OverflowHistory) -> None:
    add_call(history, 0, 160, "busy")


@expect_violation("check_placed_once", "ms after an attempt")
def retry_early(history: OverflowHistory) -> None:
    add_call(history, 0, 25, "busy")


@expect_violation("check_placed_once", "after max_attempts")
def exceed_attempts(history: OverflowHistory) -> None:
    add_promise(history, 9, 200)
    for start_s in (220, 240, 260):
        add_call(history, 9, start_s, "voicemail")


@expect_violation("check_callback_order", "overtook 2 older")
def call_newest_first(history: OverflowHistory) -> None:
    for index, start_s, callback_s in ((7, 200, 250), (8, 201, 250), (9, 210, 230)):
        add_promise(history, index, start_s)
        add_served_callback(history, index, callback_s)


@expect_violation("check_callback_rate", "9 callbacks")
def exceed_rate(history: OverflowHistory) -> None:
    for index in range(9):
        add_call(history, 10 + index, 200 + index // 3, "busy")


@expect_violation("check_callback_parties", "outside allowed_prefixes")
def offer_to_premium_number(history: OverflowHistory) -> None:
    history.phone_calls[0].number = DISALLOWED_PREFIX


@expect_violation("check_callback_parties", "the caller id is")
def change_caller_id(history: OverflowHistory) -> None:
    history.phone_calls[1].caller_id = "+15550100"


@expect_violation("check_callback_parties", "without a key")
def admit_voicemail(history: OverflowHistory) -> None:
    history.phone_calls[1].segments[0].sent.pop()


@expect_violation("check_failures_announced", "without the whole apology")
def cut_apology_short(history: OverflowHistory) -> None:
    add_shed_call(history, 9).said_words.pop(0)


@expect_violation("check_failures_announced", "without EndCall.is_shed")
def shed_native_call_silently(history: OverflowHistory) -> None:
    add_shed_call(history, 9, "ingest", is_told=False)


@expect_violation("check_failed_callers_rescued", "not redirected")
def omit_redirect_after_apology(history: OverflowHistory) -> None:
    history.settings = OverflowSettings("redirect")


@expect_violation("check_apology_waits", "the apology began 2000 ms after speech")
def apologize_in_pause(history: OverflowHistory) -> None:
    call = add_shed_call(history, 9).segments[0]
    call.words.append(SpokenWord("my", 0, 1, "description", True, False, True))
    texts = ["I", "am", "sorry,", "we"]
    call.played += [build_played_frame(107 * S + i, text, PROMPT) for i, text in enumerate(texts)]


@expect_violation("check_no_dead_air", "dead air for 11000 ms")
def fall_silent(history: OverflowHistory) -> None:
    add_admission(history, add_call(history, 9, 200), 11).played.clear()


@expect_violation("check_shed_in_shortage", "without a shortage")
def shed_in_pause(history: OverflowHistory) -> None:
    history.admitted.faults[0] = history.admitted.faults[0]._replace(action="pause")


@expect_violation("check_reserve", "did not get the reserve")
def refuse_shed_callers_redial(history: OverflowHistory) -> None:
    add_shed_call(history, 8)
    add_admission(history, add_call(history, 9, 199), 10)
    add_admission(history, add_call(history, 7, 202), 10)
    add_call(history, 8, 200).ended_by = "refusal"


@expect_violation("check_only_shed_calls_fail", "was dropped")
def drop_call_in_shortage(history: OverflowHistory) -> None:
    add_shed_call(history, 9).segments[0].records = []


@expect_violation("check_coverage", "lacks twilio shed")
def remove_twilio_calls(history: OverflowHistory) -> None:
    history.phone_calls = [call for call in history.phone_calls if call.transport == "sip"]


CHECKS = {check.__name__: check for checks in OVERFLOW_CHECKS.values() for check in checks}


def test_valid_history_has_no_violation() -> None:
    assert [problem for check in CHECKS.values() for problem in check(build_history())] == []


@pytest.mark.parametrize(
    ("mutation", "check_name", "message"), CASES, ids=lambda value: getattr(value, "__name__", "")
)
def test_check_detects_violation(mutation: Mutation, check_name: str, message: str) -> None:
    mutation(history := build_history())
    problems = list(CHECKS[check_name](history))
    assert any(message in problem for problem in problems), problems


def test_every_check_has_a_mutation() -> None:
    assert {check_name for _, check_name, _ in CASES} == set(CHECKS)
