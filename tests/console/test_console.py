"""The console, the admin API and the commands on a running cluster."""

import base64
import json
import re
import subprocess
from datetime import datetime
from pathlib import Path
from urllib.request import urlopen

import jsonschema
import openapi_spec_validator
import pytest
import yaml
from conftest import (
    PAID_CALLER,
    PARKED_CALLER,
    REPOSITORY,
    SYNTHETIC_CALLER,
    Console,
    open_call,
    save_screenshot,
    search_calls,
    sign_in,
)
from playwright.sync_api import Page, expect

METRICS_PORT_OFFSET = 1
ACCEPT_CONFIRMATIONS = "() => { window.confirm = (text) => (window.confirmation = text); }"

# These tests share one cluster, in order.
pytestmark = pytest.mark.xdist_group("console")


def test_sign_out_and_a_wrong_token_leave_a_clean_form_with_focus(page: Page) -> None:
    page.evaluate("sessionStorage.setItem('kiln-operator', 'operator-1')")
    page.get_by_role("button", name="Sign out").click()
    assert page.evaluate("sessionStorage.length") == 0
    expect(page.get_by_label("Token")).to_be_focused()
    sign_in(page, "wrong")
    expect(page.get_by_role("alert")).to_have_text("The token is not valid.")
    expect(page.get_by_label("Token")).to_be_focused()
    expect(page.get_by_label("Token")).to_be_empty()
    expect(page.locator(".nodes")).to_have_count(0)


def test_overview_fits_a_phone(page: Page) -> None:
    page.set_viewport_size({"width": 375, "height": 3000})
    expect(page.locator(".nodes")).to_have_count(3)
    save_screenshot(page, "phone")
    for element in page.locator(".nodes .badge, #sign-out").all():
        expect(element).to_be_in_viewport(ratio=0.99)
    assert page.evaluate("document.documentElement.scrollWidth") == 375


def test_numbers_are_found_as_people_type_them(page: Page) -> None:
    for fields in [{"Caller": "(555) 010-0142"}, {"Policy": "482 1930 775"}]:
        search_calls(page, **fields)
        expect(page.locator("table")).to_contain_text(PAID_CALLER)
        expect(page.locator("table")).not_to_contain_text("+1555000")


def test_time_range_is_the_same_in_every_zone(page: Page, console: Console) -> None:
    started_at = datetime.fromisoformat(console.find_calls(PAID_CALLER)[0]["started_at"])
    format_minute = "time => new Date(time).toLocaleString('sv').slice(0, 16).replace(' ', 'T')"
    minute = page.evaluate(format_minute, started_at.isoformat())
    search_calls(page, Caller=PAID_CALLER, From=minute, Until=minute)
    expect(page.locator("td a")).to_contain_text(re.compile("CES?T"))
    expect(page.get_by_label("Until (Europe/Paris)")).to_have_value(minute)

    assert page.context.browser
    other_page = page.context.browser.new_page(locale="en-US", timezone_id="America/New_York")
    other_page.goto(page.url)
    sign_in(other_page, console.token)
    expect(other_page.locator("td a")).to_contain_text(re.compile("E[SD]T"))

    search_calls(page, From=minute, Until="2020-01-01T00:00")
    expect(page.locator("main .notice")).to_have_text("From must not be later than Until.")


def test_call_is_found_by_its_id(page: Page, console: Console) -> None:
    call_id = console.find_calls(PAID_CALLER)[0]["id"]
    search_calls(page, **{"Call id": f" {call_id} "})
    expect(page.locator("td a")).to_have_attribute("href", f"#/calls/{call_id}")
    search_calls(page, **{"Call id": "f" * 32})
    expect(page.locator("main")).to_contain_text("No calls match.")


def test_search_while_offline_keeps_the_form(page: Page) -> None:
    search_calls(page)
    page.context.set_offline(True)
    search_calls(page, Caller=PAID_CALLER)
    expect(page.locator("main .notice")).to_contain_text("Check your connection")
    expect(page.get_by_label("Caller")).to_have_value(PAID_CALLER)


