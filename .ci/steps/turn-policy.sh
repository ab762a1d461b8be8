#!/usr/bin/env bash
# Type-checks the turn policy's plot script and runs it on the recorded measurements.
set -euo pipefail

pip install --quiet --disable-pip-version-check matplotlib
mypy --strict benches/plot_turn_policy.py
plot_file=$(mktemp --suffix .svg)
trap 'rm -f "$plot_file"' EXIT
python benches/plot_turn_policy.py benches/turn-policy.csv "$plot_file"
