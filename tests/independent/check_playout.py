"""Checks the agent audio that reached the caller."""

import bisect
import itertools
from collections.abc import Iterator
from typing import NamedTuple

import record_pb2
from history import Call, History, Json, PlayedFrame, SpokenWord
from scripted_audio import FRAME_US, PROMPT, REPLY, Epoch

CANCELLATION_LIMIT_US = 100_000
# The agent must yield once ingest has 120 ms of speech. The fence then allows 100 ms.
BARGE_IN_FRAME_COUNT = 6
# A gateway checks its fence directly before each write.
GATEWAY_HELD_FRAME_COUNT = 1
HOLD_IN_FLIGHT_FRAME_COUNT = 5
PROTECTED_PAUSE_US = 4_000_000
# Audio after a longer silence is a new start.
MAX_FRAME_SPACING_US = 80_000
FILLER_SILENCE_US = 4_000_000
GATEWAY_FILLER = ["Just", "a", "moment."]


def list_cancellations(call: Call) -> list[tuple[Epoch, int]]:
    """Return each new epoch, and the time at which it cancelled all lower ones."""
    offsets_us: dict[int, int] = {}
    for sent, index in zip(call.sent, call.map_sent_to_logged(), strict=True):
        if index is not None:
            # Each leg has its own clock. The fastest frame gives the offset from the caller's.
            frame = call.logged[index]
            offset_us = frame.client_clock_us - sent.sent_us
            offsets_us[frame.leg] = min(offset_us, offsets_us.get(frame.leg, offset_us))
    cancellations = []
    leg = 0
    for record in call.records:
        leg = record["kind"].get("leg_started", {}).get("leg", leg)
        if (raised := record["kind"].get("epoch_raised")) and leg in offsets_us:
            epoch = (raised["epoch"]["term"], raised["epoch"]["attempt"])
            cancellations.append((epoch, record["client_clock_us"] - offsets_us[leg]))
    return cancellations


def is_held_by_gateway(call: Call, history: History, frames: list[PlayedFrame]) -> bool:
    """The fence cannot stop the frame that passed it just before its gateway paused."""
    gateways = {stream.gateway for stream in call.streams}
    is_held = len(frames) <= GATEWAY_HELD_FRAME_COUNT and any(
        fault.action == "pause"
        and not gateways.isdisjoint(fault.nodes)
        and fault.start_us + fault.injected_us <= frames[0].latest_us
        and frames[-1].earliest_us <= fault.end_us + CANCELLATION_LIMIT_US
        for fault in history.faults
    )
    return all([history.apply_exemption("held_frames", frame, is_held) for frame in frames])


def check_stale_audio(call: Call, history: History) -> Iterator[str]:
    for epoch, cancelled_us in list_cancellations(call):
        deadline_us = cancelled_us + CANCELLATION_LIMIT_US
        stale = [
            frame
            for frame in call.played
            if frame.earliest_us > deadline_us and frame.epoch and frame.epoch < epoch
        ]
        if stale and not is_held_by_gateway(call, history, stale):
            delay_ms = (stale[-1].earliest_us - cancelled_us) // 1000
            yield f"epoch {stale[-1].epoch} played {delay_ms} ms after epoch {epoch} cancelled it"


def list_held_frames(call: Call, history: History) -> Iterator[PlayedFrame]:
    """Yield the frame that each paused gateway sent on waking, after its call had moved."""
    late_frames = [frame for frame in call.played if frame.superseded_gateway]
    for fault in history.faults:
        frames = [
            frame
            for frame in late_frames
            if fault.action == "pause"
            and frame.superseded_gateway in fault.nodes
            and fault.start_us < frame.earliest_us < fault.end_us + CANCELLATION_LIMIT_US
        ]
        if len(frames) <= GATEWAY_HELD_FRAME_COUNT:
            yield from (f for f in frames if history.apply_exemption("held_frames", f, True))


def is_hole_at_hold(call: Call, previous: PlayedFrame, frame: PlayedFrame) -> bool:
    """The few frames that are in flight when a SIP hold starts are not played."""
    skipped_counts = (
        frame.word.frame_index,
        frame.word.frame_index - previous.word.frame_index - 1,
    )
    return any(0 <= count <= HOLD_IN_FLIGHT_FRAME_COUNT for count in skipped_counts) and any(
        previous.earliest_us < call.sent[hold.frames[-1]].sent_us
        and call.sent[hold.frames[0]].sent_us < frame.latest_us
        for hold in call.holds
        if hold.frames
    )


