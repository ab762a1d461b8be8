"""Checks that the caller's frames are in the log."""

import itertools
from collections.abc import Iterator

from history import CARRIERS, LOST, ON_HOLD, SUPPRESSED, Call, Fault, History, MediaStream

# A gateway that fails loses the frames that it has not yet had acknowledged.
GATEWAY_IN_FLIGHT_US = 500_000
FAILOVER_US = 2_000_000
# A gateway loses nothing in a shorter fault.
MAX_LOSSLESS_PAUSE_US = 60_000_000
MAX_LOSSLESS_PARTITION_US = 60_000_000
HANG_UP_IN_FLIGHT_US = 100_000
MAX_CLOSE_DELAY_US = 2_000_000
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
    if call.late_audio.difference(frame.audio for frame in call.sent):
        yield "the log has late frames that were never sent"
    legs = call.get_records("leg_started")
    leg_starts = {leg["frame_count"] for leg in legs if not leg.get("is_continuous")}
    missing_frames = call.get_missing_frames()
    optional_frames = call.get_optional_frames()
    omitted = call.lost_frames | optional_frames
    for stream in call.streams:
        frames = range(stream.first_frame, stream.end_frame)
        for is_missing, group in itertools.groupby(frames, lambda index: index in missing_frames):
            run = list(group)
            written = [index for index in run if index not in omitted]
            if not is_missing or not written:
                continue
            # A stream that never recovers may have failed while the carrier was omitting frames.
            first = run[0] if run[-1] == frames[-1] else written[0]
            starts = range(first, written[0] + 1)
            names = (find_loss_exemption(call, history, stream.gateway, start) for start in starts)
            name = next(filter(None, names), None)
            if name == "frames_after_close" and is_close_late(
                call, history, stream.gateway, written
            ):
                yield f"the line stayed open for {len(written)} frames after the call's end"
            elif name:
                for index in written:
                    history.apply_exemption(name, (call.call_id, index), True)
            else:
                yield (
                    f"frames {written[0]} to {written[-1]}, sent to {stream.gateway}, "
                    "are not logged"
                )
    for stream in call.streams[:-1]:
        if call.transport == "twilio" and not history.apply_exemption(
            "streams_closed_in_fault",
            (call.call_id, stream.end_frame),
            is_redirect_exempt(call, history, stream),
        ):
            yield f"{stream.gateway} closed its stream at frame {stream.end_frame} without a fault"
    pairs = [(sent, logged) for sent, logged in enumerate(indexes) if logged is not None]
    for (previous_sent, previous_logged), (sent, logged) in itertools.pairwise(pairs):
        has_loss = not optional_frames.issuperset(range(previous_sent + 1, sent))
        if has_loss and logged == previous_logged + 1 and logged not in leg_starts:
            yield f"the loss of frames {previous_sent + 1} to {sent - 1} is not logged as a gap"


def is_close_late(call: Call, history: History, gateway: str, frames: list[int]) -> bool:
    """Time in which a failed `gateway` or an outage prevents the close does not count."""
    start_us, end_us = call.sent[frames[0]].sent_us, call.sent[frames[-1]].sent_us
    fault_us = history.measure_outage_us(start_us, end_us) + sum(
        max(0, min(end_us, fault.end_us) - max(start_us, fault.start_us))
        for fault in history.list_failures()
        if gateway in fault.nodes
    )
    return end_us - start_us - fault_us > MAX_CLOSE_DELAY_US


def is_redirect_exempt(call: Call, history: History, stream: MediaStream) -> bool:
    """Audio between two streams is lost, so only a fault of its gateway may end a stream."""
    closed_us = call.sent[min(stream.end_frame, len(call.sent) - 1)].sent_us
    if history.has_fault(
        stream.gateway, closed_us - GATEWAY_IN_FLIGHT_US, closed_us + GATEWAY_IN_FLIGHT_US
    ):
        return True
    return has_slow_links(history, stream.gateway, closed_us)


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


def find_loss_exemption(call: Call, history: History, gateway: str, first_frame: int) -> str | None:
    sent_us = call.sent[first_frame].sent_us
    # The call ends with the agent's last frame, but the stream stays open until that is logged.
    if call.is_ended_by_agent() and sent_us > call.played[-1].earliest_us - HANG_UP_IN_FLIGHT_US:
        return "frames_after_close"
    if has_apology_ended(call, sent_us):
        return "frames_after_close"
    # While any fault delays acknowledgements, the frames that a gateway has in flight get older.
    end_us = sent_us + GATEWAY_IN_FLIGHT_US
    for fault in history.faults:
        if fault.end_us < sent_us - FAILOVER_US or fault.start_us > end_us:
            continue
        if gateway in fault.nodes and sent_us <= fault.end_us and can_lose_frames(fault):
            return "frames_lost"
        if gateway in fault.nodes or any(name.startswith("controller") for name in fault.nodes):
            end_us = max(end_us, fault.start_us + FAILOVER_US)
        if gateway in fault.nodes or history.has_outage(fault.start_us, fault.end_us):
            end_us = max(end_us, fault.end_us + FAILOVER_US)
    return None


def can_lose_frames(fault: Fault) -> bool:
    if fault.action in ("kill", "power_loss"):
        return True
    limit_us = MAX_LOSSLESS_PAUSE_US if fault.action == "pause" else MAX_LOSSLESS_PARTITION_US
    return fault.injected_us > limit_us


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
