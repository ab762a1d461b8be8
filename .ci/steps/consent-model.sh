#!/usr/bin/env bash
# Checks two calls, an operator and two attempts of the executor exhaustively, and that the simpler rules fail.
# phase: build
set -euo pipefail
cargo run --release --target-dir target/models --package kiln-consent-model 2>&1 | tail -n 60
