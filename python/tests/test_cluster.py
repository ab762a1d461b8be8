"""Python, Rust and language-model agents on a local cluster of the binary in `KILN_BIN`."""

import os
import re
import signal
import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path

from local_cluster import Cluster, run_kiln, start_process, wait_until
from mock_model import start_mock_model

EXAMPLES = Path(__file__).parents[2] / "examples"
COUNTER_AGENT = """
from kiln_voice import Agent

async def run_step(step):
    step.state[KEY] = step.state.get(KEY, 0) + 1
    step.say_text(f"Version {VERSION} turn {step.state[KEY]}. Anything else?")

KEY = f"count_{VERSION}"
migrate_state = lambda version, state: {KEY: state[f"count_{version}"]}
Agent("counter", run_step, greeting="Hello?", version=VERSION, migrate_state=migrate_state).run()
"""
SWITCHBOARD_AGENT = """
from kiln_voice import Agent

async def run_step(step):
    step.say_text("One moment.")
    step.transfer_call("housing", summary="A flood.")

Agent("switchboard", run_step, greeting="Hello?").run()
"""


class AgentCluster(Cluster):
    """A cluster whose status may report that an agent has no workers."""

    def __init__(self, directory):
        self.directory = directory
        rows = re.findall(r"^(\S+) +\d +127\.0\.0\.1:(\d+)", read_status(self), re.MULTILINE)
        self.ports = {name: int(port) for name, port in rows}


@contextmanager
def start_cluster(directory, *settings):
    try:
        run_kiln(directory, "cluster", "up", "--calls=4", *[f"--set={text}" for text in settings])
        yield AgentCluster(directory)
    finally:
        run_kiln(directory, "cluster", "down")


def read_status(cluster):
    command = [os.environ["KILN_BIN"], "cluster", "status"]
    return subprocess.run(command, cwd=cluster.directory, capture_output=True, text=True).stdout


def wait_for_agents(cluster):
    wait_until(lambda: "calls to its numbers are refused" not in read_status(cluster))


def start_python_agent(cluster, path, *options):
    address = f"127.0.0.1:{cluster.ports[cluster.list_nodes('controller')[0]]}"
    return start_process(
        [sys.executable, path, address, *options], cluster.directory / f"{path.stem}.log"
    )


def parse_transcript(output):
    """Returns the call ID and the agent's words. A stutter or a filler can split any sentence."""
    texts = re.findall(r"^ *[\d.]+ s +(?:Agent|· call) +(.*)\n", output, re.MULTILINE)
    return " ".join(texts).replace(" One moment please.", "")


@contextmanager
def start_call(cluster, dialled_number, *turns):
    """Yields a function that returns the transcript so far. A turn is text, or (text, delay_ms)."""
    script = f'dialled_number = "{dialled_number}"\nspeech_rate_wpm = 240\n'
    for text, delay_ms in [turn if isinstance(turn, tuple) else (turn, 400) for turn in turns]:
        script += f'[[turn]]\nsay = "{text}"\ndelay_ms = {delay_ms}\n'
    path = cluster.directory / f"call-{dialled_number}.toml"
    path.write_text(script)
    with start_process([os.environ["KILN_BIN"], "call", path], path.with_suffix(".log")):
        yield lambda: parse_transcript(path.with_suffix(".log").read_text())


def test_transcript_joins_a_sentence_that_a_stutter_split():
    output = """\
  0.00 s         · call 1f
  1.20 s  Caller Again.
  2.50 s  Agent  Version 1 turn
  2.50 s         · voice-to-voice 510 ms
  4.10 s  Agent  One moment please.
 13.80 s  Agent  3. Anything else?
"""
    assert parse_transcript(output) == "1f Version 1 turn 3. Anything else?"


def test_python_and_rust_agents_serve_two_numbers_over_tls(tmp_path):
    run_kiln(tmp_path, "cluster", "certificates", "tls")
    settings = ['agent.taxi.numbers=["+1 555 0100"]', 'agent.rust.numbers=["15550101"]']
    with start_cluster(tmp_path, f'tls_directory="{tmp_path}/tls"', *settings) as cluster:
        assert "calls to its numbers are refused" in read_status(cluster)
        with (
            start_python_agent(cluster, EXAMPLES / "taxi_agent.py", "--tls-directory=tls"),
            start_process([os.environ["KILN_BIN"], "serve-agent", "rust"], tmp_path / "rust.log"),
        ):
            wait_for_agents(cluster)
            with (
                start_call(cluster, "+15550101", "A pipe burst.") as read_claim,
                start_call(cluster, "+15550100", "The airport.", "Yes.") as read_taxi,
            ):
                wait_until(lambda: "taxi is booked" in read_taxi() and "come to it" in read_claim())
                assert "Kinross Cars" in read_taxi() and "Kinross Mutual" in read_claim()
            assert len(list(tmp_path.glob("taxi-airport-*"))) == 1


def test_python_agent_names_a_desk(tmp_path):
    path = tmp_path / "switchboard.py"
    path.write_text(SWITCHBOARD_AGENT)
    settings = ['agent.switchboard.numbers=["*"]', "desk.housing.to=sip:housing@127.0.0.1"]
    with start_cluster(tmp_path, *settings) as cluster, start_python_agent(cluster, path):
        wait_for_agents(cluster)
        with start_call(cluster, "1", "Help."):
            wait_until(lambda: "to the desk `housing`" in cluster.read_transcript())


