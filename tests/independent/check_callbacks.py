"""Checks that a promised callback is stored, and placed once, in order and within the rate."""

import bisect
import itertools
from collections.abc import Iterator
from dataclasses import dataclass, field

from check_overflow import has_gateway_fault
from overflow_history import ALLOWED_PREFIX, CALLER_ID, OverflowHistory, PhoneCall

# The callback is deleted in the background, and one may be claimed just before.
DELETION_DELAY_US = 3_000_000
# A Twilio webhook that carries her admission precedes her stream.
ADMISSION_MARGIN_US = 1_000_000
# Three gateways in turn may leave a callback unclaimed for 1.5 s each.
ORDER_MARGIN_US = 6_000_000
RATE_PERIOD_US = 4_000_000
# The difference between the delays of two requests on their way to the carrier.
RATE_JITTER_US = 200_000
FAILURE_DELAY_US = 10_000_000
RETRY_MARGIN_US = 1_500_000
CONFIRMATION_US = 4_000_000
UNANSWERED_REACTIONS = ("voicemail", "busy", "no_answer")


@dataclass
class Request:
    """From a person's first key press until her admission, or until her callback is given up."""

    number: str
    requested_us: int
    # Her later key presses, each of which starts the attempts anew.
    renewals_us: list[int] = field(default_factory=list)
    # When she last heard the promise, or 0.
    promised_us: int = 0
    admitted_us: int = 0
    attempts: list[PhoneCall] = field(default_factory=list)

    def group_attempts(self) -> list[list[PhoneCall]]:
        """Return the attempts that follow the request, and those that follow each renewal."""
        groups: list[list[PhoneCall]] = [[] for _ in range(len(self.renewals_us) + 1)]
        for attempt in self.attempts:
            # An attempt may have been claimed just before a renewal.
            index = bisect.bisect(self.renewals_us, attempt.dialed_us - RETRY_MARGIN_US)
            groups[index].append(attempt)
        return groups


def find_abandonment_us(history: OverflowHistory, request: Request, time_us: int) -> int:
    """Return the time of the last listing before `time_us` if it says "given up", or else 0."""
    for listing in reversed(history.listings):
        if listing.end_us < time_us:
            is_given_up = listing.rows.get(request.number, {}).get("state") == "given_up"
            return listing.end_us * is_given_up
    return 0


def list_requests(history: OverflowHistory) -> Iterator[Request]:
    """An attempt that follows no request gets one whose `requested_us` is 0."""
    for number, calls in history.group_by_number().items():
        events: list[tuple[int, str, PhoneCall]] = []
        for call in calls:
            keys_us = call.list_key_times_us()
            if call.is_callback():
                events.append((call.dialed_us, "attempt", call))
                # The first key accepts the callback. After an apology she can request another.
                keys_us = keys_us[1:]
            events += [(time_us, "key", call) for time_us in keys_us]
            events += [(t, "promise", call) for t in call.list_prompt_times_us("confirmation")]
            events += [(c.answered_us, "admission", call) for c in call.list_admitted_calls()]
        requests: list[Request] = []
        for time_us, kind, call in sorted(events, key=lambda event: event[0]):
            request = requests[-1] if requests else Request(number, 0, admitted_us=1)
            if kind == "key":
                if request.admitted_us or find_abandonment_us(history, request, time_us):
                    requests.append(Request(number, time_us))
                else:
                    request.renewals_us.append(time_us)
            elif kind == "attempt":
                requests += [] if requests else [request]
                request.attempts.append(call)
            elif kind == "promise":
                request.promised_us = time_us
            elif not request.admitted_us:
                request.admitted_us = time_us
        yield from requests


def check_promises_stored(history: OverflowHistory) -> Iterator[str]:
    for request in list_requests(history):
        end_us = (
            request.admitted_us - ADMISSION_MARGIN_US if request.admitted_us else history.end_us
        )
        for listing in history.listings if request.promised_us else ():
            row = listing.rows.get(request.number)
            if request.promised_us < listing.start_us and listing.end_us < end_us:
                if row is None:
                    delay_ms = (listing.start_us - request.promised_us) // 1000
                    yield f"{request.number}: no callback is listed {delay_ms} ms after its promise"
                if row is None or row["state"] == "given_up":
                    break


def check_promises_kept(history: OverflowHistory) -> Iterator[str]:
    """She is admitted, or is called after her last promise and misses `max_attempts` calls."""
    for request in list_requests(history):
        if not request.promised_us or request.admitted_us:
            continue
        unanswered_count = sum(call.reaction in UNANSWERED_REACTIONS for call in request.attempts)
        if unanswered_count < history.settings.max_attempts:
            yield f"{request.number}: not served after {unanswered_count} unanswered attempts"
        elif request.attempts[-1].dialed_us < request.promised_us:
            yield f"{request.number}: given up without an attempt after the last promise"


