"""Runs scenarios on pools concurrently, each in its own process and network namespace."""

import json
import os
import pickle
import shutil
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from checker import count_exemptions
from cluster import PROCESS_CONTEXT
from diagnosis import describe_violations
from pool_checker import check_pool_history, summarize_pool_history
from pool_recorder import record_pool_history
from pool_scenarios import POOL_SCENARIOS

CPUS_PER_SCENARIO = 2


def run_pool_scenario(binary: Path, name: str, seed: int, keeps_files: bool) -> bool:
    directory = Path(tempfile.mkdtemp(prefix=f"kiln-{name}-{seed}-"))
    history = record_pool_history(binary, directory, POOL_SCENARIOS[name], seed)
    (directory / "history.pickle").write_bytes(pickle.dumps(history))
    violations = check_pool_history(history)
    lines = [f"--pool {name} --seed {seed} in {directory}"]
    lines += describe_violations(history, violations) if violations else []
    lines.append(json.dumps(summarize_pool_history(history)))
    lines.append(f"excused: {json.dumps(count_exemptions(history))}")
    for key, problems in violations.items():
        lines.append("\n  ".join([f"{key}: {len(problems)}", *problems[:5]]))
    print(*lines, f"{name}: {'FAILED' if violations else 'PASSED'}", sep="\n", flush=True)
    if not violations and not keeps_files:
        shutil.rmtree(directory)
    return not violations


def run_pool_scenarios(binary: Path, names: list[str], seed: int, keeps_files: bool) -> int:
    """Each scenario gets the next seed. Return the exit status."""
    process_count = max(1, len(os.sched_getaffinity(0)) // CPUS_PER_SCENARIO)
    with ProcessPoolExecutor(process_count, PROCESS_CONTEXT, max_tasks_per_child=1) as executor:
        results = [
            executor.submit(run_pool_scenario, binary, name, seed + index, keeps_files)
            for index, name in enumerate(names)
        ]
        return 0 if all([result.result() for result in results]) else 1
