"""Each check fails when its violation is planted in a copy of a recorded call."""

import copy
import dataclasses
import pickle
from collections.abc import Callable

import dialogue_pb2
import pytest
import record_pb2
from actions import Action, list_actions, list_applied
from check_consent import Approval, count_sent_frames, find_approval
from check_playout import HOLD_IN_FLIGHT_FRAME_COUNT, list_cancellations, list_protected_intervals
from check_service import has_typed_lookup
from checker import CHECKS, list_violations
from history import (
    CARRIERS,
    SUPPRESSED,
    TRANSPORTS,
    Call,
    CarrierHold,
    Fault,
    History,
    MediaStream,
    SentFrame,
    SpokenWord,
    Transport,
)
from scripted_audio import FRAME_US, PROMPT, REPLY

Mutation = Callable[[History, Call], None]
CASES: list[tuple[Mutation, Transport, str, str]] = []


def expect_violation(
    key: str, message: str, transports: tuple[Transport, ...] = TRANSPORTS
) -> Callable[[Mutation], Mutation]:
    def register_mutation(mutation: Mutation) -> Mutation:
        CASES.extend((mutation, transport, key, message) for transport in transports)
        return mutation

    return register_mutation


def get_payout(history: History, call: Call) -> Action:
    return next(
        action for action in list_actions(history) if action.call is call and action.release
    )


def get_approval(history: History, call: Call) -> Approval:
    payout = get_payout(history, call)
    assert payout.release is not None
    approval = find_approval(payout, count_sent_frames(call, payout.release["frame_count"]))
    assert approval is not None
    return approval


def find_played_index(call: Call, kind: int) -> int:
    words = (frame.word for frame in call.played)
    return next(i for i, word in enumerate(words) if word.kind == kind and word.position == 2)


def find_key_index(call: Call) -> int:
    """Return the log index of the ninth key of a complete number, whose audio is all logged."""
    indexes = [index for index, frame in enumerate(call.logged) if frame.keypad]
    keys = "".join(chr(call.logged[index].keypad) for index in indexes)
    return indexes[keys.index(call.policy_number) + 8]


def remove_records(call: Call, kind: str) -> None:
    call.records = [record for record in call.records if kind not in record["kind"]]


def set_action_statuses(call: Call, status: int) -> None:
    for record in call.records:
        record["kind"].get("action_finished", {})["status"] = status


@expect_violation("frames_lost", "acknowledged", ("ingest",))
def drop_last_acknowledged_frame(history: History, call: Call) -> None:
    del call.logged[call.acknowledged_count - 1 :]


@expect_violation("frames_lost", "are not logged", CARRIERS)
@expect_violation("frames_lost", "not logged as a gap", CARRIERS)
def drop_frame(history: History, call: Call) -> None:
    del call.logged[5]


@expect_violation("frames_lost", "differs", ("ingest",))
@expect_violation("frames_lost", "reordered", CARRIERS)
def swap_frames(history: History, call: Call) -> None:
    call.logged[5], call.logged[6] = call.logged[6], call.logged[5]


@expect_violation("frames_lost", "differs", ("ingest",))
@expect_violation("frames_lost", "repeated", CARRIERS)
def repeat_frame(history: History, call: Call) -> None:
    call.logged.insert(5, call.logged[5])


@expect_violation("frames_lost", "without a fault", ("twilio",))
def close_healthy_stream(history: History, call: Call) -> None:
    call.streams.insert(0, MediaStream("gateway-z0-0", 0, 5))


@expect_violation("frames_lost", "without a fault", ("twilio",))
def close_stream_with_short_round_trip(history: History, call: Call) -> None:
    history.faults = [
        Fault("delay_inbound", ("gateway-z0-0",), 0, call.ended_us, delay_us=35_000),
        Fault("delay", ("controller-z0-0",), 0, call.ended_us, delay_us=150_000),
    ]
    close_healthy_stream(history, call)


