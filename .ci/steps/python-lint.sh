#!/usr/bin/env bash
# Checks the formatting and lints of the Python source.
# phase: test
# pip: ruff
set -euo pipefail
ruff check .
ruff format --check .
