"""Applies a seeded sequence of faults to a cluster."""

import contextlib
import itertools
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from cluster import FLEET, MEMBER_PORT_OFFSETS, ZONES, Cluster, Node, wait_until
from history import Fault, read_clock_us
from proxy import Rule
from volatile_disk import VolatileDisk

MEMBERS = list(MEMBER_PORT_OFFSETS)
DISK_ACTIONS = ("wipe_disk", "rollback_disk", "corrupt_disk")
# Nodes run for up to this long after their disks stop completing syncs.
MAX_SYNC_STALL_S = 0.3
# In each delayed direction. They span the fence's 80 ms, and stay below the gateway timeout.
LINK_DELAYS_US = (20_000, 35_000, 60_000, 100_000, 150_000, 150_000, 300_000)
# A throttled replica receives a share in this range of what the rated calls' frames need.
THROTTLED_SHARE_RANGE = (0.5, 0.8)
CALL_BYTES_PER_S = 12_000
# A starved node shares one core with busy loops, and gets 1.5% of it divided by their number.
STARVED_NICE = 19
BUSY_LOOP_COUNT_RANGE = (1, 4)


@dataclass(frozen=True)
class FaultMix:
    # Pairs of action and target: a role (one node), "every ROLE", "most ROLE" (all but one),
    # "zone", "cluster", "archive", "workers" (those of one zone) or "all" (the cluster, the claims
    # server and the archive).
    faults: list[tuple[str, str]]
    duration_range_s: tuple[float, float]
    concurrency: int

    def has_link_delays(self) -> bool:
        return any(action in DELAY_ACTIONS for action, _ in self.faults)

    def has_power_loss(self) -> bool:
        return any(action == "power_loss" for action, _ in self.faults)


BASIC = [(action, role) for action in ("kill", "pause", "partition") for role in [*MEMBERS, *FLEET]]
BASIC += [("wipe_disk", "log")]
EXTENDED = [
    *BASIC,
    *((action, role) for action in ("block_outbound", "block_inbound") for role in MEMBERS),
    *((action, role) for action in ("reset", "drain") for role in [*MEMBERS, "asr", "tts", "tool"]),
    *((action, "zone") for action in ("kill", "pause", "partition")),
    *((action, "log") for action in DISK_ACTIONS),
    *((action, "claims-server") for action in ("kill", "pause")),
    ("partition_from_log", "controller"),
    ("unmount", "archive"),
]
OUTAGES = [
    ("kill", "cluster"),
    *((action, f"every {role}") for action in ("kill", "pause") for role in [*MEMBERS, *FLEET]),
]
STORAGE = [fault for fault in EXTENDED if fault[1] in ("log", "controller") and fault[0] != "drain"]
GATEWAYS = [fault for fault in EXTENDED if fault[1] == "gateway"]
STALLS = [
    (action, role) for action in ("block_outbound", "block_inbound", "pause") for role in MEMBERS
]
POWER = [("power_loss", target) for target in ("zone", "all", "every log", "claims-server")]
# A killed replica leaves unsynced writes, which its next process reads.
POWER += [("kill", "log")]
DELAY_ACTIONS = ("delay", "delay_outbound", "delay_inbound")
DELAYS = [(action, target) for action in DELAY_ACTIONS for target in [*MEMBERS, *FLEET, "zone"]]
DEGRADED = [fault for fault in DELAYS * 2 + EXTENDED if fault[1] in ("gateway", "controller")]
PARTIAL = [("partition_carrier", "gateway"), ("partition_claims", "tool"), ("delay", "workers")]
PROLONGED = [(action, "gateway") for action in ("partition", "block_outbound", "block_inbound")]
PROLONGED += [("partition", "zone"), ("pause", "every log"), ("kill", "every controller")]
PROLONGED += [("unmount", "archive"), ("pause", "claims-server")]
STARVATION = [("starve", target) for role in MEMBERS for target in (role, f"every {role}")]
DISPATCH = [(action, "gateway") for action in ("kill", "pause", "partition", "drain")]
DISPATCH += [("kill", "zone"), ("kill", "controller"), ("unmount", "archive")]
MIXES = {
    "none": FaultMix([], (0, 0), 0),
    "basic": FaultMix(BASIC, (0.5, 2.5), 1),
    "extended": FaultMix(EXTENDED, (0.1, 6), 1),
    "long": FaultMix(EXTENDED, (8, 25), 2),
    "prolonged": FaultMix(PROLONGED, (35, 58), 1),
    "archive": FaultMix([("unmount", "archive")], (20, 40), 1),
    "overlapping": FaultMix(EXTENDED + OUTAGES, (0.1, 5), 3),
    "outages": FaultMix(OUTAGES, (0.5, 14), 1),
    "gateways": FaultMix(GATEWAYS, (0.1, 14), 2),
    "stalls": FaultMix(STALLS, (0.03, 0.7), 3),
    "storage": FaultMix(STORAGE, (0.05, 1.5), 3),
    "power": FaultMix(POWER, (0.1, 4), 1),
    "delays": FaultMix(DELAYS, (6, 20), 2),
    "partial": FaultMix(PARTIAL, (1, 25), 1),
    "degraded": FaultMix(DEGRADED, (1, 14), 2),
    "pool": FaultMix([("pause", "most tts")], (20, 30), 1),
    "bandwidth": FaultMix([("throttle", "every log")], (20, 30), 1),
    "starvation": FaultMix(STARVATION, (4, 12), 1),
    "dispatch": FaultMix(DISPATCH, (3, 20), 1),
}