@expect_violation("frames_lost", "are not logged", ("sip",))
def drop_frame_in_drain(history: History, call: Call) -> None:
    history.faults = [Fault("drain", (call.streams[0].gateway,), 0, call.ended_us)]
    del call.logged[5]


@expect_violation("frames_lost", "are not logged", CARRIERS)
def drop_frame_in_outage(history: History, call: Call) -> None:
    history.faults = [Fault("kill", ("log-z0-0", "log-z1-0"), 0, call.ended_us + 60_000_000)]
    del call.logged[5]


@expect_violation("frames_lost", "are not logged", CARRIERS)
@expect_violation("dropped", "dropped")
def lose_call_on_slow_links(history: History, call: Call) -> None:
    gateways = ("gateway-z0-0", "gateway-z1-0", "gateway-z2-0")
    history.faults = [Fault("delay", gateways, 0, call.ended_us, delay_us=150_000)]
    del call.logged[5]
    call.outcome = "lost"


@expect_violation("frames_lost", "are not logged", CARRIERS)
def drop_frame_in_short_faults(history: History, call: Call) -> None:
    history.faults = [
        Fault(action, (call.streams[0].gateway,), 0, call.ended_us, injected_us=injected_us)
        for action, injected_us in (("pause", 60_000_000), ("partition", 60_000_000))
    ]
    del call.logged[5]


@expect_violation("frames_lost", "never sent", CARRIERS)
def invent_late_frame(history: History, call: Call) -> None:
    call.late_audio.add(bytes(160))


@expect_violation("words_lost", "no late transcript", CARRIERS)
def omit_late_transcript(history: History, call: Call) -> None:
    remove_records(call, "late_transcript")
    call.late_audio.update(frame.audio for frame in call.sent)


@expect_violation("words_lost", "expected")
def stop_committing_words(history: History, call: Call) -> None:
    for step in call.get_records("step_committed")[1:]:
        step["words"].clear()


@expect_violation("dropped", "dropped after 9900 ms")
def lose_call_in_short_outage(history: History, call: Call) -> None:
    start_us = call.ended_us - 9_900_000
    history.faults = [Fault("kill", ("log-z0-0", "log-z1-0"), start_us, call.ended_us)]
    call.outcome = "lost"


@expect_violation("dropped", "dropped after 0 ms")
def lose_call_in_worker_outage(history: History, call: Call) -> None:
    workers = tuple(f"tts-z{zone}-0" for zone in range(3))
    history.faults = [Fault("kill", workers, call.ended_us - 12_000_000, call.ended_us)]
    call.outcome = "lost"


@expect_violation("words_lost", "was not asked again", CARRIERS)
def ignore_late_word(history: History, call: Call) -> None:
    word = next(word for word in call.words if word.intent in ("description", "payout"))
    call.late_audio.update(frame.audio for frame in call.sent[word.first_frame : word.end_frame])
    call.records.append({"kind": {"late_transcript": {"words": [{"text": word.text}] * 9}}})
    # The caller then answers one reply, which has "again" but asks for nothing.
    step, frame = call.get_records("step_committed")[0], call.played[find_played_index(call, REPLY)]
    call.records.append(
        {"kind": {"step_committed": {**step, "turn": 1000, "reply": "Hello again."}}}
    )
    reply_word = frame.word._replace(
        text="again.", word_index=1, length=3, turn=1000, step=step["step"]
    )
    call.played = [frame._replace(latest_us=call.sent[word.end_frame].sent_us, word=reply_word)]


@expect_violation("frames_lost", "the line stayed open", CARRIERS)
def keep_line_open_after_hang_up(history: History, call: Call) -> None:
    call.records.append({"kind": {"call_closed": {"reason": record_pb2.CLOSE_REASON_TRANSFERRED}}})
    start_us = call.ended_us + 1_000_000
    call.streams = [MediaStream("gateway-z0-0", len(call.sent), len(call.sent) + 102)]
    call.sent += [SentFrame(start_us + index * FRAME_US, b"silence", 0) for index in range(102)]


