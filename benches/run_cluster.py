"""Runs a benchmark on separate hosts, without any connection between them but Kiln's own.

Copy the binaries and one `kiln cluster certificates` directory to every host. Then run one command
on all hosts at once, with the same arguments except for `--host`:

    run_cluster.py run --host NAME --start-at TIME --output OUTPUT --calls 1500 --tls tls \\
        --gateways a b c --controllers d e f --logs g h i --workers j k l --stores m \\
        --generators n o -- --workload workloads/silent-zone-loss.toml --calls 1000 --transport sip

Each host starts its share of the cluster, and from the Unix time TIME plays its callers, applies
its faults and measures itself. Call histories and node output fill OUTPUT up to `--output-bytes`.
The options after `--` go to `kiln bench`. When every host has finished:

    run_cluster.py stop           # on every host: kills its processes and deletes its data
    run_cluster.py merge FILES    # FILES holds every host's OUTPUT, each in a subdirectory

A host's zone is its index in a list, modulo 3. A host may have several roles. The stand-in claims
system behaves as in `peak`, and runs on `--claims-host` or else on the first store.

With `--grow FROM TO`, the file has pools instead of hosts. In each role, the first hosts of the
list (`--initial-fraction`, in whole threes) start at once, and the others join at even intervals
from FROM to TO seconds after TIME. The claims host may then only be a store or a generator too.
"""

import argparse
import contextlib
import gzip
import itertools
import json
import lzma
import math
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[1]
ROLES = ["gateways", "controllers", "logs", "workers", "stores", "generators"]
STORE_PORT = 9000
FLOOR_PORT = 9001
TRUNK_PORT = 9002
# The reference profile's fleet for 40,000 calls.
WORKER_COUNTS = tomllib.loads((ROOT / "profiles/reference.toml").read_text())["fleet"]
CLAIMS = tomllib.loads((ROOT / "workloads/peak.toml").read_text())["claims"]
STORE_ENVIRONMENT = {"AWS_ALLOW_HTTP": "true", "NO_PROXY": "*"}
# The cluster must be ready this long before --start-at, when the generators connect to it.
PREPARATION_S = 15
START_TIMEOUT_S = 45
SUPERVISOR_PID_PATTERN = "data/run/supervisor-*.pid"
STATUS_INTERVAL_S = 5
MAX_LOG_BYTES = 200_000
# The histories that `kiln bench --dump` writes of calls without a violation or a drop.
MINOR_HISTORY_KEYS = ("cut_off", "slow_reply", "stutter", "unpaid")


def list_zones(options: argparse.Namespace, role: str) -> list[int]:
    if role == "gateways" and options.gateways_per_zone:
        # Interleaved, so that the hosts that start first have the same proportions.
        counts = enumerate(options.gateways_per_zone)
        ranks = sorted((index / count, zone) for zone, count in counts for index in range(count))
        return [zone for _, zone in ranks]
    return [index % 3 for index in range(len(getattr(options, role)))]


def get_claims_host(options: argparse.Namespace) -> str:
    return str(options.claims_host or options.stores[0])


def plan_hosts(options: argparse.Namespace) -> dict[str, dict[str, Any]]:
    hosts: dict[str, dict[str, Any]] = {}
    for role in ROLES[:-1]:
        zones = list_zones(options, role)
        for index, name in enumerate(getattr(options, role)):
            host = hosts.setdefault(name, {"name": name, "address": name, "zone": zones[index]})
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
    name = get_claims_host(options)
    hosts.setdefault(name, {"name": name, "address": name, "zone": 1})["claims_server"] = True
    return hosts


def list_roles(options: argparse.Namespace, host: str) -> list[str]:
    return [role for role in ROLES[:-2] if host in getattr(options, role)]


def plan_pools(options: argparse.Namespace) -> dict[str, dict[str, Any]]:
    """Returns a pool for each combination of roles."""
    pools = {}
    for name, host in plan_hosts(options).items():
        if roles := list_roles(options, name):
            counts = [len(getattr(options, role)) for role in roles]
            host_count = len(options.controllers) if "controllers" in roles else min(counts)
            pools["-".join(roles)] = {
                "calls": math.ceil(options.calls / host_count),
                "log_replicas": int("logs" in roles),
                **{key: value for key, value in host.items() if key.split(".")[0] in ROLES},
            }
    return pools


