#!/usr/bin/env bash
# Checks the media paths in every execution of up to 12 steps, and that the simpler rules fail.
set -euo pipefail
cargo run --release --package kiln-media-model -- 12 2>&1 | tail -n 60
