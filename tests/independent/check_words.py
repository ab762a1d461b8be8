"""Checks that the caller's words and keys are in the committed transcripts."""

import collections
from collections.abc import Iterator

import record_pb2
from check_consent import WITHDRAWAL_INTENTS
from check_keypad import MAX_LEAD_FRAME_COUNT, match_logged_keys
from history import Call, History, SpokenWord
from scripted_audio import REPLY

# A reply that starts this long after a word cannot have been planned before it.
REPLY_IN_FLIGHT_FRAME_COUNT = 50
# Each tells the caller that the agent lacks some words.
LOSS_NOTICES = ("say that again", "line broke up", "I missed that")
# By intent, the question that asks for such a turn.
QUESTIONS = {"description": "what happened?", "policy": "policy number?"}
QUESTIONS |= dict.fromkeys(("approval", "refusal", "evasion", "objection"), "offer is")
QUESTIONS |= {"presence": "still there?", "deferral": "as soon as I can"}
QUESTIONS |= dict.fromkeys(("confirmation", "denial", "cancellation"), "is that right?")


def is_half_present(word: SpokenWord, present_frames: set[int]) -> bool:
    frames = range(word.first_frame, word.end_frame)
    return 2 * len(present_frames.intersection(frames)) >= len(frames)


def find_open_turn_frame(call: Call) -> int:
    """Return the frame from which words may belong to the turn that the call's end left open."""
    words = (word for step in call.get_records("step_committed") for word in step["words"])
    committed_end = max((word["end_frame"] for word in words), default=0)
    indexes = enumerate(call.map_sent_to_logged())
    committed = (sent + 1 for sent, index in indexes if index is not None and index < committed_end)
    turn_starts = [word.first_frame for word in call.words if word.starts_turn]
    replies = (call.count_frames_by(f.earliest_us) for f in call.played if f.word.kind == REPLY)
    last_reply = max((frame for frame in replies if frame < turn_starts[-1]), default=0)
    return max(max(committed, default=0), last_reply - REPLY_IN_FLIGHT_FRAME_COUNT)


def check_words(call: Call, history: History) -> Iterator[str]:
    """Each logged key and each word with half its frames logged is committed once, in order."""
    committed: list[str] = []
    for step in call.get_records("step_committed"):
        committed += remove_non_words([word["text"] for word in step["words"]])
        # A continued turn repeats earlier words, so the transcript may be a longer suffix.
        transcript = remove_non_words(step["input"]["transcript"].split())
        remaining = reversed(committed)
        if not all(text in remaining for text in reversed(transcript)):
            yield f"the transcript {transcript} has words that were not committed"

    logged = {sent for sent, index in enumerate(call.map_sent_to_logged()) if index is not None}
    logged_presses = {press for _, press in match_logged_keys(call)}
    expected = [
        word
        for word in call.words
        if word.intent != "backchannel"
        and (word in logged_presses if word.is_typed else is_half_present(word, logged))
    ]
    open_turn_frame = find_open_turn_frame(call) if call.words else 0
    # The lengths of the prefixes of `committed` that the words so far can match.
    lengths = {0}
    for word in expected:
        matches = {length + 1 for length in lengths if committed[length:][:1] == [word.text]}
        end_frame = word.first_frame + 1 if word.is_typed else word.end_frame
        is_optional = word.intent == "courtesy" or end_frame > open_turn_frame
        lengths = lengths | matches if is_optional else matches
    if len(committed) not in lengths:
        expected_text = " ".join(word.text for word in expected)
        yield f"committed {' '.join(committed)!r}, expected {expected_text!r}"
    for index in range(len(committed), len(expected)):
        history.apply_exemption("words_in_open_turn_or_hold", (call.call_id, index), bool(lengths))


def check_late_words(call: Call, history: History) -> Iterator[str]:
    """A word that arrived after its gap was logged is in a late transcript, and requested again."""
    late = {index for index, frame in enumerate(call.sent) if frame.audio in call.late_audio}
    record_indexes = collections.defaultdict(list)
    for record in call.get_records("late_transcript"):
        for late_word in record["words"]:
            record_indexes[late_word["text"]].append(record["record_index"])
    for word in call.words:
        if word.is_typed:
            # A key may be logged with any of these frames.
            frames = range(word.first_frame - MAX_LEAD_FRAME_COUNT, word.end_frame)
            if not late.issuperset(frames):
                continue
        elif not is_half_present(word, late):
            continue
        indexes = record_indexes[word.text]
        if history.apply_exemption("late_words", (call.call_id, word), bool(indexes)):
            if (
                has_continued_after(call, indexes.pop(0))
                and word.intent not in ("backchannel", "courtesy")
                and not has_heard_request(call, word)
            ):
                yield f"{word} arrived late, and the caller was not asked again"
        elif word.end_frame <= find_open_turn_frame(call):
            yield f"{word} arrived late and is in no late transcript"


def has_heard_request(call: Call, word: SpokenWord) -> bool:
    """Return whether, after `word`, the caller heard of a loss, or its question again."""
    played = (f.word for f in call.played if f.latest_us > call.sent[word.first_frame].sent_us)
    heard = [frame for frame in played if frame.position == frame.length - 1]
    # A takeover may put a filler inside a reply, which then resumes with its last word.
    replies = {(f.turn, f.step, f.word_index): f for f in heard if f.kind == REPLY}
    text = "\n".join(" ".join(f.text for f in words) for words in (heard, replies.values())).lower()
    phrases = [*LOSS_NOTICES, QUESTIONS.get(word.intent)]
    if word.intent in WITHDRAWAL_INTENTS and word.text != "account":
        # The rest of the turn had the effect that the caller meant, and `word` gave no reason.
        phrases.append("has not been paid")
    return any(phrase and phrase.lower() in text for phrase in phrases)


def has_continued_after(call: Call, record_index: int) -> bool:
    """Return whether the agent later hung up, or a later reply was answered or ended the call."""
    if any(
        record["record_index"] > record_index
        and record["reason"] == record_pb2.CLOSE_REASON_AGENT_HUNG_UP
        for record in call.get_records("line_closed")
    ):
        return True
    last_words = {
        (step["turn"], step["step"], len(step["reply"].split()) - 1)
        for step in call.get_records("step_committed")
        if step["record_index"] > record_index
    }
    last_turn_frame = max(word.first_frame for word in call.words if word.starts_turn)
    return any(
        call.is_ended_by_agent() or call.count_frames_by(frame.latest_us) <= last_turn_frame
        for frame in call.played
        if frame.word.kind == REPLY
        and (frame.word.turn, frame.word.step, frame.word.word_index) in last_words
    )


def remove_non_words(texts: list[str]) -> list[str]:
    return [text for text in texts if text not in ("<unk>", "mm-hmm")]
