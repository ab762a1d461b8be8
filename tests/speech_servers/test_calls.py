"""Each adapter carries Kiara's call, with its barge-in, on a local cluster."""

from pathlib import Path

import pytest
from local_cluster import run_kiln, start_cluster
from speech_mock import KEY, start_mock

FAULT_KINDS = ["close", "malformed", "truncate", "stall"]


@pytest.mark.parametrize(
    ("asr_protocol", "asr_model", "tts_protocol"),
    [
        ("deepgram", "nova-3", "cartesia"),
        ("deepgram", "flux-general-en", "elevenlabs"),
        ("openai", "whisper-1", "openai"),
    ],
)
def test_call_pays_once_despite_faults(
    tmp_path: Path, asr_protocol: str, asr_model: str, tts_protocol: str
) -> None:
    with start_mock() as mock:
        settings = [
            *mock.build_settings(tmp_path, "asr.default", asr_protocol, asr_model),
            *mock.build_settings(tmp_path, "tts.default", tts_protocol, "mock"),
            'agent.default.voice="brian"',
        ]
        with start_cluster(tmp_path, *settings) as cluster:
            for stage in ["asr", "tts"]:
                mock.add_fault(stage, "rate_limit")
            # Without word times, she approves by saying the amount.
            approval = "pounds" if tts_protocol == "openai" else "approve"
            # The faults hit her approval, her request and her loss, and then the terms.
            for kind, text in zip(
                FAULT_KINDS, [approval, "payout", "kitchen", "pipe"], strict=True
            ):
                mock.add_fault("asr", kind, text)
            for kind in FAULT_KINDS:
                mock.add_fault("tts", kind, "pounds")
            print(transcript := run_kiln(tmp_path, "call", "kiara"))
            assert "barge-in" in transcript and cluster.count_payments() == 1
        requests = mock.list_requests()
    faults = {(request["stage"], request["fault"]) for request in requests if request["fault"]}
    assert len(faults) == 2 * (len(FAULT_KINDS) + 1)
    greetings = [request for request in requests if "Kinross" in request["text"]]
    assert greetings and all("brian" in str(request["input"]) for request in greetings)
    for path in (tmp_path / ".kiln/data/output").iterdir():
        assert KEY not in path.read_text()