@expect_violation("frames_lost", "without a fault", ("twilio",))
def close_stream_in_outage(history: History, call: Call) -> None:
    end_us = call.sent[5].sent_us
    history.faults = [Fault("kill", ("log-z0-0", "log-z1-0"), end_us - 15_000_000, end_us)]
    close_healthy_stream(history, call)


@expect_violation("frames_lost", "logged 0 times")
def drop_key(history: History, call: Call) -> None:
    index = find_key_index(call)
    call.logged[index] = call.logged[index]._replace(keypad=0)


@expect_violation("frames_lost", "logged 2 times")
def repeat_key(history: History, call: Call) -> None:
    index = find_key_index(call)
    call.logged[index + 1] = call.logged[index + 1]._replace(keypad=call.logged[index].keypad)


@expect_violation("frames_lost", "did not press")
def change_key(history: History, call: Call) -> None:
    index = find_key_index(call)
    call.logged[index] = call.logged[index]._replace(keypad=ord("*"))


@expect_violation("words_lost", "expected")
def drop_committed_key(history: History, call: Call) -> None:
    drop_committed_word(history, call)


# These need a call with a typed policy number instead of a payout.
KEYPAD_MUTATIONS = (drop_key, repeat_key, change_key, drop_committed_key)


@expect_violation("words_lost", "expected")
def drop_committed_word(history: History, call: Call) -> None:
    next(step for step in call.get_records("step_committed") if step["words"][5:])["words"].pop(3)


@expect_violation("words_lost", "not committed")
def commit_partial_transcript(history: History, call: Call) -> None:
    call.get_records("step_committed")[0]["input"]["transcript"] += " misheard"


@expect_violation("stale_audio", "101 ms")
def play_cancelled_frame(history: History, call: Call) -> None:
    played_us = list_cancellations(call)[-1][1] + 101_000
    call.played.append(call.played[0]._replace(earliest_us=played_us, epoch=(1, 0)))


@expect_violation("audio_disorder", "played after", CARRIERS)
def skip_frame_of_gateway_filler(history: History, call: Call) -> None:
    frame = call.played[find_played_index(call, PROMPT)]
    for index in (0, 2):
        word = frame.word._replace(text="Just", word_index=0, position=index, frame_index=index)
        call.played.append(frame._replace(word=word))


@expect_violation("audio_disorder", "played after")
def skip_reply_frame(history: History, call: Call) -> None:
    del call.played[find_played_index(call, REPLY) - 1]


@expect_violation("audio_disorder", "played after")
def repeat_prompt_frame(history: History, call: Call) -> None:
    index = find_played_index(call, PROMPT)
    call.played.insert(index, call.played[index])


@expect_violation("audio_disorder", "played after")
def start_apology_inside_prompt(history: History, call: Call) -> None:
    index = find_played_index(call, PROMPT)
    word = call.played[index].word._replace(text="I", word_index=0, position=0, frame_index=0)
    call.played.insert(index, call.played[index]._replace(word=word))


@expect_violation("audio_disorder", "played after")
def repeat_prompt_word_without_takeover(history: History, call: Call) -> None:
    remove_records(call, "epoch_raised")
    words = (frame.word for frame in call.played)
    index = next(i for i, word in enumerate(words) if word.kind == PROMPT and word.word_index == 1)
    call.played.insert(index, call.played[index])


@expect_violation("audio_disorder", "older epoch")
def play_older_epoch(history: History, call: Call) -> None:
    call.played.append(call.played[find_played_index(call, REPLY)])


@expect_violation("audio_disorder", "older epoch", ("sip",))
def continue_playout_after_pause(history: History, call: Call) -> None:
    history.faults = [Fault("pause", ("gateway-z0-0",), 0, call.ended_us)]
    frame = call.played[find_played_index(call, REPLY)]._replace(superseded_gateway="gateway-z0-0")
    call.played += [frame] * 2


