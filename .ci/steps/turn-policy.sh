#!/usr/bin/env bash
# Type-checks the plot and evaluation scripts and plots the turn policy and the model requests from the recorded measurements.
# phase: test
# pip: matplotlib pandas-stubs
set -euo pipefail

mypy --strict benches/plot_turn_policy.py benches/plot_model_requests.py benches/plot_soak.py benches/plot_outcomes.py \
  benches/evaluate_turn_policy.py
plot_file=$(mktemp --suffix .svg)
trap 'rm -f "$plot_file"' EXIT
python benches/plot_turn_policy.py benches/turn-policy.csv "$plot_file"
python benches/plot_model_requests.py benches/model-requests.csv "$plot_file"
