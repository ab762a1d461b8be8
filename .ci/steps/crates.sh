#!/usr/bin/env bash
# Each crate compiles by itself, without the features that other crates enable in its dependencies.
# phase: build
set -euo pipefail
export CARGO_PROFILE_DEV_OPT_LEVEL=0 CARGO_INCREMENTAL=0
for package in $(cargo tree --workspace --depth 0 --prefix none | cut --delimiter " " --fields 1); do
    cargo check --quiet --locked --package "$package" --target-dir target/crates
done
