#!/usr/bin/env bash
# Checks the media paths with a depth of 8, and that the simpler rules fail.
# phase: build
set -euo pipefail
cargo run --release --target-dir target/models --package kiln-media-model -- 8 2>&1 | tail -n 60