def is_outcome_lost(history: OverflowHistory, attempt: PhoneCall, time_us: int) -> bool:
    """A SIP attempt whose gateway goes down is repeated, and does not count."""
    is_lost = attempt.transport == "sip" and has_gateway_fault(
        history, attempt.dialing_gateway, attempt.dialed_us, min(time_us, attempt.ended_us + 10**6)
    )
    return history.admitted.apply_exemption("attempts_at_failed_gateway", attempt, is_lost)


def check_placed_once(history: OverflowHistory) -> Iterator[str]:
    for request in list_requests(history):
        for attempt in request.attempts:
            if not request.requested_us:
                yield f"{attempt.format_name()}: called without a request"
            elif 0 < request.admitted_us < attempt.dialed_us - DELETION_DELAY_US:
                delay_ms = (attempt.dialed_us - request.admitted_us) // 1000
                yield f"{attempt.format_name()}: called {delay_ms} ms after her admission"
        for attempts in request.group_attempts():
            yield from check_retries(history, attempts)


def check_retries(history: OverflowHistory, attempts: list[PhoneCall]) -> Iterator[str]:
    settings = history.settings
    unanswered_count = 0
    for previous, attempt in itertools.pairwise(attempts):
        is_unanswered = previous.reaction in UNANSWERED_REACTIONS
        interval_us = settings.retry_interval_s * 10**6 if is_unanswered else FAILURE_DELAY_US
        delay_us = attempt.dialed_us - previous.ended_us
        is_early = delay_us < interval_us - RETRY_MARGIN_US
        is_excess = is_unanswered and unanswered_count + 1 >= settings.max_attempts
        if (is_early or is_excess) and is_outcome_lost(history, previous, attempt.dialed_us):
            continue
        unanswered_count += is_unanswered
        if is_early:
            yield f"{attempt.format_name()}: called {delay_us // 1000} ms after an attempt"
        elif is_excess:
            yield f"{attempt.format_name()}: called after max_attempts unanswered attempts"


def check_confirmation_not_interrupted(history: OverflowHistory) -> Iterator[str]:
    """A ring during the confirmation meets a busy line, and uses one of her attempts."""
    for request in list_requests(history):
        keys_us = [request.requested_us, *request.renewals_us]
        for attempt, key_us in itertools.product(request.attempts, keys_us):
            if RETRY_MARGIN_US < attempt.dialed_us - key_us < CONFIRMATION_US:
                yield f"{attempt.format_name()}: called during the confirmation"


def check_callback_order(history: OverflowHistory) -> Iterator[str]:
    """A first attempt overtakes at most a second's worth of older callbacks."""
    requests = [request for request in list_requests(history) if request.promised_us]
    for request in requests:
        for attempt in request.attempts[:1]:
            deadline_us = attempt.dialed_us + ORDER_MARGIN_US
            overtaken_count = sum(
                older.promised_us < request.requested_us
                and not 0 < older.admitted_us < deadline_us
                and not any(call.dialed_us < deadline_us for call in older.attempts)
                for older in requests
            )
            if overtaken_count >= history.settings.max_calls_per_s:
                yield f"{attempt.format_name()}: overtook {overtaken_count} older callbacks"


def check_callback_rate(history: OverflowHistory) -> Iterator[str]:
    times_us = sorted(call.dialed_us for call in history.phone_calls if call.is_callback())
    for index, time_us in enumerate(times_us):
        count = bisect.bisect(times_us, time_us + RATE_PERIOD_US - RATE_JITTER_US) - index
        if count > history.settings.max_calls_per_s * RATE_PERIOD_US / 1e6:
            yield f"{count} callbacks were placed in the 4 s from {time_us}"


def check_callback_parties(history: OverflowHistory) -> Iterator[str]:
    for call in history.phone_calls:
        is_offered = call.is_callback() or call.list_prompt_times_us("offer")
        if is_offered and not call.number.startswith(ALLOWED_PREFIX):
            yield f"{call.format_name()}: a number outside allowed_prefixes was offered or called"
        if call.is_callback() and call.caller_id != CALLER_ID:
            yield f"{call.format_name()}: the caller id is {call.caller_id}, expected {CALLER_ID}"
        for admitted in call.list_admitted_calls()[:1] if call.is_callback() else ():
            if not any(time_us < admitted.answered_us for time_us in call.list_key_times_us()):
                yield f"{call.format_name()}: a callback was admitted without a key"
