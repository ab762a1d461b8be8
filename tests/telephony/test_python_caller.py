"""The example caller, on a stock WebSocket library."""

import subprocess
import sys
from pathlib import Path

from local_cluster import TWILIO_PORT_OFFSET, start_cluster

CALLER_PATH = Path(__file__).parents[2] / "examples/twilio_caller.py"


def test_caller_completes_a_claim(tmp_path: Path) -> None:
    with start_cluster(tmp_path) as cluster:
        url = f"http://{cluster.get_gateway_address(TWILIO_PORT_OFFSET)}"
        subprocess.run([sys.executable, CALLER_PATH, url], check=True, timeout=180)
        assert cluster.count_payments() == 1
