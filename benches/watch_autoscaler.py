"""Prints when each added host is ready and takes a call, and samples the pool's metrics."""

import os
import re
import sys
import time
from contextlib import suppress
from pathlib import Path
from urllib.request import Request, urlopen

POLL_INTERVAL_S = 0.5
POLLS_PER_SAMPLE = 10
EVENT_PATTERNS = {
    "was ready": r"^kiln_ready.* 1$",
    "took a call": r"^kiln_calls_admitted_total [1-9]",
}


def fetch_metrics(address: str) -> str:
    headers = {"Authorization": f"Bearer {os.environ['KILN_METRICS_TOKEN']}"}
    with suppress(OSError):
        with urlopen(Request(f"http://{address}/metrics", headers=headers), timeout=0.5) as page:
            return str(page.read().decode())
    return ""


def main() -> None:
    """Takes the autoscaler's output, a supervisor's address and the run's Unix start time."""
    events, supervisor, start_time = Path(sys.argv[1]), sys.argv[2], float(sys.argv[3])
    reported = set()
    for poll_count in range(sys.maxsize):
        text = events.read_text()
        for started_at, name, address in re.findall(r"(\S+) started (\S+) at (\S+)", text)[3:]:
            if (name, "took a call") in reported or f"{name} exited" in text:
                continue
            page = fetch_metrics(f"{address}:7001")
            for event, pattern in EVENT_PATTERNS.items():
                if (name, event) not in reported and re.search(pattern, page, re.MULTILINE):
                    reported.add((name, event))
                    print(f"{name} {event} after {time.time() - float(started_at):.1f} s")
        if poll_count % POLLS_PER_SAMPLE == 0:
            metrics = re.findall(r"^kiln_((?:pool|cluster).*)", fetch_metrics(supervisor), re.M)
            line = ", ".join(metric for metric in metrics if not metric.endswith("} 0"))
            print(f"{time.time() - start_time:.0f} s: {line}", flush=True)
        time.sleep(POLL_INTERVAL_S)


if __name__ == "__main__":
    main()
