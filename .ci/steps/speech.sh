#!/usr/bin/env bash
# Headless Chromium completes a claim in real speech. The first run downloads 217 MB of models.
# phase: quiet
# pip: playwright
# apt: chromium
set -euo pipefail
export PYTHONPATH=tests/telephony MYPYPATH=tests/telephony
mypy --strict tests/speech
pytest --quiet tests/speech "$@"
