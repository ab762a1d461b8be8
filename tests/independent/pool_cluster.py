"""Runs the hosts of a pool with `kiln cluster run`, with mutual TLS and an S3 archive."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import threading
import time
from dataclasses import dataclass
from pathlib import Path

from claims_proxy import ClaimsProxy
from cluster import (
    CLAIMS_PORT_OFFSET,
    FIRST_PORT,
    MEMBER_PORT_OFFSETS,
    ZONES,
    Cluster,
    Node,
    fetch_url,
    wait_until,
)
from history import Json, read_clock_us
from pool_history import HostRun
from pool_network import (
    HUB_ADDRESS,
    Machine,
    Network,
    get_host_address,
    get_host_name,
    list_child_processes,
)

ARCHIVE_PORT = 9000
BUCKET_URL = f"http://{HUB_ADDRESS}:{ARCHIVE_PORT}/calls"
# A second, empty archive, which identifies another cluster.
OTHER_ARCHIVE_PORT = 9001
CLAIMS_PROXY_ADDRESS = (HUB_ADDRESS, 9100)
METRICS_TOKEN = "0123456789abcdef0123456789abcdef"
MAX_IN_FLIGHT = 24
# A replica exits when its group retires, and is restarted until its supervisor has read that too.
RETIRED_REPLICA_LIFETIME_US = 2_000_000
CLAIMS_SERVER = Node(
    "claims-server-claims-0", "claims-server", 0, "127.0.0.1", FIRST_PORT + CLAIMS_PORT_OFFSET
)
CLAIMS_SERVER_CONFIG = """\
claims.max_in_flight = 1000
claims_server.max_in_flight = 1000
host = [{ name = "claims", address = "127.0.0.1", zone = 0, claims_server = true }]
# No host runs this pool, without which the file is invalid.
[pool.unused]
calls = 1
gateways = 1
controllers = 1
log_replicas = 1
workers = { asr = 1, turn_detector = 1, reasoning = 1, tts = 1, tool = 1 }
"""


@dataclass(eq=False)
class Host:
    name: str
    zone: int
    address: str
    directory: Path
    machine: Machine
    # The latest run.
    run: HostRun | None = None
    process: subprocess.Popen[bytes] | None = None

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def is_serving(self) -> bool:
        return self.is_running() and self.run is not None and not self.run.terminated_us

    def get_disk(self) -> Path:
        return self.directory / "data"

    def signal_processes(self, signal_number: int) -> None:
        """Signal the supervisor and its nodes."""
        assert self.process is not None
        for process_id in [self.process.pid, *list_child_processes(self.process.pid)]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, signal_number)


class PoolCluster(Cluster):
    """`config_path` is the file of every host. Each has a copy, beside its own data directory."""

    def __init__(
        self, binary: Path, directory: Path, capacity: int, seed: int, leave_timeout_s: int
    ) -> None:
        self.leave_timeout_s = leave_timeout_s
        super().__init__(binary, directory, capacity, seed, 0, True, False)
        self.network = Network()
        self.claims_proxy = ClaimsProxy(
            CLAIMS_PROXY_ADDRESS, f"http://{CLAIMS_SERVER.host}:{CLAIMS_SERVER.port}", seed
        )
        self.hosts: list[Host] = []
        self.host_runs: list[HostRun] = []
        self.services: list[subprocess.Popen[bytes]] = []
        self.crash_records: set[Path] = set()

    def build_config(self, capacity: int, seed: int, log_group_count: int) -> str:
        return f"""\
