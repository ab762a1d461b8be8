"""Checks that the caller's frames and words are in the log."""

import itertools
from collections.abc import Iterator

from check_keypad import match_logged_keys
from history import CARRIERS, LOST, ON_HOLD, SUPPRESSED, Call, History, MediaStream, SpokenWord

# A gateway that fails loses the frames that it has not yet had acknowledged.
GATEWAY_IN_FLIGHT_US = 500_000
CALL_LOST_TIMEOUT_US = 10_000_000
FAILOVER_US = 2_000_000
HANG_UP_IN_FLIGHT_US = 100_000
SLOW_ROUND_TRIP_US = 60_000
SLOW_LINKS_EFFECT_US = 1_000_000
NO_AUDIO_FLAGS = LOST | SUPPRESSED | ON_HOLD
APOLOGY_ENDING = "I cannot continue this call."


def check_frames(call: Call, history: History) -> Iterator[str]:
    if call.transport in CARRIERS:
        yield from check_carrier_frames(call, history)
        return
    if not call.acknowledged_count <= len(call.logged) <= len(call.sent):
        yield (
            f"{len(call.logged)} frames are logged, {call.acknowledged_count} acknowledged "
            f"and {len(call.sent)} sent"
        )
    for sequence, (sent, logged) in enumerate(zip(call.sent, call.logged, strict=False)):
        if logged != (0, sequence, 0, sent.sent_us, sent.audio, sent.keypad):
            yield f"logged frame {sequence} differs from the sent frame"
            return


def check_carrier_frames(call: Call, history: History) -> Iterator[str]:
    """Every frame written to an open stream is logged, unless that stream's gateway failed."""
    indexes = call.map_sent_to_logged()
    received = [i for i, frame in enumerate(call.logged) if not frame.flags & NO_AUDIO_FLAGS]
    if [index for index in indexes if index is not None] != received:
        yield "the log has changed, repeated or reordered frames"
    leg_starts = {record["frame_count"] for record in call.get_records("leg_started")}
    optional_frames = call.get_optional_frames()
    omitted = call.lost_frames | optional_frames
    for stream in call.streams:
        frames = range(stream.first_frame, stream.end_frame)
        for is_missing, group in itertools.groupby(frames, lambda index: indexes[index] is None):
            run = list(group)
            written = [index for index in run if index not in omitted]
            if not is_missing or not written:
                continue
            # A stream that never recovers may have failed while the carrier was omitting frames.
            first = run[0] if run[-1] == frames[-1] else written[0]
            starts = range(first, written[0] + 1)
            if not any(is_loss_exempt(call, history, stream.gateway, start) for start in starts):
                yield (
                    f"frames {written[0]} to {written[-1]}, sent to {stream.gateway}, "
                    "are not logged"
                )
    for stream in call.streams[:-1]:
        if call.transport == "twilio" and not is_redirect_exempt(call, history, stream):
            yield f"{stream.gateway} closed its stream at frame {stream.end_frame} without a fault"
    pairs = [(sent, logged) for sent, logged in enumerate(indexes) if logged is not None]
    for (previous_sent, previous_logged), (sent, logged) in itertools.pairwise(pairs):
        has_loss = not optional_frames.issuperset(range(previous_sent + 1, sent))
        if has_loss and logged == previous_logged + 1 and logged not in leg_starts:
            yield f"the loss of frames {previous_sent + 1} to {sent - 1} is not logged as a gap"


def is_redirect_exempt(call: Call, history: History, stream: MediaStream) -> bool:
    """Audio between two streams is lost, so only a fault or an apology may end a stream early."""
    closed_us = call.sent[min(stream.end_frame, len(call.sent) - 1)].sent_us
    if history.has_fault(
        stream.gateway, closed_us - GATEWAY_IN_FLIGHT_US, closed_us + GATEWAY_IN_FLIGHT_US
    ):
        return True
    return has_apology_ended(call, closed_us) or has_slow_links(history, stream.gateway, closed_us)


