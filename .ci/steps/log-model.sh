#!/usr/bin/env bash
# Checks the call log's models exhaustively: one call for each pair of bounds on terms and restarts, then a disposable group.
# phase: build
set -euo pipefail
for bounds in "1 2" "2 2" "3 1" "handover 1"; do
    cargo run --release --target-dir target/models --package kiln-log-model -- $bounds 2>&1 | tail -n 60
done
