#!/usr/bin/env bash
# Checks formatting and lints, in its own target directory so that it does not wait for the builds.
# phase: build
set -euo pipefail
cargo fmt --all --check
cargo clippy --quiet --workspace --all-targets --locked --target-dir target/lint -- --deny warnings
