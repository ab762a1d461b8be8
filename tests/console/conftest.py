"""One cluster with a paid call, a call lost in its payout hold and synthetic calls with HTML.

Set `KILN_SCREENSHOT_DIRECTORY` to keep a screenshot of each page.
"""

import json
import os
import shutil
import signal
import subprocess
import tomllib
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.request import Request, urlopen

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

    def read_call(self, caller: str) -> Any:
        return self.read_json("calls", "show", self.find_calls(caller)[0]["id"])

    def send_request(self, path: str, token: str, body: Any = None, **headers: str) -> Any:
        """Return the response, whatever its status."""
        headers = {name.replace("_", "-"): value for name, value in headers.items()}
        headers["authorization"] = f"Bearer {token}"
        data = None if body is None else json.dumps(body).encode()
        try:
            return urlopen(Request(f"{self.url}/api/{path}", data, headers), timeout=60)
        except HTTPError as error:
            return error

    def add_operator(self, name: str, role: str) -> str:
        token = self.run_command("operators", "add", name, "--role", role).strip()
        wait_until(lambda: self.send_request("session", token).status == 200)
        return token

    def start_call(self, name: str, script: str) -> AbstractContextManager[subprocess.Popen[bytes]]:
        (self.cluster.directory / f"{name}.toml").write_text(script)
        command = [os.environ["KILN_BIN"], "call", f"{name}.toml"]
        return start_process(command, self.cluster.directory / f"{name}.log")

    def generate_calls(self, *arguments: str) -> None:
        archive = self.cluster.directory / ".kiln/data/archive"
        # With these options, the build of `cargo test --workspace` is reused.
        build = "cargo build --quiet --workspace --example generate_archive"
        subprocess.run(build.split(), cwd=REPOSITORY, check=True)
        generator = REPOSITORY / "target/debug/examples/generate_archive"
        subprocess.run([generator, archive, *arguments], check=True)

    def find_call_owner(self) -> str:
        owners: list[str] = []

        def has_single_owner() -> bool:
            """During a takeover, no controller or two report the call."""
            members = self.read_json("cluster", "status")["members"]
            owners[:] = (name for name in members if members[name]["gauges"].get("calls_active"))
            return len(owners) == 1

        wait_until(has_single_owner)
        return owners[0]

    @contextmanager
    def freeze_node(self, name: str) -> Iterator[None]:
        self.cluster.send_signal(name, signal.SIGSTOP)
        try:
            yield
        finally:
            self.cluster.send_signal(name, signal.SIGCONT)


def build_script(caller: str, *sentences: str) -> str:
    turns = "".join(f"[[turn]]\nsay = {json.dumps(sentence)}\n" for sentence in sentences)
    return f'caller_number = "{caller}"\nspeech_rate_wpm = 240\n{turns}'


def place_calls(console: Console) -> None:
    """Place a paid call with a takeover, and a call that is lost in its hold."""
    script = (REPOSITORY / "scripts/kiara.toml").read_text()
    with console.start_call("paid", script) as paid_caller:
        wait_until(lambda: console.has_action(PAID_CALLER, "succeeded"))
        with console.freeze_node(console.find_call_owner()):
            wait_until(lambda: console.read_call(PAID_CALLER)["events"])
        with console.start_call("lost", script.replace(PAID_CALLER, PARKED_CALLER)) as lost_caller:
            wait_until(lambda: console.has_action(PARKED_CALLER, "holding"), timeout_seconds=120)
            lost_caller.kill()
        assert paid_caller.wait(120) == 0


def save_screenshot(page: Page, name: str) -> None:
    if directory := os.environ.get("KILN_SCREENSHOT_DIRECTORY"):
        page.screenshot(path=Path(directory) / f"{name}.png")


def sign_in(page: Page, token: str) -> None:
    page.get_by_label("Token").fill(token)
    page.get_by_role("button", name="Sign in").click()


def search_calls(page: Page, **fields: str) -> None:
    page.get_by_role("link", name="Calls", exact=True).click()
    expect(page.locator('main[aria-busy="false"] h1')).to_have_text("Calls")
    for label, value in fields.items():
        page.get_by_label(label).fill(value)
    page.get_by_role("button", name="Search").click()
    expect(page.locator("main")).to_have_attribute("aria-busy", "false")


def open_call(page: Page, caller: str) -> None:
    search_calls(page, Caller=caller)
    page.locator("td a").click()
    expect(page.locator("h1")).to_contain_text("Call from")


@contextmanager
def open_page(console: Console) -> Iterator[Page]:
    """Yield a signed-in page. A script error or a dialog fails the test."""
    errors: list[str] = []
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(
            viewport={"width": 1440, "height": 1000}, locale="en-GB", timezone_id="Europe/Paris"
        )
        page.on("pageerror", lambda error: errors.append(error.message))
        page.on("dialog", lambda dialog: errors.append(dialog.message))
        page.goto(console.url)
        sign_in(page, console.token)
        yield page
    assert errors == []


@pytest.fixture(scope="session")
def console(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Console]:
    with start_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        console = Console(cluster)
        console.generate_calls("--calls=110")
        place_calls(console)
        wait_until(
            lambda: all(
                call["state"] == "archived" for call in console.read_json("calls", "list")["calls"]
            )
        )
        yield console


@pytest.fixture
def page(console: Console) -> Iterator[Page]:
    with open_page(console) as page:
        yield page
