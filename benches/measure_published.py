"""Plays the one-machine runs of docs/performance.md, and prints a line of figures for each.

    cargo build --release
    python3 benches/measure_published.py play latency faults --seed 1 --reports DIRECTORY
    python3 benches/measure_published.py print --reports DIRECTORY

`latency`, `faults` and `overload` need eight cores, `sip` sixteen and `capacity` thirty-two. With
`--shard`, several machines divide the runs; copy their reports to one directory to print them.
"""

import argparse
import json
import subprocess
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[1]
SIP = "--transport sip"
LINE_WORKLOADS = ["peak", "noisy-lines", "weak-lines", "slow-callers", "kitchen", "burst"]


def build_runs(workloads: list[str], options: str, suffix: str = "") -> dict[str, str]:
    return {name + suffix: f"--workload workloads/{name}.toml {options}" for name in workloads}


def build_line_runs(options: str, suffix: str = "") -> dict[str, str]:
    slow_options = f"{options} --profile profiles/slow-generation.toml"
    return {
        **build_runs(LINE_WORKLOADS, options, suffix),
        **build_runs(["peak"], slow_options, f"-slow-generation{suffix}"),
    }


def build_redundant_runs(transport: str) -> dict[str, str]:
    options = f"--calls 2000 --transport {transport} --redundant-media"
    return build_runs(["gateway-faults", "zone-loss"], options, f"-redundant-{transport}")


GROUPS = {
    "latency": {
        **build_line_runs("--calls 4000"),
        **build_runs(["cancellation-storm", "overload", "consent"], "--calls 4000"),
    },
    "sip": build_line_runs(f"--calls 4000 {SIP}", "-sip"),
    "faults": {
        **build_runs(["node-faults", "controller-faults"], "--calls 2000"),
        **build_runs(["stall"], "--calls 4000"),
        **build_redundant_runs("sip"),
        **build_redundant_runs("twilio"),
        **build_runs(["gateway-pause", "gateway-drain", "zone-partition"], f"--calls 2000 {SIP}"),
        **build_runs(["busy-gateways"], f"--calls 1400 {SIP}"),
        **build_runs(["slow-workers", "partial-partitions", "partial-load"], f"--calls 1500 {SIP}"),
        **build_runs(["survivor-restart", "survivor-crash"], "--calls 1000"),
    },
    "overload": {
        **build_runs(
            [f"starved-{role}" for role in ("gateways", "controllers", "logs", "workers")],
            f"--calls 2000 {SIP} --cores platform=0-3 --cores generator=4,5,7",
        ),
        **build_runs(["full-disks", "low-disk-space", "slow-claims"], "--calls 1000"),
    },
    "capacity": {
        **build_runs(["peak"], "--calls 40000", "-40000"),
        **build_runs(["peak"], "--calls 100000 --cores generator=26-31", "-100000"),
    },
}
FIGURES = {
    "calls": "calls.mean_concurrent",
    "offered": "calls.offered",
    "refused": "calls.refused",
    "dropped": "calls.dropped",
    "moved": "calls.resumes",
    "p50": "voice_to_voice_ms.p50",
    "p90": "voice_to_voice_ms.p90",
    "mean": "voice_to_voice_ms.mean",
    "worst": "voice_to_voice_ms.worst_window_p90",
    "cut-offs": "turns.cut_off_rate",
    "early": "turns.early_start_rate",
    "overlaps": "turns.overlap_rate",
    "stutter": "turns.stutter_rate",
    "answer": "answer_ms.p50",
    "barge-in": "barge_in_silence_ms.p90",
    "fault-p90": "by_period.fault.voice_to_voice_ms.p90",
    "fault-stutter": "by_period.fault.turns.stutter_rate",
    "failover": "failover_ms.p99",
    "leg-outage": "leg_outage_ms.p99",
    "excused-frames": "excused.frames_lost",
    "approved": "payouts.approved",
    "paid": "payouts.paid",
    **{role: f"cpu_cores.{role}" for role in ("gateway", "controller", "log", "worker")},
}


def format_report(report: dict[str, Any]) -> str:
    fields = []
    for name, path in FIGURES.items():
        value: Any = report
        for key in path.split("."):
            value = (value or {}).get(key)
        if value is not None:
            fields.append(f"{name}={value:.3g}" if value < 100 else f"{name}={value:.0f}")
    fields += [f"VIOLATION {key}={count}" for key, count in report["violations"].items() if count]
    fields += [f"INVALID: {reason}" for reason in report["invalid_reasons"]]
    fields += [f"PROGRESS: {failure}" for failure in report["progress_failures"]]
    return " ".join(fields)


def play_runs(arguments: argparse.Namespace) -> None:
    runs = [run for group in arguments.groups for run in GROUPS[group].items()] * arguments.repeats
    shard_index, shard_count = map(int, arguments.shard.split("/"))
    for seed, (name, options) in list(enumerate(runs, arguments.seed))[shard_index::shard_count]:
        report_path = arguments.reports.resolve() / f"{name}.{seed}.json"
        command = [str(arguments.binary.resolve()), "bench", *options.split()]
        # The exit status of a violation or an invalid run is also in the report.
        command += [f"--seed={seed}", f"--report={report_path}"]
        subprocess.run(command, cwd=ROOT, stdout=subprocess.DEVNULL, check=False)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    steps = parser.add_subparsers(dest="step", required=True)
    play = steps.add_parser("play")
    play.add_argument("groups", nargs="+", choices=GROUPS)
    play.add_argument("--seed", type=int, required=True, help="the seed of the first run")
    play.add_argument("--repeats", type=int, default=3)
    play.add_argument("--shard", default="0/1", metavar="INDEX/COUNT")
    play.add_argument("--binary", type=Path, default=ROOT / "target/release/kiln")
    for step in (play, steps.add_parser("print")):
        step.add_argument("--reports", type=Path, required=True, help="an existing directory")
    arguments = parser.parse_args()
    if arguments.step == "play":
        play_runs(arguments)
    for path in sorted(arguments.reports.glob("*.json")):
        print(f"{path.stem}: {format_report(json.loads(path.read_text()))}")


if __name__ == "__main__":
    main()
