"""Every durable name gets a sync of its directory.

The `power` mix misses that, because any sync on ext4 commits earlier directory changes.
"""

import os
import re
import subprocess
from pathlib import Path

CALLS = "mkdir,mkdirat,openat,rename,renameat,renameat2,link,linkat,fsync"
# Temporary files are in staging/ or have a "#" in their names.
DURABLE_PATH = re.compile(r"/data/(archive(?!/staging)|log-[\w-]+|claims-server-[\w-]+)(/[^#]*)?$")
# A node may exit before it has synced a name that it creates after this one.
STOP_MARKER = "stopping"
SCRIPT = f"""
set -e
trap '"$KILN_BIN" cluster down' EXIT
"$KILN_BIN" cluster up --calls 10
"$KILN_BIN" call keys.toml
until "$KILN_BIN" calls list | grep archived; do sleep 0.2; done
mkdir {STOP_MARKER}
# The syncs that are in flight end while this call waits for the same disk.
"$KILN_BIN" call keys.toml
"""


def list_new_names(trace: str) -> dict[str, bool]:
    """Return whether a sync of its directory followed the creation of each name."""
    is_synced: dict[str, bool] = {}
    is_stopping = False
    for call, arguments in re.findall(r"^\d+ +(\w+)\((.*)\) += \d", trace, re.MULTILINE):
        if call == "fsync":
            directory = arguments.partition("<")[2].removesuffix(">")
            is_synced |= {path: True for path in is_synced if os.path.dirname(path) == directory}
        elif call != "openat" or "O_CREAT" in arguments:
            path = re.findall(r'"(.*?)"', arguments)[-1]
            is_stopping |= path == STOP_MARKER
            if DURABLE_PATH.search(path) and not is_stopping:
                is_synced[path] = False
    return is_synced


def test_directory_of_every_durable_name_is_synced(tmp_path: Path) -> None:
    (tmp_path / "keys.toml").write_text('[[turn]]\npress = "4821930775#"\n')
    options = ["--follow-forks", "--seccomp-bpf", "--successful-only", "--decode-fds=path"]
    command = ["strace", *options, f"--trace={CALLS}", "--output=trace", "bash", "-c", SCRIPT]
    subprocess.run(command, cwd=tmp_path, check=True, timeout=300)
    trace = (tmp_path / "trace").read_text()
    names = list_new_names(trace)
    assert [path for path, is_synced in names.items() if not is_synced] == []
    for part in (".segment", "/packs/", "/calls/", "ledger.jsonl"):
        assert any(part in path for path in names), part
    without_log_syncs = re.sub(r".*fsync\(\d+<.*/log-[\w-]+>.*", "", trace)
    assert not all(list_new_names(without_log_syncs).values())
