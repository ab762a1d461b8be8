"""Runs `kiln stage mock`."""

import json
import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.request import Request, urlopen

KEY = "sk_mock_4f9c2e"


@dataclass
class Mock:
    url: str

    @property
    def websocket_url(self) -> str:
        return self.url.replace("http", "ws")

    def add_fault(self, stage: str, kind: str, text: str = "") -> None:
        body = json.dumps({"stage": stage, "kind": kind, "text": text, "count": 1}).encode()
        headers = {"Content-Type": "application/json"}
        urlopen(Request(f"{self.url}/mock/faults", body, headers), timeout=60).close()

    def list_requests(self) -> list[dict[str, Any]]:
        with urlopen(f"{self.url}/mock/requests", timeout=60) as response:
            return list(json.load(response))

    def build_settings(self, directory: Path, table: str, protocol: str, model: str) -> list[str]:
        """Return the `--set` values of a table such as `tts.default`."""
        key_path = directory / "key"
        key_path.write_text(f"{KEY}\n")
        values = {"protocol": protocol, "url": self.url, "model": model, "api_key_file": key_path}
        values |= {"voice": "amy"} if table.startswith("tts") else {}
        return [f'{table}.{name}="{value}"' for name, value in values.items()]


@contextmanager
def start_mock() -> Iterator[Mock]:
    command = [os.environ["KILN_BIN"], "stage", "mock", "--port=0", f"--api-key={KEY}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout
            yield Mock(process.stdout.readline().strip())
        finally:
            process.terminate()