def compute_join_time(options: argparse.Namespace) -> float:
    """Returns the Unix time at which this host joins its pool, or 0 to start at once."""
    times = []
    for role in list_roles(options, options.host):
        hosts = getattr(options, role)
        initial_count = 3 * math.ceil(len(hosts) * options.initial_fraction / 3)
        index, (first_s, last_s) = hosts.index(options.host) - initial_count, options.grow
        delay_s = first_s + (last_s - first_s) * index / max(1, len(hosts) - initial_count - 1)
        times.append(0 if index < 0 else options.start_at + delay_s)
    return min(times, default=0)


def format_table(table: dict[str, Any]) -> str:
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())


def list_trunks(options: argparse.Namespace) -> list[str]:
    return [f"{socket.gethostbyname(name)}:{TRUNK_PORT}" for name in options.generators]


def format_cluster_file(options: argparse.Namespace) -> str:
    settings: dict[str, Any] = {
        "calls": options.calls,
        "models": "simulated",
        "tls_directory": str(options.tls.resolve()),
        "archive.s3.bucket": "kiln",
        "archive.s3.region": "benchmark",
        "archive.s3.access_key_id": "benchmark",
        "archive.s3.secret_access_key": "benchmark",
        "claims.token": "benchmark-claims-token",
        "claims_server.error_probability": CLAIMS["error_probability"],
        "claims_server.lost_response_probability": CLAIMS["lost_response_probability"],
        "gateway.sip.allowed_networks": [
            f"{socket.gethostbyname(name)}/32" for name in options.generators
        ],
    }
    if options.callbacks:
        settings |= {
            "overflow.policy": "callback",
            "overflow.callback.allowed_prefixes": ["+1"],
            "overflow.callback.caller_id": "+15550100000",
            "overflow.callback.max_calls_per_s": max(1.0, options.calls / 100),
            "overflow.callback.retry_interval_s": 60,
            "overflow.callback.sip_trunk": f"sip:{list_trunks(options)[0]}",
        }
    hosts = [f"\n[[host]]\n{format_table(host)}" for host in plan_hosts(options).values()]
    if options.grow:
        settings["claims.max_in_flight"] = max(4, math.ceil(settings.pop("calls") / 10))
        pools = plan_pools(options).items()
        hosts = [f"\n[pool.{name}]\n{format_table(pool)}" for name, pool in pools]
        hosts.append(f"\n[[host]]\n{format_table(plan_hosts(options)[get_claims_host(options)])}")
    return "".join([format_table(settings), *(f"{line}\n" for line in options.set), *hosts])


def start_kiln(
    options: argparse.Namespace, log_name: str, *arguments: str
) -> subprocess.Popen[bytes]:
    # Each host uses its own store. The endpoint is not in the file, which must be equal everywhere.
    store = options.stores[list_hosts(options).index(options.host) % len(options.stores)]
    environment = {**os.environ, **STORE_ENVIRONMENT, "AWS_ENDPOINT": format_store_url(store)}
    command = [options.binaries / "kiln", *arguments, f"--config={options.directory}/cluster.toml"]
    with (options.output / f"{log_name}.txt").open("wb") as log:
        return subprocess.Popen(
            command, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log
        )


def list_hosts(options: argparse.Namespace) -> list[str]:
    names = [name for role in ROLES for name in getattr(options, role)]
    return list(dict.fromkeys([*names, get_claims_host(options)]))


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


def start_nodes(options: argparse.Namespace) -> None:
    options.directory.mkdir(parents=True)
    (options.directory / "cluster.toml").write_text(format_cluster_file(options))
    if options.host in options.stores:
        start_store(options)
    if options.host in plan_hosts(options):
        delay_s = compute_join_time(options) - time.time() if options.grow else 0
        threading.Timer(delay_s, start_supervisor, [options]).start()


def start_supervisor(options: argparse.Namespace) -> None:
    arguments = ["cluster", "up", f"--host={options.host}", "--no-wait"]
    roles = list_roles(options, options.host)
    if options.grow:
        if not roles and options.host != get_claims_host(options):
            return
        if roles:
            zone = plan_hosts(options)[options.host]["zone"]
            arguments += [
                f"--pool={'-'.join(roles)}",
                f"--zone={zone}",
                f"--address={options.host}",
            ]
    # The first hosts need the archive, which starts with them. A service manager retries too.
    deadline = time.time() + START_TIMEOUT_S
    while time.time() < deadline:
        if not list_running_pids(options, SUPERVISOR_PID_PATTERN):
            start_kiln(options, "up", *arguments).wait()
        time.sleep(1)


