"""Times each administrative command and console page on an archive of synthetic calls.

    cargo build --release -p kiln -p kiln-admin --bins --examples
    python benches/time_admin.py --calls 1000000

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

RELEASE_DIRECTORY = Path(__file__).resolve().parents[1] / "target/release"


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


def time_commands(directory: str) -> str:
    """Return the id of the call that has audio."""
    print_timing("first search", partial(run_kiln, directory, "calls list"), repeat_count=1)
    call, other_call = json.loads(run_kiln(directory, "calls list --json --limit 2"))["calls"]
    for arguments in [
        "calls list",
        f"calls list --caller {call['caller']}",
        f"calls list --claim {call['labels']['claim']}",
        "calls list --policy busy",
        "calls list --label policy=busy --label claim=absent",
        "calls list --since 3d --until 2d",
        f"calls show {call['id']}",
        f"calls export {call['id']} call.wav",
        "actions list",
        f"calls erase {other_call['id']} --yes",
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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--calls", type=int, required=True)
    parser.add_argument("--archive-parent", help="parent of the temporary archive directory")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        tempfile.TemporaryDirectory(dir=arguments.archive_parent) as archive,
    ):
        generator = str(RELEASE_DIRECTORY / "examples/generate_archive")
        subprocess.run([generator, archive, f"--calls={arguments.calls}"], check=True)
        try:
            output = run_kiln(directory, f"cluster up --calls 10 --set archive.directory={archive}")
            config = tomllib.loads(Path(directory, ".kiln/cluster.toml").read_text())
            print(" median   worst  (seconds)")
            call_id = time_commands(directory)
            time_pages(
                re.findall(r"Console +(\S+)", output)[0], config["console"]["token"], call_id
            )
        finally:
            run_kiln(directory, "cluster down")


if __name__ == "__main__":
    main()
