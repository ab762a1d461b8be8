"""Kiara calls from baresip."""

import signal
from pathlib import Path

from local_cluster import (
    SIP_PORT_OFFSET,
    SIP_TLS_PORT_OFFSET,
    Cluster,
    find_free_port,
    run_kiln,
    start_cluster,
    start_process,
)
from softphone import Phone, place_call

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


def complete_claim(phone: Phone, cluster: Cluster) -> None:
    """Assert that the claim is paid once, and that the phone hears the confirmation."""
    phone.converse_until(phone.has_ended)
    assert cluster.count_payments() == 1
    assert "reference" in phone.read_heard_text().partition("has been paid")[2]


def test_claim_is_paid_over_udp_with_pcma(tmp_path: Path) -> None:
    with start_cluster(tmp_path) as cluster:
        with place_call(
            tmp_path, cluster.get_gateway_address(SIP_PORT_OFFSET), "udp", "audio_codecs=PCMA"
        ) as phone:
            complete_claim(phone, cluster)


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
        ) as phone:
            complete_claim(phone, cluster)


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
            place_call(tmp_path, f"127.0.0.1:{port}", "udp", "audio_codecs=PCMU") as phone,
        ):
            phone.converse_until(lambda: cluster.count_payments() > 0)
            cluster.send_signal(cluster.list_nodes("gateway")[0], signal.SIGKILL)
            phone.converse_until(phone.has_ended)
        assert cluster.count_payments() == 1
        relayed = proxy_log.read_text()
        assert relayed.count("relayed ACK") >= 2
        assert "relayed BYE" in relayed
        assert "goodbye" in phone.read_heard_text().lower()
