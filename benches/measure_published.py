"""Plays the one-machine runs of docs/performance.md, and prints a line of figures for each.

    cargo build --release
    python3 benches/measure_published.py capacity latency faults --seed 1

Needs 32 cores. The `latency` and `faults` runs get eight cores each, four at a time.
"""

import argparse
import json
import queue
import re
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[1]
HALF_PEAK = "--duration-scale 0.5 --calls"
STORM = "--calls 4000 --workload cancellation-storm"


def build_fault_run(workload: str, transport: str = "ingest") -> str:
    return f"--calls 2000 --workload workloads/{workload}.toml --transport {transport}"


GROUPS = {
    "capacity": [f"{HALF_PEAK} {count}" for count in (4000, 20000, 40000, 40000, 40000)],
    "sip": [f"{HALF_PEAK} 10000 --transport sip"] * 3,
    "restart": ["--calls 4000 --duration-scale 2 --rolling-restart"],
    "limits": [f"{HALF_PEAK} 40000 --workload zone-loss", f"{HALF_PEAK} 100000"],
    "latency": [
        "--calls 4000",
        STORM,
        f"{STORM} --set controller.call.speculation=off",
        f"{STORM} --profile TENFOLD_SLOTS",
        "--calls 4000 --workload overload",
    ]
    * 3,
    "faults": [
        *[build_fault_run(name) for name in ("node-faults", "zone-loss", "controller-faults")] * 3,
        *(build_fault_run(f"{role}-faults") for role in ("log", "worker", "claims", "trunk")),
        *[build_fault_run("gateway-kill", "sip"), build_fault_run("gateway-kill", "twilio")] * 3,
        *(build_fault_run("gateway-faults", transport) for transport in ("sip", "twilio")),
    ],
}
COMMON_FIGURES = {
    "calls": "calls.mean_concurrent",
    "refused": "calls.refused",
    "dropped": "calls.dropped",
    "p90": "voice_to_voice_ms.p90",
    "cut-offs": "turns.cut_off_rate",
    "stutter": "turns.stutter_rate",
}
GROUP_FIGURES = {
    "latency": {
        "p50": "voice_to_voice_ms.p50",
        "worst": "voice_to_voice_ms.worst_window_p90",
        "early": "turns.early_start_rate",
        "barge-in": "barge_in_silence_ms.p90",
        "dead-work": "speculation.dead_work_share",
        "refusal": "refusal_ms.p99",
    },
    "faults": {
        "failover": "failover_ms.p99",
        "leg-outage": "leg_outage_ms.p99",
        "dead-air-p90": "failover_dead_air_ms.p90",
        "dead-air-p99": "failover_dead_air_ms.p99",
    },
}
CAPACITY_FIGURES = {
    "admitted": "calls.admitted",
    **{role: f"cpu_cores.{role}" for role in ("gateway", "controller", "log", "worker")},
    **{f"{role}-mib": f"peak_memory_mib.{role}" for role in ("controller", "worker")},
}


def format_report(report: dict[str, Any], figures: dict[str, str]) -> str:
    fields = []
    for name, path in figures.items():
        section, key = path.split(".")
        if (value := report[section].get(key)) is not None:
            fields.append(f"{name}={value:.3g}" if value < 100 else f"{name}={value:.0f}")
    fields += [f"VIOLATION {key}={count}" for key, count in report["violations"].items() if count]
    fields += [f"INVALID: {reason}" for reason in report["invalid_reasons"]]
    fields += [f"PROGRESS: {failure}" for failure in report["progress_failures"]]
    return " ".join(fields)


def measure_group(group: str, binary: Path, first_seed: int, output_directory: Path) -> None:
    core_sets: queue.SimpleQueue[str] = queue.SimpleQueue()
    for cores in ("0-7", "8-15", "16-23", "24-31") if group in GROUP_FIGURES else ("0-31",):
        core_sets.put(cores)
    profile = output_directory / "tenfold-slots.toml"
    reference = (ROOT / "profiles/reference.toml").read_text()
    profile.write_text(re.sub(r"slots_per_worker = \d+", r"\g<0>0", reference))

    def measure_run(seed: int, options: str) -> None:
        report_path = output_directory / f"{group}-{seed}.json"
        report_path.unlink(missing_ok=True)
        cores = core_sets.get()
        command = ["taskset", "--cpu-list", cores, str(binary), "bench"]
        command += [str(profile) if word == "TENFOLD_SLOTS" else word for word in options.split()]
        command += [f"--seed={seed}", f"--report={report_path}"]
        # The exit status of a violation or an invalid run is also in the report.
        subprocess.run(command, cwd=ROOT, stdout=subprocess.DEVNULL, check=False)
        core_sets.put(cores)
        figures = COMMON_FIGURES | GROUP_FIGURES.get(group, CAPACITY_FIGURES)
        summary = format_report(json.loads(report_path.read_text()), figures)
        print(f"{options} --seed {seed}: {summary}", flush=True)

    runs = GROUPS[group]
    with ThreadPoolExecutor(core_sets.qsize()) as executor:
        list(executor.map(measure_run, range(first_seed, first_seed + len(runs)), runs))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("groups", nargs="+", choices=GROUPS)
    parser.add_argument(
        "--seed", type=int, required=True, help="the seed of each group's first run"
    )
    parser.add_argument("--binary", type=Path, default=ROOT / "target/release/kiln")
    parser.add_argument("--reports", type=Path, help="an existing directory for the JSON reports")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        output_directory = Path(arguments.reports or temporary_directory).resolve()
        for group in arguments.groups:
            measure_group(group, arguments.binary.resolve(), arguments.seed, output_directory)


if __name__ == "__main__":
    main()
