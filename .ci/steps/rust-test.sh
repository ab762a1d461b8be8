#!/usr/bin/env bash
# Runs the Rust tests.
# phase: test
set -euo pipefail
cargo test --workspace --no-fail-fast