def list_running_pids(options: argparse.Namespace, pattern: str) -> list[int]:
    pids = [int(path.read_text() or 0) for path in options.directory.glob(pattern)]
    directory = options.binaries.resolve()
    return [pid for pid in pids if Path(f"/proc/{pid}/exe").resolve().parent == directory]


def start_bench(options: argparse.Namespace, name: str, *arguments: str) -> subprocess.Popen[bytes]:
    return start_kiln(
        options,
        name,
        "bench",
        f"--start-at={options.start_at}",
        f"--measurements={options.output}/{name}.measurements.json",
        *arguments,
        *options.bench_arguments,
    )


def start_monitor(options: argparse.Namespace) -> subprocess.Popen[bytes]:
    arguments = [f"--monitor={options.host}"]
    if options.host in options.gateways:
        index = options.gateways.index(options.host) % len(options.generators)
        arguments.append(f"--floor-receiver={options.generators[index]}:{FLOOR_PORT}")
    if options.host in options.generators:
        arguments.append(f"--floor-listen=0.0.0.0:{FLOOR_PORT}")
    return start_bench(options, "monitor", *arguments)


def start_generator(options: argparse.Namespace) -> subprocess.Popen[bytes]:
    shard = f"--shard={options.generators.index(options.host)}/{len(options.generators)}"
    dump = f"--dump={options.directory}/histories"
    trunks = [f"--trunks={','.join(list_trunks(options))}"] if options.callbacks else []
    return start_bench(options, "generator", shard, dump, "--delete-audio", *trunks)


def sample_statuses(options: argparse.Namespace, monitor: subprocess.Popen[bytes]) -> None:
    """Saves the nodes' gauges and counters while `monitor` runs. The stores take turns."""
    samples, path = {}, options.output / "sample.txt"
    first_s = STATUS_INTERVAL_S * (options.stores.index(options.host) + 1)
    for elapsed_s in itertools.count(first_s, STATUS_INTERVAL_S * len(options.stores)):
        with contextlib.suppress(subprocess.TimeoutExpired):
            monitor.wait(max(0, options.start_at + elapsed_s - time.time()))
            break
        start_kiln(options, path.stem, "cluster", "status", "--json").wait()
        with contextlib.suppress(json.JSONDecodeError):
            status = json.loads(path.read_text())
            for member in status["members"].values():
                for key in member.keys() - {"gauges", "counters"}:
                    del member[key]
            samples[f"{elapsed_s} s"] = json.dumps(status).encode()
        path.unlink()
    save_texts(options, "statuses.txt.xz", samples)


