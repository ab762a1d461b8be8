#!/usr/bin/env bash
# Runs the Rust tests.
# phase: test
set -euo pipefail
# Each cluster test takes the ports of one of 26 local clusters, and released-programs takes four.
KILN_FULL_SWEEP=1 RUST_TEST_THREADS=16 cargo test --workspace --no-fail-fast