models = "simulated"
seed = {seed}
tls_directory = "{self.tls_directory}"
console.metrics_token = "{METRICS_TOKEN}"
gateway.sip.allowed_networks = ["{HUB_ADDRESS}/32"]
log.store.segment_bytes = {4 << 20}
# The default of 5 minutes would leave no report to the executor in a run.
controller.call.action_deferral_ms = 30000
[claims]
url = "http://{CLAIMS_PROXY_ADDRESS[0]}:{CLAIMS_PROXY_ADDRESS[1]}"
max_in_flight = {MAX_IN_FLIGHT}
[archive.s3]
endpoint = "http://{HUB_ADDRESS}:{ARCHIVE_PORT}"
bucket = "calls"
region = "test"
access_key_id = "test"
secret_access_key = "test"
[pool.main]
calls = {capacity // len(ZONES)}
leave_timeout_s = {self.leave_timeout_s}
gateways = 1
controllers = 1
log_replicas = 1
workers = {{ asr = 1, turn_detector = 1, reasoning = 1, tts = 1, tool = 1 }}
"""

    def start_service(self, *command: str | Path) -> None:
        with (self.directory / "services.log").open("ab") as output:
            self.services.append(subprocess.Popen(command, stdout=output, stderr=output))

    def start_processes(self) -> None:
        assert self.tls_directory is not None
        self.create_certificates(self.tls_directory)
        store = self.binary.with_name("kiln-memory-store")
        for address in (f"{HUB_ADDRESS}:{port}" for port in (ARCHIVE_PORT, OTHER_ARCHIVE_PORT)):
            self.start_service(store, "--listen", address, "--servers", f"http://{address}")
        claims_config = self.directory / "claims" / "cluster.toml"
        claims_config.parent.mkdir()
        claims_config.write_text(CLAIMS_SERVER_CONFIG)
        self.start_service(self.binary, "claims-server", "--config", claims_config)
        self.nodes = [CLAIMS_SERVER]
        for zone in ZONES:
            self.start_host(self.create_host(zone))
        if not wait_until(self.is_ready, 60, 0.5):
            raise TimeoutError(f"the cluster in {self.directory} is not ready after 60 s")
        # Raises an error unless the claims server runs.
        self.read_ledger()

    def stop_processes(self) -> None:
        for host in self.hosts:
            if host.is_running():
                self.kill_host(host)
            host.machine.holder.communicate()
        for process in self.services:
            process.kill()
            process.wait()
        for path in self.crash_records:
            path.unlink(missing_ok=True)

    def create_host(self, zone: int) -> Host:
        index = len(self.hosts) + 1
        address = get_host_address(index, zone)
        name = get_host_name(address)
        host = Host(name, zone, address, self.directory / name, Machine(index, address))
        host.directory.mkdir()
        shutil.copy(self.config_path, host.directory)
        self.hosts.append(host)
        return host

    def start_host(self, host: Host) -> HostRun:
        command = [*host.machine.command_prefix, str(self.binary), "cluster", "run"]
        command += ["--config", str(host.directory / self.config_path.name), "--pool", "main"]
        command += ["--zone", str(host.zone), "--host", host.name, "--address", host.address]
        host.run = HostRun(host.name, host.address, read_clock_us())
        self.host_runs.append(host.run)
        # The nodes' output must outlast the disk.
        host.get_disk().mkdir(exist_ok=True)
        with contextlib.suppress(FileExistsError):
            (host.get_disk() / "output").symlink_to(self.directory / "output")
        path = self.directory / "output" / f"{host.name}-run-{len(self.host_runs)}.log"
        with path.open("wb") as output:
            host.process = subprocess.Popen(command, stdout=output, stderr=output)
        arguments = (host.run, host.process, path)
        threading.Thread(target=watch_supervisor, args=arguments, daemon=True).start()
        return host.run

    def terminate_host(self, host: Host) -> None:
        assert host.run is not None and host.process is not None
        host.run.terminated_us = read_clock_us()
        host.process.terminate()

    def kill_host(self, host: Host) -> set[Path]:
        """Return the replicas' crash records, which a reboot would remove."""
        assert host.run is not None and host.process is not None
        # A running supervisor would restart the nodes.
        host.signal_processes(signal.SIGSTOP)
        node_ids, paths = list_child_processes(host.process.pid), set()
        for descriptor in (d for i in node_ids for d in Path(f"/proc/{i}/fd").glob("*")):
            with contextlib.suppress(OSError):
                paths.add(descriptor.readlink())
        host.run.killed_us = read_clock_us()
        host.signal_processes(signal.SIGKILL)
        host.process.wait()
        wait_until(lambda: not any(Path(f"/proc/{i}/fd/0").exists() for i in node_ids), 10, 0.02)
        crash_records = {path for path in paths if path.match("/dev/shm/kiln-log-*")}
        self.crash_records |= crash_records
        return crash_records

    def list_serving_hosts(self, zone: int | None = None) -> list[Host]:
        return [host for host in self.hosts if host.is_serving() and zone in (None, host.zone)]

    def read_status(self) -> Json:
        """Return `kiln cluster status --json`, or nothing if the command fails without it."""
        return dict(json.loads(self.run_command("cluster", "status", "--json").stdout or "{}"))

    def run_list_command(self, noun: str) -> list[Json]:
        """An incomplete list is a violation, and the other checks still judge its rows."""
        result = self.run_command(noun, "list", "--json", "--limit", "100000")
        error = f"kiln {noun} list failed: {result.stderr.strip()}"
        if result.returncode != 0 and error not in self.errors:
            self.errors.append(error)
        return list(json.loads(result.stdout or "{}").get(noun, []))

    def has_deferred_calls(self) -> bool:
        """Only shortens the wait for the executor. No check depends on it."""
        return b"<Key>" in fetch_url(f"{BUCKET_URL}?list-type=2&prefix=documents/deferred/")

    def find_executor_host(self) -> Host | None:
        """Only selects the target of a fault."""
        with contextlib.suppress(OSError):
            lease = fetch_url(f"{BUCKET_URL}/documents/executor/lease")
            hosts = self.list_serving_hosts()
            return next((host for host in hosts if f"-{host.name}-".encode() in lease), None)
        return None

    def probe_credentials(self) -> dict[str, list[str]]:
        self.nodes += [
            Node(f"{role}-{host.name}-0", role, host.zone, host.address, FIRST_PORT + offset)
            for host in self.list_serving_hosts()
            for role, offset in MEMBER_PORT_OFFSETS.items()
            # A replica's port depends on its group.
            if role != "log"
        ]
        return super().probe_credentials()


def watch_supervisor(run: HostRun, process: subprocess.Popen[bytes], output_path: Path) -> None:
    first_seen_us: dict[int, int] = {}
    while process.poll() is None:
        for process_id in list_child_processes(process.pid):
            with contextlib.suppress(OSError, ValueError):
                arguments = Path(f"/proc/{process_id}/cmdline").read_text().split("\0")
                name = arguments[arguments.index("--name") + 1]
                age_us = read_clock_us() - first_seen_us.setdefault(process_id, read_clock_us())
                if not name.startswith("log-") or age_us > RETIRED_REPLICA_LIFETIME_US:
                    run.node_process_ids.setdefault(name, set()).add(process_id)
        time.sleep(0.25)
    lines = output_path.read_text().splitlines()
    run.error_output = "\n".join(line for line in lines if not line.startswith("{"))
    run.exit_status, run.exited_us = process.returncode, read_clock_us()
