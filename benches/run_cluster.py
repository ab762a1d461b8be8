"""Lays out a benchmark cluster on separate hosts, and runs one host's share of it.

Copy the binaries and one `kiln cluster certificates` directory to every host. Then run each step
on all hosts at once, with the same arguments except for `--host`:

    run_cluster.py start --host NAME --calls 1500 --tls tls --gateways a b c --controllers d e f \\
        --logs g h i --workers j k l --stores m --generators n o
    run_cluster.py load ... -- --calls 1000 --transport sip --start-at TIME --measurements FILE
    run_cluster.py stop ...

A host's zone is its index in a list, modulo 3. A host may have several roles. The first store also
runs the stand-in claims system. Pool the generators' files with `kiln bench --merge`.
"""

import argparse
import json
import math
import os
import shutil
import signal
import socket
import subprocess
import sys
import tomllib
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[1]
ROLES = ["gateways", "controllers", "logs", "workers", "stores", "generators"]
STORE_PORT = 9000
# The reference profile's fleet for 40,000 calls.
WORKER_COUNTS = tomllib.loads((ROOT / "profiles/reference.toml").read_text())["fleet"]
STORE_ENVIRONMENT = {"AWS_ALLOW_HTTP": "true", "NO_PROXY": "*"}


def plan_hosts(options: argparse.Namespace) -> dict[str, dict[str, Any]]:
    hosts: dict[str, dict[str, Any]] = {}
    for role in ROLES[:-1]:
        for index, name in enumerate(getattr(options, role)):
            host = hosts.setdefault(name, {"name": name, "address": name, "zone": index % 3})
            if role == "gateways":
                host["gateways"] = options.gateways_per_host
            elif role == "controllers":
                host["controllers"] = options.controllers_per_host
            elif role == "logs":
                host["log_groups"] = [index // 3]
            elif role == "workers":
                for stage, count in WORKER_COUNTS.items():
                    share = count * options.calls / 40_000 / len(options.workers)
                    host[f"workers.{stage}"] = math.ceil(share)
    hosts[options.stores[0]]["claims_server"] = True
    return hosts


def format_table(table: dict[str, Any]) -> str:
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())


def format_cluster_file(options: argparse.Namespace) -> str:
    settings = {
        "calls": options.calls,
        "models": "simulated",
        "tls_directory": str(options.tls.resolve()),
        "archive.s3.bucket": "kiln",
        "archive.s3.region": "benchmark",
        "archive.s3.access_key_id": "benchmark",
        "archive.s3.secret_access_key": "benchmark",
        "claims.token": "benchmark-claims-token",
        "gateway.sip.allowed_networks": [
            f"{socket.gethostbyname(name)}/32" for name in options.generators
        ],
    }
    hosts = [f"\n[[host]]\n{format_table(host)}" for host in plan_hosts(options).values()]
    return "".join([format_table(settings), *(f"{line}\n" for line in options.set), *hosts])


def run_kiln(options: argparse.Namespace, *arguments: str) -> int:
    # Each host uses its own store. The endpoint is not in the file, which must be equal everywhere.
    names = list(dict.fromkeys(name for role in ROLES for name in getattr(options, role)))
    store = options.stores[names.index(options.host) % len(options.stores)]
    environment = {**os.environ, **STORE_ENVIRONMENT, "AWS_ENDPOINT": format_store_url(store)}
    command = [options.binaries / "kiln", *arguments, f"--config={options.directory}/cluster.toml"]
    return subprocess.run(command, env=environment, check=False).returncode


def format_store_url(name: str) -> str:
    return f"http://{name}:{STORE_PORT}"


def start_store(options: argparse.Namespace) -> None:
    command = [
        options.binaries / "kiln-memory-store",
        f"--listen=0.0.0.0:{STORE_PORT}",
        f"--servers={','.join(map(format_store_url, options.stores))}",
        f"--index={options.stores.index(options.host)}",
    ]
    with (options.directory / "store.log").open("wb") as output:
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output, stderr=output)
    (options.directory / "store.pid").write_text(str(process.pid))


def start_host(options: argparse.Namespace) -> int:
    options.directory.mkdir(parents=True)
    (options.directory / "cluster.toml").write_text(format_cluster_file(options))
    if options.host in options.stores:
        start_store(options)
    if options.host not in plan_hosts(options):
        return 0
    return run_kiln(options, "cluster", "up", f"--host={options.host}")


def play_load(options: argparse.Namespace) -> int:
    if options.host not in options.generators:
        return 0
    shard = f"--shard={options.generators.index(options.host)}/{len(options.generators)}"
    return run_kiln(options, "bench", shard, "--delete-audio", *options.bench_arguments)


def stop_host(options: argparse.Namespace) -> int:
    """Kills the host's processes without a drain, and deletes its data."""
    for path in [
        *options.directory.glob("data/run/supervisor-*.pid"),
        *options.directory.glob("store.pid"),
    ]:
        pid = int(path.read_text())
        if Path(f"/proc/{pid}/exe").resolve().parent == options.binaries.resolve():
            os.kill(pid, signal.SIGKILL)
    if (options.directory / "cluster.toml").exists():
        shutil.rmtree(options.directory)
    return 0


def main() -> int:
    steps = {"start": start_host, "load": play_load, "stop": stop_host}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("step", choices=steps)
    parser.add_argument("--host", required=True, help="this host's name in the lists")
    parser.add_argument("--calls", type=int, required=True, help="the rated capacity")
    parser.add_argument("--tls", type=Path, required=True)
    for role in ROLES:
        parser.add_argument(f"--{role}", nargs="+", required=True, metavar="HOST")
    parser.add_argument("--gateways-per-host", type=int, default=1)
    parser.add_argument("--controllers-per-host", type=int, default=1)
    parser.add_argument("--set", action="append", default=[], help="a line of the cluster file")
    parser.add_argument("--binaries", type=Path, default=ROOT / "target/release")
    parser.add_argument(
        "--directory",
        type=Path,
        default=Path("kiln-benchmark"),
        help="must not exist; `stop` deletes it",
    )
    separator_index = [*sys.argv, "--"].index("--")
    options = parser.parse_args(sys.argv[1:separator_index])
    options.bench_arguments = sys.argv[separator_index + 1 :]
    return steps[options.step](options)


if __name__ == "__main__":
    sys.exit(main())
