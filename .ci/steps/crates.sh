#!/usr/bin/env bash
# Each crate compiles by itself, without the features that other crates enable in its dependencies.
# phase: test
set -euo pipefail
for package in $(cargo tree --workspace --depth 0 --prefix none | cut --delimiter " " --fields 1); do
    nice cargo check --quiet --locked --package "$package" --target-dir target/lint
done
