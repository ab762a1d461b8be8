"""Measure Pipecat and Kiln over Twilio Media Streams with the same callers and model delays.

Needs Linux, Python 3.11 or 3.12, and about 16 cores. Installs Pipecat into target/pipecat.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[1]
ENVIRONMENT = ROOT / "target/pipecat"
PYTHON = ENVIRONMENT / "bin/python"
WORKLOAD = ROOT / "workloads/peak.toml"
KILN_ROLES = ("gateway", "controller", "log", "worker")
# Servers for each load. One Python process uses little more than one core.
SERVER_COUNT = 2


@dataclass
class Result:
    name: str
    report: dict[str, Any]
    cpu_cores: float


def install_programs() -> None:
    subprocess.run([sys.executable, "-m", "venv", ENVIRONMENT], check=True)
    requirements = ROOT / "benches/pipecat_bot/requirements.txt"
    subprocess.run(
        [
            PYTHON,
            "-m",
            "pip",
            "install",
            "--quiet",
            "--disable-pip-version-check",
            "-r",
            requirements,
        ],
        check=True,
    )
    targets = "-p kiln -p kiln-bench --bin kiln --example twilio_callers".split()
    subprocess.run(["cargo", "build", "--quiet", "--release", *targets], cwd=ROOT, check=True)


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def start_process(stack: ExitStack, command: list[str | Path]) -> subprocess.Popen[str]:
    process = stack.enter_context(
        subprocess.Popen(command, cwd=ROOT / "benches", stdout=subprocess.PIPE, text=True)
    )
    stack.callback(process.kill)
    return process


def build_load_arguments(call_count: int, seed: int, duration_scale: float) -> list[str]:
    return [
        f"--workload={WORKLOAD}",
        f"--calls={call_count}",
        f"--seed={seed}",
        f"--duration-scale={duration_scale}",
    ]


def measure_pipecat(
    configuration: str, calls_per_server: int, seed: int, duration_scale: float
) -> Result:
    phases = tomllib.loads(WORKLOAD.read_text())["phase"]
    warm_up_s, measured_s = (phase["duration_s"] * duration_scale for phase in phases)
    with ExitStack() as stack:
        servers = [
            start_process(
                stack,
                [PYTHON, "-W", "ignore::DeprecationWarning", "-m", "pipecat_bot", configuration],
            )
            for _ in range(SERVER_COUNT)
        ]
        addresses = [server.stdout.readline().strip() for server in servers if server.stdout]
        command: list[str | Path] = [ROOT / "target/release/examples/twilio_callers", *addresses]
        # A server's first call imports modules, which blocks it for seconds.
        start_process(
            stack, [*command, *build_load_arguments(SERVER_COUNT, seed, 0.15)]
        ).communicate()

        callers = start_process(
            stack,
            [
                *command,
                *build_load_arguments(calls_per_server * SERVER_COUNT, seed, duration_scale),
            ],
        )
        time.sleep(warm_up_s)
        cpu_seconds = -sum(read_cpu_seconds(server.pid) for server in servers)
        time.sleep(measured_s)
        cpu_seconds += sum(read_cpu_seconds(server.pid) for server in servers)
        report = json.loads(callers.communicate()[0])
    return Result(
        f"Pipecat {configuration}, {calls_per_server} a process", report, cpu_seconds / measured_s
    )


def measure_kiln(call_count: int, seed: int, duration_scale: float) -> Result:
    with tempfile.NamedTemporaryFile() as report_file:
        arguments = [
            "bench",
            "--transport=twilio",
            f"--report={report_file.name}",
            *build_load_arguments(call_count, seed, duration_scale),
        ]
        status = subprocess.run(
            [ROOT / "target/release/kiln", *arguments], stdout=sys.stderr
        ).returncode
        report = json.load(report_file)
    name = ["Kiln", "Kiln, WITH VIOLATIONS", "Kiln, INVALID RUN"][status]
    return Result(name, report, sum(report["cpu_cores"][role] for role in KILN_ROLES))


def format_row(result: Result) -> dict[str, str]:
    def format_ms(figure: str, quantile: str) -> str:
        value = result.report[figure][quantile]
        return "inf" if value is None else f"{value:.0f}"

    def format_rate(name: str) -> str:
        value = result.report["turns"][name]
        return "n/a" if value is None else f"{value:.1%}"

    calls = result.report["calls"]
    return {
        "System": result.name,
        "Calls": f"{calls['mean_concurrent']:.0f}",
        "Cores": f"{result.cpu_cores:.2f}",
        "Calls a core": f"{calls['mean_concurrent'] / result.cpu_cores:.0f}",
        "Turns": str(result.report["turns"]["count"]),
        "p50 ms": format_ms("voice_to_voice_ms", "p50"),
        "p90 ms": format_ms("voice_to_voice_ms", "p90"),
        "Cut-offs": format_rate("cut_off_rate"),
        "Stutter": format_rate("stutter_rate"),
        "Dropped": str(calls["dropped"]),
        "Generator lateness p99 ms": format_ms("generator_lateness_ms", "p99"),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--default-calls",
        type=int,
        nargs="*",
        default=[4, 8, 12, 16],
        help="loads of one default Pipecat process",
    )
    parser.add_argument(
        "--tuned-calls",
        type=int,
        nargs="*",
        default=[10, 25, 40, 55],
        help="loads of one tuned Pipecat process",
    )
    parser.add_argument("--kiln-calls", type=int, nargs="*", default=[4000])
    parser.add_argument("--seed", type=int, default=int(time.time()))
    parser.add_argument("--duration-scale", type=float, default=1.0)
    parser.add_argument("--skip-install", action="store_true")
    arguments = parser.parse_args()
    if not arguments.skip_install:
        install_programs()

    run = (arguments.seed, arguments.duration_scale)
    loads = [("default", count) for count in arguments.default_calls]
    loads += [("tuned", count) for count in arguments.tuned_calls]
    with ThreadPoolExecutor(max(len(loads), 1)) as executor:
        futures = [executor.submit(measure_pipecat, *load, *run) for load in loads]
    results = [future.result() for future in futures]
    results += [measure_kiln(count, *run) for count in arguments.kiln_calls]

    print(f"Seed {arguments.seed}")
    for index, row in enumerate(map(format_row, results)):
        if index == 0:
            print(f"| {' | '.join(row)} |\n{'|---' * len(row)}|")
        print(f"| {' | '.join(row.values())} |")


if __name__ == "__main__":
    main()
