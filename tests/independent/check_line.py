"""Checks how loss, silence suppression and hold on the carrier's line are handled."""

import itertools
from collections.abc import Iterator

from check_playout import CANCELLATION_LIMIT_US, is_held_by_gateway
from history import LOST, REVEALS_LOSS, Call, History

GAP_FRAME_COUNT = 3


def check_loss_flags(call: Call, history: History) -> Iterator[str]:
    """A loss of 60 ms within a leg is logged as a loss, not as silence."""
    indexes = call.map_sent_to_logged()
    lost_frames = call.get_lost_caller_frames()
    pairs = [(sent, logged) for sent, logged in enumerate(indexes) if logged is not None]
    for (previous_sent, previous_logged), (sent, logged) in itertools.pairwise(pairs):
        lost_count = len(lost_frames.intersection(range(previous_sent + 1, sent)))
        frames = call.logged[previous_logged + 1 : logged + 1]
        if (
            lost_count >= GAP_FRAME_COUNT
            and call.logged[previous_logged].leg == call.logged[logged].leg
            and not any(frame.flags & (LOST | REVEALS_LOSS) for frame in frames)
        ):
            yield f"the loss of {lost_count} frames before frame {sent} is logged as silence"


def check_hold_music(call: Call, history: History) -> Iterator[str]:
    indexes = call.map_sent_to_logged()
    for hold in call.holds:
        if logged_count := sum(indexes[index] is not None for index in hold.music_frames):
            yield f"{logged_count} frames of hold music in {hold.music_frames} are logged"


def check_hold_playout(call: Call, history: History) -> Iterator[str]:
    """The caller cannot hear what the agent says during a hold."""
    for hold in call.holds:
        if not hold.music_frames:
            continue
        start_us = call.sent[hold.music_frames[0]].sent_us + CANCELLATION_LIMIT_US
        end_us = call.sent[hold.music_frames[-1]].sent_us
        frames = [f for f in call.played if start_us < f.earliest_us and f.latest_us < end_us]
        if frames and not is_held_by_gateway(call, history, frames):
            yield f"{len(frames)} agent frames played during the hold in {hold.music_frames}"
