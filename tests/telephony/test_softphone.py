"""baresip plays Kiara's call from a WAV file."""

import signal
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from local_cluster import (
    SIP_PORT_OFFSET,
    SIP_TLS_PORT_OFFSET,
    Cluster,
    find_free_port,
    run_kiln,
    start_cluster,
    start_process,
    wait_until,
)

BARESIP_CONFIG = """
sip_listen 127.0.0.1:0
net_interface 127.0.0.1
rtp_ports 40000-60000
audio_source aufile,{directory}/kiara.wav
audio_player aubridge,unused
snd_path {directory}
module_path /usr/lib/baresip/modules
module g711.so
module aufile.so
module aubridge.so
module sndfile.so
module srtp.so
module_app account.so
module_app menu.so
"""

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
request_route {{
    xlog("L_ALERT", "relayed $rm\\n");
    if (!loose_route()) {{
        record_route();
        $du = "sip:{gateway_address}";
    }}
    t_relay();
}}
"""


@contextmanager
def place_call(
    directory: Path, address: str, transport: str, account_parameters: str
) -> Iterator[Path]:
    """Dial `address` and yield the path of baresip's output; then wait for the end of the call."""
    if not (directory / "kiara.wav").exists():
        run_kiln(directory, "wav", "encode", "kiara", "kiara.wav")
    (directory / "config").write_text(BARESIP_CONFIG.format(directory=directory))
    account = f"<sip:+15550100142@127.0.0.1;transport={transport}>;regint=0;{account_parameters}\n"
    (directory / "accounts").write_text(account)
    command = [
        "baresip",
        "-4",
        "-f",
        str(directory),
        "-e",
        f"/dial sip:claims@{address};transport={transport}",
    ]
    output_path = directory / "baresip.log"
    with start_process(command, output_path):
        wait_until(lambda: b"Call established" in output_path.read_bytes(), 20)
        yield output_path
        wait_until(lambda: b"terminated" in output_path.read_bytes(), 180)


def check_payout(cluster: Cluster) -> None:
    """Assert that the claim was paid once and that the phone heard the confirmation."""
    assert cluster.count_payments() == 1
    recordings = sorted(cluster.directory.glob("dump-*-dec.wav"))
    assert "reference" in run_kiln(cluster.directory, "wav", "decode", str(recordings[-1]))


def test_claim_is_paid_over_udp_with_pcma(tmp_path: Path) -> None:
    with start_cluster(tmp_path) as cluster:
        with place_call(
            tmp_path, cluster.get_gateway_address(SIP_PORT_OFFSET), "udp", "audio_codecs=PCMA"
        ):
            pass
        check_payout(cluster)


def test_claim_is_paid_over_tls_with_srtp(tmp_path: Path) -> None:
    run_kiln(tmp_path, "cluster", "certificates", "tls")
    settings = [
        f"gateway.sip.tls.certificate_file={tmp_path}/tls/node.pem",
        f"gateway.sip.tls.key_file={tmp_path}/tls/node.key",
        f"gateway.sip.carrier_ca_file={tmp_path}/tls/ca.pem",
        "gateway.sip.require_srtp=true",
    ]
    with start_cluster(tmp_path, *settings) as cluster:
        with place_call(
            tmp_path, cluster.get_gateway_address(SIP_TLS_PORT_OFFSET), "tls", "mediaenc=srtp-mand"
        ):
            pass
        check_payout(cluster)


def test_call_through_kamailio_survives_the_loss_of_its_gateway(tmp_path: Path) -> None:
    with start_cluster(tmp_path) as cluster:
        port = find_free_port()
        config = KAMAILIO_CONFIG.format(
            port=port, gateway_address=cluster.get_gateway_address(SIP_PORT_OFFSET)
        )
        (tmp_path / "kamailio.cfg").write_text(config)
        command = ["kamailio", "-DD", "-E", "-f", "kamailio.cfg", "-Y", str(tmp_path)]
        proxy_log = tmp_path / "kamailio.log"
        with (
            start_process(command, proxy_log),
            place_call(tmp_path, f"127.0.0.1:{port}", "udp", "audio_codecs=PCMU"),
        ):
            # A recording cannot answer a repeated question, so the fault follows the approval.
            wait_until(lambda: cluster.count_payments() > 0, 180)
            cluster.send_signal(cluster.list_nodes("gateway")[0], signal.SIGKILL)
        assert cluster.count_payments() == 1
        relayed = proxy_log.read_text()
        assert relayed.count("relayed ACK") >= 2
        assert "relayed BYE" in relayed
        recording = sorted(tmp_path.glob("dump-*-dec.wav"))[-1]
        assert "goodbye" in run_kiln(tmp_path, "wav", "decode", str(recording)).lower()
