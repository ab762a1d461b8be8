#!/usr/bin/env bash
# Checks the call log's model exhaustively for two terms and one replica restart, and for one and two.
# phase: build
set -euo pipefail
cargo run --release --target-dir target/models --package kiln-log-model -- 2 1 2>&1 | tail -n 60
cargo run --release --target-dir target/models --package kiln-log-model -- 1 2 2>&1 | tail -n 60
