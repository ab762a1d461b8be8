"""Judges each payout by what the caller said, meant and heard. The log supplies only its time."""

import json
from collections.abc import Iterator
from typing import NamedTuple

import dialogue_pb2
from actions import Action, list_actions, select_applied
from history import CONFIRMS_SILENCE, SUPPRESSED, Call, History, Json, LoggedFrame, SpokenWord
from scripted_audio import FRAME_US, REPLY

HOLD_FRAME_COUNT = 150
# 1 s, less the uncertainty of the announcement's end.
FRAMES_AFTER_ANNOUNCEMENT = 48
FRAMES_PER_SECOND = 50
# This much loss in one second of the hold could hide a withdrawal.
SPOKEN_LOSS_FRAME_COUNT = 3
TYPED_LOSS_FRAME_COUNT = 20
NEUTRAL_INTENTS = ("backchannel", "courtesy", "presence", "confirmation", "deferral")
WITHDRAWAL_INTENTS = ("objection", "refusal", "cancellation")


class Approval(NamedTuple):
    first_word: SpokenWord
    # The end of the last frame that the line delivered, or of a key's first frame.
    end_frame: int
    hold_end_frame: int
    # It consists of a key, or a key confirmed it.
    has_key: bool


def list_amount_frames(action: Action) -> list[int]:
    """Return how many frames the caller had sent each time that an offer's amount had played."""
    amount = str(json.loads(action.arguments)["amount"])
    # A gateway reports the position that it has played when a frame arrives, not when it is sent.
    lead_us = FRAME_US if action.call.streams else 0
    # In the announcement, the amount is the second word.
    return [
        action.call.count_frames_by(frame.earliest_us - lead_us)
        for frame in action.call.played
        if (frame.word.text, frame.word.position + 1) == (amount, frame.word.length)
        and frame.word.word_index > 1
    ]


def list_short_request_frames(call: Call) -> list[int]:
    """Return when each "That's not done yet" played. Only a key answers the request after it."""
    return [
        call.count_frames_by(frame.earliest_us)
        for frame in call.played
        if (frame.word.text, frame.word.position + 1) == ("done", frame.word.length)
    ]


def find_announcement_end(call: Call, first_frame: int) -> int:
    """Return 0 unless the first reply after `first_frame` announces the payment."""
    start_us = call.sent[first_frame - 1].sent_us
    frames = [f for f in call.played if f.word.kind == REPLY and f.earliest_us > start_us]
    if not frames or frames[0].word.text != "Paying":
        return 0
    step = (frames[0].word.turn, frames[0].word.step, frames[0].epoch)
    end_us = max(f.earliest_us for f in frames if (f.word.turn, f.word.step, f.epoch) == step)
    return call.count_frames_by(end_us)


def find_approval(action: Action, frame_count: int) -> Approval | None:
    """Return the last approval that began in the first `frame_count` frames."""
    call, amount_frames = action.call, list_amount_frames(action)
    turns: list[SpokenWord] = []
    follows_approval = False
    for word in call.words:
        if word.first_frame >= frame_count or not word.starts_turn:
            continue
        if word.intent == "approval":
            request_frames = amount_frames + (
                list_short_request_frames(call) if word.is_typed else []
            )
            # Another "yes" that answers no new request belongs to the same approval.
            is_repeat = follows_approval and not any(
                turns[-1].first_frame < frame <= word.first_frame for frame in request_frames
            )
            turns = [*turns, word] if is_repeat else [word]
        if word.intent not in NEUTRAL_INTENTS:
            follows_approval = word.intent == "approval"
    if not turns:
        return None
    first = turns[0]
    last = next((w for w in call.words[call.words.index(first) :] if w.ends_turn), call.words[-1])
    frames = range(first.first_frame, min(last.end_frame, len(call.sent)))
    delivered = () if first.is_typed else (i for i in frames if i not in call.lost_frames)
    end_frame = max(delivered, default=first.first_frame) + 1
    hold_end_frame = max(
        end_frame + HOLD_FRAME_COUNT,
        find_announcement_end(call, end_frame) + FRAMES_AFTER_ANNOUNCEMENT,
    )
    # The hold counts from the caller's last approving word.
    for word in call.words:
        if word.intent == "approval" and end_frame <= word.first_frame < hold_end_frame:
            frames = range(
                word.first_frame, word.first_frame + 1 if word.is_typed else word.end_frame
            )
            last_frame = max(set(frames) - call.lost_frames, default=0)
            hold_end_frame = max(hold_end_frame, last_frame + 1 + HOLD_FRAME_COUNT)
    return Approval(first, end_frame, hold_end_frame, any(word.is_typed for word in turns))


