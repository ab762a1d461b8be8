"""SIPp scenarios for the gateway's signalling. SIPp fails on any message that is not listed."""

import signal
from pathlib import Path

import pytest
from local_cluster import SIP_PORT_OFFSET, Cluster, find_free_port, start_cluster, start_process

TIMER_HEADERS = "Supported: timer\nSession-Expires: "


def build_sdp(direction: str, version: int = 1) -> str:
    return (
        f"v=0\no=- 1 {version} IN IP4 [local_ip]\ns=-\nc=IN IP4 [media_ip]\nt=0 0\n"
        f"m=audio [media_port] RTP/AVP 0\na=rtcp-mux\na={direction}\n"
    )


def send_message(head: str, body: str) -> str:
    content_type = "Content-Type: application/sdp\n" if body.startswith("v=0") else ""
    contact = "Contact: <sip:sipp@[local_ip]:[local_port];transport=[transport]>\n"
    return (
        f"<send><![CDATA[\n{head}{contact}{content_type}Content-Length: [len]\n\n{body}]]></send>"
    )


def send_request(
    method: str,
    sequence: int,
    body: str = "",
    headers: str = "",
    *,
    has_tag: bool = True,
    branch: str = "",
) -> str:
    """Requests with the same `sequence` and `branch` belong to one transaction."""
    head = (
        f"{method} sip:claims@[remote_ip]:[remote_port] SIP/2.0\n"
        f"Via: SIP/2.0/[transport] [local_ip]:[local_port];branch=z9hG4bK[pid]-{sequence}{branch}\n"
        "From: <sip:+15550100@[local_ip]>;tag=[pid]\n"
        f"To: <sip:claims@[remote_ip]>{'[peer_tag_param]' if has_tag else ''}\n"
        f"Call-ID: [call_id]\nCSeq: {sequence} {method}\nMax-Forwards: 70\n"
    )
    return send_message(head + (headers and f"{headers}\n"), body)


def send_ok(body: str = "") -> str:
    names = ["Via", "From", "To", "Call-ID", "CSeq"]
    return send_message("SIP/2.0 200 OK\n" + "".join(f"[last_{name}:]\n" for name in names), body)


def expect_message(status_or_method: int | str, pattern: str = "Via") -> str:
    kind = "response" if isinstance(status_or_method, int) else "request"
    check = f'<ereg regexp="{pattern}" search_in="msg" check_it="true" assign_to="match"/>'
    return f'<recv {kind}="{status_or_method}"><action>{check}</action></recv>'


EXPECT_PROGRESS = [expect_message(100), '<recv response="180" optional="true"/>']


def start_call(
    direction: str = "sendrecv", headers: str = "", pattern: str = "X-Kiln-Call-Id"
) -> list[str]:
    return [
        send_request("INVITE", 1, build_sdp(direction), headers, has_tag=False),
        *EXPECT_PROGRESS,
        expect_message(200, pattern),
        send_request("ACK", 1, branch="a"),
    ]


def change_session(sequence: int, offer: str, pattern: str, answer: str = "") -> list[str]:
    return [
        send_request("INVITE", sequence, offer),
        expect_message(200, pattern),
        send_request("ACK", sequence, answer, branch="a"),
    ]


HANG_UP = [send_request("BYE", 9), expect_message(200)]
EXPECT_HANG_UP = [expect_message("BYE"), send_ok()]