@expect_violation("wrong_replies", "no committed step")
@expect_violation("actions_uncommitted", "look_up_policy")
def remove_commits(history: History, call: Call) -> None:
    remove_records(call, "step_committed")


@expect_violation("wrong_replies", "different hashes")
def answer_other_transcript(history: History, call: Call) -> None:
    call.played += [
        frame._replace(word=frame.word._replace(transcript_hash=0)) for frame in call.played
    ]


@expect_violation("wrong_replies", "the ledger has")
@expect_violation("actions_missing", "SUCCEEDED")
def clear_ledger(history: History, call: Call) -> None:
    history.ledger.clear()


@expect_violation("talk_overs", "played over")
def play_over_word(history: History, call: Call) -> None:
    intervals = (i for i in list_protected_intervals(call) if i.requires_silence)
    played_us = next(i.start_us + 1 for i in intervals if i.start_us + 1 < i.end_us)
    call.played.append(call.played[0]._replace(earliest_us=played_us, latest_us=played_us))
    call.played.sort(key=lambda frame: frame.earliest_us)


@expect_violation("actions_uncommitted", "pay_offer")
def remove_release(history: History, call: Call) -> None:
    remove_records(call, "action_released")


@expect_violation("actions_uncommitted", "had not agreed to a payment after the call")
def defer_without_agreement(history: History, call: Call) -> None:
    for record in call.records:
        if "action_released" in record["kind"]:
            record["kind"] = {"execution_deferred": record["kind"]["action_released"]}


@expect_violation("actions_uncommitted", "had not approved")
def say_yes_to_another_question(history: History, call: Call) -> None:
    call.words = [word._replace(intent="presence") for word in call.words]


@expect_violation("actions_uncommitted", "had not confirmed the claim")
def deny_claim(history: History, call: Call) -> None:
    for each_call in history.calls:
        each_call.words = [word._replace(intent="denial") for word in each_call.words]


@expect_violation("actions_uncommitted", "has no such loss")
def claim_on_another_policy(history: History, call: Call) -> None:
    for each_call in history.calls:
        each_call.policy_number = "0000000000"


@expect_violation("actions_uncommitted", "an operator could execute")
def execute_unapproved_payout(history: History, call: Call) -> None:
    say_yes_to_another_question(history, call)
    remove_records(call, "action_released")
    set_action_statuses(call, dialogue_pb2.ACTION_STATUS_PARKED)
    history.operator_ledger = history.ledger


@expect_violation("actions_uncommitted", "had not heard the amount")
@expect_violation("coverage", "an answered")
def silence_agent(history: History, call: Call) -> None:
    for each_call in history.calls:
        each_call.played.clear()


@expect_violation("actions_uncommitted", "149 frames into the hold")
def object_in_last_hold_frame(history: History, call: Call) -> None:
    first_frame = get_approval(history, call).end_frame + 149
    call.words.append(
        SpokenWord("wait", first_frame, first_frame + 12, "objection", True, True, False)
    )
    call.sent += [call.sent[-1]._replace(audio=b"")] * 200


@expect_violation("actions_uncommitted", "259 frames into the hold")
def object_in_hold_after_second_approval(history: History, call: Call) -> None:
    approval = get_approval(history, call)
    end_frame = approval.end_frame
    call.words = [word for word in call.words if word.first_frame < end_frame]
    call.words += [
        SpokenWord("yes", end_frame + 100, end_frame + 110, "approval", True, True, False),
        SpokenWord("wait", end_frame + 259, end_frame + 270, "objection", True, True, False),
    ]
    call.sent += [call.sent[-1]._replace(audio=b"")] * 300


