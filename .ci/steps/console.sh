#!/usr/bin/env bash
# Headless Chromium and the commands operate a local cluster; Prometheus evaluates the alerts.
# phase: calls
# pip: playwright pytest-xdist openapi-spec-validator jsonschema types-jsonschema pyyaml types-PyYAML
# apt: chromium
set -euo pipefail
directory=$(mktemp --directory)
trap 'rm -rf "$directory"' EXIT
source .ci/unpack-prometheus.sh
export PYTHONPATH=tests/telephony MYPYPATH=tests/telephony
mypy --strict tests/console benches/time_admin.py
promtool check rules deploy/prometheus/alerts.yml
pytest --quiet --numprocesses 10 --dist loadgroup tests/console "$@"
