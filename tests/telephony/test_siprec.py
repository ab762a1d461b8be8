"""Kamailio and rtpengine carry a call and copy it to a second gateway, which outlives the first."""

import json
import re
import signal
import socket
import time
import wave
from array import array
from pathlib import Path

from local_cluster import (
    SIP_PORT_OFFSET,
    find_free_port,
    run_kiln,
    start_cluster,
    start_process,
    wait_until,
)
from softphone import place_call

KAMAILIO_CONFIG = """#!KAMAILIO
listen=udp:127.0.0.1:{port}
auto_aliases=no
dns=no
rev_dns=no
disable_tcp=yes
children=1
loadmodule "tm.so"
loadmodule "sl.so"
loadmodule "rr.so"
loadmodule "pv.so"
loadmodule "xlog.so"
loadmodule "rtpengine.so"
modparam("rtpengine", "rtpengine_sock", "udp:127.0.0.1:{control_port}")
request_route {{
    if (!loose_route()) {{
        record_route();
        $du = "sip:{gateway_address}";
    }}
    if ($rm == "INVITE") rtpengine_offer("replace-origin replace-session-connection");
    t_on_reply("ANSWER");
    t_relay();
}}
onreply_route[ANSWER] {{
    if ($rm == "INVITE" && $rs == 200) {{
        rtpengine_answer("replace-origin replace-session-connection");
        xlog("L_ALERT", "answered $ci $ft $hdr(X-Kiln-Call-Id)\\n");
    }}
}}
"""

RECORDING_HEADERS = """Via: SIP/2.0/UDP 127.0.0.1:{port};branch=z9hG4bK{method}
From: <sip:recorder@127.0.0.1>;tag=1
Call-ID: recording
CSeq: 1 {method}
Contact: <sip:recorder@127.0.0.1:{port}>;+sip.src
"""

RECORDING_CONTENT = """To: <sip:kiln@127.0.0.1>
Require: siprec
X-Kiln-Call-Id: {call_id}
Content-Type: multipart/mixed;boundary=part

--part
Content-Type: application/sdp

{sdp}
--part
Content-Type: application/rs-metadata+xml
Content-Disposition: recording-session

<recording xmlns="urn:ietf:params:xml:ns:recording:1">
<participant participant_id="caller"/><stream stream_id="audio"><label>{label}</label></stream>
<participantstreamassoc participant_id="caller"><send>audio</send></participantstreamassoc>
</recording>
--part--
"""

SENTENCE = "The water came through the ceiling and ran down the wall into the kitchen. " * 3


def send_command(control_port: int, command: dict[str, object]) -> dict[str, str]:
    with socket.socket(type=socket.SOCK_DGRAM) as control:
        control.settimeout(10)
        cookie = time.monotonic_ns()
        control.sendto(f"{cookie} {json.dumps(command)}".encode(), ("127.0.0.1", control_port))
        reply: dict[str, str] = json.loads(control.recv(65536).split(b" ", 1)[1])
    assert reply["result"] == "ok", reply
    return reply


def start_recording(recorder: socket.socket, control_port: int, proxy_log: Path) -> str:
    """Act as the SIPREC client, which this Kamailio lacks. Return the call's id."""
    sip_call_id, from_tag, call_id = re.findall(
        r"answered (\S+) (\S+) (\S+)", proxy_log.read_text()
    )[0]
    subscription = send_command(
        control_port,
        {
            "command": "subscribe request",
            "call-id": sip_call_id,
            "from-tag": from_tag,
            "flags": ["SIPREC"],
        },
    )
    sdp = subscription["sdp"].replace("\r", "")

    def send_request(method: str, content: str) -> None:
        headers = RECORDING_HEADERS.format(port=recorder.getsockname()[1], method=method)
        request = f"{method} sip:kiln@127.0.0.1 SIP/2.0\n{headers}{content}"
        recorder.send(request.replace("\n", "\r\n").encode())

    # rtpengine adds its label to the one in the phone's SDP.
    label = re.findall(r"a=label:(\S+)", sdp)[-1]
    send_request("INVITE", RECORDING_CONTENT.format(call_id=call_id, sdp=sdp, label=label))
    while (response := recorder.recv(65536).decode()).startswith("SIP/2.0 1"):
        pass
    assert response.startswith("SIP/2.0 200"), response
    send_request("ACK", re.findall(r"To: [^\r]+", response)[0] + "\n\n")
    answer = response.split("\r\n\r\n")[1]
    send_command(
        control_port,
        {
            "command": "subscribe answer",
            "call-id": sip_call_id,
            "to-tag": subscription["to-tag"],
            "sdp": answer,
            "flags": ["allow transcoding"],
        },
    )
    return str(call_id)


def read_first_channel(path: Path) -> "array[int]":
    with wave.open(str(path)) as recording:
        return array("h", recording.readframes(recording.getnframes()))[:: recording.getnchannels()]


def test_no_sample_is_lost_when_the_gateway_is_killed(tmp_path: Path) -> None:
    (tmp_path / "script.toml").write_text(f'[[turn]]\nsay = "{SENTENCE}"\n')
    run_kiln(tmp_path, "wav", "encode", "script.toml", "kiara.wav")
    samples = read_first_channel(tmp_path / "kiara.wav")
    loud_indexes = [index for index, sample in enumerate(samples) if abs(sample) > 1000]
    speech = samples[loud_indexes[0] : loud_indexes[-1]]
    port, control_port = find_free_port(), find_free_port()
    relay_command = (
        "rtpengine --config-file=none --foreground --log-stderr --table=-1 --num-threads=2"
        f" --interface=127.0.0.1 --listen-ng=127.0.0.1:{control_port}"
    ).split()
    proxy_command = ["kamailio", "-DD", "-E", "-f", "kamailio.cfg", "-Y", str(tmp_path)]
    relay_log, proxy_log = tmp_path / "rtpengine.log", tmp_path / "kamailio.log"
    with start_process(relay_command, relay_log), start_cluster(tmp_path) as cluster:
        wait_until(lambda: "Startup complete" in relay_log.read_text())
        first_gateway, second_gateway, *_ = cluster.list_nodes("gateway")
        address = cluster.get_gateway_address(SIP_PORT_OFFSET)
        config = KAMAILIO_CONFIG.format(
            port=port, control_port=control_port, gateway_address=address
        )
        (tmp_path / "kamailio.cfg").write_text(config)
        with (
            start_process(proxy_command, proxy_log),
            socket.socket(type=socket.SOCK_DGRAM) as recorder,
            place_call(
                tmp_path, f"127.0.0.1:{port}", "udp", "audio_codecs=PCMU", tmp_path / "kiara.wav"
            ) as phone,
        ):
            start_time = time.monotonic()
            kill_time = start_time + loud_indexes[len(loud_indexes) // 2] / 8000
            recorder.settimeout(10)
            recorder.connect(("127.0.0.1", cluster.ports[second_gateway] + SIP_PORT_OFFSET))
            call_id = start_recording(recorder, control_port, proxy_log)
            time.sleep(max(0, kill_time - time.monotonic()))
            cluster.send_signal(first_gateway, signal.SIGKILL)
            assert time.monotonic() < start_time + loud_indexes[-1] / 8000, "the speech has ended"
            wait_until(phone.has_ended, 180)
        run_kiln(tmp_path, "calls", "export", call_id, "call.wav")
    assert proxy_log.read_text().count("answered") >= 2
    is_complete = speech.tobytes() in read_first_channel(tmp_path / "call.wav").tobytes()
    assert is_complete
