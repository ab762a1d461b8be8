"""Changes the membership of a pool, and fails its hosts, its archive and its claims system."""

import contextlib
import ctypes
import random
import shutil
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import get_args

from claims_proxy import ClaimsFault
from cluster import ZONES, wait_until
from history import Fault, read_clock_us
from pool_cluster import ARCHIVE_PORT, OTHER_ARCHIVE_PORT, Host, PoolCluster
from pool_history import Refusal
from pool_scenarios import PoolScenario, Track

# A host is `down` after 5 s, and its groups are sealed after 30 s.
ABSENCE_RANGES_S = ((0.1, 3), (0.1, 3), (5, 12), (32, 40))
HEALTH_TIMEOUT_S = 120
OUTAGE_STEPS = ("fail_archive", "fail_claims_system", "lose_claims_responses")
MAX_RUNNING_HOST_COUNT = 7


class PoolFaultInjector:
    """Runs each track of `scenario` in a thread. A step is the method with its name."""

    def __init__(
        self,
        cluster: PoolCluster,
        scenario: PoolScenario,
        seed: int,
        end_us: int,
        archive_return_us: ctypes.c_int64,
    ) -> None:
        self.cluster = cluster
        self.scenario = scenario
        self.seed = seed
        self.end_us = end_us
        self.archive_return_us = archive_return_us
        self.faults: list[Fault] = []
        # Kiln assumes that the hosts of at most one zone fail at a time.
        self.host_lock = threading.Lock()

    def inject_faults(self) -> list[Fault]:
        with ThreadPoolExecutor() as executor:
            list(executor.map(self.run_track, self.scenario.tracks))
        return sorted(self.faults, key=lambda fault: fault.start_us)

    def run_track(self, track: Track) -> None:
        rng = random.Random(f"{self.seed}-{track.steps}")
        end_us = min(self.end_us, read_clock_us() + track.end_s * 1e6)
        time.sleep(track.start_s)
        while True:
            for name in rng.sample(track.steps, len(track.steps)):
                step: Callable[[random.Random], None] = getattr(self, name)
                with contextlib.nullcontext() if name in OUTAGE_STEPS else self.host_lock:
                    if read_clock_us() >= end_us or self.cluster.errors:
                        return
                    with self.record_fault(f"step {name}"):
                        step(rng)
                self.sleep_between(rng, *track.interval_range_s)

    def sleep_between(self, rng: random.Random, min_s: float, max_s: float) -> None:
        time.sleep(max(0, min(rng.uniform(min_s, max_s), (self.end_us - read_clock_us()) / 1e6)))

    @contextlib.contextmanager
    def record_fault(self, action: str, *hosts: Host) -> Iterator[None]:
        start_us = read_clock_us()
        yield
        names = tuple(f"{role}-{h.name}-0" for h in hosts for role in ("gateway", "controller"))
        end_us = read_clock_us()
        self.faults.append(Fault(action, names, start_us, end_us, 0, end_us - start_us))

    def is_healthy(self) -> bool:
        """Return whether every replica has recovered, so that another one may fail."""
        status = self.cluster.read_status()
        states = {name: host["state"] for name, host in status.get("hosts", {}).items()}
        replicas = [node for name, node in status.get("members", {}).items() if name[:4] == "log-"]
        return (
            all(states.get(host.name) == "up" for host in self.cluster.list_serving_hosts())
            and not any(name.startswith("log-") for name in status["failures"])
            and all(replica["is_ready"] or replica["is_draining"] for replica in replicas)
        )

    def wait_until_healthy(self) -> None:
        # A host starts its replicas only after it has read the group table.
        time.sleep(2)
        if not wait_until(self.is_healthy, HEALTH_TIMEOUT_S, 1):
            status = self.cluster.run_command("cluster", "status").stdout
            self.cluster.errors.append(f"not healthy {HEALTH_TIMEOUT_S} s after a step:\n{status}")

    def wait_for_archive(self) -> None:
        """Without `discovery`, a new host needs the archive to find the cluster."""
        wait_until(lambda: read_clock_us() > self.archive_return_us.value, HEALTH_TIMEOUT_S)

    def choose_host(self, rng: random.Random) -> Host:
        return rng.choice(self.cluster.list_serving_hosts())

    def start_new_host(self, zone: int) -> Host:
        running_hosts = (host for host in self.cluster.hosts if host.is_running())
        leaving_hosts = [host for host in running_hosts if not host.is_serving()]
        room = MAX_RUNNING_HOST_COUNT - len(self.cluster.list_serving_hosts())
        wait_until(lambda: sum(map(Host.is_running, leaving_hosts)) < room, 60)
        self.wait_for_archive()
        host = self.cluster.create_host(zone)
        self.cluster.start_host(host)
        return host

    def choose_redundant_host(self, rng: random.Random) -> Host:
        """Return the oldest host of a zone, after adding one if it would be the last."""
        zone = min(self.cluster.list_serving_hosts(), key=lambda _: rng.random()).zone
        if len(self.cluster.list_serving_hosts(zone)) == 1:
            self.start_new_host(zone)
            self.wait_until_healthy()
        return self.cluster.list_serving_hosts(zone)[0]

    def copy_disk(self, host: Host) -> None:
        with self.record_fault("pause", host):
            host.signal_processes(signal.SIGSTOP)
            # SIGSTOP is asynchronous, and a rename or unlink may be in progress.
            time.sleep(0.05)
            shutil.copytree(host.get_disk(), host.directory / "snapshot", symlinks=True)
            host.signal_processes(signal.SIGCONT)

    def restore_disk(self, host: Host) -> None:
        shutil.rmtree(host.get_disk())
        (host.directory / "snapshot").rename(host.get_disk())

    @contextlib.contextmanager
    def crash_host(self, host: Host, rng: random.Random) -> Iterator[None]:
        """Kill the processes of `host`, or its whole machine, and start it again afterwards."""
        with self.record_fault("kill", host):
            is_reboot = rng.random() < 0.6
            with contextlib.ExitStack() as stack:
                if is_reboot:
                    stack.enter_context(self.cluster.network.silence_host(host.address))
                for path in self.cluster.kill_host(host):
                    if is_reboot:
                        path.unlink(missing_ok=True)
                self.sleep_between(rng, *rng.choice(ABSENCE_RANGES_S))
                yield
            if not (host.get_disk() / f"host-{host.name}" / "last-hosts").exists():
                self.wait_for_archive()
            self.cluster.start_host(host)
            self.wait_until_healthy()

    def add_host(self, rng: random.Random) -> None:
        zone = min(ZONES, key=lambda z: len(self.cluster.list_serving_hosts(z)) + rng.random())
        if len(self.cluster.list_serving_hosts()) < MAX_RUNNING_HOST_COUNT - 2:
            self.start_new_host(zone)
            self.wait_until_healthy()

    def remove_host(self, rng: random.Random) -> None:
        self.cluster.terminate_host(self.choose_redundant_host(rng))

    def remove_host_and_disk(self, rng: random.Random) -> None:
        """A handover counts as a lost disk, so no other fault overlaps it."""
        host = self.choose_redundant_host(rng)
        self.cluster.terminate_host(host)
        wait_until(lambda: not host.is_running(), self.cluster.leave_timeout_s + 30)
        shutil.rmtree(host.get_disk())
        self.wait_until_healthy()

    def return_departed_host(self, rng: random.Random) -> None:
        host = self.choose_redundant_host(rng)
        self.copy_disk(host)
        self.cluster.terminate_host(host)
        if wait_until(lambda: not host.is_running(), self.cluster.leave_timeout_s + 30):
            self.restore_disk(host)
            self.sleep_between(rng, 0.5, 5)
            self.cluster.start_host(host)
            self.wait_until_healthy()

    def restart_host(self, rng: random.Random) -> None:
        with self.crash_host(self.choose_host(rng), rng):
            pass

    def restart_with_empty_disk(self, rng: random.Random) -> None:
        with self.crash_host(host := self.choose_host(rng), rng):
            shutil.rmtree(host.get_disk())

    def restart_with_old_disk(self, rng: random.Random) -> None:
        self.copy_disk(host := self.choose_host(rng))
        self.add_host(rng)
        self.sleep_between(rng, 1, 5)
        with self.crash_host(host, rng):
            self.restore_disk(host)

    def kill_joining_host(self, rng: random.Random) -> None:
        if len(self.cluster.list_serving_hosts()) >= MAX_RUNNING_HOST_COUNT - 2:
            self.remove_host(rng)
        host = self.start_new_host(rng.choice(ZONES))
        time.sleep(rng.uniform(0.3, 4))
        with self.crash_host(host, rng):
            if rng.random() < 0.5:
                shutil.rmtree(host.get_disk())

    def kill_leaving_host(self, rng: random.Random) -> None:
        self.cluster.terminate_host(host := self.choose_redundant_host(rng))
        time.sleep(rng.uniform(0.1, 6))
        if host.is_running():
            with self.crash_host(host, rng):
                pass

    def pause_host(self, rng: random.Random) -> None:
        with self.record_fault("pause", host := self.choose_host(rng)):
            host.signal_processes(signal.SIGSTOP)
            self.sleep_between(rng, *rng.choice(ABSENCE_RANGES_S))
            host.signal_processes(signal.SIGCONT)
        self.wait_until_healthy()

    @contextlib.contextmanager
    def isolate_zone(self, zone: int, open_port: int) -> Iterator[None]:
        hosts = [host for host in self.cluster.hosts if host.zone == zone and host.is_running()]
        with self.record_fault("partition", *hosts):
            with self.cluster.network.partition_zone(zone, open_port):
                yield
        self.wait_until_healthy()

    def partition_zone(self, rng: random.Random) -> None:
        """The zone may still reach the archive. A host may leave meanwhile."""
        leaving_host = self.choose_redundant_host(rng)
        with self.isolate_zone(rng.choice(ZONES), rng.choice([0, ARCHIVE_PORT])):
            self.sleep_between(rng, 2, 10)
            if rng.random() < 0.5:
                self.cluster.terminate_host(leaving_host)
            self.sleep_between(rng, *rng.choice(((1, 10), (35, 45))))

    def partition_executor(self, rng: random.Random) -> None:
        """Until the faults end, the zone of the active executor reaches only the archive."""
        host = self.cluster.find_executor_host() or self.choose_host(rng)
        with self.isolate_zone(host.zone, ARCHIVE_PORT):
            wait_until(lambda: read_clock_us() > self.end_us, self.scenario.duration_s)

    def start_foreign_hosts(self, rng: random.Random) -> None:
        """Start a host for each documented refusal that needs no archive outage."""
        self.wait_for_archive()
        other_tls = self.cluster.directory / f"other-tls-{len(self.cluster.hosts)}"
        self.cluster.create_certificates(other_tls)
        member = self.choose_host(rng)
        replacements: dict[Refusal, tuple[str, str]] = {
            "wrong_key": (str(self.cluster.tls_directory), str(other_tls)),
            "other_cluster": (f':{ARCHIVE_PORT}"', f':{OTHER_ARCHIVE_PORT}"'),
            "other_settings": ("action_deferral_ms = ", "action_deferral_ms = 1"),
            "duplicate_name": ("", ""),
        }
        hosts = []
        for refusal, (old, new) in replacements.items():
            host = self.cluster.create_host(member.zone)
            text = self.cluster.config_path.read_text().replace(old, new)
            if refusal == "other_cluster":
                text = f'discovery = "{member.address}"\n{text}'
            if refusal == "duplicate_name":
                host.name = member.name
            (host.directory / self.cluster.config_path.name).write_text(text)
            self.cluster.start_host(host).expected_refusal = refusal
            hosts.append(host)
        wait_until(lambda: not any(map(Host.is_running, hosts)), 30)
        for host in filter(Host.is_running, hosts):
            self.cluster.kill_host(host)

    def fail_archive(self, rng: random.Random) -> None:
        """Drop the requests, or only the responses, so that writes have unknown outcomes."""
        match = rng.choice([f"tcp dport {ARCHIVE_PORT}", f"tcp sport {ARCHIVE_PORT}"])
        duration_us = int(rng.uniform(*self.scenario.outage_range_s) * 1e6)
        self.archive_return_us.value = min(read_clock_us() + 3_000_000 + duration_us, self.end_us)
        # A host that has just started finds the cluster first.
        time.sleep(3)
        with self.record_fault("archive_down"), self.cluster.network.drop_packets(match):
            self.wait_for_archive()

    def fail_claims_system(self, rng: random.Random) -> None:
        """One outage has up to three kinds of failure."""
        kinds = rng.sample(get_args(ClaimsFault), rng.randint(1, 3))
        with self.record_fault("claims_down"):
            for kind in kinds:
                self.cluster.claims_proxy.fault = kind
                self.sleep_between(rng, *(s / len(kinds) for s in self.scenario.outage_range_s))
            self.cluster.claims_proxy.fault = None

    def lose_claims_responses(self, rng: random.Random) -> None:
        with self.record_fault("claims_down"):
            self.cluster.claims_proxy.fault = "claims_lost_response"
            self.sleep_between(rng, 1, 4)
            self.cluster.claims_proxy.fault = None