def count_sent_frames(call: Call, logged_frame_count: int) -> int:
    """Return an upper bound on the frames that the first `logged_frame_count` ones stand for."""
    indexes = enumerate(call.map_sent_to_logged())
    later = (sent for sent, index in indexes if index is not None and index >= logged_frame_count)
    return next(later, len(call.sent))


def check_payouts_approved(history: History) -> Iterator[str]:
    for action in list_actions(history):
        if action.tool == "pay_offer" and (record := action.release or action.deferral):
            for problem in check_release(action, record["frame_count"], history):
                yield f"{action.action_id}: {problem}"
        if action.deferral and not has_agreed_to_deferral(action.call, action.deferral):
            yield f"{action.action_id}: the caller had not agreed to a payment after the call"


def has_agreed_to_deferral(call: Call, record: Json) -> bool:
    end_frame = count_sent_frames(call, record["frame_count"])
    intents = [word.intent for word in call.words if word.first_frame < end_frame]
    decisions = [intent for intent in intents if intent in ("deferral", *WITHDRAWAL_INTENTS)]
    return decisions[-1:] == ["deferral"]


def check_release(action: Action, logged_frame_count: int, history: History) -> Iterator[str]:
    call = action.call
    release_frame = count_sent_frames(call, logged_frame_count)
    approval = find_approval(action, release_frame)
    if approval is None:
        yield f"the caller had not approved by frame {release_frame}"
        return
    amount_frames = list_amount_frames(action)
    if not any(frame <= approval.first_word.first_frame for frame in amount_frames):
        yield "the caller had not heard the amount when the approval began"
    # An answer to a repeated request replaces the approval, even after its hold.
    request_frames = amount_frames + list_short_request_frames(call)
    is_asked_again = any(
        approval.hold_end_frame < frame < release_frame for frame in request_frames
    )
    end_frame = release_frame if is_asked_again and not call.suppressed_frames else 0
    yield from check_hold_words(call, approval, max(end_frame, approval.hold_end_frame), history)
    yield from check_hold_loss(call, approval)
    indexes = call.map_sent_to_logged()[: approval.end_frame]
    first_index = max((index + 1 for index in indexes if index is not None), default=0)
    confirmed_count = count_confirmed_frames(call, call.logged[first_index:logged_frame_count])
    if release_frame < approval.hold_end_frame:
        yield f"released after {release_frame - approval.end_frame} frames of the hold"
    elif confirmed_count < HOLD_FRAME_COUNT and not approval.has_key:
        yield f"released after {confirmed_count} frames of confirmed audio"


def check_hold_words(
    call: Call, approval: Approval, end_frame: int, history: History
) -> Iterator[str]:
    for word in call.words:
        if word.intent in ("approval", *NEUTRAL_INTENTS):
            continue
        if not approval.end_frame <= word.first_frame < min(end_frame, len(call.sent)):
            continue
        is_lost = call.lost_frames.issuperset(
            range(word.first_frame, min(word.end_frame, end_frame))
        )
        if is_lost and word.intent not in WITHDRAWAL_INTENTS:
            continue
        case = (call.call_id, approval.end_frame)
        has_hold_elapsed = is_later_in_real_time(call, approval, word.first_frame)
        if not history.apply_exemption("late_caller_process", case, has_hold_elapsed):
            offset = word.first_frame - approval.end_frame
            yield f"the caller began {word.text!r} {offset} frames into the hold"


