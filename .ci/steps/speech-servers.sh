#!/usr/bin/env bash
# The vendors' SDKs accept the mock speech server, and each adapter carries a call against it, on loopback.
# phase: calls
# apt: openssl
# pip: pytest-xdist cartesia~=5.8 deepgram-sdk~=7.24 elevenlabs~=2.87 openai~=3.80 websockets
set -euo pipefail
export MYPYPATH=tests/telephony PYTHONPATH=tests/telephony
mypy --strict tests/speech_servers
# The calls run in real time and use little CPU.
pytest --quiet --numprocesses 5 --dist worksteal tests/speech_servers