def corrupt_segments(directory: Path, rng: random.Random) -> None:
    """Overwrite 64 bytes in each 256 KiB of every segment file."""
    for path in directory.glob("*.segment"):
        with path.open("r+b") as segment:
            for offset in range(0, path.stat().st_size, 1 << 18):
                segment.seek(offset + rng.randrange((1 << 18) - 64))
                segment.write(rng.randbytes(64))


class FaultInjector:
    def __init__(self, cluster: Cluster, mix: FaultMix, seed: int, end_us: int) -> None:
        self.cluster = cluster
        self.mix = mix
        self.seed = seed
        self.end_us = end_us
        self.is_stopped = False
        self.reboot_flags = itertools.cycle((True, False))
        self.faults: list[Fault] = []
        self.node_locks = {node: threading.Lock() for node in cluster.nodes}
        # Kiln assumes that at most one replica of a group has lost synced data at a time.
        self.disk_lock = threading.Lock()
        self.archive_lock = threading.Lock()

    def inject_faults(self) -> list[Fault]:
        with ThreadPoolExecutor() as executor:
            try:
                list(executor.map(self.run_sequence, range(self.mix.concurrency)))
            finally:
                # After an interrupt, each sequence ends with its current fault.
                self.is_stopped = True
        return sorted(self.faults, key=lambda fault: fault.start_us)

    def run_sequence(self, sequence_index: int) -> None:
        rng = random.Random(f"{self.seed}-faults-{sequence_index}")
        while True:
            for action, target in rng.sample(self.mix.faults, len(self.mix.faults)):
                if self.is_stopped or read_clock_us() >= self.end_us:
                    return
                with self.disk_lock if action in DISK_ACTIONS else contextlib.nullcontext():
                    self.run_fault(action, target, rng)
                time.sleep(rng.uniform(0.1, 0.4) * self.mix.duration_range_s[1])

    def select_nodes(self, target: str, rng: random.Random) -> list[Node]:
        if target == "archive":
            return []
        if target == "all":
            return self.cluster.nodes
        if target == "workers":
            zone = rng.choice(ZONES)
            return [node for node in self.cluster.get_nodes(*FLEET) if node.zone == zone]
        if target in ("zone", "cluster"):
            zones = [rng.choice(ZONES)] if target == "zone" else ZONES
            return [node for node in self.cluster.get_nodes(*MEMBERS, *FLEET) if node.zone in zones]
        nodes = self.cluster.get_nodes(target.split()[-1])
        if target.startswith("most "):
            return sorted(rng.sample(nodes, len(nodes) - 1), key=nodes.index)
        return nodes if target.startswith("every ") else [rng.choice(nodes)]

    def run_fault(self, action: str, target: str, rng: random.Random) -> None:
        nodes = self.select_nodes(target, rng)
        names = tuple(node.name for node in nodes)
        delay_us = rng.choice(LINK_DELAYS_US) if action in DELAY_ACTIONS else 0
        with contextlib.ExitStack() as stack:
            for node in nodes:
                stack.enter_context(self.node_locks[node])
            start_us = read_clock_us()
            if action == "pause":
                stack.enter_context(self.pause_nodes(nodes))
            elif action == "starve":
                stack.enter_context(self.starve_nodes(nodes, rng))
            elif action == "throttle":
                stack.enter_context(self.throttle_links(names, rng))
            elif action == "partition_carrier":
                stack.enter_context(self.partition_carrier(nodes[0]))
            elif action == "unmount":
                stack.enter_context(self.unmount_archive())
            elif action == "power_loss":
                disk_names = (*names, "archive") if target == "all" else names
                stack.enter_context(self.cut_power(nodes, disk_names, rng))
            elif action in ("kill", "drain", *DISK_ACTIONS):
                stack.enter_context(self.stop_nodes(action, nodes, rng))
            elif action in DELAY_ACTIONS:
                stack.enter_context(self.delay_links(action, frozenset(names), delay_us))
            else:
                stack.enter_context(self.block_links(action, frozenset(names), rng))
            duration_s = rng.uniform(*self.mix.duration_range_s)
            time.sleep(duration_s)
        if not wait_until(lambda: all(map(self.cluster.is_node_ready, nodes)), 90):
            self.cluster.errors.append(f"{names} not ready 90 s after {action}")
            self.is_stopped = True
        self.faults.append(
            Fault(action, names, start_us, read_clock_us(), delay_us, int(duration_s * 1e6))
        )

    @contextlib.contextmanager
    def unmount_archive(self) -> Iterator[None]:
        """Remove the marker file, without which the archive counts as unavailable."""
        marker = self.cluster.directory / "data" / "archive" / "kiln-archive"
        with self.archive_lock:
            moved_marker = marker.rename(self.cluster.directory / marker.name)
            yield
            moved_marker.replace(marker)

    @contextlib.contextmanager
    def partition_carrier(self, gateway: Node) -> Iterator[None]:
        self.cluster.carrier_partition_flags[gateway.zone] = True
        yield
        self.cluster.carrier_partition_flags[gateway.zone] = False

    @contextlib.contextmanager
    def pause_nodes(self, nodes: list[Node]) -> Iterator[None]:
        for node in nodes:
            self.cluster.processes[node].send_signal(signal.SIGSTOP)
        yield
        for node in nodes:
            self.cluster.processes[node].send_signal(signal.SIGCONT)

    def schedule_threads(self, nodes: list[Node], cores: set[int], nice: int) -> None:
        for node in nodes:
            for path in Path(f"/proc/{self.cluster.processes[node].pid}/task").iterdir():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(path.name), cores)
                    os.setpriority(os.PRIO_PROCESS, int(path.name), nice)

    @contextlib.contextmanager
    def starve_nodes(self, nodes: list[Node], rng: random.Random) -> Iterator[None]:
        """Restoring the nodes' priority needs CAP_SYS_NICE."""
        cores = os.sched_getaffinity(0)
        core = rng.choice(sorted(cores))
        with contextlib.ExitStack() as stack:
            for _ in range(rng.randint(*BUSY_LOOP_COUNT_RANGE)):
                command = [sys.executable, "-c", "while True: pass"]
                busy_loop = stack.enter_context(subprocess.Popen(command))
                stack.callback(busy_loop.kill)
                os.sched_setaffinity(busy_loop.pid, {core})
            self.schedule_threads(nodes, {core}, STARVED_NICE)
            yield
        self.schedule_threads(nodes, cores, os.getpriority(os.PRIO_PROCESS, 0))

    @contextlib.contextmanager
    def throttle_links(self, names: tuple[str, ...], rng: random.Random) -> Iterator[None]:
        rate = rng.uniform(*THROTTLED_SHARE_RANGE) * self.cluster.capacity * CALL_BYTES_PER_S
        self.cluster.byte_rates.update(dict.fromkeys(names, rate))
        self.cluster.update_proxies()
        yield
        self.cluster.byte_rates.clear()
        self.cluster.update_proxies()

    @contextlib.contextmanager
    def stop_nodes(self, action: str, nodes: list[Node], rng: random.Random) -> Iterator[None]:
        disk = self.cluster.directory / "data" / nodes[0].name
        snapshot = self.cluster.directory / "snapshot"
        if action == "rollback_disk":
            with self.pause_nodes(nodes):
                # SIGSTOP is asynchronous, and a rename or unlink may be in progress.
                time.sleep(0.05)
                shutil.copytree(disk, snapshot)
            time.sleep(rng.uniform(*self.mix.duration_range_s) * 2)
        if action == "drain":
            # A node that another fault has just restarted has no SIGTERM handler yet.
            time.sleep(0.5)
        # Every other kill, from the first, is a reboot, after which a replica needs its peers.
        memory_paths = self.cluster.list_shared_memory(nodes) if action == "kill" else []
        for node in nodes:
            (self.cluster.drain_node if action == "drain" else self.cluster.kill_node)(node)
        if len(memory_paths) > 0 and next(self.reboot_flags):
            for path in memory_paths:
                path.unlink(missing_ok=True)
        if action in ("wipe_disk", "rollback_disk"):
            shutil.rmtree(disk)
        if action == "rollback_disk":
            snapshot.rename(disk)
        if action == "corrupt_disk":
            corrupt_segments(disk, random.Random(rng.random()))
        yield
        for node in nodes:
            self.cluster.start_node(node)

    @contextlib.contextmanager
    def cut_power(
        self, nodes: list[Node], disk_names: tuple[str, ...], rng: random.Random
    ) -> Iterator[None]:
        disks = [disk for name, disk in self.cluster.disks.items() if name in disk_names]
        # The delays make the replicas diverge, and expose an acknowledgement sent before its sync.
        for disk in rng.sample(disks, len(disks)):
            disk.cut_power()
            time.sleep(rng.uniform(0, MAX_SYNC_STALL_S / len(disks)))
        memory_paths = self.cluster.list_shared_memory(nodes)
        processes = [self.cluster.send_sigkill(node) for node in nodes]
        with ThreadPoolExecutor(len(disks)) as executor:
            # Concurrent, because a process that is blocked on one disk keeps its other disks busy.
            list(executor.map(VolatileDisk.unmount_file_system, disks))
            list(executor.map(VolatileDisk.mount_file_system, disks))
        for process in processes:
            process.wait()
        for path in memory_paths:
            path.unlink(missing_ok=True)
        yield
        for node in nodes:
            self.cluster.start_node(node)

    @contextlib.contextmanager
    def delay_links(self, action: str, names: frozenset[str], delay_us: int) -> Iterator[None]:
        rules_by_action: dict[str, list[Rule]] = {
            "delay": [(names, None), (None, names)],
            "delay_outbound": [(names, None)],
            "delay_inbound": [(None, names)],
        }
        delays = [(rule, delay_us / 1e6) for rule in rules_by_action[action]]
        self.cluster.delays.extend(delays)
        self.cluster.update_proxies()
        yield
        for delay in delays:
            self.cluster.delays.remove(delay)
        self.cluster.update_proxies()

    @contextlib.contextmanager
    def block_links(self, action: str, names: frozenset[str], rng: random.Random) -> Iterator[None]:
        replicas = frozenset(node.name for node in self.cluster.get_nodes("log"))
        servers = frozenset(node.name for node in self.cluster.get_nodes("claims-server"))
        rules_by_action: dict[str, list[Rule]] = {
            "partition": [(names, None), (None, names)],
            "block_outbound": [(names, None)],
            "block_inbound": [(None, names)],
            "partition_from_log": [(names, replicas), (replicas, names)],
            "partition_claims": [(names, servers), (servers, names)],
            "reset": [],
        }
        self.cluster.rules.extend(rules_by_action[action])
        self.cluster.update_proxies(names if action == "reset" else frozenset())
        yield
        for rule in rules_by_action[action]:
            self.cluster.rules.remove(rule)
        # The delayed bytes are either delivered late or discarded with their connections.
        self.cluster.update_proxies(names if rng.random() < 0.3 else frozenset())
