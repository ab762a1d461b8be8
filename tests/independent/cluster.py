"""Starts each node of a three-zone cluster as a child process, behind fault proxies."""

import contextlib
import ctypes
import json
import math
import multiprocessing
import os
import subprocess
import threading
import time
import urllib.request
from collections.abc import Callable
from dataclasses import dataclass
from multiprocessing.connection import Connection
from multiprocessing.process import BaseProcess
from pathlib import Path

from history import Address, Json
from proxy import Delay, Route, Rule, run_proxy
from tls import list_accepted_credentials
from twilio_api import ACCOUNT_SID, API_PORT, AUTH_TOKEN
from volatile_disk import VolatileDisk

ZONES = range(3)
FIRST_PORT = 7000
PROXY_PORT_OFFSET = 100
MEMBER_PORT_OFFSETS = {"controller": 0, "log": 20, "gateway": 40}
CLAIMS_PORT_OFFSET = 36
# Each tool worker has its own route to the claims server, at this port plus its index.
CLAIMS_PROXY_PORT = 7300
# Workers for 40,000 calls, from profiles/reference.toml.
FLEET = {"asr": 960, "turn_detector": 120, "reasoning": 930, "tts": 960, "tool": 30}
PROCESS_CONTEXT = multiprocessing.get_context("spawn")


@dataclass(frozen=True)
class Node:
    name: str
    role: str
    zone: int
    host: str
    # 0 for a worker.
    port: int


def wait_until(condition: Callable[[], bool], timeout_s: float, interval_s: float = 0.1) -> bool:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


def get_loopback_host(index: int) -> str:
    """Addresses derived from the process id keep concurrent runs apart."""
    return f"127.{1 + os.getpid() // 256 % 250}.{os.getpid() % 256}.{index + 1}"


def get_claims_proxy_address(worker: Node) -> Address:
    return worker.host, CLAIMS_PROXY_PORT + int(worker.name.rpartition("-")[2])


def fetch_url(url: str) -> bytes:
    with urllib.request.urlopen(url, timeout=5) as response:
        return bytes(response.read())


