"""Programs of release 0.1.0, from the sources in `KILN_RELEASE_SOURCE`, against this build."""

import os
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

from caller import PHRASES
from history import read_clock_us
from load import CallerGroup, CallerPlan
from local_cluster import TWILIO_PORT_OFFSET, run_kiln, start_cluster, start_process, wait_until
from scripted_audio import encode_silence

ROOT = Path(__file__).parents[2]
RELEASE = Path(os.environ["KILN_RELEASE_SOURCE"])

REASONING_WORKER = """
import node_pb2
from dialogue_pb2 import Expectation, Plan
from kiln_worker import build_argument_parser, run_worker
from worker_pb2 import ReplyWords, Response

async def stream_reply(job):
    yield Response(words=ReplyWords(text="You said"))
    plan = Plan(next_state="", expectation=Expectation(kind=0, digit_count=0), ending=1)
    yield Response(words=ReplyWords(text=job.request.reasoning.transcript, plan=plan))

run_worker(build_argument_parser(None).parse_args(), node_pb2.STAGE_REASONING, stream_reply)
"""
# The released module, with the upgrade step: a "yes" after the loss and after the request.
TWILIO_CALLER = """
import asyncio, sys, twilio_caller
for index in (3, 2):
    twilio_caller.TURNS.insert(index, "yes")
asyncio.run(twilio_caller.place_call(sys.argv[1]))
"""


def generate_plain_call(caller):
    """Uses the intent `yes` for the confirmations, which is the changelog's upgrade step."""
    for intent in [*"policy description yes payout yes approval goodbye".split(), None]:
        while not ("".join(caller.heard_words).endswith("?") and caller.silent_frame_count > 20):
            assert caller.silent_frame_count < 1500, caller.heard_words
            caller.silent_frame_count += 1
            yield encode_silence()
        yield from caller.generate_turn(intent)


def test_ingest_client_completes_a_claim(tmp_path, monkeypatch):
    monkeypatch.setattr("caller.Caller.generate_call", generate_plain_call)
    monkeypatch.setitem(PHRASES, "yes", ["yes"])
    with start_cluster(tmp_path) as cluster:
        controllers = [
            ("127.0.0.1", cluster.ports[name]) for name in cluster.list_nodes("controller")
        ]
        plan = CallerPlan(0, "ingest", False, float("inf"), read_clock_us() + 1_000_000, None)
        group = CallerGroup(1, [plan], controllers, {}, "127.0.0.1", None, ())
        monkeypatch.setattr(
            CallerPlan, "has_ended", lambda _: any(call.outcome for call in group.calls)
        )
        (call,) = group.record_calls()
        assert (call.outcome, call.protocol_errors, cluster.count_payments()) == ("ended", [], 1)


def test_twilio_caller_completes_a_claim(tmp_path):
    with start_cluster(tmp_path) as cluster:
        url = f"http://{cluster.get_gateway_address(TWILIO_PORT_OFFSET)}"
        command = [sys.executable, "-c", TWILIO_CALLER, url]
        subprocess.run(command, cwd=RELEASE / "examples", check=True, timeout=180)
        assert cluster.count_payments() == 1


def test_python_worker_answers_a_call(tmp_path):
    run_kiln(
        tmp_path, "cluster", "up", "--calls=4", "--no-wait", "--set=layout.workers.reasoning=0"
    )
    try:
        hosts = tomllib.loads((tmp_path / ".kiln/cluster.toml").read_text())["host"]
        controllers = [f"127.0.0.1:{host['first_port']}" for host in hosts if host["controllers"]]
        (tmp_path / "call.toml").write_text('[[turn]]\nsay = "Good morning to you."')

        def is_answered():
            command = [os.environ["KILN_BIN"], "call", "call.toml"]
            return (
                b"You said good morning to you"
                in subprocess.run(command, cwd=tmp_path, capture_output=True).stdout
            )

        with start_process(
            [sys.executable, "-c", REASONING_WORKER, *controllers], tmp_path / "worker.log"
        ):
            wait_until(is_answered)
    finally:
        run_kiln(tmp_path, "cluster", "down")


def test_example_agent_builds_and_books_a_table(tmp_path, monkeypatch):
    shutil.copytree(RELEASE / "examples/table-booking", tmp_path, dirs_exist_ok=True)
    shutil.copy(ROOT / "Cargo.lock", tmp_path)
    workspace = (ROOT / "Cargo.toml").read_text()
    (tmp_path / "Cargo.toml").write_text(f"""
        package = {{ name = "released-agent", edition = "2024" }}
        [dependencies]
        kiln.path = "{ROOT}/crates/kiln"
        kiln-agent.path = "{ROOT}/crates/kiln-agent"
        serde_json = "1"
        {workspace[workspace.index("[profile.") :]}""")
    command = [
        "nice",
        "cargo",
        "build",
        "--quiet",
        f"--manifest-path={tmp_path}/Cargo.toml",
        "--target-dir=target",
    ]
    subprocess.run(command, cwd=ROOT, check=True)
    monkeypatch.setenv("KILN_BIN", str(ROOT / "target/debug/released-agent"))
    with start_cluster(tmp_path):
        assert "Your table is booked" in run_kiln(tmp_path, "call", "booking.toml")
    assert os.listdir(tmp_path / "bookings") == ["saturday-15550100142"]
