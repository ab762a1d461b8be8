"""Times each administrative command and console page on many short calls or on a few long ones.

    cargo build --release -p kiln -p kiln-admin --bins --examples
    python benches/time_admin.py --calls 1000000
    python benches/time_admin.py --calls 30 --long-calls

The short calls are synthetic. The long ones play for 45 minutes, and are timed live and archived.
Needs Chromium and the `playwright` package, and about 5 GB for a million calls.
"""

import argparse
import json
import re
import shutil
import statistics
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Callable
from functools import partial
from pathlib import Path

from playwright.sync_api import Page, sync_playwright

ROOT = Path(__file__).resolve().parents[1]
RELEASE_DIRECTORY = ROOT / "target/release"
# `longest-calls` ends after 45 minutes.
LIVE_TIMING_DELAY_S = 43 * 60


def run_kiln(directory: str, arguments: str) -> str:
    command = [str(RELEASE_DIRECTORY / "kiln"), *arguments.split()]
    return subprocess.check_output(command, cwd=directory, text=True)


def print_timing(name: str, operation: Callable[[], object], repeat_count: int = 5) -> None:
    durations = []
    for _ in range(repeat_count):
        start = time.monotonic()
        operation()
        durations.append(time.monotonic() - start)
    print(f"{statistics.median(durations):7.2f} {max(durations):7.2f}  {name}", flush=True)


def time_commands(directory: str, can_erase: bool) -> str:
    """Return the id of the newest call with a claim. Among synthetic calls, only that has audio."""
    print_timing("first search", partial(run_kiln, directory, "calls list"), repeat_count=1)
    calls = json.loads(run_kiln(directory, "calls list --json --limit 100"))["calls"]
    call, other_call, *_ = [call for call in calls if "claim" in call["labels"]]
    for arguments in [
        "cluster status",
        "calls list",
        f"calls list --caller {call['caller']}",
        f"calls list --claim {call['labels']['claim']}",
        "calls list --policy busy",
        "calls list --label policy=busy --label claim=absent",
        "calls list --since 3d --until 2d",
        f"calls show {call['id']}",
        f"calls export {call['id']} call.wav",
        "actions list",
        *([f"calls erase {other_call['id']} --yes"] if can_erase else []),
    ]:
        print_timing(arguments, partial(run_kiln, directory, arguments))
    return str(call["id"])


def load_page(page: Page, url: str, selector: str) -> None:
    page.goto("about:blank")
    page.goto(url)
    while page.locator(selector).count() == 0:
        assert page.locator("#error").is_hidden(), page.locator("#error").text_content()


def time_pages(url: str, token: str, call_id: str) -> None:
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        page.goto(url)
        page.get_by_label("Token").fill(token)
        page.get_by_role("button", name="Sign in").click()
        for route, selector in [
            ("", "h1 .badge"),
            ("calls", ".card"),
            (f"calls/{call_id}", ".bar"),
            ("actions", ".card"),
        ]:
            print_timing(f"page /{route}", partial(load_page, page, f"{url}/#/{route}", selector))


def time_operations(directory: str, console_url: str, title: str, can_erase: bool = True) -> None:
    config = tomllib.loads(Path(directory, ".kiln/cluster.toml").read_text())
    print(f" median   worst  (seconds, {title})")
    time_pages(console_url, config["console"]["token"], time_commands(directory, can_erase))


def play_long_calls(directory: str, console_url: str, call_count: int) -> None:
    command = [str(RELEASE_DIRECTORY / "kiln"), "bench", "--cluster=.kiln/cluster.toml"]
    command += [f"--workload={ROOT}/workloads/longest-calls.toml", f"--calls={call_count}"]
    with subprocess.Popen(command, cwd=directory, stderr=subprocess.DEVNULL):
        time.sleep(LIVE_TIMING_DELAY_S)
        time_operations(directory, console_url, "live calls", can_erase=False)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--calls", type=int, required=True)
    parser.add_argument("--long-calls", action="store_true", help="play calls of 45 minutes")
    parser.add_argument("--archive-parent", help="parent of the temporary archive directory")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        tempfile.TemporaryDirectory(dir=arguments.archive_parent) as archive,
    ):
        if arguments.long_calls:
            Path(archive, "kiln-archive").touch()
        else:
            generator = str(RELEASE_DIRECTORY / "examples/generate_archive")
            subprocess.run([generator, archive, f"--calls={arguments.calls}"], check=True)
        try:
            rating = 2 * arguments.calls if arguments.long_calls else 10
            output = run_kiln(
                directory, f"cluster up --calls {rating} --set archive.directory={archive}"
            )
            console_url = re.findall(r"Console +(\S+)", output)[0]
            if arguments.long_calls:
                play_long_calls(directory, console_url, arguments.calls)
            time_operations(directory, console_url, "archived calls")
        finally:
            run_kiln(directory, "cluster down")


if __name__ == "__main__":
    main()