@expect_violation("actions_uncommitted", "149 frames into the hold", ("sip",))
def object_after_suppressed_silence(history: History, call: Call) -> None:
    end_frame = get_approval(history, call).end_frame
    object_in_last_hold_frame(history, call)
    call.suppressed_frames.add(end_frame + 148)
    sent_us = call.sent[end_frame].sent_us + 149 * FRAME_US
    call.sent[end_frame + 149] = call.sent[end_frame + 149]._replace(sent_us=sent_us)


@expect_violation("actions_uncommitted", "released after 149 frames")
def release_at_hang_up(history: History, call: Call) -> None:
    del call.sent[get_approval(history, call).end_frame + 149 :]
    call.outcome = "hung_up"


@expect_violation("actions_uncommitted", "released after 0 frames", ("sip",))
def release_on_suppressed_frames(history: History, call: Call) -> None:
    call.logged = [frame._replace(flags=SUPPRESSED) for frame in call.logged]
    call.words = [w._replace(is_typed=False, end_frame=w.first_frame + 1) for w in call.words]


@expect_violation("actions_uncommitted", "released after 0 frames", ("sip",))
def release_on_unconfirmed_silence(history: History, call: Call) -> None:
    call.suppressed_frames.add(5)
    release_on_suppressed_frames(history, call)


@expect_violation("actions_uncommitted", "the line lost", ("sip",))
def release_after_line_loss(history: History, call: Call) -> None:
    first_frame = get_approval(history, call).end_frame
    frame_count = 20 if get_approval(history, call).has_key else 3
    call.lost_frames.update(range(first_frame, first_frame + frame_count))


@expect_violation("frames_lost", "logged as silence", ("sip",))
def log_line_loss_as_silence(history: History, call: Call) -> None:
    call.lost_frames.update(range(5, 15))
    call.logged[5:15] = [call.logged[5]._replace(flags=SUPPRESSED, audio=b"")] * 10


@expect_violation("frames_lost", "frames 6 to 6", ("sip",))
def drop_frame_between_omitted_frames(history: History, call: Call) -> None:
    call.lost_frames.add(5)
    call.suppressed_frames.add(7)
    del call.logged[5:8]


@expect_violation("frames_lost", "hold music", ("sip",))
@expect_violation("stale_audio", "during the hold", ("sip",))
def ignore_carrier_hold(history: History, call: Call) -> None:
    call.holds.append(CarrierHold(range(len(call.sent)), range(len(call.sent))))


@expect_violation("audio_disorder", "played after", ("sip",))
def skip_frames_at_carrier_hold(history: History, call: Call) -> None:
    ignore_carrier_hold(history, call)
    index = find_played_index(call, PROMPT)
    del call.played[index : index + HOLD_IN_FLIGHT_FRAME_COUNT + 1]


@expect_violation("actions_duplicated", "payout to")
def pay_with_second_key(history: History, call: Call) -> None:
    for entry in copy.deepcopy(history.ledger):
        entry["request"]["idempotency_key"] += "-term-2"
        history.ledger.append(entry)


@expect_violation("actions_duplicated", "key ")
def apply_keys_twice(history: History, call: Call) -> None:
    history.operator_ledger = history.ledger


@expect_violation("actions_missing", "[]")
def remove_results(history: History, call: Call) -> None:
    remove_records(call, "action_finished")


@expect_violation("actions_missing", "PARKED")
def park_without_listing(history: History, call: Call) -> None:
    set_action_statuses(call, dialogue_pb2.ACTION_STATUS_PARKED)


