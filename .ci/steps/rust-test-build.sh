#!/usr/bin/env bash
# Compiles the Rust tests.
# phase: build
set -euo pipefail
cargo test --quiet --workspace --locked --no-run
