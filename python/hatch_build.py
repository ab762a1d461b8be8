"""Compiles the repository's protocol files into the package."""

import re
from importlib.metadata import version
from pathlib import Path
from typing import Any

from grpc_tools import protoc  # type: ignore[import-untyped]
from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class ProtocolHook(BuildHookInterface):  # type: ignore[type-arg]
    def initialize(self, _version: str, build_data: dict[str, Any]) -> None:
        source_directory = Path(self.root).parent / "crates/kiln-protocol/proto"
        output_directory = Path(self.root) / "kiln_voice/proto"
        outputs = [f"--{kind}_out={output_directory}" for kind in ("python", "pyi")]
        names = [f"{name}.proto" for name in ("common", "dialogue", "node", "worker")]
        if protoc.main(["protoc", f"-I{source_directory}", *outputs, *names]):
            raise RuntimeError(f"protoc failed in {source_directory}")
        for path in output_directory.glob("*_pb2.py*"):
            path.write_text(re.sub(r"(?m)^import \w+_pb2", r"from . \g<0>", path.read_text()))
        # Generated code needs a runtime that is at least as new as its compiler.
        build_data["dependencies"].append(f"protobuf>={version('protobuf')}")
