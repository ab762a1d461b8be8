"""Real SIP software types a policy number."""

import math
import struct
from pathlib import Path

from local_cluster import SIP_PORT_OFFSET, start_cluster, wait_until
from softphone import append_silence, place_call, write_wav
from test_sipp import HANG_UP, run_scenario, start_call

POLICY_NUMBER = "4821930775"
GREETING_SECONDS = 12


def generate_tone(key: str, sample_count: int) -> list[int]:
    row, column = divmod("123456789*0#".index(key), 3)
    frequencies = [(697, 770, 852, 941)[row], (1209, 1336, 1477)[column]]
    return [
        int(sum(5000 * math.sin(math.tau * frequency * index / 8000) for frequency in frequencies))
        for index in range(sample_count)
    ]


def check_policy_lookup(transcript: str) -> None:
    assert f'"policy_number":"{POLICY_NUMBER}"' in transcript, transcript


def test_tones_are_keys(tmp_path: Path) -> None:
    samples = [0] * 8000 * GREETING_SECONDS
    for key in POLICY_NUMBER:
        samples += generate_tone(key, 960) + [0] * 1413
    audio = tmp_path / "keys.wav"
    write_wav(audio, append_silence(struct.pack(f"<{len(samples)}h", *samples)))
    with start_cluster(tmp_path) as cluster:
        address = cluster.get_gateway_address(SIP_PORT_OFFSET)
        with place_call(tmp_path, address, "udp", "audio_codecs=PCMA", audio):
            wait_until(lambda: '"policy_number":' in cluster.read_transcript(), 120)
        check_policy_lookup(cluster.read_transcript())


def test_stock_captures_are_keys(tmp_path: Path) -> None:
    formats = "RTP/AVP 0 101\na=rtpmap:101 telephone-event/8000"
    steps = [step.replace("RTP/AVP 0", formats) for step in start_call()]
    steps.append(f'<pause milliseconds="{GREETING_SECONDS * 1000}"/>')
    for key in POLICY_NUMBER:
        action = f'<exec play_pcap_audio="/usr/share/sip-tester/dtmf_2833_{key}.pcap"/>'
        steps += [f"<nop><action>{action}</action></nop>", '<pause milliseconds="300"/>']
    with start_cluster(tmp_path) as cluster:
        run_scenario(cluster, "keys", [*steps, '<pause milliseconds="10000"/>', *HANG_UP])
        check_policy_lookup(cluster.read_transcript())
