"""Only outages extend a run, and only up to a limit."""

import pytest
from history import Fault
from run_deadline import compute_extended_end_us

QUORUM = ("log-z0-0", "log-z1-0")


@pytest.mark.parametrize(
    ("faults", "expected_end_us"),
    [
        ([], 100),
        ([Fault("kill", ("log-z0-0", "controller-z0-0"), 10, 30)], 100),
        ([Fault("delay", QUORUM, 10, 30, delay_us=5)], 100),
        ([Fault("kill", QUORUM, 10, 30)], 120),
        ([Fault("kill", QUORUM, 20, 40), Fault("pause", QUORUM, 10, 30)], 130),
        ([Fault("kill", QUORUM, 10, 900)], 300),
    ],
)
def test_extended_end(faults: list[Fault], expected_end_us: int) -> None:
    assert compute_extended_end_us(0, 100, faults) == expected_end_us
