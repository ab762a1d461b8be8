"""A network namespace for each host, on a bridge whose firewall injects the network faults."""

import contextlib
import ctypes
import os
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path

from cluster import wait_until

CLONE_NEWNET = 0x40000000
# The carrier, the archive, the claims system and the commands use this address of the bridge.
HUB_ADDRESS = "10.88.0.100"


def get_host_address(index: int, zone: int) -> str:
    """The last number is the zone plus 1, as `carrier_links` expects."""
    return f"10.88.{index}.{zone + 1}"


def get_host_name(address: str) -> str:
    return f"h{address.split('.')[2]}"


def run_ip_commands(*commands: str, prefix: tuple[str, ...] = ()) -> None:
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


class Machine:
    """A network namespace, which outlasts the processes of a host."""

    def __init__(self, index: int, address: str) -> None:
        self.holder = subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE)
        link, own_namespace = f"/proc/{self.holder.pid}/ns/net", os.readlink("/proc/self/ns/net")
        if not wait_until(lambda: os.readlink(link) != own_namespace, 10, 0.01):
            raise TimeoutError(f"unshare created no namespace for {address} within 10 s")
        self.command_prefix = ("nsenter", f"--net={link}")
        run_ip_commands(
            f"link add name veth{index} type veth peer name eth0 netns {self.holder.pid}",
            f"link set dev veth{index} master br0 up",
        )
        run_ip_commands(
            f"address add {address}/16 dev eth0",
            "link set dev eth0 up",
            "link set dev lo up",
            prefix=self.command_prefix,
        )


def list_child_processes(process_id: int) -> list[int]:
    child_ids: list[int] = []
    for path in Path(f"/proc/{process_id}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            child_ids += map(int, path.read_text().split())
    return child_ids


class Network:
    """Moves this process into a new namespace, so create it before any thread."""

    def __init__(self) -> None:
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNET) failed; it requires root")
        run_ip_commands(
            "link set dev lo up",
            "link add name br0 address 02:00:00:00:00:01 type bridge",
            f"address add {HUB_ADDRESS}/16 dev br0",
            "link set dev br0 up",
        )
        self.rules: list[str] = []
        self.lock = threading.Lock()

    def load_rules(self) -> None:
        body = "\n".join(self.rules)
        chains = "".join(
            f"chain {hook} {{\ntype filter hook {hook} priority 0\n{body}\n}}\n"
            for hook in ("input", "forward", "output")
        )
        script = (
            f"table bridge faults\ndelete table bridge faults\ntable bridge faults {{\n{chains}}}"
        )
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    @contextlib.contextmanager
    def drop_packets(self, *matches: str) -> Iterator[None]:
        rules = [f"{match} drop" for match in matches]
        with self.lock:
            self.rules += rules
            self.load_rules()
        yield
        with self.lock:
            for rule in rules:
                self.rules.remove(rule)
            self.load_rules()

    def silence_host(self, address: str) -> contextlib.AbstractContextManager[None]:
        return self.drop_packets(f"ip saddr {address}", f"ip daddr {address}")

    def partition_zone(self, zone: int, open_port: int) -> contextlib.AbstractContextManager[None]:
        """Drop the zone's TCP traffic, except on `open_port`. SIP and RTP use UDP, and pass."""
        # nft would merge two plain comparisons into one, which only both ports together fail.
        ports = " ".join(f"tcp {field} != {{ 1, {open_port} }}" for field in ("sport", "dport"))
        inside, outside = (f"& 0.0.0.255 {operator} 0.0.0.{zone + 1}" for operator in ("==", "!="))
        return self.drop_packets(
            f"{ports} ip saddr {inside} ip daddr {outside}",
            f"{ports} ip saddr {outside} ip daddr {inside}",
        )
