"""Runs a local cluster with the binary in `KILN_BIN`."""

import json
import os
import random
import re
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from urllib.request import urlopen

# A gateway's carrier ports follow its cluster port.
TWILIO_PORT_OFFSET = 2
SIP_PORT_OFFSET = 3
SIP_TLS_PORT_OFFSET = 4
# Above the ports of local clusters, of their RTP and of those that the kernel assigns.
TOOL_PORTS = range(61_000, 65_000, 10)

port_reservations: list[socket.socket] = []


def run_kiln(directory: Path, *arguments: str) -> str:
    command = [os.environ["KILN_BIN"], *arguments]
    return subprocess.check_output(command, cwd=directory, text=True, timeout=180)


def wait_until(is_satisfied: Callable[[], bool], timeout_seconds: float = 60) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not is_satisfied():
        assert time.monotonic() < deadline, f"the condition was false for {timeout_seconds} s"
        time.sleep(0.1)


def find_free_port() -> int:
    """Reserve a block of ports, as SIPp needs, until this process ends. Return the first."""
    for port in random.sample(TOOL_PORTS, len(TOOL_PORTS)):
        reservation = socket.socket()
        try:
            reservation.bind(("127.0.0.1", port + TOOL_PORTS.step - 1))
            reservation.listen()
        except OSError:
            reservation.close()
        else:
            port_reservations.append(reservation)
            return port
    raise RuntimeError(f"every port in {TOOL_PORTS} is reserved")


@contextmanager
def start_process(
    command: list[str], output_path: Path, stdin: int = subprocess.DEVNULL
) -> Iterator[subprocess.Popen[bytes]]:
    """Run `command` in the directory of `output_path`, and print its output at the end."""
    with output_path.open("wb") as output:
        process = subprocess.Popen(
            command, cwd=output_path.parent, stdin=stdin, stdout=output, stderr=output
        )
        try:
            yield process
        finally:
            process.terminate()
            process.wait(60)
            print(output_path.read_text(errors="replace")[-4000:])


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        table = ""

        def is_healthy() -> bool:
            """`cluster status` can exit with 1 just after the start."""
            nonlocal table
            with suppress(subprocess.CalledProcessError):
                table = run_kiln(directory, "cluster", "status")
            return bool(table)

        wait_until(is_healthy)
        rows = re.findall(r"^(\S+) +\d +127\.0\.0\.1:(\d+)", table, re.MULTILINE)
        self.ports = {name: int(port) for name, port in rows}

    def list_nodes(self, role: str) -> list[str]:
        return [name for name in self.ports if name.startswith(role)]

    def get_gateway_address(self, port_offset: int) -> str:
        return f"127.0.0.1:{self.ports[self.list_nodes('gateway')[0]] + port_offset}"

    def send_signal(self, node_name: str, signal_number: signal.Signals) -> None:
        pid_path = self.directory / ".kiln/data/run" / f"{node_name}.pid"
        os.kill(int(pid_path.read_text()), signal_number)

    def read_transcript(self) -> str:
        """Return the transcript of the cluster's only call."""
        call_ids = re.findall(r"\b[0-9a-f]{32}\b", run_kiln(self.directory, "calls", "list"))
        return run_kiln(self.directory, "calls", "show", call_ids[0]) if call_ids else ""

    def count_payments(self) -> int:
        port = self.ports[self.list_nodes("claims-server")[0]]
        with urlopen(f"http://127.0.0.1:{port}/v1/ledger", timeout=10) as response:
            entries = json.load(response)["entries"]
        return sum(
            entry["request"]["operation"] == "pay_offer"
            and "applied" in entry["event"]
            and entry["event"]["applied"]["status"] == 200
            for entry in entries
        )


@contextmanager
def start_cluster(directory: Path, *settings: str) -> Iterator[Cluster]:
    overrides = [f"--set={setting}" for setting in settings]
    try:
        run_kiln(directory, "cluster", "up", "--calls=10", *overrides)
        yield Cluster(directory)
    finally:
        run_kiln(directory, "cluster", "down")
