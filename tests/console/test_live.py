"""Pages that follow a cluster while it changes. Each test has its own cluster."""

import json
import os
import re
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest
from conftest import (
    PAID_CALLER,
    REPOSITORY,
    Console,
    build_script,
    open_call,
    save_screenshot,
    sign_in,
)
from local_cluster import start_cluster, start_process, wait_until
from playwright.sync_api import Page, expect

CALLER = "+447700900123"
FRAME_MS = 20


@pytest.fixture
def console(tmp_path: Path) -> Iterator[Console]:
    with start_cluster(tmp_path) as cluster:
        yield Console(cluster)


@pytest.mark.parametrize("transport", ["ingest", "sip", "twilio"])
def test_overview_agrees_with_the_report_of_an_overload(
    page: Page, console: Console, transport: str
) -> None:
    command = [
        os.environ["KILN_BIN"],
        *"bench --cluster=.kiln/cluster.toml --workload=overload --calls=10".split(),
        *f"--duration-scale=0.25 --report=report.json --transport={transport}".split(),
    ]
    with start_process(command, console.cluster.directory / "bench.log") as benchmark:
        expect(page.locator(".warnings")).to_contain_text("being refused", timeout=60_000)
        benchmark.wait(120)
    save_screenshot(page, f"overload-{transport}")
    report = json.loads((console.cluster.directory / "report.json").read_text())
    expected_count = report["calls"]["refused"]
    tile = page.locator(".tiles .card", has_text="Refusals")
    expect(tile.locator(".figure")).to_have_text("0 per second")
    (count,) = re.findall(r"([\d,]+) in the chart", tile.inner_text())
    print(f"refusals: {count} on the page, {expected_count} in the report")
    assert int(count.replace(",", "")) == pytest.approx(expected_count, rel=0.05)


def test_overview_shows_frozen_nodes_and_missed_goals(page: Page, console: Console) -> None:
    warnings, active_calls = page.locator(".warnings"), page.locator(".figure").first
    expect(active_calls).to_have_text("0 of 10")
    with console.freeze_node(console.cluster.list_nodes("console")[0]):
        expect(page.get_by_role("alert")).to_contain_text("stale", timeout=15_000)
        expect(page.locator("main")).to_have_css("filter", re.compile("grayscale"))
    expect(page.get_by_role("alert")).to_be_hidden()

    with ExitStack() as stack:
        for name in console.cluster.list_nodes("controller"):
            stack.enter_context(console.freeze_node(name))
            expect(warnings).to_contain_text(re.compile(r"rated for \d of 10 calls"))
        expect(active_calls).to_have_text("0 of 0")
    expect(active_calls).to_have_text("0 of 10")

    overview = json.load(console.send_request("overview", console.token))
    overview["history"][-1].update(latency_p90_ms=1234, active_calls=12, fillers_per_s=1)
    overview["problems"] = [{"kind": "node_avoided", "subject": "log-0", "detail": "slow disk"}]
    page.route("**/api/overview", lambda route: route.fulfill(json=overview))
    for text in ["over the 700 ms goal", "exceed the rated capacity", "log-0: node avoided: slow"]:
        expect(warnings).to_contain_text(text)
    expect(warnings).to_contain_text("more fillers than replies")
    expect(page.locator(".scale.values").nth(1).locator("span")).to_have_text(["1,500", "0"])
    save_screenshot(page, "warnings")


