"""Only outages extend a run, and only up to a limit."""

import pytest
from history import Fault
from run_deadline import compute_extended_end_us

QUORUM = ("log-z0-0", "log-z1-0")
OUTAGE = Fault("kill", QUORUM, 10, 30, injected_us=20)


@pytest.mark.parametrize(
    ("faults", "expected_end_us"),
    [
        ([], 100),
        ([Fault("kill", ("log-z0-0", "controller-z0-0"), 10, 30, injected_us=20)], 100),
        ([Fault("delay", QUORUM, 10, 30, delay_us=5, injected_us=20)], 100),
        ([OUTAGE], 120),
        ([OUTAGE._replace(nodes=tuple(f"gateway-z{zone}-0" for zone in range(3)))], 300),
        ([OUTAGE._replace(end_us=90)], 120),
        ([OUTAGE._replace(start_us=20, end_us=40), OUTAGE], 130),
        ([OUTAGE._replace(end_us=900, injected_us=890)], 300),
    ],
)
def test_extended_end(faults: list[Fault], expected_end_us: int) -> None:
    assert compute_extended_end_us(0, 100, faults) == expected_end_us