def test_operator_executes_through_the_python_tool(tmp_path):
    with (
        start_cluster(tmp_path, 'agent.taxi.numbers=["*"]') as cluster,
        start_python_agent(cluster, EXAMPLES / "taxi_agent.py"),
    ):
        wait_for_agents(cluster)
        with start_call(cluster, "1", "The station.", "Yes.") as read_transcript:
            wait_until(lambda: "Booking" in read_transcript())

        def list_action_ids():
            return re.findall(r"[0-9a-f]{32}-\d+-\d+-\d+", run_kiln(tmp_path, "actions", "list"))

        wait_until(list_action_ids, 120)
        assert not list(tmp_path.glob("taxi-station-*"))
        run_kiln(
            tmp_path,
            "actions",
            "resolve",
            list_action_ids()[0],
            "--execute",
            "--operator=test",
            "--reviewed-audio",
        )
        assert len(list(tmp_path.glob("taxi-station-*"))) == 1


def test_live_call_moves_to_a_new_version(tmp_path):
    old_path, new_path = tmp_path / "old.py", tmp_path / "new.py"
    old_path.write_text("VERSION = 1" + COUNTER_AGENT)
    new_path.write_text("VERSION = 2" + COUNTER_AGENT)
    with (
        start_cluster(tmp_path, 'agent.counter.numbers=["*"]') as cluster,
        start_python_agent(cluster, old_path) as old_process,
    ):
        wait_for_agents(cluster)
        with start_call(cluster, "1", *["Again."] * 20) as read_transcript:
            wait_until(lambda: "turn 1" in read_transcript())
            with start_python_agent(cluster, new_path):
                wait_until(lambda: "turn 4" in read_transcript())
                assert "Version 2" not in read_transcript()
                old_process.terminate()
                assert old_process.wait(60) == 0
                wait_until(lambda: re.search(r"Version 2 turn \d", read_transcript()))
            turns = [int(turn) for turn in re.findall(r"turn (\d+)", read_transcript())]
            assert turns == list(range(1, len(turns) + 1))


@contextmanager
def start_model_cluster(directory, agent_tables):
    with start_mock_model() as model, start_cluster(directory) as cluster:
        with (directory / ".kiln/cluster.toml").open("a") as file:
            endpoint = f'{model.url}"\ntimeout_ms = 1500'
            file.write(agent_tables.replace('http://127.0.0.1:8080/v1"', endpoint))
        run_kiln(directory, "cluster", "reload")
        wait_for_agents(cluster)
        cluster.model = model
        yield cluster


def kill_call_owner(cluster, transcript):
    call_id = re.search(r"[0-9a-f]{32}", transcript)[0]
    detail = run_kiln(cluster.directory, "calls", "show", call_id, "--json")
    cluster.send_signal(re.findall(r"controller-\w+-\d+", detail)[-1], signal.SIGKILL)


def test_language_model_continues_its_text_after_the_controller_is_killed(tmp_path):
    example = (EXAMPLES / "language-model-agent.toml").read_text()
    tables = example.partition("# The model selects")[0]
    with (
        start_model_cluster(tmp_path, tables) as cluster,
        start_call(cluster, "1", "Please think.", "Goodbye.") as read_transcript,
    ):
        wait_until(lambda: "Let me think" in read_transcript())
        kill_call_owner(cluster, read_transcript())
        wait_until(lambda: "What happened?" in read_transcript())


def test_language_model_falls_back_and_waits_out_a_rate_limit(tmp_path):
    tables = (
        (EXAMPLES / "language-model-agent.toml").read_text().partition("# The model selects")[0]
    )
    with start_mock_model() as fallback:
        tables += (
            f'[[agent.assistant.language_model.fallback]]\nurl = "{fallback.url}"\nmodel = "b"\n'
        )
        tables = tables.replace("\nmodel =", "\nmax_concurrency = 1\nmodel =")
        with start_model_cluster(tmp_path, tables) as cluster:
            cluster.model.error_status = 500
            with start_call(cluster, "1", *["Are we squared."] * 30) as read_transcript:
                wait_until(lambda: read_transcript().count("squared up") >= 3)
                fallback.error_status = 429
                wait_until(lambda: "calls to its numbers are refused" in read_status(cluster))
                wait_until(lambda: fallback.error_count >= 3)
                reply_count = read_transcript().count("squared up")
                cluster.model.error_status = None
                wait_until(lambda: read_transcript().count("squared up") > reply_count)
                assert "transfer" not in read_transcript().lower()


def test_language_model_pays_once_although_the_controllers_are_killed(tmp_path):
    example = (EXAMPLES / "language-model-agent.toml").read_text()
    with start_model_cluster(tmp_path, example) as cluster:
        turns = [
            "Pay me.",
            "Are we squared.",
            "A flood.",
            "No.",
            "Pay me.",
            "Yes.",
            "Pay me again.",
            "Yes.",
            "Goodbye.",
        ]
        with start_call(cluster, "1", *turns) as read_transcript:
            for phrase, expected_count in [
                ("what happened", 0),
                ("cancelled", 0),
                ("has been paid", 1),
            ]:
                wait_until(lambda phrase=phrase: phrase in read_transcript())
                assert cluster.count_payments() == expected_count
                if phrase != "cancelled":
                    kill_call_owner(cluster, read_transcript())
            wait_until(lambda: "already been requested" in read_transcript())
            assert cluster.count_payments() == 1
            # The random call ID may contain the digits of the model's invented amount.
            assert "9000" not in re.sub(r"[0-9a-f]{32}", "", read_transcript())
            assert "squared up" not in read_transcript()