def test_navigation_starts_at_the_top_and_back_restores_the_row(page: Page) -> None:
    page.set_viewport_size({"width": 1440, "height": 600})
    search_calls(page)
    save_screenshot(page, "calls")
    links, first_row = page.locator("td a"), page.locator("tr").nth(1)
    newest_call = first_row.text_content() or ""
    links.nth(45).click()
    expect(page.locator("h1", has_text="Call from")).to_be_in_viewport()
    page.evaluate("scrollTo(0, 300)")
    page.go_back()
    expect(links.nth(45)).to_be_in_viewport()
    page.get_by_role("link", name="Older calls").click()
    expect(first_row).not_to_have_text(newest_call)
    expect(page.locator("h1")).to_be_in_viewport()
    page.get_by_role("link", name="Newer calls").click()
    expect(first_row).to_have_text(newest_call)


def test_player_stays_visible_and_marks_the_current_line(page: Page) -> None:
    open_call(page, PAID_CALLER)
    page.locator(".bar.caller", has_text="a pipe burst").press("Enter")
    current_line = page.locator(".transcript [aria-current]")
    expect(current_line).to_contain_text("a pipe burst")
    page.get_by_role("button", name="Listen", exact=True).click()
    expect(current_line).to_contain_text("Your claim is open")
    current_line.scroll_into_view_if_needed()
    save_screenshot(page, "transcript")
    page.locator(".transcript p").last.scroll_into_view_if_needed()
    expect(page.locator("audio")).to_be_in_viewport()


def test_evidence_is_exported_as_named_files(page: Page, console: Console) -> None:
    call = console.read_call(PAID_CALLER)
    open_call(page, PAID_CALLER)
    expect(page.locator(".columns .stack .card").first).to_contain_text(re.compile(r"amount: \d"))
    for label, extension, prefix in [("evidence", "json", b'{"id"'), ("recording", "wav", b"RIFF")]:
        with page.expect_download() as download:
            page.get_by_role("button", name=f"Export {label}").click()
        assert download.value.suggested_filename == f"call-{call['id']}.{extension}"
        assert download.value.path().read_bytes().startswith(prefix)


def test_overview_and_status_name_the_resource_that_sets_the_limit(
    page: Page, console: Console
) -> None:
    resources = page.locator(".resources")
    expect(resources.locator("tr", has_text="sets the limit")).to_contain_text("Rating")
    expect(resources).to_contain_text("would fit after the loss of a zone")
    save_screenshot(page, "resources")
    assert "The limit is set by rating." in console.run_command("cluster", "status")


def test_overview_lists_nodes_by_zone(page: Page, console: Console) -> None:
    for zone, name in enumerate(console.cluster.list_nodes("log")):
        row = page.locator(".zones .card").nth(zone).locator("tr", has_text=name)
        expect(row.locator(".badge")).to_have_text("ready")
    expect(page.locator(".figure").first).to_have_text("0 of 10")
    save_screenshot(page, "overview")


def test_timeline_shows_takeover_and_audio(page: Page) -> None:
    open_call(page, PAID_CALLER)
    for class_name in ["caller", "agent", "committed", "hold", "takeover"]:
        expect(page.locator(f".bar.{class_name}").first).to_be_visible()
    page.get_by_role("button", name="Listen", exact=True).click()
    expect(page.locator("audio")).to_have_js_property("readyState", 4)
    page.locator(".bar.hold").click()
    assert page.locator("audio").evaluate("audio => audio.currentTime") > 30
    expect(page.locator(".bar[title*='the words were unchanged']")).to_have_count(0)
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
    expected_names = ["operator-1 (console.token)"] * 2 + ["2 (command)"]
    assert [entry["operator"] for entry in repeated["audit"]] == expected_names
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
        ("erasures", {"caller": "+15550100199"}, "ErasureReport"),
        ("session", None, "Session"),
        ("accesses", None, "AccessList"),
    ]:
        response = json.load(console.send_request(path, console.token, body))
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
    """It erases a call that the earlier tests read."""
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


def test_agent_lines_remain_after_the_audio_is_deleted(page: Page, console: Console) -> None:
    transcript = console.read_call(PARKED_CALLER)["transcript"]
    expected = [line["text"] for line in transcript if line["speaker"] == "agent"]
    for path in console.cluster.directory.glob(".kiln/data/archive/packs/**/*"):
        if path.is_file():
            path.unlink()
    open_call(page, PARKED_CALLER)
    expect(page.locator(".player")).to_contain_text("no longer stored")
    expect(page.locator("main .notice").first).to_contain_text("no audio from")
    # No record says how much of the last line was played before the call was lost.
    expect(page.locator(".transcript .agent")).to_contain_text(expected[:-1])
