#!/usr/bin/env bash
# Checks the media paths with 10 steps, and that the simpler rules fail.
# phase: build
set -euo pipefail
cargo run --release --target-dir target/models --package kiln-media-model -- 10 2>&1 | tail -n 60
