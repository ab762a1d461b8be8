#!/usr/bin/env bash
# Checks playout, the log, shedding, overflow and callbacks with fresh seeds, in three parallel
# sequences. It takes about 11 minutes on four cores, and passes its arguments to every run.
set -uo pipefail
output_directory=$(mktemp --directory --tmpdir kiln-call-checks-XXXX)
common_arguments=("$@")

run_sequence() {
  local options
  for options in "$@"; do
    # shellcheck disable=SC2086 # `options` is a list of words.
    python "$(dirname "$0")/run_check.py" $options "${common_arguments[@]}" \
      > "$output_directory/${options// /_}.txt" 2>&1
  done
}

run_sequence \
  "--faults stalls --line-faults loss reordering suppression" \
  "--faults gateways" \
  "--faults extended --overload --line-faults reordering hold" \
  "--faults starvation" &
run_sequence \
  "--overflow callback --faults dispatch --callers 21 --duration-s 90" \
  "--overflow redirect --faults pool --callers 54 --duration-s 115" \
  "--overflow announcement --faults stalls --callers 21 --duration-s 45" &
run_sequence \
  "--overflow callback --faults pool --callers 39 --duration-s 115 --gateway-calls 26" \
  "--overflow queue --faults outages --callers 21 --duration-s 80" &
wait

status=0
for path in "$output_directory"/*.txt; do
  echo "== $path"
  head -n 1 "$path"
  sed -n '/^{/,$p' "$path"
  [[ $(tail -n 1 "$path") == PASSED ]] || status=1
done
exit "$status"
