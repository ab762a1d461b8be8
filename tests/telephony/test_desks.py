"""Transfers pass from desk to desk over SIP and Twilio, and a webhook precedes each."""

import base64
import hmac
import json
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import count
from pathlib import Path
from typing import Any
from urllib.parse import urlencode
from urllib.request import urlopen
from xml.etree import ElementTree

import pytest
from local_cluster import TWILIO_PORT_OFFSET, Cluster, run_kiln, start_cluster, wait_until
from test_sipp import (
    EXPECT_HANG_UP,
    expect_message,
    run_scenario,
    send_ok,
    send_request,
    start_call,
)
from websockets.exceptions import ConnectionClosed
from websockets.sync.client import connect

WEBHOOK_KEY = bytes(range(32))
DESKS = [
    "desk.default.to=sip:claims@127.0.0.1",
    "desk.default.on_busy=housing",
    "desk.housing.to=sip:housing@127.0.0.1",
    "desk.housing.ring_timeout_s=5",
    "desk.housing.on_no_answer=night",
    'desk.night.to="+1 555 0142"',
]


class Receiver(ThreadingHTTPServer):
    """Keeps the events with a valid signature. It fails them while `is_down`."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), WebhookHandler)
        self.events: dict[str, Any] = {}
        self.refused_count = 0
        self.is_down = False

    def list_desks(self) -> list[str]:
        events = [event for event in self.events.values() if event["type"] == "call.transferring"]
        return [event["transfer"]["desk"] for event in events]


class WebhookHandler(BaseHTTPRequestHandler):
    server: Receiver

    def do_POST(self) -> None:
        body, event_id = (
            self.rfile.read(int(self.headers["content-length"])),
            self.headers["webhook-id"],
        )
        message = f"{event_id}.{self.headers['webhook-timestamp']}.".encode() + body
        signature = base64.b64encode(hmac.digest(WEBHOOK_KEY, message, "sha256")).decode()
        is_accepted = (
            not self.server.is_down and self.headers["webhook-signature"] == f"v1,{signature}"
        )
        if is_accepted:
            self.server.events[event_id] = json.loads(body)
        self.server.refused_count += not is_accepted
        self.send_response(204 if is_accepted else 503)
        self.end_headers()


@contextmanager
def start_desks(directory: Path, *settings: str) -> Iterator[tuple[Cluster, Receiver]]:
    with Receiver() as receiver:
        threading.Thread(target=receiver.serve_forever, daemon=True).start()
        webhook = [
            f'console.webhook_url="http://127.0.0.1:{receiver.server_port}/"',
            f'console.webhook_secret="{base64.b64encode(WEBHOOK_KEY).decode()}"',
        ]
        with start_cluster(directory, *DESKS, *webhook, *settings) as cluster:
            yield cluster, receiver
        receiver.shutdown()


def send_notify(sequence: int, refer_id: int, status: str) -> list[str]:
    state = "active" if status.startswith("1") else "terminated"
    headers = (
        f"Event: refer;id={refer_id}\nSubscription-State: {state}\nContent-Type: message/sipfrag"
    )
    return [send_request("NOTIFY", sequence, f"SIP/2.0 {status}\n", headers), expect_message(200)]


def build_sip_steps(*last_steps: str) -> list[str]:
    key = send_request("INFO", 2, "Signal=0\n", "Content-Type: application/dtmf-relay")
    return [
        *start_call(),
        '<pause milliseconds="1500"/>',
        key,
        expect_message(200),
        expect_message("REFER", "sip:claims@127.0.0.1.X-Kiln-Call-Id=[0-9a-f]+.Expires=20"),
        send_ok(),
        *send_notify(3, 1, "486 Busy Here"),
        expect_message("REFER", "sip:housing@.*Expires=5"),
        send_ok(),
        *send_notify(4, 2, "180 Ringing"),
        # This carrier ignores `Expires`, and reports the outcome while the next desk rings.
        expect_message("REFER", "tel:.15550142"),
        send_ok(),
        *last_steps,
        *EXPECT_HANG_UP,
    ]


def test_sip_call_reaches_the_third_desk_and_a_failed_webhook_follows(tmp_path: Path) -> None:
    with start_desks(tmp_path) as (cluster, receiver):
        receiver.is_down = True
        steps = build_sip_steps(
            *send_notify(5, 2, "480 Temporarily Unavailable"),
            '<pause milliseconds="500"/>',
            *send_notify(6, 3, "200 OK"),
        )
        run_scenario(cluster, "desks", steps)
        # The controllers forget their retries, so the console must deliver the events.
        for name in cluster.list_nodes("controller"):
            cluster.send_signal(name, signal.SIGKILL)
        receiver.is_down = False
        wait_until(lambda: len(receiver.events) == 4)
        # Retries may arrive in any order, so only `attempt` orders the events.
        assert {
            (event["type"], event["transfer"]["attempt"], event["transfer"]["desk"])
            for event in receiver.events.values()
        } == {
            ("call.transferring", 1, "default"),
            ("call.transferring", 2, "housing"),
            ("call.transferring", 3, "night"),
            ("call.transferred", 3, "night"),
        }


def test_last_webhook_names_the_desk_that_answers_after_its_timeout(tmp_path: Path) -> None:
    with start_desks(tmp_path) as (cluster, receiver):
        run_scenario(cluster, "desks", build_sip_steps(*send_notify(5, 2, "200 OK")))
        wait_until(lambda: len(receiver.events) == 4)
        [event] = [
            event for event in receiver.events.values() if event["type"] == "call.transferred"
        ]
        assert (event["transfer"]["attempt"], event["transfer"]["desk"]) == (2, "housing")


def post_form(cluster: Cluster, path: str, **fields: str) -> ElementTree.Element:
    url = f"http://{cluster.get_gateway_address(TWILIO_PORT_OFFSET)}{path.split('#')[0]}"
    form = urlencode({"CallSid": "CA1", "From": "+15550100", **fields}).encode()
    with urlopen(url, form, timeout=15) as response:
        return ElementTree.parse(response).getroot()


def play_stream(stream: ElementTree.Element, key: str) -> None:
    """Send silence, and `key` after a second, until the gateway closes the stream."""
    with connect(stream.attrib["url"]) as websocket, suppress(ConnectionClosed):

        def send_event(event: str, fields: object) -> None:
            websocket.send(json.dumps({"event": event, "streamSid": "MZ1", event: fields}))

        parameters = {element.get("name"): element.get("value") for element in stream}
        send_event("start", {"streamSid": "MZ1", "callSid": "CA1", "customParameters": parameters})
        payload, started_at = base64.b64encode(b"\xff" * 160).decode(), time.monotonic()
        for index in count():
            assert index < 3000, "the stream stayed open for a minute"
            send_event("media", {"timestamp": str(index * 20), "payload": payload})
            if key and index == 50:
                send_event("dtmf", {"digit": key})
            with suppress(TimeoutError):
                while True:
                    timeout = max(started_at + (index + 1) * 0.02 - time.monotonic(), 0)
                    message = json.loads(websocket.recv(timeout))
                    if message["event"] == "mark":
                        send_event("mark", message["mark"])


def wait_for_dial(
    cluster: Cluster, document: ElementTree.Element, key: str = ""
) -> ElementTree.Element:
    while (dial := document.find("Dial")) is None:
        if (stream := document.find("Connect/Stream")) is not None:
            play_stream(stream, key)
        redirect = document.findtext("Redirect")
        assert redirect, ElementTree.tostring(document)
        document, key = post_form(cluster, redirect), ""
    return dial


def test_twilio_call_reaches_the_third_desk_after_each_webhook(tmp_path: Path) -> None:
    with start_desks(tmp_path, "controller.call.transfer_webhook_timeout_ms=10000") as (
        cluster,
        receiver,
    ):
        document, key = post_form(cluster, "/twilio/voice"), "0"
        for desk, target, timeout, status in [
            ("default", "sip:claims@", "20", "busy"),
            ("housing", "sip:housing@", "5", "no-answer"),
            ("night", "+15550142", "20", "completed"),
        ]:
            dial = wait_for_dial(cluster, document, key)
            assert receiver.list_desks()[-1] == desk
            assert "".join(dial.itertext()).startswith(target)
            assert dial.get("timeout") == timeout
            document, key = post_form(cluster, dial.attrib["action"], DialCallStatus=status), ""
        assert document.find("Hangup") is not None
        wait_until(lambda: len(receiver.events) == 4)


def test_new_controller_delivers_the_webhook_before_the_desk_rings(tmp_path: Path) -> None:
    with (
        start_desks(tmp_path, "controller.call.transfer_webhook_timeout_ms=10000") as (
            cluster,
            receiver,
        ),
        ThreadPoolExecutor() as executor,
    ):
        receiver.is_down = True
        dial = executor.submit(wait_for_dial, cluster, post_form(cluster, "/twilio/voice"), "0")
        wait_until(lambda: receiver.refused_count > 0)
        status = json.loads(run_kiln(tmp_path, "cluster", "status", "--json"))
        for name in cluster.list_nodes("controller"):
            if status["members"][name]["counters"]["turns"]:
                cluster.send_signal(name, signal.SIGKILL)
        receiver.is_down = False
        assert "sip:claims@" in "".join(dial.result().itertext())
        assert [event["data"]["state"] for event in receiver.events.values()] == ["live"]
        assert "took over the call" in str(receiver.events) + cluster.read_transcript()


@pytest.mark.parametrize(
    ("setting", "expected"),
    [
        ("desk.night.on_busy=housng", "`desk.night.on_busy`: the file has no [desk.housng]"),
        ("desk.night.to=the night desk", "`desk.night.to`"),
        ("desk.agent.to=sip:agent@127.0.0.1", "`desk.agent`"),
        ("gateway.sip.transfer_to=sip:old@127.0.0.1", "`desk.default` replaces"),
    ],
)
def test_invalid_desk_is_refused(
    tmp_path: Path, setting: str, expected: str, capfd: pytest.CaptureFixture[str]
) -> None:
    with pytest.raises(subprocess.CalledProcessError), start_cluster(tmp_path, *DESKS, setting):
        pass
    assert expected in capfd.readouterr().err
