"""One cluster with a paid call, a call lost in its payout hold and a synthetic call with HTML."""

import json
import os
import shutil
import signal
import subprocess
import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from local_cluster import Cluster, run_kiln, start_cluster, start_process, wait_until
from playwright.sync_api import Page, expect, sync_playwright

REPOSITORY = Path(__file__).parents[2]
PAID_CALLER = "+15550100142"
PARKED_CALLER = "+15550100177"
SYNTHETIC_CALLER = "+15550000001"

expect.set_options(timeout=30_000)


class Console:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.url = f"http://127.0.0.1:{cluster.ports[cluster.list_nodes('console')[0]]}"
        config = tomllib.loads((cluster.directory / ".kiln/cluster.toml").read_text())
        self.token = config["console"]["token"]

    def run_command(self, *arguments: str) -> str:
        return run_kiln(self.cluster.directory, *arguments)

    def read_json(self, *arguments: str) -> Any:
        return json.loads(self.run_command(*arguments, "--json"))

    def find_calls(self, caller: str) -> Any:
        return self.read_json("calls", "list", "--caller", caller)["calls"]

    def has_action(self, caller: str, state: str) -> bool:
        calls = [self.read_json("calls", "show", call["id"]) for call in self.find_calls(caller)]
        actions = [action for call in calls for action in call["actions"]]
        verdicts = [action["evidence"]["verdict"] for action in actions if action["evidence"]]
        return state in verdicts or any(action["state"] == state for action in actions)


def place_paid_call_with_takeover(console: Console) -> None:
    command = [os.environ["KILN_BIN"], "call", "kiara"]
    with start_process(command, console.cluster.directory / "paid.log") as caller:
        wait_until(lambda: console.has_action(PAID_CALLER, "succeeded"))
        members = console.read_json("cluster", "status")["members"]
        (owner,) = (name for name in members if members[name]["gauges"].get("calls_active"))
        (call,) = console.find_calls(PAID_CALLER)
        console.cluster.send_signal(owner, signal.SIGSTOP)
        try:
            wait_until(lambda: console.read_json("calls", "show", call["id"])["events"])
        finally:
            console.cluster.send_signal(owner, signal.SIGCONT)
        place_call_lost_in_hold(console)
        assert caller.wait(120) == 0


def place_call_lost_in_hold(console: Console) -> None:
    directory = console.cluster.directory
    script = (REPOSITORY / "scripts/kiara.toml").read_text()
    (directory / "lost.toml").write_text(script.replace(PAID_CALLER, PARKED_CALLER))
    command = [os.environ["KILN_BIN"], "call", "lost.toml"]
    with start_process(command, directory / "lost.log") as caller:
        wait_until(lambda: console.has_action(PARKED_CALLER, "holding"), timeout_seconds=120)
        caller.kill()


@pytest.fixture(scope="session")
def console(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Console]:
    with start_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        archive = cluster.directory / ".kiln/data/archive"
        generator = "cargo run --quiet --package kiln-admin --example generate_archive --".split()
        subprocess.run([*generator, str(archive), "--calls=1"], cwd=REPOSITORY, check=True)
        console = Console(cluster)
        place_paid_call_with_takeover(console)
        wait_until(
            lambda: all(
                call["state"] == "archived" for call in console.read_json("calls", "list")["calls"]
            )
        )
        yield console


@pytest.fixture
def page(console: Console) -> Iterator[Page]:
    """A signed-in page. A script error or a dialog fails the test."""
    errors: list[str] = []
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(viewport={"width": 1440, "height": 1000}, locale="en-GB")
        page.on("pageerror", lambda error: errors.append(error.message))
        page.on("dialog", lambda dialog: errors.append(dialog.message))
        page.goto(console.url)
        page.get_by_label("Token").fill(console.token)
        page.get_by_role("button", name="Sign in").click()
        yield page
    assert errors == []
