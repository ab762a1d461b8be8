"""Records callers while nodes fail, and checks the record. Exits 1 if a promise is broken."""

import argparse
import json
import os
import pickle
import random
import shutil
import signal
import sys
import tempfile
from pathlib import Path
from typing import get_args

from checker import check_history, count_exemptions, summarize_history
from diagnosis import describe_violations
from faults import MIXES
from history import LINE_FAULTS
from overflow_history import OverflowSettings, Policy
from overflow_recorder import OverflowScenario
from overflow_runner import run_overflow_scenario
from pool_runner import run_pool_scenarios
from pool_scenarios import POOL_SCENARIOS
from recorder import Scenario, record_history
from volatile_disk import list_missing_requirements


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=os.getenv("KILN_BIN", "target/release/kiln"))
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--faults", choices=MIXES, default=Scenario.fault_mix)
    parser.add_argument("--line-faults", choices=LINE_FAULTS, nargs="+", default=[], help="for SIP")
    parser.add_argument("--duration-s", type=int, default=Scenario.duration_s)
    parser.add_argument("--callers", type=int, default=Scenario.caller_count)
    parser.add_argument("--log-groups", type=int, default=Scenario.log_group_count)
    parser.add_argument("--background-calls", type=int, default=0, help="load from kiln bench")
    parser.add_argument("--overload", action="store_true", help="offer 1.5 times the callers")
    parser.add_argument("--tls", action="store_true", help="use mutual TLS inside the cluster")
    parser.add_argument(
        "--pool",
        choices=POOL_SCENARIOS,
        nargs="*",
        help="run these scenarios, or all, on a pool; only --binary, --seed and --keep apply",
    )
    parser.add_argument(
        "--overflow",
        choices=get_args(Policy),
        help="run a surge against this policy, with --callers as the capacity",
    )
    parser.add_argument("--gateway-calls", type=int, help="gateway.max_calls, with --overflow")
    parser.add_argument("--keep", action="store_true", help="keep the files of a passing run too")
    arguments = parser.parse_args()
    if MIXES[arguments.faults].has_power_loss() and (missing := list_missing_requirements()):
        parser.error(f"--faults {arguments.faults} requires {', '.join(missing)}")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    # Stop the nodes and unmount the disks on SIGTERM too.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if arguments.pool is not None:
        names = arguments.pool or list(POOL_SCENARIOS)
        return run_pool_scenarios(arguments.binary.resolve(), names, arguments.seed, arguments.keep)
    if arguments.overflow:
        surge = OverflowScenario(
            arguments.seed,
            OverflowSettings(arguments.overflow),
            arguments.faults,
            arguments.duration_s,
            arguments.callers,
            arguments.gateway_calls,
        )
        return run_overflow_scenario(arguments.binary.resolve(), surge, arguments.keep)
    scenario = Scenario(
        arguments.seed,
        arguments.faults,
        arguments.duration_s,
        arguments.callers,
        arguments.background_calls,
        arguments.overload,
        arguments.log_groups,
        arguments.tls,
        tuple(arguments.line_faults),
    )
    directory = Path(tempfile.mkdtemp(prefix=f"kiln-{scenario.fault_mix}-{scenario.seed}-"))
    print(f"{scenario} in {directory}", flush=True)
    history = record_history(arguments.binary.resolve(), directory, scenario)
    (directory / "history.pickle").write_bytes(pickle.dumps(history))
    violations = check_history(history)
    if violations:
        print(*describe_violations(history, violations), sep="\n")
    print(json.dumps(summarize_history(history)))
    print("excused:", json.dumps(count_exemptions(history)))
    for key, problems in violations.items():
        print(f"{key}: {len(problems)}", *problems[:5], sep="\n  ")
    print("FAILED" if violations else "PASSED")
    if not violations and not arguments.keep:
        shutil.rmtree(directory)
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
