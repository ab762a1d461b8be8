"""Checks the container file without building it."""
# mypy: allow-untyped-defs, allow-untyped-calls, no-check-untyped-defs

import re
import subprocess
import tomllib
from pathlib import Path

from dockerfile_parse import DockerfileParser  # type: ignore[import-untyped]

REPOSITORY = Path(__file__).parents[2]


def test_instructions_are_valid_and_agree_with_the_workspace():
    with (REPOSITORY / "deploy/Containerfile").open("rb") as file:
        parser = DockerfileParser(fileobj=file)
        steps, images = parser.structure, parser.parent_images
    known = {"COMMENT", "FROM", "WORKDIR", "COPY", "RUN", "USER", "ENV", "VOLUME", "ENTRYPOINT"}
    assert {step["instruction"] for step in steps} == known | {"CMD"}
    script = "\n".join(step["value"] for step in steps if step["instruction"] == "RUN")
    subprocess.run(["shellcheck", "--shell=sh", "-"], input=script, text=True, check=True)
    manifest = tomllib.loads((REPOSITORY / "Cargo.toml").read_text())
    assert f"rust:{manifest['workspace']['package']['rust-version']}-" in images[0]
    profile = re.search(r"--profile (\w+)", script)[1]
    assert profile in manifest["profile"]
    assert any(f"/source/target/{profile}/kiln " in step["value"] for step in steps)
