#!/usr/bin/env bash
# Applies each patch in this directory to a scratch copy of the repository, and prints which checks
# of `kiln simulate` catch it and how soon. Exits 1 if a bug is not caught.
#
# Usage: run.sh [SEED_COUNT [BUG_NAME...]]
# Set SCRATCH_DIRECTORY to keep the copy and its build between runs, and STRESS_GATEWAYS for `--stress-gateways`.
set -euo pipefail

patch_directory=$(cd "$(dirname "$0")" && pwd)
seed_count=${1:-1000}
bug_names=("${@:2}")
if ((${#bug_names[@]} == 0)); then
  mapfile -t bug_names < <(basename -s .patch "$patch_directory"/*.patch)
fi

if [[ -z ${SCRATCH_DIRECTORY:-} ]]; then
  SCRATCH_DIRECTORY=$(mktemp -d)
  trap 'rm -rf "$SCRATCH_DIRECTORY"' EXIT
fi
source_directory=$SCRATCH_DIRECTORY/kiln-with-planted-bug
rm -rf "$source_directory"
git clone --quiet "$patch_directory/../../.." "$source_directory"
cd "$source_directory"
export CARGO_TARGET_DIR=$PWD/../target
export CARGO_PROFILE_RELEASE_LTO=off CARGO_PROFILE_RELEASE_INCREMENTAL=true CARGO_PROFILE_RELEASE_PANIC=unwind

# Builds the copy, and writes "CHECK SEED" to failures.txt for each failed check.
collect_failures() {
  cargo build --quiet --release --package kiln
  "$CARGO_TARGET_DIR/release/kiln" simulate --seeds "$seed_count" ${STRESS_GATEWAYS:+--stress-gateways} \
    >output.txt 2>panics.txt || (($? == 1))
  sed -nE 's/^seed ([0-9]+) .* failed ([a-z_]+): .*/\2 \1/p' output.txt | sort -k1,1 -k2n >failures.txt
}

collect_failures
if [[ -s failures.txt ]]; then
  echo "HEAD fails without a planted bug:" >&2
  grep '^seed ' output.txt >&2
  exit 2
fi

exit_status=0
for bug_name in "${bug_names[@]}"; do
  git apply --unidiff-zero "$patch_directory/$bug_name.patch"
  collect_failures
  git restore .
  echo "$bug_name: $(cut -d' ' -f2 failures.txt | sort -u | wc -l) of $seed_count seeds fail"
  awk '!count[$1]++ { first[$1] = $2 }
    END { for (check in count) printf "  %s: %d seeds, first seed %d\n", check, count[check], first[check] }' failures.txt
  [[ -s failures.txt ]] || exit_status=1
done
exit "$exit_status"
