"""Measures the latency of ordinary calls while faulty peers use the same local cluster.

    cargo build --release
    python benches/faulty_peers.py target/release/kiln --calls 150 --transport twilio

Needs the `websockets` package and up to 25,000 descriptors. Fails if the calls miss a goal.
"""

import argparse
import asyncio
import base64
import json
import resource
import socket
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import ExitStack, suppress
from functools import partial
from itertools import count
from pathlib import Path
from urllib.request import ProxyHandler, build_opener
from uuid import uuid4
from xml.etree import ElementTree

from websockets.asyncio.client import connect
from websockets.exceptions import ConnectionClosed

HOST = "127.0.0.1"
# A node's other ports follow its cluster port.
METRICS_PORT_OFFSET, TWILIO_PORT_OFFSET, SIP_PORT_OFFSET = 1, 2, 3
WARM_UP_SECONDS = 30
DESCRIPTOR_LIMIT = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
SILENCE = base64.b64encode(b"\xff" * 160).decode()


async def send_twilio_stream(port: int, interval_seconds: float, timestamp_step: int) -> bool:
    """Send frames until the gateway closes the stream. Return whether it accepted the call."""
    url, form = f"http://{HOST}:{port}/twilio/voice", f"CallSid=CA{uuid4().hex}&From=1".encode()
    with await asyncio.to_thread(build_opener(ProxyHandler({})).open, url, form) as response:
        stream = ElementTree.parse(response).find("Connect/Stream")
    if stream is None:
        return False
    parameters = {element.get("name"): element.get("value") for element in stream}
    with suppress(ConnectionClosed):
        async with connect(stream.attrib["url"], proxy=None, max_queue=None) as websocket:
            start = {"streamSid": "MZ1", "customParameters": parameters}
            await websocket.send(json.dumps({"event": "start", "start": start}))
            for timestamp in count(0, timestamp_step):
                media = {"timestamp": str(timestamp), "payload": SILENCE}
                await websocket.send(json.dumps({"event": "media", "media": media}))
                await asyncio.sleep(interval_seconds)
    return True


async def hold_idle_connections(port: int, connection_count: int) -> bool:
    with ExitStack() as stack:
        for _ in range(min(connection_count, DESCRIPTOR_LIMIT - 5000)):
            connection = stack.enter_context(socket.socket())
            connection.setblocking(False)
            connection.connect_ex((HOST, port))
            await asyncio.sleep(0)
        await asyncio.sleep(20)
    return True


async def send_invites_without_ack(port: int, invite_count: int) -> bool:
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.bind((HOST, 0))
        own_port = sender.getsockname()[1]
        body = f"v=0\r\no=- 1 1 IN IP4 {HOST}\r\ns=-\r\nc=IN IP4 {HOST}\r\nt=0 0\r\n"
        body += f"m=audio {own_port} RTP/AVP 0\r\n"
        for index in range(invite_count):
            call_id = uuid4().hex
            lines = [
                f"INVITE sip:claims@{HOST}:{port} SIP/2.0",
                f"Via: SIP/2.0/UDP {HOST}:{own_port};branch=z9hG4bK{call_id}",
                f"From: <sip:1@{HOST}>;tag=1",
                f"To: <sip:claims@{HOST}>",
                f"Call-ID: {call_id}",
                "CSeq: 1 INVITE",
                f"Contact: <sip:1@{HOST}:{own_port}>",
                "Content-Type: application/sdp",
                f"Content-Length: {len(body)}",
                "",
                body,
            ]
            sender.sendto("\r\n".join(lines).encode(), (HOST, port))
            if index % 30 == 0:
                await asyncio.sleep(0.01)
    return True


async def run_peers(ports: dict[str, int], benchmark: subprocess.Popen[bytes]) -> Counter[str]:
    """Repeat each peer's behaviour until `benchmark` ends. Return their completed rounds."""
    twilio_port = ports["gateway-z0m0-0"] + TWILIO_PORT_OFFSET
    sip_port = ports["gateway-z1m0-0"] + SIP_PORT_OFFSET
    metrics_port = ports["log-z0m0-0"] + METRICS_PORT_OFFSET
    peers = {
        "unpaced stream": partial(send_twilio_stream, twilio_port, 0, 20),
        "timestamps in microseconds": partial(send_twilio_stream, twilio_port, 0.02, 20_000),
        "idle metrics connections": partial(hold_idle_connections, metrics_port, 20_000),
        "idle SIP connections": partial(hold_idle_connections, sip_port, 4096),
        "INVITEs without an ACK": partial(send_invites_without_ack, sip_port, 30_000),
    }
    round_counts = Counter(dict.fromkeys(peers, 0))

    async def repeat_peer(name: str, run_round: Callable[[], Awaitable[bool]]) -> None:
        while True:
            round_counts[name] += await run_round()
            await asyncio.sleep(1)

    await asyncio.sleep(WARM_UP_SECONDS)
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(repeat_peer(*item)) for item in peers.items()]
        await asyncio.to_thread(benchmark.wait)
        for task in tasks:
            task.cancel()
    return round_counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("binary", type=Path)
    parser.add_argument("--calls", type=int, default=150)
    options, bench_arguments = parser.parse_known_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
    binary = str(options.binary.resolve())
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        run_command = partial(subprocess.check_output, cwd=directory)
        stack.callback(run_command, [binary, "cluster", "down"])
        # The rating leaves room for the peers' calls.
        run_command([binary, "cluster", "up", f"--calls={2 * options.calls}"])
        members = json.loads(run_command([binary, "cluster", "status", "--json"]))["members"]
        ports = {
            name: int(status["member"]["address"].rpartition(":")[2])
            for name, status in members.items()
            if name.startswith(("gateway", "log"))
        }
        command = [binary, "bench", "--cluster=.kiln/cluster.toml", "--report=report.json"]
        command += [f"--calls={options.calls}", *bench_arguments]
        benchmark = subprocess.Popen(command, cwd=directory)
        stack.callback(benchmark.terminate)
        round_counts = asyncio.run(run_peers(ports, benchmark))
        print("Completed rounds:", dict(round_counts))
        report = json.loads(Path(directory, "report.json").read_text())
    checks = {
        "every peer completed a round": all(round_counts.values()),
        "the run is valid and has no violation": benchmark.returncode == 0,
        "p90 is at most 700 ms": report["voice_to_voice_ms"]["p90"] <= 700,
        "at most 0.5% of turns stutter": report["turns"]["stutter_rate"] <= 0.005,
        "no call is dropped": report["calls"]["dropped"] == 0,
    }
    if failures := [name for name, has_passed in checks.items() if not has_passed]:
        sys.exit("Expected that " + ", and ".join(failures))


if __name__ == "__main__":
    main()
