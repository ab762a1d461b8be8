#!/usr/bin/env bash
# Builds dist/kiln-VERSION-ARCH-linux.tar.gz, or the same file in the directory given, and prints its path.
# BUILD_PROFILE=release selects a faster build.
set -euo pipefail
root=$(realpath "$(dirname "$0")/..")
output_directory=$(realpath --canonicalize-missing "${1:-$root/dist}")
cd "$root"

profile=${BUILD_PROFILE:-dist}
cargo build --profile "$profile" --locked
binary_directory=$(realpath "${CARGO_TARGET_DIR:-target}/$profile")
name="$("$binary_directory/kiln" --version | tr ' ' -)-$(uname --machine)-linux"
mkdir -p "$output_directory"
tar --create --gzip --file "$output_directory/$name.tar.gz" --owner=0 --group=0 \
    --transform "s,^,$name/," README.md CHANGELOG.md LICENSE deploy docs profiles workloads \
    --directory "$binary_directory" kiln
echo "$output_directory/$name.tar.gz"