@expect_violation("actions_missing", "pay_offer is unfinished or contradicted: ['ACTION_STATUS_P")
def refuse_parked_payout_without_withdrawal(history: History, call: Call) -> None:
    payout = get_payout(history, call)
    history.calls, history.ledger, history.parked_actions = [call], [], []
    call.words[-1] = call.words[-1]._replace(intent="goodbye")
    # The caller heard no amount, so no operator is expected to pay.
    call.played.clear()
    remove_records(call, "action_released")
    set_action_statuses(call, dialogue_pb2.ACTION_STATUS_PARKED)
    call.records.append({"kind": {"step_committed": {**payout.step, "turn": 1000, "step": 0}}})
    action_id = {"turn": 1000, "step": 0, "index": len(payout.step["plan"]["actions"])}
    result = {"id": action_id, "status": dialogue_pb2.ACTION_STATUS_REFUSED}
    call.records.append({"kind": {"action_finished": result}})


@expect_violation("actions_missing", "REJECTED")
def reject_applied_actions(history: History, call: Call) -> None:
    set_action_statuses(call, dialogue_pb2.ACTION_STATUS_REJECTED)


@expect_violation("actions_missing", "WITHDRAWN")
def withdraw_applied_actions(history: History, call: Call) -> None:
    set_action_statuses(call, dialogue_pb2.ACTION_STATUS_WITHDRAWN)


@expect_violation("protocol", "wrong token")
def accept_wrong_token(history: History, call: Call) -> None:
    call.invalid_resumes.append(("wrong token", True))


@expect_violation("protocol", "terms")
@expect_violation("protocol", "steps")
def repeat_records(history: History, call: Call) -> None:
    call.records *= 2


@expect_violation("unanswered", "no reply")
def leave_turn_unanswered(history: History, call: Call) -> None:
    call.words = [get_approval(history, call).first_word._replace(ends_turn=True)]
    call.played.clear()
    call.ended_us += 11_000_000


@expect_violation("dropped", "dropped")
def lose_call(history: History, call: Call) -> None:
    call.outcome = "lost"


@expect_violation("dropped", "no gateway adopted", ("sip",))
def leave_call_unadopted(history: History, call: Call) -> None:
    del call.logged[5:]


@expect_violation("protocol", "expected only the cluster certificate", ("ingest",))
def accept_plaintext(history: History, call: Call) -> None:
    history.accepted_credentials["log-z0-0"] = ["cluster certificate", "plaintext"]


@expect_violation("recovery", "expected archived")
def leave_call_open(history: History, call: Call) -> None:
    history.listed_calls[0]["state"] = "live"


@expect_violation("admission", "limit")
def exceed_admission_limit(history: History, call: Call) -> None:
    history.admission_limit = 0


@expect_violation("admission", "refused call has a log")
def log_refused_call(history: History, call: Call) -> None:
    history.calls.append(Call(call.transport, "+1", "", 0, outcome="refused"))
    history.listed_calls[0]["caller"] = "+1"


@expect_violation("privacy", "process logs")
def log_policy_number(history: History, call: Call) -> None:
    history.node_output += f" policy={call.policy_number}"


@pytest.mark.parametrize(("mutation", "transport", "key", "message"), CASES)
def test_check_reports_violation(
    history: History, mutation: Mutation, transport: Transport, key: str, message: str
) -> None:
    paid_ids = {row["call_id"] for row in list_applied(history, "pay_offer")}
    calls = [call for call in history.calls if call.transport == transport]
    if mutation in KEYPAD_MUTATIONS:
        call = next(filter(has_typed_lookup, calls))
    else:
        call = next(call for call in calls if call.call_id in paid_ids)
    # Without faults, no exemption applies.
    subset = dataclasses.replace(
        history,
        calls=[other for other in history.calls if other.caller_number == call.caller_number],
        ledger=[entry for entry in history.ledger if entry["caller_number"] == call.caller_number],
        caller_count=1,
        faults=[],
    )
    subset, call = pickle.loads(pickle.dumps((subset, call)))
    original_problems = set(list_violations(subset, key))
    mutation(subset, call)
    new_problems = set(list_violations(subset, key)) - original_problems
    assert any(message in problem for problem in new_problems), new_problems


def test_every_check_has_a_mutation() -> None:
    assert {key for _, _, key, _ in CASES} == set(CHECKS)