def is_hole_in_partition(
    call: Call, history: History, previous: PlayedFrame, frame: PlayedFrame
) -> bool:
    return any(
        fault.action == "partition_carrier"
        and any(stream.gateway in fault.nodes for stream in call.streams)
        and previous.earliest_us < fault.end_us
        and fault.start_us < frame.latest_us
        for fault in history.faults
    )


def list_prompt_continuations(call: Call) -> Iterator[int]:
    """Yield the frame index at which each prompt continued in the epoch of a takeover."""
    raises = call.get_records("epoch_raised")
    epochs = [r["epoch"] for r in raises if r["cause"] == record_pb2.EPOCH_CAUSE_TAKEOVER]
    frame_counts: dict[str, int] = {}
    for segment in call.get_records("segment_started"):
        if segment["is_fixed_prompt"]:
            frame_count = sum(segment["word_frame_counts"])
            skipped_count = frame_counts.setdefault(segment["text"], frame_count) - frame_count
            if skipped_count > 0 and segment["epoch"] in epochs:
                yield skipped_count


def remove_gateway_fillers(prompts: list[PlayedFrame]) -> Iterator[PlayedFrame]:
    """The prompt that a filler interrupts continues after it. A filler's stray frame remains."""
    next_index, previous_us = None, 0
    for frame in prompts:
        word = frame.word
        is_start = (word.text, word.frame_index) == (GATEWAY_FILLER[0], 0)
        is_start &= frame.latest_us - previous_us >= FILLER_SILENCE_US
        previous_us = frame.earliest_us
        is_filler_word = GATEWAY_FILLER[word.word_index : word.word_index + 1] == [word.text]
        if is_start or (is_filler_word and word.frame_index == next_index):
            next_index = word.frame_index + 1
        else:
            next_index = None
            yield frame


def check_audio_order(call: Call, history: History) -> Iterator[str]:
    """Uses the indexes inside the samples, which no fence reads."""
    held_frames = set(list_held_frames(call, history))
    played = [frame for frame in call.played if frame not in held_frames]
    epochs = [frame.epoch for frame in played if frame.epoch]
    if epochs != sorted(epochs):
        yield "an older epoch played after a newer one"
    replies = [frame for frame in played if frame.word.kind == REPLY]
    prompts = list(remove_gateway_fillers([frame for frame in played if frame.word.kind == PROMPT]))
    continuations = list(list_prompt_continuations(call))
    for previous_frame, frame in itertools.chain(*map(itertools.pairwise, (replies, prompts))):
        previous, word = previous_frame.word, frame.word
        actual = (word.word_index, word.position)
        is_word_complete = previous.position == previous.length - 1
        if word.kind == PROMPT:
            is_ordered = word.frame_index in (0, previous.frame_index + 1)
            repeats_word = word.position == 0 and 0 < word.frame_index <= previous.frame_index
            if repeats_word and word.frame_index in continuations:
                continuations.remove(word.frame_index)
                is_ordered = True
        elif frame.epoch != previous_frame.epoch:
            is_ordered = word.position == 0
        elif (word.turn, word.step) != (previous.turn, previous.step):
            is_later = (word.turn, word.step) > (previous.turn, previous.step)
            is_ordered = is_later and is_word_complete and actual == (0, 0)
        elif is_word_complete:
            is_ordered = actual == (previous.word_index + 1, 0)
        else:
            is_ordered = actual == (previous.word_index, previous.position + 1)
        if not is_ordered and not history.apply_exemption(
            "audio_lost_by_carrier",
            frame,
            is_hole_at_hold(call, previous_frame, frame)
            or is_hole_in_partition(call, history, previous_frame, frame),
        ):
            yield f"{word} played after {previous}"


def collect_steps(call: Call) -> dict[tuple[int, int], Json]:
    """Return each step by turn and number. One without a plan has only its logged clauses."""
    steps = {}
    step: Json = {}
    for kind in (record["kind"] for record in call.records):
        if "reply_extended" in kind:
            step["reply"] += " " + kind["reply_extended"]
        elif record := kind.get("step_committed") or kind.get("step_started"):
            step = steps[record["turn"], record["step"]] = dict(record)
    return steps


