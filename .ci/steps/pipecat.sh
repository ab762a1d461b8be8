#!/usr/bin/env bash
# Type-checks the Pipecat comparison and the scripts of real speech, in their own environment because Pipecat pins many packages.
# phase: test
set -euo pipefail
environment=$(mktemp -d)
trap 'rm -rf "$environment"' EXIT
python3 -m venv "$environment"
"$environment/bin/pip" install --quiet --disable-pip-version-check -r benches/pipecat_bot/requirements.txt
cd benches
mypy --strict --python-executable "$environment/bin/python" compare_pipecat.py pipecat_bot
mypy --strict --python-executable "$environment/bin/python" --follow-imports silent \
  --disable-error-code import-not-found --disable-error-code import-untyped \
  prepare_spoken_corpus.py train_turn_score.py
