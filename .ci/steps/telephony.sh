#!/usr/bin/env bash
# Debian's SIP phone, tester and proxy call a local cluster, on loopback.
set -euo pipefail
if ! command -v baresip sipp kamailio | wc -l | grep -qx 3; then
    apt-get update -qq
    DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends baresip-core sip-tester kamailio >/dev/null
fi
pip install --quiet --disable-pip-version-check pytest-xdist
mypy --strict tests/telephony
# The calls run in real time and use little CPU.
pytest --quiet --numprocesses 8 --dist worksteal tests/telephony/test_sipp.py tests/telephony/test_softphone.py