def test_many_parked_actions_are_paged_and_a_rejection_shows_its_reason(
    page: Page, console: Console
) -> None:
    console.generate_calls("--calls=60", "--parked-interval=1")
    page.get_by_role("button", name="Sign out").click()
    sign_in(page, console.add_operator("approver-1", "approver"))
    expect(page.get_by_role("link", name="60 parked")).to_be_visible()
    assert "read" not in console.send_request("accesses", console.token).read().decode()
    page.get_by_role("link", name="Parked actions").click()
    cards = page.locator(".card", has_text="Request")
    expect(cards).to_have_count(50)
    expect(cards.first).to_contain_text("+15550000001")
    page.get_by_role("link", name="Newer actions").click()
    expect(cards).to_have_count(10)

    # The agent lacks the synthetic calls' tool, so a real request's outcome is unknown.
    page.evaluate("() => { window.confirm = () => true; }")
    cards.first.get_by_label("I have listened").check()
    cards.first.get_by_role("button", name="Execute").click()
    expect(cards.first).to_contain_text("it may have been applied")
    expect(cards.first.locator(".notice").first).to_contain_text("gave no outcome")
    action = json.load(console.send_request("actions?limit=60", console.token))["actions"][-1]
    action.update(state="rejected", result='{"error": "the offer has expired"}')
    page.route("**/resolution", lambda route: route.fulfill(json=action), times=1)
    cards.last.get_by_role("button", name="Execute").click()
    expect(cards.last).to_contain_text("error: the offer has expired")
    cards.first.get_by_label("Verified as unapplied").check()
    cards.first.get_by_role("button", name="Dismiss").click()
    expect(cards.first).to_contain_text("dismissed (approver-1)")
    page.get_by_role("button", name="Refresh").click()
    expect(cards).to_have_count(9)
    page.get_by_role("link", name="Show resolved").click()
    expect(cards).to_have_count(50)
    page.get_by_role("link", name="Newer actions").click()
    expect(cards.first.locator(".badge")).to_have_text("dismissed")


def is_last_line_playing(call: Any) -> bool:
    """Return whether an agent's line is in mid-sentence, and its epoch is the call's newest."""
    line = call["transcript"][-1]
    if line["speaker"] != "agent" or not line["text"][-1:].isalnum():
        return False
    kinds = {"segment_started", "epoch_raised"}
    records = [record for record in call["records"] if kinds & set(record["kind"] or ())]
    epoch_frames = [record["frame_count"] for record in records if "epoch_raised" in record["kind"]]
    is_in_newest_epoch = line["start_ms"] >= FRAME_MS * max(epoch_frames, default=0)
    return is_in_newest_epoch and "segment_started" in records[-1]["kind"]


def check_playing_line(page: Page, console: Console) -> None:
    """Check one snapshot of the call. A stalled controller can cause a takeover at any time."""
    path = f"calls/{console.find_calls(CALLER)[0]['id']}"
    call: dict[str, Any] = {}

    def read_playing_call() -> bool:
        call.update(json.load(console.send_request(path, console.token)))
        return is_last_line_playing(call)

    wait_until(read_playing_call)
    *earlier_lines, playing_line = call["transcript"]
    assert playing_line["unplayed_text"] == "", "the line that is playing is not struck out"
    unplayed_texts = [line["unplayed_text"] for line in earlier_lines if line["unplayed_text"]]
    if not any(event["kind"] == "takeover" for event in call["events"]):
        assert unplayed_texts == [], "only a takeover interrupts a line of this call"

    page.route(f"**/api/{path}", lambda route: route.fulfill(json=call))
    last_line = page.locator(".transcript .agent").last
    expect(last_line).to_have_text(re.compile(rf"{re.escape(playing_line['text'])}\s*$"))
    expect(page.locator(".transcript del")).to_have_text(unplayed_texts)
    page.unroute(f"**/api/{path}")


