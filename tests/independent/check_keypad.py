"""Checks that each key press is in the log once."""

import collections
from collections.abc import Iterator

from history import Call, History, SpokenWord

# A carrier sends a key press apart from the audio, so it may be logged with a preceding frame.
MAX_LEAD_FRAME_COUNT = 2


def match_logged_keys(call: Call) -> Iterator[tuple[int, SpokenWord | None]]:
    """Yield the index of each logged frame that has a key, and the press that it belongs to."""
    sent_indexes = {logged: sent for sent, logged in enumerate(call.map_sent_to_logged())}
    presses = {
        (index - MAX_LEAD_FRAME_COUNT, ord(word.text)): word
        for word in call.words
        if word.is_typed
        for index in range(word.first_frame, word.end_frame)
    }
    sent_index = 0
    for index, frame in enumerate(call.logged):
        sent_index = sent_indexes.get(index, sent_index)
        if frame.keypad:
            press = presses.get((sent_index, frame.keypad))
            # A frame that the carrier omitted has no samples to identify it, so use the next one.
            if index not in sent_indexes and (call.lost_frames or call.suppressed_frames):
                later = (
                    sent_indexes[i] for i in range(index, len(call.logged)) if i in sent_indexes
                )
                press = presses.get((next(later, sent_index), frame.keypad), press)
            yield index, press


def check_key_presses(call: Call, history: History) -> Iterator[str]:
    matches = list(match_logged_keys(call))
    for index, press in matches:
        if press is None:
            yield f"logged frame {index} has a key that the caller did not press then"
    counts = collections.Counter(press for _, press in matches)
    indexes = call.map_sent_to_logged()
    for word in call.words:
        is_delivered = word.end_frame <= len(indexes) and (
            None not in indexes[word.first_frame : word.end_frame]
        )
        if word.is_typed and not int(is_delivered) <= counts[word] <= 1:
            yield f"the key press at frame {word.first_frame} is logged {counts[word]} times"
