"""The console, the admin API and the commands on a running cluster.

Set `KILN_SCREENSHOT_DIRECTORY` to keep a screenshot of each page.
"""

import base64
import json
import os
import re
import subprocess
from pathlib import Path
from urllib.request import Request, urlopen

import jsonschema
import openapi_spec_validator
import pytest
import yaml
from conftest import PAID_CALLER, PARKED_CALLER, REPOSITORY, SYNTHETIC_CALLER, Console
from playwright.sync_api import Page, expect

METRICS_PORT_OFFSET = 1
ACCEPT_CONFIRMATIONS = "() => { window.confirm = (text) => (window.confirmation = text); }"

# These tests share one cluster, in order.
pytestmark = pytest.mark.xdist_group("console")


def save_screenshot(page: Page, name: str) -> None:
    if directory := os.environ.get("KILN_SCREENSHOT_DIRECTORY"):
        page.screenshot(path=Path(directory) / f"{name}.png")


def open_call(page: Page, caller: str) -> None:
    page.get_by_role("link", name="Calls", exact=True).click()
    page.get_by_label("Caller").fill(caller)
    save_screenshot(page, "calls")
    page.get_by_role("button", name="Search").click()
    expect(page.locator("td a")).to_have_count(1)
    page.locator("td a").click()
    expect(page.locator("h1")).to_contain_text(caller)


def test_wrong_token_shows_no_data(page: Page) -> None:
    page.get_by_role("button", name="Sign out").click()
    page.get_by_label("Token").fill("wrong")
    page.get_by_role("button", name="Sign in").click()
    expect(page.get_by_role("alert")).to_have_text("The token is not valid.")
    expect(page.get_by_label("Token")).to_be_visible()
    expect(page.locator(".nodes")).to_have_count(0)


def test_overview_lists_nodes_by_zone(page: Page, console: Console) -> None:
    for zone, name in enumerate(console.cluster.list_nodes("log")):
        row = page.locator(".zones .card").nth(zone).locator("tr", has_text=name)
        expect(row.locator(".badge")).to_have_text("ready")
    expect(page.locator(".figure").first).to_have_text("0 of 10")
    save_screenshot(page, "overview")


def test_timeline_shows_cancellations_takeover_and_audio(page: Page) -> None:
    open_call(page, PAID_CALLER)
    for class_name in ["caller", "agent", "cancelled", "committed", "hold", "takeover"]:
        expect(page.locator(f".bar.{class_name}").first).to_be_visible()
    expect(page.locator("audio")).to_have_js_property("readyState", 4)
    page.locator(".bar.hold").click()
    assert page.locator("audio").evaluate("audio => audio.currentTime") > 30
    page.locator(".bar.cancelled").first.focus()
    expect(page.locator(".detail")).to_contain_text("cancelled by")
    save_screenshot(page, "call")
    page.get_by_label("Zoom").fill("75")
    page.emulate_media(color_scheme="dark")
    save_screenshot(page, "call-zoomed")


def test_html_in_a_transcript_shows_as_text(page: Page) -> None:
    open_call(page, SYNTHETIC_CALLER)
    expect(page.locator(".transcript")).to_contain_text("<b>pay</b> <img/src=x/onerror=alert(1)>")
    expect(page.locator("main img, main b")).to_have_count(0)


def test_parked_actions_are_searched_paged_and_batched(page: Page, console: Console) -> None:
    listing = console.read_json("actions", "list")
    (action,) = listing["actions"]
    page.get_by_role("link", name="1 parked").click()
    for text, expected in [("555 010 0199", "No parked actions"), ("(555) 010-0177", "Answer")]:
        page.get_by_label("Caller, label").fill(text)
        page.get_by_role("button", name="Search").click()
        expect(page.locator(".card")).to_contain_text(expected)

    # The page is told that the action is old. The server knows that it is not.
    action.update(is_batch_eligible=True, needs_audio_review=True)
    listing["next_after"] = action["call_id"]
    page.route("**/api/actions?*", lambda route: route.fulfill(json=listing), times=1)
    page.get_by_role("button", name="Refresh").click()
    page.evaluate(ACCEPT_CONFIRMATIONS)
    page.locator(".card", has_text="Run the batch").get_by_label("Operator").fill("operator-1")
    page.get_by_role("button", name="Run the batch").click()
    expect(page.get_by_role("alert")).to_contain_text("0 succeeded")
    page.get_by_role("button", name="Listen from the offer").click()
    expect(page.locator("audio")).to_be_visible()
    page.get_by_role("link", name="Newer actions").click()
    expect(page.locator(".card")).to_have_text(["No parked actions."])
    assert console.run_command("actions", "execute-batch", "--operator=2").startswith("0 succeeded")


