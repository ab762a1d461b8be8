"""Records one history for all tests."""

import os
import pickle
from pathlib import Path

import pytest
from history import History
from recorder import Scenario, record_history


@pytest.fixture(scope="session")
def history(tmp_path_factory: pytest.TempPathFactory) -> History:
    directory = tmp_path_factory.mktemp("cluster")
    recorded = record_history(Path(os.environ["KILN_BIN"]), directory, Scenario(seed=1))
    (directory / "history.pickle").write_bytes(pickle.dumps(recorded))
    return recorded
