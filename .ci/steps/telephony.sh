#!/usr/bin/env bash
# Debian's SIP phone, tester and proxy call a local cluster, on loopback.
# phase: calls
# pip: pytest-xdist websockets
# apt: baresip-core sip-tester kamailio rtpengine-daemon
# apt: asterisk-core-sounds-en-wav asterisk-core-sounds-es-wav asterisk-core-sounds-fr-wav
# apt: asterisk-core-sounds-it-wav asterisk-core-sounds-ru-wav
set -euo pipefail
mypy --strict tests/telephony
export KILN_SPEECH_DIRECTORY=/usr/share/asterisk/sounds
cargo test --quiet --workspace --lib recorded_speech_has_no_keys -- --ignored
# The calls run in real time and use little CPU.
pytest --quiet --numprocesses 11 --dist worksteal tests/telephony --ignore tests/telephony/test_python_caller.py