def test_parked_payout_is_found_resolved_and_paid_once(page: Page, console: Console) -> None:
    (action,) = console.read_json("actions", "list")["actions"]
    assert console.cluster.count_payments() == 1, "only the completed call is paid"
    page.get_by_role("link", name="1 parked").click()
    expect(page.locator(".card")).to_have_count(1)
    expect(page.locator(".card")).to_contain_text("yes i approve")
    page.get_by_label("Operator").fill("operator-1")
    page.get_by_label("Note").fill("Approval confirmed by telephone")
    page.get_by_label("Note").press("Enter")
    save_screenshot(page, "actions")
    assert console.read_json("actions", "list")["actions"] == [action], "Enter must not execute"

    page.evaluate(ACCEPT_CONFIRMATIONS)
    if action["needs_audio_review"]:
        page.get_by_label("I have listened").check()
    page.get_by_role("button", name="Execute").click()
    expect(page.locator(".badge")).to_have_text("succeeded")
    repeated = console.read_json("actions", "resolve", action["id"], "--execute", "--operator=2")
    assert [entry["operator"] for entry in repeated["audit"]] == ["operator-1", "operator-1", "2"]
    confirmation = page.evaluate("window.confirmation")
    assert PARKED_CALLER in confirmation and "amount: " in confirmation
    assert console.cluster.count_payments() == 2
    assert console.run_command("actions", "list") == "No parked actions.\n"


def test_export_writes_every_frame_and_both_speakers(console: Console, tmp_path: Path) -> None:
    (call,) = console.find_calls(PAID_CALLER)
    for name in ["call.jsonl", "call.wav"]:
        console.run_command("calls", "export", call["id"], str(tmp_path / name))
    frames = [json.loads(line) for line in (tmp_path / "call.jsonl").read_text().splitlines()]
    assert [frame["sequence"] for frame in frames] == list(range(call["duration_ms"] // 20))
    assert len(base64.b64decode(frames[0]["audio"])) == 160
    for arguments in [["wav", "decode", str(tmp_path / "call.wav")], ["calls", "show", call["id"]]]:
        text = console.run_command(*arguments)
        assert "Do you approve?" in text and "yes i approve" in text


def test_responses_match_the_openapi_document(console: Console) -> None:
    document = yaml.safe_load(urlopen(f"{console.url}/openapi.yaml"))
    openapi_spec_validator.validate(document)
    call_id = console.find_calls(PAID_CALLER)[0]["id"]
    for path, body, schema in [
        ("overview", None, "Overview"),
        ("calls", None, "CallList"),
        (f"calls/{call_id}", None, "Call"),
        ("actions?all=true", None, "ActionList"),
        ("erasures", b'{"caller": "+15550100199"}', "ErasureReport"),
    ]:
        headers = {"authorization": f"Bearer {console.token}"}
        response = json.load(urlopen(Request(f"{console.url}/api/{path}", body, headers)))
        reference = {"$ref": f"#/components/schemas/{schema}", "unevaluatedProperties": False}
        jsonschema.validate(response, document | reference)


def test_metrics_are_valid_and_cover_the_alert_rules(console: Console) -> None:
    exported_names = set()
    for role in ["gateway", "controller", "log"]:
        port = console.cluster.ports[console.cluster.list_nodes(role)[0]] + METRICS_PORT_OFFSET
        metrics = urlopen(f"http://127.0.0.1:{port}/metrics").read()
        result = subprocess.run(
            ["promtool", "check", "metrics"], input=metrics, capture_output=True
        )
        assert [line for line in result.stderr.splitlines() if b"no help text" not in line] == []
        exported_names.update(re.findall(r"^kiln_\w+", metrics.decode(), re.MULTILINE))
    rules = (REPOSITORY / "deploy/prometheus/alerts.yml").read_text()
    assert set(re.findall(r"kiln_\w+", rules)) - exported_names <= {"kiln_problem"}


def test_erasure_removes_the_caller_from_the_archive(console: Console) -> None:
    """Runs last, because it erases a call that the other tests read."""
    (call,) = console.find_calls(PAID_CALLER)
    console.run_command("calls", "erase", "--caller", PAID_CALLER, "--yes")
    erased = console.read_json("calls", "show", call["id"])
    assert (erased["state"], erased["transcript"]) == ("erased", [])
    assert [(action["tool"], action["state"]) for action in erased["actions"]] == [
        ("pay_offer", "succeeded")
    ]
    data_directory = console.cluster.directory / ".kiln/data"
    paths = [*data_directory.glob("archive/**/*"), *data_directory.glob("search-index/*")]
    content = b"".join(path.read_bytes() for path in paths if path.is_file())
    assert PAID_CALLER.encode() not in content and PARKED_CALLER.encode() in content