def save_texts(options: argparse.Namespace, name: str, texts: dict[str, bytes]) -> None:
    """Writes as many of `texts` to `name` as fit in `--output-bytes`, from the first on."""
    used_bytes = sum(path.stat().st_size for path in options.output.iterdir())
    parts = [f"==> {title} <==\n".encode() + text for title, text in texts.items() if text]
    while parts:
        compressed = lzma.compress(b"\n".join(parts))
        if used_bytes + len(compressed) <= options.output_bytes:
            (options.output / name).write_bytes(compressed)
            return
        parts = parts[: len(parts) // 2]


def save_outputs(options: argparse.Namespace) -> None:
    for path in options.output.glob("*.measurements.json"):
        path.with_suffix(".json.gz").write_bytes(gzip.compress(path.read_bytes()))
        path.unlink()
    histories = {
        path.name: path.read_bytes()
        for path in sorted(options.directory.glob("histories/*.txt"))
        if not path.name.startswith(MINOR_HISTORY_KEYS)
    }
    save_texts(options, "histories.txt.xz", histories)
    log_paths = sorted(options.directory.glob("data/output/*.log"))
    logs = {path.name: path.read_bytes()[-MAX_LOG_BYTES:] for path in log_paths}
    save_texts(options, "nodes.txt.xz", logs)


def run_host(options: argparse.Namespace) -> int:
    """Returns 2 if this host could not measure. Only `merge` judges the run."""
    if len(list_zones(options, "gateways")) != len(options.gateways):
        sys.exit(f"--gateways-per-zone must sum to the {len(options.gateways)} --gateways")
    if options.start_at < time.time() + PREPARATION_S:
        sys.exit(f"--start-at must be at least {PREPARATION_S} s ahead")
    if options.grow and list_roles(options, get_claims_host(options)):
        sys.exit("with --grow, the claims host may only be a store or a generator too")
    if options.directory.exists():
        sys.exit(f"{options.directory} exists; run `stop` on every host first")
    if options.host not in list_hosts(options):
        return 0
    options.output.mkdir(parents=True, exist_ok=True)
    start_nodes(options)
    time.sleep(max(0, options.start_at - PREPARATION_S - time.time()))
    processes = {"monitor": start_monitor(options)}
    if options.host in options.generators:
        processes["generator"] = start_generator(options)
    if options.host == options.stores[0]:
        start_kiln(options, "status", "cluster", "status").wait()
    if options.host in options.stores:
        sample_statuses(options, processes["monitor"])
    exit_status = 0
    for name, process in processes.items():
        process.wait()
        if not (options.output / f"{name}.measurements.json").exists():
            print((options.output / f"{name}.txt").read_text()[-500:], file=sys.stderr)
            exit_status = 2
    save_outputs(options)
    return exit_status


def stop_host(options: argparse.Namespace) -> int:
    """Kills the host's processes without a drain, and deletes its data."""
    for pattern in [SUPERVISOR_PID_PATTERN, "store.pid"]:
        for pid in list_running_pids(options, pattern):
            os.kill(pid, signal.SIGKILL)
    if (options.directory / "cluster.toml").exists():
        shutil.rmtree(options.directory)
    return 0


def merge_outputs(options: argparse.Namespace) -> int:
    """Prints the report and writes `report.json`. Returns the exit status of `kiln bench`."""
    with tempfile.TemporaryDirectory() as directory:
        paths = []
        for index, path in enumerate(sorted(options.files.rglob("*.measurements.json*"))):
            data = path.read_bytes()
            paths.append(Path(directory, f"{index}-{path.parent.name}.json"))
            paths[-1].write_bytes(gzip.decompress(data) if path.suffix == ".gz" else data)
        if not paths:
            sys.exit(f"{options.files} has no measurements")
        report = f"--report={options.files}/report.json"
        command = [options.binaries / "kiln", "bench", report, "--merge", *paths]
        return subprocess.run(command, check=False).returncode


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    steps = parser.add_subparsers(required=True)
    run, stop, merge = (steps.add_parser(name) for name in ["run", "stop", "merge"])
    for step, function in [(run, run_host), (stop, stop_host), (merge, merge_outputs)]:
        step.set_defaults(function=function)
        step.add_argument("--binaries", type=Path, default=ROOT / "target/release")
    for step in [run, stop]:
        step.add_argument(
            "--directory", type=Path, default=Path("kiln-benchmark"), help="for the host's data"
        )
    merge.add_argument("files", type=Path, metavar="FILES")
    run.add_argument("--host", required=True, help="this host's name in the lists")
    run.add_argument("--start-at", type=int, required=True, help="at least a minute ahead")
    run.add_argument("--output", type=Path, required=True)
    run.add_argument("--output-bytes", type=int, default=5_000_000, help="default: %(default)s")
    run.add_argument("--calls", type=int, required=True, help="the rated capacity")
    run.add_argument("--tls", type=Path, required=True)
    for role in ROLES:
        run.add_argument(f"--{role}", nargs="+", required=True, metavar="HOST")
    run.add_argument("--gateways-per-zone", type=int, nargs=3, help="divides --gateways unequally")
    run.add_argument("--claims-host", metavar="HOST")
    run.add_argument("--gateways-per-host", type=int, default=1)
    run.add_argument("--controllers-per-host", type=int, default=1)
    run.add_argument("--callbacks", action="store_true", help="the overflow policy, over SIP")
    run.add_argument("--grow", type=float, nargs=2, metavar=("FROM", "TO"))
    run.add_argument("--initial-fraction", type=float, default=0.15, help="default: %(default)s")
    run.add_argument("--set", action="append", default=[], help="a line of the cluster file")
    return parser


def main() -> int:
    separator_index = [*sys.argv, "--"].index("--")
    options = build_parser().parse_args(sys.argv[1:separator_index])
    options.bench_arguments = sys.argv[separator_index + 1 :]
    exit_status: int = options.function(options)
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
