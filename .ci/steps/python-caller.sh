#!/usr/bin/env bash
# The example caller completes a claim through a gateway.
set -euo pipefail
pip install --quiet --disable-pip-version-check websockets
mypy --strict examples/twilio_caller.py
pytest --quiet tests/telephony/test_python_caller.py
