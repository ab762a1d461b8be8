"""The example autoscaler grows and shrinks a pool, and Kamailio and Prometheus follow it."""
# mypy: allow-untyped-defs, allow-untyped-calls, no-check-untyped-defs

import json
import os
import re
import shutil
import socket
import sys
from contextlib import ExitStack, suppress
from pathlib import Path
from urllib.parse import quote
from urllib.request import urlopen

from local_cluster import find_free_port, start_process, wait_until

REPOSITORY = Path(__file__).parents[2]
DEPLOY = REPOSITORY / "deploy"
KILN = os.environ["KILN_BIN"]
FIRST_ADDRESSES = {"127.1.0.1", "127.1.1.1", "127.1.2.1"}


def place_call(proxy_port):
    """Return the address of the gateway that answered the call and its BYE."""
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(30)
        client.connect(("127.0.0.1", proxy_port))
        port = client.getsockname()[1]

        def send_request(method, uri, sequence, headers, body=""):
            text = (
                f"{method} {uri} SIP/2.0\nMax-Forwards: 70\nCall-ID: {port}\n"
                f"Via: SIP/2.0/UDP 127.0.0.1:{port};branch=z9hG4bK{port}{method}\n"
                f"From: <sip:+15550100@127.0.0.1>;tag={port}\nCSeq: {sequence} {method}\n"
                f"Contact: <sip:caller@127.0.0.1:{port}>\n{headers}"
                f"Content-Length: {len(body) + body.count(chr(10))}\n\n{body}"
            )
            client.send(text.replace("\n", "\r\n").encode())

        def receive_response(method):
            while True:
                text = client.recv(65536).decode().replace("\r", "")
                if re.search(rf"^CSeq: \d+ {method}", text, re.M) and text[8] != "1":
                    assert text.startswith("SIP/2.0 200"), text
                    return text

        sdp = "v=0\no=- 1 1 IN IP4 127.0.0.1\ns=-\nc=IN IP4 127.0.0.1\nt=0 0\n"
        sdp += f"m=audio {find_free_port()} RTP/AVP 0\n"
        uri = f"sip:claims@127.0.0.1:{proxy_port}"
        send_request("INVITE", uri, 1, f"To: <{uri}>\nContent-Type: application/sdp\n", sdp)
        headers = dict(re.findall(r"^([\w-]+): (.*)$", receive_response("INVITE"), re.M))
        contact = re.search("<(.*)>", headers["Contact"])[1]
        route = f"To: {headers['To']}\nRoute: {headers['Record-Route']}\n"
        send_request("ACK", contact, 1, route)
        send_request("BYE", contact, 2, route)
        receive_response("BYE")
        return re.search(r"127\.[\d.]+", contact)[0]


def start_prometheus(stack, directory):
    """Return a function that evaluates a query."""
    text = (DEPLOY / "prometheus/prometheus.yml").read_text()
    text = text.replace("kiln-hosts", "127.1.3.1").replace("10s", "1s")
    (directory / "prometheus.yml").write_text(text.replace("/etc/prometheus/", ""))
    (directory / "kiln-metrics-token").write_text("unused-on-loopback")
    shutil.copy(DEPLOY / "prometheus/alerts.yml", directory)
    address = f"127.0.0.1:{find_free_port()}"
    command = ["prometheus", f"--web.listen-address={address}", "--storage.tsdb.path=series"]
    command.append("--config.file=prometheus.yml")
    stack.enter_context(start_process(command, directory / "prometheus.log"))

    def query_series(query):
        with suppress(OSError):
            response = urlopen(f"http://{address}/api/v1/query?query={quote(query)}")
            return json.load(response)["data"]["result"]

    return query_series


def start_kamailio(stack, directory):
    """Return its port, and a function that lists the addresses in its dispatcher's file."""
    port, list_path = find_free_port(), directory / "dispatcher.list"
    control_socket = f"unix:{directory}/control"
    list_path.touch()
    command = [
        *["kamailio", "-DD", "-E", "-T", "-n", "1", "-Y", str(directory)],
        *["-f", str(DEPLOY / "kamailio/kamailio.cfg"), "-l", f"udp:127.0.0.1:{port}"],
        *["-A", f'LIST_FILE="{list_path}"', "-A", f'CONTROL_SOCKET="{control_socket}"'],
    ]
    stack.enter_context(start_process(command, directory / "kamailio.log"))
    reload = f"kamcmd -s {control_socket} dispatcher.reload && cp {list_path} applied.list"
    script = str(DEPLOY / "kamailio/follow-gateways.sh")
    command = [script, "127.1.0.1:7039", str(list_path), "sh", "-c", reload]
    (directory / "applied.list").touch()
    stack.enter_context(start_process(command, directory / "follower.log"))
    return port, lambda: set(re.findall(r"sip:([\d.]+)", (directory / "applied.list").read_text()))


def test_dispatcher_and_dashboard_follow_a_pool_that_replaces_its_hosts(tmp_path):
    config = shutil.copy(REPOSITORY / "examples/pool.toml", tmp_path)
    with ExitStack() as stack:
        command = [KILN, "cluster", "run", f"--config={config}", "--host=claims"]
        stack.enter_context(start_process(command, tmp_path / "claims.log"))
        command = [sys.executable, str(REPOSITORY / "examples/autoscaler.py"), f"--kiln={KILN}"]
        command += [f"--config={config}", "--pool=main", "--max-hosts=6", "--shrink-delay=15"]
        stack.enter_context(start_process(command, tmp_path / "autoscaler.log"))
        query_series = start_prometheus(stack, tmp_path)
        proxy_port, list_gateways = start_kamailio(stack, tmp_path)
        wait_until(lambda: list_gateways() == FIRST_ADDRESSES)
        wait_until(lambda: query_series('count(kiln_ready{role="controller"} == 1) == 3'))
        assert {place_call(proxy_port) for _ in range(3)} == FIRST_ADDRESSES

        command = [KILN, "bench", f"--cluster={config}", "--calls=55", "--duration-scale=0.2"]
        bench = stack.enter_context(start_process(command, tmp_path / "bench.log"))
        wait_until(lambda: len(list_gateways()) == 6)
        new_addresses = list_gateways() - FIRST_ADDRESSES
        for panel in json.loads((DEPLOY / "grafana/kiln.json").read_text())["panels"]:
            for target in panel["targets"]:
                query = target["expr"].replace("$job", "kiln").replace("$__rate_interval", "1m")
                # A healthy cluster has no problem to show, so that query only has to be valid.
                if "kiln_problem" in query:
                    assert query_series(query) is not None
                else:
                    print(query)
                    wait_until(lambda query=query: query_series(query))
        bench.wait(180)

        wait_until(lambda: list_gateways() == new_addresses, timeout_seconds=120)
        assert {place_call(proxy_port) for _ in range(3)} == new_addresses
        events = tmp_path / "autoscaler.log"
        wait_until(lambda: events.read_text().count("exited with 0") == 3, timeout_seconds=120)
