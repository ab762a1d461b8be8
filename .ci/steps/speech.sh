#!/usr/bin/env bash
# Headless Chromium completes a claim in real speech. The first run downloads 195 MB of models.
set -euo pipefail
if ! command -v chromium >/dev/null; then
    apt-get update -qq
    DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends chromium >/dev/null
fi
pip install --quiet --disable-pip-version-check playwright
export PYTHONPATH=tests/telephony MYPYPATH=tests/telephony
mypy --strict tests/speech
pytest --quiet tests/speech "$@"
