"""Checks that the caller's words and keys are in the committed transcripts."""

from collections.abc import Iterator

from check_keypad import match_logged_keys
from check_playout import collect_steps
from history import Call, History, SpokenWord
from scripted_audio import REPLY

# A reply that starts this long after a word cannot have been planned before it.
REPLY_IN_FLIGHT_FRAME_COUNT = 50
QUESTION_ENDINGS = {"description": "happened?", "policy": "number?"}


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
    texts = [w["text"] for record in call.get_records("late_transcript") for w in record["words"]]
    for word in call.words:
        if word.is_typed or not is_half_present(word, late):
            continue
        if history.apply_exemption("late_words", (call.call_id, word), word.text in texts):
            texts.remove(word.text)
            if word.intent not in ("backchannel", "courtesy") and lacks_repeat_request(call, word):
                yield f"{word} arrived late, and the caller was not asked again"
        elif word.end_frame <= find_open_turn_frame(call):
            yield f"{word} arrived late and is in no late transcript"


def lacks_repeat_request(call: Call, word: SpokenWord) -> bool:
    """Return whether two turns were answered after `word`, and no reply began to ask for it."""
    steps = collect_steps(call)
    played = [f.word for f in call.played if f.latest_us > call.sent[word.first_frame].sent_us]
    step_ids = {(frame.turn, frame.step) for frame in played if frame.kind == REPLY} & steps.keys()
    texts = {steps[step_id]["reply"] for step_id in step_ids} | {frame.text for frame in played}
    phrases = ["again", "the line broke up"]
    if word.intent in ("approval", "refusal", "evasion", "objection"):
        phrases.append("offer is")
    has_request = any(phrase in text for text in texts for phrase in phrases)
    # The question that `word` answered may itself be played after it.
    has_request |= any(frame.text == QUESTION_ENDINGS.get(word.intent) for frame in played)
    return not has_request and len({turn for turn, _ in step_ids}) > 2


def remove_non_words(texts: list[str]) -> list[str]:
    return [text for text in texts if text not in ("<unk>", "mm-hmm")]
