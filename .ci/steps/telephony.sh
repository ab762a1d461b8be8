#!/usr/bin/env bash
# Debian's SIP phone, tester and proxy call a local cluster, on loopback.
set -euo pipefail
packages=(baresip-core sip-tester kamailio rtpengine-daemon asterisk-core-sounds-{en,es,fr,it,ru}-wav)
if ! dpkg --status "${packages[@]}" &>/dev/null; then
    apt-get update -qq
    DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends "${packages[@]}" >/dev/null
fi
pip install --quiet --disable-pip-version-check pytest-xdist
mypy --strict tests/telephony
export KILN_SPEECH_DIRECTORY=/usr/share/asterisk/sounds
cargo test --quiet --package kiln-gateway --lib recorded_speech_has_no_keys -- --ignored
# The calls run in real time and use little CPU.
pytest --quiet --numprocesses 11 --dist worksteal tests/telephony --ignore tests/telephony/test_python_caller.py
