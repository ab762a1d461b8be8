"""Starts and stops the hosts of one pool on this machine, by the metric `kiln_pool_hosts_needed`.

    python3 examples/autoscaler.py --config cluster.toml --pool main --max-hosts 30

A cloud's autoscaler does the same with machines. It keeps the zones equal, grows at once, shrinks
only after the need has stayed lower for a while, stops the oldest hosts first, and replaces any
host that exits. Ctrl-C drains every host. Beyond loopback, KILN_METRICS_TOKEN must hold
`console.metrics_token`.
"""

import argparse
import itertools
import os
import re
import shlex
import signal
import subprocess
import time
from collections import deque
from dataclasses import dataclass
from urllib.request import ProxyHandler, Request, build_opener

ZONE_COUNT = 3
HTTP_PORT = 7039
POLL_INTERVAL_S = 1


@dataclass
class Host:
    name: str
    zone: int
    address: str
    process: subprocess.Popen[bytes]
    is_leaving: bool = False


def print_event(text: str) -> None:
    print(f"{time.time():.1f} {text}", flush=True)


class Autoscaler:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        # Oldest first.
        self.hosts: list[Host] = []
        self.numbers = [itertools.cycle(range(1, 255)) for _ in range(ZONE_COUNT)]
        # The hosts that each zone needed recently, and when.
        self.samples: deque[tuple[float, int]] = deque([(time.monotonic(), 1)])

    def fetch_needed_count(self, host: Host) -> int | None:
        headers = {"Authorization": f"Bearer {os.environ.get('KILN_METRICS_TOKEN', '')}"}
        request = Request(f"http://{host.address}:{HTTP_PORT}/metrics", headers=headers)
        try:
            with build_opener(ProxyHandler({})).open(request, timeout=0.5) as response:
                text = response.read().decode()
        except OSError:
            return None
        pattern = rf'^kiln_pool_hosts_needed{{pool="{re.escape(self.options.pool)}"}} (\d+)$'
        match = re.search(pattern, text, re.MULTILINE)
        return int(match[1]) if match else None

    def update_samples(self) -> None:
        """Takes the highest answer of one host in each zone, because a zone may be cut off."""
        oldest = {host.zone: host for host in reversed(self.hosts) if not host.is_leaving}
        counts = [self.fetch_needed_count(host) for host in oldest.values()]
        if answers := [count for count in counts if count is not None]:
            now = time.monotonic()
            self.samples.append((now, min(max(answers), self.options.max_hosts) // ZONE_COUNT))
            while self.samples[0][0] < now - self.options.shrink_delay:
                self.samples.popleft()

    def start_host(self, zone: int) -> None:
        used_addresses = {host.address for host in self.hosts}
        for number in self.numbers[zone]:
            address = self.options.address.format(zone=zone, number=number)
            if address not in used_addresses:
                break
        name = f"{self.options.pool}-{zone}-{number}"
        command = [
            *shlex.split(self.options.prefix.format(address=address)),
            *[self.options.kiln, "cluster", "run", f"--config={self.options.config}"],
            *[f"--pool={self.options.pool}", f"--zone={zone}"],
            *[f"--host={name}", f"--address={address}"],
        ]
        process = subprocess.Popen(command, start_new_session=True)
        self.hosts.append(Host(name, zone, address, process))
        print_event(f"started {name} at {address} as process {process.pid}")

    def stop_host(self, host: Host) -> None:
        host.is_leaving = True
        host.process.terminate()
        print_event(f"stopping {host.name}")

    def scale_zones(self) -> None:
        for host in [host for host in self.hosts if host.process.poll() is not None]:
            self.hosts.remove(host)
            print_event(f"{host.name} exited with {host.process.returncode}")
        target_count = max(1, *(count for _, count in self.samples))
        for zone in range(ZONE_COUNT):
            serving = [host for host in self.hosts if host.zone == zone and not host.is_leaving]
            for _ in range(target_count - len(serving)):
                self.start_host(zone)
            if len(serving) > target_count:
                self.stop_host(serving[0])

    def run(self) -> None:
        try:
            while True:
                self.scale_zones()
                time.sleep(POLL_INTERVAL_S)
                self.update_samples()
        except KeyboardInterrupt:
            for host in self.hosts:
                self.stop_host(host)
            for host in self.hosts:
                host.process.wait()


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--config", required=True, help="the cluster file")
    parser.add_argument("--pool", required=True)
    parser.add_argument("--max-hosts", type=int, default=12, help="default: %(default)s")
    parser.add_argument("--shrink-delay", type=float, default=60, help="default: %(default)s s")
    parser.add_argument("--kiln", default="kiln", help="the binary")
    parser.add_argument("--address", default="127.1.{zone}.{number}", help="default: %(default)s")
    parser.add_argument("--prefix", default="", help="a command that runs a host at {address}")
    options = parser.parse_args()
    if not ZONE_COUNT <= options.max_hosts <= 300:
        parser.error(f"--max-hosts must be from {ZONE_COUNT} to 300")
    check = subprocess.run([options.kiln, "cluster", "check", f"--config={options.config}"])
    if check.returncode != 0:
        raise SystemExit(check.returncode)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    Autoscaler(options).run()


if __name__ == "__main__":
    main()