def test_live_call_is_followed_through_a_takeover_to_a_named_approval(
    page: Page, console: Console
) -> None:
    token = console.add_operator("approver-1", "approver")
    page.get_by_role("button", name="Sign out").click()
    sign_in(page, token)
    transcript = page.locator(".transcript")
    sentences = ["48219.", "30775.", "My kitchen flooded.", "I would like the payout.", "Yes."]
    # The approval waits, so that the takeover comes first.
    script = build_script(CALLER, *sentences) + "delay_ms = 3000\n"
    with console.start_call("live", script) as caller:
        wait_until(lambda: console.find_calls(CALLER))
        for number in ["07700 900123", "+44 (0)7700 900123"]:
            open_call(page, number)
        expect(transcript).to_contain_text("What happened?", timeout=60_000)
        check_playing_line(page, console)
        page.get_by_role("button", name="Listen", exact=True).click()
        owner = console.find_call_owner()

        def has_offer_started() -> bool:
            return any("Thanks" in line["text"] for line in console.read_call(CALLER)["transcript"])

        wait_until(has_offer_started, timeout_seconds=120)
        with console.freeze_node(owner):
            wait_until(lambda: console.has_action(CALLER, "holding"))
            caller.kill()
    expect(transcript).to_contain_text("took over the call")
    offer = transcript.locator(".agent", has_text="Thanks. Our offer")
    expect(offer).to_contain_text("Do you approve?")
    expect(transcript.locator("del", has_text="approve")).to_have_count(0)
    assert page.locator("audio").evaluate("audio => audio.currentTime") > 10

    slow_reply = page.locator(".replies tr").nth(1).locator("td")
    expect(slow_reply).to_contain_text([re.compile(r"^\d{4} ms$"), "Wait", "seemed unfinished"])
    answer_cells = page.locator(".replies tr td:nth-last-child(2) .badge")
    expect(answer_cells.first).to_contain_text(" ms")
    for stage in ["asr", "turn_detector", "wait"]:
        expect(page.locator(f".bar.{stage}").first).to_be_visible()
    save_screenshot(page, "live")

    wait_until(lambda: console.has_action(CALLER, "parked"))
    (action,) = json.load(console.send_request("actions", token))["actions"]
    decision = {"decision": "execute", "operator": "another-name", "has_reviewed_audio": True}
    action = json.load(console.send_request(f"actions/{action['id']}/resolution", token, decision))
    assert [entry["operator"] for entry in action["audit"]] == ["approver-1"] * 2
    assert "[masked]" not in json.dumps(action)


def test_audio_loaded_during_a_call_is_extended_after_its_end(page: Page, console: Console) -> None:
    script = build_script(CALLER, "48219 30775.", "My kitchen flooded.")
    with console.start_call("short", script) as caller:
        wait_until(lambda: console.find_calls(CALLER))
        open_call(page, CALLER)
        page.get_by_role("button", name="Listen", exact=True).click()
        audio = page.locator("audio")
        wait_until(lambda: audio.evaluate("audio => audio.duration > 0 && (audio.pause(), true)"))
        assert caller.wait(120) == 0
    expect(page.locator("h1 .badge")).not_to_have_text("live")
    loaded_seconds = audio.evaluate("audio => audio.duration")
    audio.evaluate("audio => { audio.currentTime = audio.duration - 0.1; audio.play(); }")
    wait_until(lambda: audio.evaluate("audio => audio.duration || 0") > loaded_seconds + 5)


def test_timeline_shows_a_guess_that_a_revision_cancelled(page: Page, console: Console) -> None:
    """The models' random latencies leave one call in twenty without one, so this places six."""
    script = "[[turn]]".join((REPOSITORY / "scripts/kiara.toml").read_text().split("[[turn]]")[:3])
    callers = [f"+1555010030{index}" for index in range(6)]
    with ExitStack() as stack:
        processes = [
            stack.enter_context(console.start_call(caller, script.replace(PAID_CALLER, caller)))
            for caller in callers
        ]
        assert all(process.wait(120) == 0 for process in processes)

    def has_revision(caller: str) -> bool:
        attempts = console.read_call(caller)["attempts"]
        return any(attempt["revision_cause"] == "transcript" for attempt in attempts)

    open_call(page, next(filter(has_revision, callers)))
    expect(page.locator(".bar.cancelled").first).to_be_visible()
    page.locator(".bar[title*='the transcript changed to']").first.focus()
    expect(page.locator(".detail")).to_contain_text("cancelled by revision")
    expect(page.locator(".bar[title*='the words were unchanged']")).to_have_count(0)