SCENARIOS = {
    "options": [send_request("OPTIONS", 1, has_tag=False), expect_message(200, "Allow: INVITE")],
    "call": [*start_call(), *HANG_UP],
    "hold": [
        *start_call(),
        *change_session(2, build_sdp("sendonly", 2), "a=recvonly"),
        *change_session(3, build_sdp("inactive", 3), "a=inactive"),
        *change_session(4, "", "a=sendrecv", answer=build_sdp("sendrecv", 4)),
        *HANG_UP,
    ],
    "offer_in_response": [
        send_request("INVITE", 1, has_tag=False),
        *EXPECT_PROGRESS,
        expect_message(200, "RTP/AVP 0 8"),
        send_request("ACK", 1, build_sdp("sendrecv"), branch="a"),
        *HANG_UP,
    ],
    "request_out_of_order": [
        *start_call(),
        *change_session(5, build_sdp("sendrecv"), "a=sendrecv"),
        send_request("BYE", 3),
        expect_message(500),
        *HANG_UP,
    ],
    "session_interval_too_small": [
        send_request("INVITE", 1, build_sdp("sendrecv"), f"{TIMER_HEADERS}30", has_tag=False),
        expect_message(422, "Min-SE: 90"),
        send_request("ACK", 1),
    ],
}

# These calls are on hold, so that the agent does not end them for silence.
TIMER_SCENARIOS = {
    "gateway_refreshes_at_45_seconds": [
        *start_call("sendonly", f"{TIMER_HEADERS}90;refresher=uas", "90;refresher=uas"),
        '<pause milliseconds="43000"/>',
        expect_message("INVITE", "90;refresher=uac"),
        send_ok(build_sdp("sendonly")),
        expect_message("ACK"),
        *HANG_UP,
    ],
    "session_expires_60_seconds_after_its_last_refresh": [
        *start_call("sendonly", f"{TIMER_HEADERS}90", "90;refresher=uac"),
        '<pause milliseconds="5000"/>',
        send_request("UPDATE", 2, headers=f"{TIMER_HEADERS}90;refresher=uac"),
        expect_message(200, "Require: timer"),
        '<pause milliseconds="58000"/>',
        *EXPECT_HANG_UP,
    ],
}


def run_scenario(
    cluster: Cluster, name: str, steps: list[str], transport: str = "u1", port: int | None = None
) -> None:
    path = cluster.directory / f"{name}.xml"
    body = "\n".join([*steps, '<Reference variables="match"/>'])
    path.write_text(f'<?xml version="1.0" ?>\n<scenario name="{name}">\n{body}\n</scenario>\n')
    command = ["sipp", cluster.get_gateway_address(SIP_PORT_OFFSET), "-sf", str(path)]
    command += f"-t {transport} -m 1 -timeout 80 -timeout_error -nostdin".split()
    command += ["-i", "127.0.0.1", "-p", str(port or find_free_port())]
    for address_option, port_option in [("-mi", "-mp"), ("-ci", "-cp")]:
        command += [address_option, "127.0.0.1", port_option, str(find_free_port())]
    with start_process(command, path.with_suffix(".log")) as process:
        assert process.wait(100) == 0, name


@pytest.mark.parametrize("transport", ["u1", "t1"], ids=["udp", "tcp"])
def test_signalling(tmp_path: Path, transport: str) -> None:
    with start_cluster(tmp_path) as cluster:
        for name, steps in SCENARIOS.items():
            run_scenario(cluster, name, steps, transport)


@pytest.mark.parametrize("name", TIMER_SCENARIOS)
def test_session_timer(tmp_path: Path, name: str) -> None:
    with start_cluster(tmp_path) as cluster:
        run_scenario(cluster, name, TIMER_SCENARIOS[name])


def test_invite_without_a_controller_is_cancelled_or_refused(tmp_path: Path) -> None:
    invite = send_request("INVITE", 1, build_sdp("sendrecv"), has_tag=False)
    cancel = [expect_message(100), expect_message(180), send_request("CANCEL", 1, has_tag=False)]
    cancel += [expect_message(200), expect_message(487)]
    refusal = [*EXPECT_PROGRESS, expect_message(503)]
    with start_cluster(tmp_path) as cluster:
        for name in cluster.list_nodes("controller"):
            cluster.send_signal(name, signal.SIGSTOP)
        try:
            for name, steps in {"cancel": cancel, "refusal": refusal}.items():
                run_scenario(cluster, name, [invite, *steps, send_request("ACK", 1)])
        finally:
            for name in cluster.list_nodes("controller"):
                cluster.send_signal(name, signal.SIGCONT)