class Cluster:
    def __init__(
        self,
        binary: Path,
        directory: Path,
        capacity: int,
        seed: int,
        log_group_count: int,
        has_tls: bool,
        has_volatile_disks: bool,
    ) -> None:
        self.binary = binary
        self.directory = directory
        self.config_path = directory / "cluster.toml"
        self.tls_directory = directory / "tls" if has_tls else None
        self.nodes: list[Node] = []
        self.processes: dict[Node, subprocess.Popen[bytes]] = {}
        self.proxies: list[tuple[BaseProcess, Connection]] = []
        self.rules: list[Rule] = []
        self.delays: list[Delay] = []
        self.byte_rates: dict[str, float] = {}
        self.capacity = capacity
        self.carrier_partition_flags = PROCESS_CONTEXT.RawArray(ctypes.c_bool, len(ZONES))
        self.proxy_lock = threading.Lock()
        self.errors: list[str] = []
        (directory / "output").mkdir(parents=True)
        config = self.build_config(capacity, seed, log_group_count)
        # The key is a node's name or "archive".
        self.disks: dict[str, VolatileDisk] = {}
        if has_volatile_disks:
            # Small segments are recycled every few seconds, so power losses interrupt that too.
            config += f"[log.store]\nsegment_bytes = {1 << 20}\n"
            for name in ["archive", *(n.name for n in self.get_nodes("log", "claims-server"))]:
                image_path = directory / f"{name}.image"
                self.disks[name] = VolatileDisk(image_path, directory / "data" / name, seed)
        self.config_path.write_text(config)

    def build_config(self, capacity: int, seed: int, log_group_count: int) -> str:
        lines = [f"calls = {capacity}", f"seed = {seed}"]
        if self.tls_directory:
            lines.append(f'tls_directory = "{self.tls_directory.name}"')
        for zone in ZONES:
            host = get_loopback_host(zone)
            lines += ["[[host]]", f'name = "z{zone}"', f'address = "{host}"', f"zone = {zone}"]
            lines += ["gateways = 1", "controllers = 1"]
            lines.append(f"log_groups = {list(range(log_group_count))}")
            offsets = dict(MEMBER_PORT_OFFSETS)
            if zone == 0:
                lines.append("claims_server = true")
                offsets["claims-server"] = CLAIMS_PORT_OFFSET
            for role, offset in offsets.items():
                for index in range(log_group_count if role == "log" else 1):
                    port = FIRST_PORT + offset + 2 * index
                    self.nodes.append(Node(f"{role}-z{zone}-{index}", role, zone, host, port))
            for stage, fleet_count in FLEET.items():
                worker_count = math.ceil(fleet_count * capacity / 40_000 / len(ZONES))
                lines.append(f"workers.{stage} = {worker_count}")
                for index in range(worker_count):
                    self.nodes.append(Node(f"{stage}-z{zone}-{index}", stage, zone, host, 0))
        # The callers start together and use a tool in most turns, unlike the default's traffic.
        lines += ["[claims]", f"max_in_flight = {capacity}"]
        lines += ["[claims_server]", f"max_in_flight = {capacity}", "error_probability = 0.05"]
        token_path = self.directory / "twilio-token"
        token_path.touch(0o600)
        token_path.write_text(AUTH_TOKEN)
        lines += ["[gateway.twilio]", f'account_sid = "{ACCOUNT_SID}"']
        lines.append(f'auth_token_file = "{token_path}"')
        lines.append(f'api_url = "http://{get_loopback_host(len(ZONES))}:{API_PORT}"')
        lines.append("[advertise]")
        for node in self.get_nodes(*MEMBER_PORT_OFFSETS):
            lines.append(f'{node.name} = "{node.host}:{node.port + PROXY_PORT_OFFSET}"')
        return "\n".join(lines) + "\n"

    def get_nodes(self, *roles: str) -> list[Node]:
        return [node for node in self.nodes if node.role in roles]

    def create_certificates(self, output_directory: Path) -> None:
        command = [str(self.binary), "cluster", "certificates", str(output_directory)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def probe_credentials(self) -> dict[str, list[str]]:
        """Return the kinds of client credentials that each listening node accepts."""
        if self.tls_directory is None:
            return {}
        directories = (self.tls_directory, self.directory / "foreign-tls")
        self.create_certificates(directories[1])
        return {
            node.name: list_accepted_credentials((node.host, node.port), *directories)
            for node in self.get_nodes(*MEMBER_PORT_OFFSETS)
        }

    def start_processes(self) -> None:
        for disk in self.disks.values():
            disk.mount_file_system()
        if self.tls_directory:
            self.create_certificates(self.tls_directory)
        for zone in ZONES:
            routes = [
                Route(node.name, (node.host, node.port + PROXY_PORT_OFFSET), (node.host, node.port))
                for node in self.get_nodes(*MEMBER_PORT_OFFSETS)
                if node.zone == zone
            ]
            routes += [
                Route(
                    server.name,
                    get_claims_proxy_address(node),
                    (server.host, server.port),
                    node.name,
                )
                for server in self.get_nodes("claims-server")
                for node in self.get_nodes("tool")
                if node.zone == zone
            ]
            pipe, child_pipe = PROCESS_CONTEXT.Pipe()
            process = PROCESS_CONTEXT.Process(
                target=run_proxy, args=(routes, child_pipe, self.tls_directory)
            )
            process.start()
            child_pipe.close()
            self.proxies.append((process, pipe))
        for _, pipe in self.proxies:
            pipe.recv()
        for node in self.nodes:
            self.start_node(node)
        if not wait_until(self.is_ready, 60):
            raise TimeoutError(f"the cluster in {self.directory} is not ready after 60 s")

    def stop_processes(self) -> None:
        for node in list(self.processes):
            self.kill_node(node)
        for process, _ in self.proxies:
            process.kill()
            process.join()
        with contextlib.ExitStack() as stack:
            for disk in self.disks.values():
                stack.callback(disk.unmount_file_system)

    def start_node(self, node: Node) -> None:
        command = ["worker", "--stage", node.role] if node.role in FLEET else [node.role]
        if node.role == "tool":
            command.append("--set=claims.url=http://{}:{}".format(*get_claims_proxy_address(node)))
        with (self.directory / "output" / f"{node.name}.log").open("ab") as output:
            self.processes[node] = subprocess.Popen(
                [self.binary, *command, "--config", self.config_path, "--name", node.name],
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
            )

    def list_shared_memory(self, nodes: list[Node]) -> list[Path]:
        """Return the open files of `nodes` that outlast their processes, but not a reboot."""
        paths = []
        for node in nodes:
            for descriptor in Path(f"/proc/{self.processes[node].pid}/fd").glob("*"):
                with contextlib.suppress(FileNotFoundError):
                    paths.append(descriptor.readlink())
        return [path for path in paths if path.match("/dev/shm/kiln-log-*")]

    def send_sigkill(self, node: Node) -> subprocess.Popen[bytes]:
        process = self.processes.pop(node)
        if process.poll() is not None:
            self.errors.append(f"{node.name} exited by itself with status {process.returncode}")
        process.kill()
        return process

    def kill_node(self, node: Node) -> None:
        self.send_sigkill(node).wait()

    def drain_node(self, node: Node) -> None:
        process = self.processes[node]
        process.terminate()
        if not wait_until(lambda: process.poll() is not None, 40) or process.returncode != 0:
            self.errors.append(f"{node.name} has exit status {process.returncode} after SIGTERM")
            self.kill_node(node)
        self.processes.pop(node, None)

    def update_proxies(self, reset_nodes: frozenset[str] = frozenset()) -> None:
        with self.proxy_lock:
            for _, pipe in self.proxies:
                pipe.send((list(self.rules), list(self.delays), dict(self.byte_rates), reset_nodes))

    def run_command(self, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
        command = [self.binary, *arguments, "--config", self.config_path]
        return subprocess.run(command, capture_output=True, text=True, timeout=60)

    def run_list_command(self, noun: str) -> list[Json]:
        """Return every row of `kiln calls list` or `kiln actions list`."""
        result = self.run_command(noun, "list", "--json", "--limit", "100000")
        if result.returncode != 0:
            raise RuntimeError(f"kiln {noun} list failed: {result.stderr}")
        return list(json.loads(result.stdout)[noun])

    def is_ready(self) -> bool:
        return self.run_command("cluster", "status").returncode == 0

    def is_node_ready(self, node: Node) -> bool:
        try:
            if node.role in MEMBER_PORT_OFFSETS:
                fetch_url(f"http://{node.host}:{node.port + 1}/readyz")
        except OSError:
            return False
        return True

    def read_ledger(self) -> list[Json]:
        (node,) = self.get_nodes("claims-server")
        entries: list[Json] = []
        offset = 0
        while True:
            url = f"http://{node.host}:{node.port}/v1/ledger?offset={offset}"
            page = json.loads(fetch_url(url))
            if not page["entries"]:
                return entries
            entries += page["entries"]
            offset = page["next_offset"]
