#!/usr/bin/env bash
# Headless Chromium and the commands operate a local cluster; Prometheus evaluates the alerts.
# phase: calls
# pip: playwright pytest-xdist openapi-spec-validator jsonschema types-jsonschema pyyaml types-PyYAML
# apt: chromium
set -euo pipefail
directory=$(mktemp --directory)
trap 'rm -rf "$directory"' EXIT
if ! command -v promtool >/dev/null; then
    apt-get update -qq
    # Unpacked instead of installed, because installing the package starts a server.
    (cd "$directory" && apt-get download -qq prometheus && dpkg --extract prometheus_*.deb .)
    PATH="$directory/usr/bin:$PATH"
fi
export PYTHONPATH=tests/telephony MYPYPATH=tests/telephony
mypy --strict tests/console benches/time_admin.py
promtool check rules deploy/prometheus/alerts.yml
pytest --quiet --numprocesses 10 --dist loadgroup tests/console "$@"