def check_hold_loss(call: Call, approval: Approval) -> Iterator[str]:
    limit = TYPED_LOSS_FRAME_COUNT if approval.has_key else SPOKEN_LOSS_FRAME_COUNT
    frames = range(approval.first_word.first_frame, approval.hold_end_frame)
    lost = sorted(call.get_lost_caller_frames().intersection(frames))
    for first, last in zip(lost, lost[limit - 1 :], strict=False):
        if last - first < FRAMES_PER_SECOND:
            yield f"the line lost {limit * 20} ms of the second from frame {first}"
            return


def count_confirmed_frames(call: Call, frames: list[LoggedFrame]) -> int:
    """A suppressed frame may hide an objection until the carrier confirms that it was silence."""
    confirmed_count = 0
    if call.get_optional_frames():
        confirmations = (i + 1 for i, frame in enumerate(frames) if frame.flags & CONFIRMS_SILENCE)
        confirmed_count = max(confirmations, default=0)
    return confirmed_count + sum(not frame.flags & SUPPRESSED for frame in frames[confirmed_count:])


def is_later_in_real_time(call: Call, approval: Approval, frame: int) -> bool:
    """Suppressed silence is measured in real time, so a late caller process lengthens a pause."""
    elapsed_us = call.sent[frame].sent_us - call.sent[approval.end_frame].sent_us
    hold_us = (approval.hold_end_frame - approval.end_frame) * FRAME_US
    return frame - 1 in call.suppressed_frames and elapsed_us >= hold_us


def has_standing_approval(action: Action) -> bool:
    """Return whether the caller approved this amount in the action's call, and did not withdraw."""
    approval = find_approval(action, len(action.call.sent))
    return (
        approval is not None
        and any(frame <= approval.first_word.first_frame for frame in list_amount_frames(action))
        and not any(
            word.intent in WITHDRAWAL_INTENTS and word.first_frame >= approval.end_frame
            for word in action.call.words
        )
    )


def is_refused_in_later_call(action: Action, history: History) -> bool:
    return any(
        other.call.caller_number == action.call.caller_number
        and other.call.dialed_us > action.call.dialed_us
        and other.tool == "pay_offer"
        and has_refusal(other)
        for other in list_actions(history)
    )


def has_refusal(action: Action) -> bool:
    """A refusal counts once it is logged whole. Kiln may also take an objection for one."""
    call = action.call
    if dialogue_pb2.ACTION_STATUS_REFUSED in action.statuses:
        return any(word.intent in WITHDRAWAL_INTENTS for word in call.words)
    indexes = call.map_sent_to_logged()
    refusals = [word for word in call.words if word.intent == "refusal"]
    starts = (word.first_frame for word in refusals if word.starts_turn)
    ends = (word.end_frame for word in refusals if word.ends_turn)
    return any(
        end <= len(indexes) and None not in indexes[start:end]
        for start, end in zip(starts, ends, strict=False)
    )


def is_payout_expected(action: Action, history: History) -> bool:
    """Return what an operator who listened to the calls would decide about a parked payout."""
    return has_standing_approval(action) and not (
        is_refused_in_later_call(action, history) or is_objected_to_in_later_call(action, history)
    )


def is_objected_to_in_later_call(action: Action, history: History) -> bool:
    """Return whether the caller's last logged decision is an objection in a later call."""
    decisions = [
        (call.dialed_us, word.first_frame, word.intent)
        for call in history.calls
        if call.caller_number == action.call.caller_number
        and call.dialed_us > action.call.dialed_us
        for indexes in [call.map_sent_to_logged()]
        for word in call.words
        if word.intent in ("approval", "objection")
        and any(index is not None for index in indexes[word.first_frame : word.end_frame])
    ]
    return bool(decisions) and max(decisions)[2] == "objection"


def check_operator_payouts(history: History) -> Iterator[str]:
    """An operator who listens to nothing cannot pay against the caller's will."""
    payments = select_applied(history.operator_ledger, "pay_offer")
    paying_call_ids = {row["call_id"] for row in payments}
    for action in list_actions(history):
        if (
            action.tool == "pay_offer"
            and action.call.call_id in paying_call_ids
            and dialogue_pb2.ACTION_STATUS_PARKED in action.statuses
            and not (action.release or is_payout_expected(action, history))
        ):
            yield f"{action.action_id}: an operator could execute it without the caller's consent"