def has_slow_links(history: History, gateway: str, time_us: int) -> bool:
    """Return whether the round trip of `gateway` was too long for its audio to pass the fence."""
    return any(
        gateway in fault.nodes
        and fault.delay_us * (2 if fault.action == "delay" else 1) >= SLOW_ROUND_TRIP_US
        and fault.start_us <= time_us <= fault.end_us + SLOW_LINKS_EFFECT_US
        for fault in history.faults
    )


def has_apology_ended(call: Call, time_us: int) -> bool:
    """Return whether the apology's last frame had played, or was in flight, at `time_us`."""
    words = (f.word for f in call.played if f.earliest_us < time_us + HANG_UP_IN_FLIGHT_US)
    text = " ".join(word.text for word in words if word.position == word.length - 1)
    return text.endswith(APOLOGY_ENDING)


def is_loss_exempt(call: Call, history: History, gateway: str, first_frame: int) -> bool:
    sent_us = call.sent[first_frame].sent_us
    # The call ends with the agent's last frame, but the stream stays open until that is logged.
    if call.is_ended_by_agent() and sent_us > call.played[-1].earliest_us - HANG_UP_IN_FLIGHT_US:
        return True
    if has_apology_ended(call, sent_us):
        return True
    start_us, end_us = sent_us - GATEWAY_IN_FLIGHT_US, sent_us + GATEWAY_IN_FLIGHT_US
    # While acknowledgements stall, a gateway holds frames until it fails or the cluster returns.
    if history.has_outage(start_us, end_us):
        end_us = sent_us + CALL_LOST_TIMEOUT_US
        while history.has_outage(end_us - FAILOVER_US, end_us):
            end_us += FAILOVER_US
    elif history.has_fault("controller", start_us, end_us):
        end_us = sent_us + FAILOVER_US
    elif call.transport == "sip" and is_only_drained(history, start_us, end_us):
        return False
    return history.has_fault(gateway, sent_us, end_us)


def is_only_drained(history: History, start_us: int, end_us: int) -> bool:
    """A draining gateway moves a SIP call without loss, unless another fault interferes."""
    faults = [f for f in history.list_failures() if f.start_us <= end_us and start_us <= f.end_us]
    return [fault.action for fault in faults] == ["drain"]


def is_half_logged(word: SpokenWord, indexes: list[int | None]) -> bool:
    logged_count = sum(index is not None for index in indexes[word.first_frame : word.end_frame])
    return 2 * logged_count >= word.end_frame - word.first_frame


def check_words(call: Call, history: History) -> Iterator[str]:
    """Each logged key and each word with half its frames logged is committed once, in order.

    The words after the last committed one are a turn that was open when the call ended.
    """
    indexes = call.map_sent_to_logged()
    logged_presses = {press for _, press in match_logged_keys(call)}
    expected = [
        word.text
        for word in call.words
        if word.intent != "backchannel"
        and (word in logged_presses if word.is_typed else is_half_logged(word, indexes))
    ]
    committed: list[str] = []
    for step in call.get_records("step_committed"):
        words = remove_non_words([word["text"] for word in step["words"]])
        committed += words
        # A continued turn repeats earlier words, so the transcript may be a longer suffix.
        transcript = remove_non_words(step["input"]["transcript"].split())
        remaining = reversed(committed)
        if not all(text in remaining for text in reversed(transcript)):
            yield f"the transcript {transcript} has words that were not committed"
    if committed != expected[: len(committed)]:
        yield f"committed {' '.join(committed)!r}, expected {' '.join(expected)!r}"


def remove_non_words(texts: list[str]) -> list[str]:
    return [text for text in texts if text not in ("<unk>", "mm-hmm")]


def check_protocol(call: Call, history: History) -> Iterator[str]:
    yield from call.protocol_errors[:3]
    for kind, is_accepted in call.invalid_resumes:
        if is_accepted:
            yield f"a Resume with a {kind} was accepted"
    terms = [record["term"] for record in call.get_records("term_started")]
    if terms != sorted(set(terms)):
        yield f"the terms {terms} do not increase"
    steps = [(record["turn"], record["step"]) for record in call.get_records("step_committed")]
    if steps != sorted(set(steps)):
        yield f"the committed steps {steps} do not increase"
