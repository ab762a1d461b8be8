#!/usr/bin/env bash
# The example caller completes a claim through a gateway.
# phase: calls
# pip: websockets
set -euo pipefail
mypy --strict examples/twilio_caller.py
pytest --quiet tests/telephony/test_python_caller.py