def check_replies(call: Call, history: History) -> Iterator[str]:
    """Each played word is from a committed reply, in its committed epoch or a later one."""
    steps = collect_steps(call)
    for frame in call.played:
        word = frame.word
        if word.kind != REPLY:
            continue
        step = steps.get((word.turn, word.step))
        if (
            step is None
            or step["reply"].split()[word.word_index : word.word_index + 1] != [word.text]
            or word.epoch < (step["epoch"]["term"], step["epoch"]["attempt"])
            or word.epoch != frame.epoch
        ):
            yield f"{word} played in epoch {frame.epoch} and matches no committed step"
            return


def check_transcript_hashes(history: History) -> Iterator[str]:
    """Replies to equal committed transcripts carry equal hashes, unless one answered a guess."""
    # For each transcript, the last step whose audio carried each hash.
    hashes: dict[str, dict[int, str]] = {}
    for call in history.calls:
        # Every step answers the transcript that began its turn. A later step's own transcript
        # only repeats the words of an earlier refusal.
        transcripts = {
            turn: step["input"]["transcript"]
            for (turn, number), step in collect_steps(call).items()
            if number == 0
        }
        for frame in call.played:
            word = frame.word
            if word.kind == REPLY and (transcript := transcripts.get(word.turn)):
                step_id = f"{call.call_id}-{word.turn}-{word.step}"
                hashes.setdefault(transcript, {})[word.transcript_hash] = step_id
    for transcript, values in hashes.items():
        if len(values) > 1:
            yield f"replies to {transcript!r} carry different hashes: {list(values.values())}"


class ProtectedInterval(NamedTuple):
    word: SpokenWord
    start_us: int
    end_us: int
    # Ingest has had 120 ms of speech, so audio that was already playing must have stopped too.
    requires_silence: bool


def list_protected_intervals(call: Call) -> Iterator[ProtectedInterval]:
    """Yield the logged speech and the protected pauses, from the caller's times alone."""
    indexes = call.map_sent_to_logged()
    speech_frame_count, silent_from_us = 0, 0
    for word, next_word in itertools.zip_longest(call.words, call.words[1:]):
        if word.starts_turn:
            speech_frame_count, silent_from_us = 0, 0
        if word.is_typed and word.ends_turn and word.text in "#1":
            # These keys can end the turn in their first frame.
            continue
        frames = range(word.first_frame, min(word.end_frame, len(call.sent)))
        for is_missing, group in itertools.groupby(frames, lambda index: indexes[index] is None):
            times_us = [call.sent[index].sent_us for index in group]
            if is_missing:
                speech_frame_count, silent_from_us = 0, 0
                continue
            required_count = BARGE_IN_FRAME_COUNT - speech_frame_count
            speech_frame_count += len(times_us)
            if not silent_from_us and required_count <= len(times_us):
                silent_from_us = times_us[required_count - 1] + CANCELLATION_LIMIT_US
            if silent_from_us:
                start_us = max(silent_from_us, times_us[0])
                yield ProtectedInterval(word, start_us, times_us[-1] + FRAME_US, True)
        pause = range(word.end_frame, next_word.first_frame if next_word else len(call.sent))
        if pause and word.protects_pause and None not in indexes[word.first_frame : word.end_frame]:
            speech_frame_count = 0
            word_end_us = call.sent[word.end_frame - 1].sent_us
            start_us = max(word_end_us, silent_from_us or word_end_us + CANCELLATION_LIMIT_US)
            end_us = min(call.sent[pause[-1]].sent_us + FRAME_US, word_end_us + PROTECTED_PAUSE_US)
            yield ProtectedInterval(word, start_us, end_us, bool(silent_from_us))
        elif pause:
            speech_frame_count, silent_from_us = 0, 0


def check_talk_overs(call: Call, history: History) -> Iterator[str]:
    earliest_us = [frame.earliest_us for frame in call.played]
    latest_us = [frame.latest_us for frame in call.played]
    for word, start_us, end_us, requires_silence in list_protected_intervals(call):
        indexes = range(bisect.bisect(earliest_us, start_us), bisect.bisect(latest_us, end_us))
        has_start = any(
            index == 0 or earliest_us[index] - latest_us[index - 1] > MAX_FRAME_SPACING_US
            for index in indexes
        )
        frames = [call.played[index] for index in indexes if requires_silence or has_start]
        if frames and not is_held_by_gateway(call, history, frames):
            yield f"{len(frames)} agent frames played over {word}"
