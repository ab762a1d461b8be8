"""A browser whose microphone is a synthesized voice completes a claim with real speech models."""

import base64
import re
import shutil
import tomllib
from collections.abc import Iterator
from pathlib import Path

import pytest
from local_cluster import Cluster, run_kiln
from playwright.sync_api import Page, expect, sync_playwright

TIMEOUT_MS = 60_000
MAX_TURN_COUNT = 16
POLICY_WORDS = "four eight two one nine three zero seven seven five"
ANSWERS = {
    "policy number?": f"My policy number is {POLICY_WORDS}.",
    "Is that right?": "Yes, that is right.",
    "What happened?": "A pipe burst and flooded my kitchen.",
    "Anything else?": "I would like to settle the claim.",
    "approve?": "Yes, I approve.",
}
# Chromium's own fake device plays one file without waiting for the agent.
MICROPHONE_SCRIPT = """
navigator.mediaDevices.getUserMedia = async () => new MediaStream();
AudioContext.prototype.createMediaStreamSource = function () {
  const microphone = new GainNode(this);
  window.playIntoMicrophone = async (base64) => {
    const bytes = Uint8Array.from(atob(base64), (character) => character.charCodeAt(0));
    const buffer = await this.decodeAudioData(bytes.buffer);
    const source = new AudioBufferSourceNode(this, { buffer });
    source.connect(microphone);
    source.start();
    await new Promise((resolve) => (source.onended = resolve));
  };
  return microphone;
};
"""
# Returns the agent's words since the caller's, once a new question has played in full.
QUESTION_SCRIPT = """
(previous) => {
  const lines = [...document.querySelectorAll(".transcript :is(.agent, .caller)")];
  const end = lines.findIndex((line) => line.matches(".caller"));
  const replies = lines.slice(0, end < 0 ? undefined : end).reverse();
  const text = replies.map((line) => line.textContent).join(" ").trim();
  const isListening = document.querySelector("form [role=status]").textContent === "Listening";
  return isListening && text.endsWith("?") && text !== previous && text;
}
"""
SOCKET_SCRIPT = """
async (token) => {
  const response = await fetch("api/browser-calls", {
    method: "POST",
    headers: { authorization: `Bearer ${token}` },
    body: JSON.stringify({ caller_number: "+1 (555) 010-0199" }),
  });
  const openSocket = (path) => new Promise((resolve) => {
    const socket = new WebSocket(`ws://${location.host}/${path}`);
    socket.onerror = () => resolve("error");
    socket.onmessage = ({ data }) => {
      socket.onmessage = null;
      socket.onclose = () => resolve(JSON.parse(data).event);
      socket.onerror = null;
      socket.send(new Uint8Array(3));
    };
  });
  const { socket_path: path } = await response.json();
  return [await openSocket("talk/0"), await openSocket(path), await openSocket(path)];
}
"""

expect.set_options(timeout=TIMEOUT_MS)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    directory = tmp_path_factory.mktemp("cluster")
    try:
        run_kiln(directory, "cluster", "up", "--models", "speech")
        yield Cluster(directory)
    finally:
        run_kiln(directory, "cluster", "down")


def read_token(cluster: Cluster) -> str:
    config = tomllib.loads((cluster.directory / ".kiln/cluster.toml").read_text())
    return str(config["console"]["token"])


@pytest.fixture(scope="module")
def page(cluster: Cluster) -> Iterator[Page]:
    errors: list[str] = []
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        page.set_default_timeout(TIMEOUT_MS)
        page.on("pageerror", lambda error: errors.append(error.message))
        page.add_init_script(MICROPHONE_SCRIPT)
        page.goto(f"http://127.0.0.1:{cluster.ports[cluster.list_nodes('console')[0]]}")
        page.get_by_label("Token").fill(read_token(cluster))
        page.get_by_role("button", name="Sign in").click()
        page.get_by_role("link", name="Talk").click()
        yield page
    assert errors == []


def choose_answer(reply: str) -> str:
    if "So far I have" in reply or ("claim for your own" in reply and POLICY_WORDS not in reply):
        return f"No, it is {POLICY_WORDS}."
    if "a separate claim" in reply:
        return "No, that is not right."
    question = max(ANSWERS, key=reply.rfind)
    return ANSWERS[question] if question in reply else ""


def speak_text(page: Page, directory: Path, text: str) -> None:
    run_kiln(directory, "speech", "say", "--caller", text, "turn.wav")
    audio = base64.b64encode((directory / "turn.wav").read_bytes()).decode()
    page.evaluate("audio => playIntoMicrophone(audio)", audio)


def test_spoken_claim_is_paid_and_its_recording_has_the_offer(page: Page, cluster: Cluster) -> None:
    page.get_by_role("button", name="Call").click()
    reply, answer = "", ""
    for _ in range(MAX_TURN_COUNT):
        reply = page.wait_for_function(QUESTION_SCRIPT, arg=reply, polling=100).json_value()
        print(page.locator(".transcript").first.inner_text(), end="\n---\n")
        if cluster.count_payments():
            break
        answer = choose_answer(reply) or answer
        speak_text(page, cluster.directory, answer)
    expect(page.locator(".transcript").last).to_contain_text("committed")
    expect(page.locator(".transcript").first).to_contain_text("offer is 4300 pounds")
    call_id = str(page.get_by_role("link", name="Transcript").get_attribute("href"))[-32:]
    page.screenshot(path=cluster.directory / "talk.png")
    page.get_by_role("button", name="Hang up").click()
    expect(page.locator("form [role=status]")).to_have_text("The call has ended.")
    assert cluster.count_payments() == 1

    run_kiln(cluster.directory, "calls", "export", call_id, "call.wav")
    lines = run_kiln(cluster.directory, "speech", "transcribe", "call.wav")
    print(lines)
    agent_text = re.sub("[,.]", "", " ".join(re.findall(r"channel 2  (.*)", lines)))
    # The recognizer mishears single words, and the agent says the amount three times.
    amount = r"£?(4300|four thousand (three hundred|300))\b"
    assert re.search(r"offer is (£?4|four thousand)", agent_text, re.IGNORECASE)
    assert re.search(amount, agent_text, re.IGNORECASE)


def test_ticket_opens_one_socket_which_a_malformed_frame_closes(
    page: Page, cluster: Cluster
) -> None:
    assert page.evaluate(SOCKET_SCRIPT, read_token(cluster)) == ["error", "opened", "error"]
