"""SIPp meets each overflow policy, on a cluster whose controllers are stopped."""

import json
import signal
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from local_cluster import Cluster, find_free_port, run_kiln, start_cluster, wait_until
from test_sipp import (
    EXPECT_HANG_UP,
    EXPECT_PROGRESS,
    HANG_UP,
    build_sdp,
    expect_message,
    run_scenario,
    send_message,
    send_ok,
    send_request,
    start_call,
)

INVITE = send_request("INVITE", 1, build_sdp("sendrecv"), has_tag=False)
EXPECT_ADMISSION = [
    expect_message("INVITE", "X-Kiln-Call-Id"),
    send_ok(build_sdp("sendrecv")),
    expect_message("ACK"),
]
KEY_TYPE, KEY_BODY = "Content-Type: application/dtmf-relay", "Signal=1\n"
PAUSE = '<pause milliseconds="1500"/>'


@contextmanager
def stop_controllers(cluster: Cluster) -> Iterator[None]:
    for name in cluster.list_nodes("controller"):
        cluster.send_signal(name, signal.SIGSTOP)
    try:
        yield
    finally:
        for name in cluster.list_nodes("controller"):
            cluster.send_signal(name, signal.SIGCONT)


def list_callbacks(cluster: Cluster) -> list[tuple[str, str]]:
    callbacks = json.loads(run_kiln(cluster.directory, "callbacks", "list", "--json"))
    return [(callback["caller"], callback["state"]) for callback in callbacks]


def send_to_invite(status: str, body: str = "", method: str = "INVITE") -> str:
    head = f"SIP/2.0 {status}\n[last_Via:]\n[last_From:]\n[last_To:];tag=[pid]\n[last_Call-ID:]\n"
    return send_message(f"{head}CSeq: 1 {method}\n", body)


def test_announcement(tmp_path: Path) -> None:
    with (
        start_cluster(tmp_path, "overflow.policy=announcement") as cluster,
        stop_controllers(cluster),
    ):
        run_scenario(cluster, "announcement", [*start_call(pattern="m=audio"), *EXPECT_HANG_UP])


def test_redirect(tmp_path: Path) -> None:
    settings = ["overflow.policy=redirect", "overflow.redirect_to=sip:desk@127.0.0.1"]
    steps = [
        INVITE,
        *EXPECT_PROGRESS,
        expect_message(302, "sip:desk@127.0.0.1"),
        send_request("ACK", 1),
    ]
    with start_cluster(tmp_path, *settings) as cluster, stop_controllers(cluster):
        run_scenario(cluster, "redirect", steps)


def test_queue(tmp_path: Path) -> None:
    answered_path = tmp_path / "answered"
    signal_answer = f'<nop><action><exec command="touch {answered_path}"/></action></nop>'
    steps = [*start_call(pattern="m=audio"), signal_answer, *EXPECT_ADMISSION, *HANG_UP]
    with (
        start_cluster(tmp_path, "overflow.policy=queue") as cluster,
        ThreadPoolExecutor() as executor,
    ):
        with stop_controllers(cluster):
            call = executor.submit(run_scenario, cluster, "queue", steps)
            wait_until(answered_path.exists)
        call.result()


def test_callback(tmp_path: Path) -> None:
    trunk_port = find_free_port()
    settings = [
        "overflow.policy=callback",
        'overflow.callback.allowed_prefixes=["+1555"]',
        'overflow.callback.caller_id="+15550199"',
        "overflow.callback.max_calls_per_s=1",
        "overflow.callback.retry_interval_s=1",
        f"overflow.callback.sip_trunk=sip:127.0.0.1:{trunk_port}",
    ]
    key = send_request("INFO", 2, KEY_BODY, KEY_TYPE)
    request = [*start_call(pattern="m=audio"), PAUSE, key, expect_message(200), *EXPECT_HANG_UP]
    expect_call = expect_message("INVITE", "^INVITE sip:.15550100@")
    ring_out = [expect_call, send_to_invite("180 Ringing"), expect_message("CANCEL")]
    ring_out += [send_to_invite("200 OK", method="CANCEL"), send_to_invite("487 Terminated")]
    save_caller = '<ereg regexp=".*" search_in="hdr" header="From:" assign_to="caller"/>'
    info_head = (
        "INFO sip:kiln@127.0.0.1 SIP/2.0\n"
        "Via: SIP/2.0/UDP [local_ip]:[local_port];branch=[branch]\n"
        "From: <sip:+15550100@[local_ip]>;tag=[pid]\nTo:[$caller]\nCall-ID: [call_id]\n"
        f"CSeq: 1 INFO\nMax-Forwards: 70\n{KEY_TYPE}\n"
    )
    answer = [
        expect_call.replace("</action>", f"{save_caller}</action>"),
        send_to_invite("200 OK", build_sdp("sendrecv")),
        expect_message("ACK"),
        PAUSE,
        send_message(info_head, KEY_BODY),
        expect_message(200),
        *EXPECT_ADMISSION,
    ]
    with start_cluster(tmp_path, *settings) as cluster:
        with stop_controllers(cluster):
            run_scenario(cluster, "request", request)
            assert list_callbacks(cluster) == [("+15550100", "waiting")]
        run_scenario(cluster, "ring_out", [*ring_out, expect_message("ACK")], port=trunk_port)
        run_scenario(cluster, "answer", answer, port=trunk_port)
        wait_until(lambda: list_callbacks(cluster) == [])
        assert "+15550100" in cluster.read_transcript()
