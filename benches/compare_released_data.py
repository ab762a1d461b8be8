"""Checks on real processes that a new build opens whole what an old one has stored.

The old build serves its own benchmark and scripted calls, and is killed during a payout's hold.
Each build then recovers a copy of that data. Their calls, frames, recordings and parked payouts
must agree, and the new build must pay each parked payout once.
"""

import argparse
import contextlib
import hashlib
import io
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
import wave
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

CALL_KEYS = ["id", "caller", "close_reason", "duration_ms", "labels", "turn_count"]
ACTION_KEYS = ["id", "tool", "arguments", "idempotency_key", "state"]
FRAME_KEYS = ["sequence", "flags", "client_clock_us", "audio"]
CONSEQUENTIAL_TOOLS = {"open_claim", "pay_offer"}
SEARCH_KEYS = {"policy", "claim"}
LOSS_TURN = "A pipe burst and flooded my kitchen."
PAYOUT_TURNS = [LOSS_TURN, "Can I get a payout today?", "Yes, I approve."]
TIMEOUT_S = 120


@dataclass
class Cluster:
    program: Path
    directory: Path

    def start_command(self, *arguments: str) -> subprocess.Popen[str]:
        return subprocess.Popen(
            [self.program, *arguments],
            cwd=self.directory,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [str(self.program), *arguments]
        return subprocess.run(command, cwd=self.directory, capture_output=True, text=True)

    def read_output(self, *arguments: str) -> str:
        result = self.run_command(*arguments)
        assert result.returncode == 0, f"{result.args}: {result.stdout}{result.stderr}"
        return result.stdout

    def read_json(self, *arguments: str) -> Any:
        return json.loads(self.read_output(*arguments, "--json"))

    @contextlib.contextmanager
    def run_nodes(self, call_count: int) -> Iterator[None]:
        try:
            self.read_output("cluster", "up", f"--calls={call_count}")
            yield
        finally:
            self.run_command("cluster", "down")

    def kill_nodes(self) -> None:
        paths = (self.directory / ".kiln/data/run").glob("*.pid")
        process_ids = [int(path.read_text()) for path in paths]
        for signal_number in [signal.SIGSTOP, signal.SIGKILL]:
            for process_id in process_ids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(process_id, signal_number)

    def start_call(self, index: int, turns: list[str], transport: str) -> subprocess.Popen[str]:
        tables = [f'[[turn]]\nsay = "{text}"' for text in [f"It's 482193070{index}.", *turns]]
        path = self.directory / f"call-{index}.toml"
        path.write_text("\n".join([f'caller_number = "+1555010000{index}"', *tables]))
        return self.start_command("call", str(path), f"--transport={transport}")

    def list_call_ids(self, *filters: str) -> list[str]:
        calls = self.read_json("calls", "list", "--limit=10000", *filters)["calls"]
        return sorted(call["id"] for call in calls)

    def wait_until_archived(self) -> None:
        deadline = time.monotonic() + TIMEOUT_S
        while True:
            result = self.run_command("calls", "list", "--limit=10000")
            rows = re.findall(r"^[0-9a-f]{32}.*", result.stdout, re.MULTILINE)
            if result.returncode == 0 and rows and all("archived" in row for row in rows):
                return
            assert time.monotonic() < deadline, f"not archived in {TIMEOUT_S} s: {result}"
            time.sleep(1)

    def export_call(self, call_id: str, suffix: str) -> bytes:
        self.read_output("calls", "export", call_id, f"{call_id}.{suffix}")
        path = self.directory / f"{call_id}.{suffix}"
        content = path.read_bytes()
        path.unlink()
        return content

    def describe_call(self, call_id: str) -> dict[str, Any]:
        call = self.read_json("calls", "show", call_id)
        frames = map(json.loads, self.export_call(call_id, "jsonl").splitlines())
        rows = [[frame[key] for key in FRAME_KEYS] for frame in frames]
        with wave.open(io.BytesIO(self.export_call(call_id, "wav"))) as recording:
            samples = memoryview(recording.readframes(recording.getnframes())).cast("h")
        return {key: call[key] for key in CALL_KEYS} | {
            "actions": [{key: action[key] for key in ACTION_KEYS} for action in call["actions"]],
            "transcript": [[line["speaker"], line["text"]] for line in call["transcript"]],
            "frame_count": len(rows),
            "frame_hash": hashlib.sha256(json.dumps(rows).encode()).hexdigest(),
            "caller_audio_hash": hashlib.sha256(samples[0::2].tobytes()).hexdigest(),
            "agent_audio_hash": hashlib.sha256(samples[1::2].tobytes()).hexdigest(),
        }

    def describe_calls(self) -> dict[str, dict[str, Any]]:
        self.wait_until_archived()
        call_ids = self.list_call_ids()
        with ThreadPoolExecutor(3) as executor:
            return dict(zip(call_ids, executor.map(self.describe_call, call_ids), strict=True))

    def list_parked_actions(self) -> list[dict[str, Any]]:
        return list(self.read_json("actions", "list")["actions"])

    def count_payments(self) -> Counter[str]:
        path = self.directory / ".kiln/data/claims-server-z0m0-0/ledger.jsonl"
        return Counter(
            json.loads(entry["request"]["body"])["offer_id"]
            for entry in map(json.loads, path.read_text().splitlines())
            if entry["request"]["operation"] == "pay_offer"
            and "applied" in entry["event"]
            and entry["event"]["applied"]["status"] == 200
        )


def wait_for_hold(call: subprocess.Popen[str]) -> None:
    assert call.stdout
    for text in ["i approve", "voice-to-voice"]:
        assert any(text in line.lower() for line in call.stdout), f"the call ended before {text!r}"


def record_calls(cluster: Cluster, call_count: int) -> None:
    """Leaves a paid call, one without a payout, a parked one, and one that is live in its hold."""
    with cluster.run_nodes(2 * call_count + 4), contextlib.ExitStack() as stack:
        if call_count:
            options = ["--cluster=.kiln/cluster.toml", "--transport=sip", f"--calls={call_count}"]
            stack.callback(cluster.start_command("bench", *options).kill)
        finished_calls = [
            cluster.start_call(1, [*PAYOUT_TURNS, "Thank you, goodbye."], "twilio"),
            cluster.start_call(2, [LOSS_TURN, "Thank you, goodbye."], "sip"),
        ]
        parked_call = cluster.start_call(3, PAYOUT_TURNS, "ingest")
        wait_for_hold(parked_call)
        parked_call.kill()
        live_call = cluster.start_call(4, PAYOUT_TURNS, "ingest")
        stack.callback(live_call.kill)
        wait_for_hold(live_call)
        cluster.kill_nodes()
        assert [call.wait(TIMEOUT_S) for call in finished_calls] == [0, 0]


def copy_data(cluster: Cluster, directory: Path) -> Cluster:
    ignore = shutil.ignore_patterns("run", "staging")
    shutil.copytree(cluster.directory / ".kiln/data", directory / ".kiln/data", ignore=ignore)
    return Cluster(cluster.program, directory)


def check_searches(cluster: Cluster, calls: dict[str, dict[str, Any]]) -> None:
    for call_id, call in calls.items():
        labels = [f"--{key}={call['labels'][key]}" for key in call["labels"].keys() & SEARCH_KEYS]
        for option in [f"--caller={call['caller']}", *labels]:
            assert call_id in cluster.list_call_ids(option), f"{option} misses {call_id}"


def execute_payout(cluster: Cluster, action: dict[str, Any]) -> None:
    offer_id = json.loads(action["arguments"])["offer_id"]
    command = ["actions", "resolve", action["id"], "--execute", "--operator=test"]
    command += ["--note=confirmed", "--reviewed-audio", "--verified-unapplied"]
    if match := re.search(r"later calls? ([0-9a-f, ]+);", cluster.run_command(*command).stderr):
        command.append(f"--reviewed-call={match[1].replace(' ', '')}")
    for _ in range(2):
        result = cluster.run_command(*command)
        payment_count = cluster.count_payments()[offer_id]
        assert payment_count == 1, f"{offer_id} has {payment_count} payments: {result}"


def list_note_words(call: dict[str, Any]) -> set[str]:
    notes = [action for action in call["actions"] if action["tool"] == "add_note"]
    return {word for note in notes for word in json.loads(note["arguments"])["text"].split()}


def list_differences(old: dict[str, Any], new: dict[str, Any]) -> list[str]:
    """A lost call was closed by the build that recovered it. The new one may add labels, last words
    and lookups, word its last notes differently, and park an approval that the old one withdrew."""
    differences = []
    if old["close_reason"] == "lost":
        if missing_words := list_note_words(old) - list_note_words(new):
            differences.append(f"the notes lack {missing_words}")
        new["labels"] = {key: new["labels"].get(key) for key in old["labels"]}
        del new["transcript"][len(old["transcript"]) :]
        for call in [old, new]:
            call["actions"] = [row for row in call["actions"] if row["tool"] in CONSEQUENTIAL_TOOLS]
        for old_action, new_action in zip(old["actions"], new["actions"], strict=False):
            if (old_action["state"], new_action["state"]) == ("withdrawn", "parked"):
                old_action["state"] = "parked"
    differences += [f"{key}: {old[key]} became {new[key]}" for key in old if old[key] != new[key]]
    return [f"call {old['id']}: {difference}" for difference in differences]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_program", type=Path)
    parser.add_argument("new_program", type=Path)
    parser.add_argument("--calls", type=int, default=30, help="the benchmark's concurrent calls")
    arguments = parser.parse_args()
    capacity = 2 * arguments.calls + 4
    with tempfile.TemporaryDirectory() as directory:
        original = Cluster(arguments.old_program.resolve(), Path(directory))
        record_calls(original, arguments.calls)
        old = copy_data(original, original.directory / "copy")
        new = Cluster(arguments.new_program.resolve(), original.directory)
        with old.run_nodes(capacity):
            expected_calls = old.describe_calls()
            expected_ids = {action["id"] for action in old.list_parked_actions()}
            if old.read_output("--version").split()[-1] == "0.1.0":
                # That release did not store the agent's audio, and synthesized it for an export.
                for call in expected_calls.values():
                    del call["agent_audio_hash"]
        with new.run_nodes(capacity):
            calls, actions = new.describe_calls(), new.list_parked_actions()
            assert calls.keys() == expected_calls.keys(), calls.keys() ^ expected_calls.keys()
            missing_ids = expected_ids - {action["id"] for action in actions}
            assert not missing_ids, f"{missing_ids} are no longer parked"
            assert len(expected_ids) >= 2, f"expected two scripted payouts, found {expected_ids}"
            check_searches(new, calls)
            for action in actions:
                execute_payout(new, action)
            assert not new.list_parked_actions()
            new.read_output("archive", "verify")
    differences = [
        difference
        for call_id, call in expected_calls.items()
        for difference in list_differences(call, calls[call_id])
    ]
    frame_count = sum(call["frame_count"] for call in calls.values())
    print(f"{len(calls)} calls, {frame_count} frames, {len(actions)} parked payouts paid once")
    assert not differences, "\n".join(differences)


if __name__ == "__main__":
    main()
