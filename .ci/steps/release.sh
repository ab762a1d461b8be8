#!/usr/bin/env bash
# Unpacks the release archive outside the checkout and operates a cluster with it.
set -euo pipefail
directory=$(mktemp -d)
trap 'cd "$directory"; ./kiln cluster down >/dev/null 2>&1 || true; rm -rf "$directory"' EXIT
tar --extract --strip-components=1 --directory "$directory" --file "$(scripts/build-release.sh "$directory")"
cd "$directory"

./kiln cluster certificates deploy/tls
./kiln cluster check --config deploy/cluster.toml

./kiln cluster up --calls 20
./kiln call kiara &
call_pid=$!
./kiln cluster restart
wait "$call_pid"
./kiln cluster status
./kiln cluster down
if ./kiln cluster status >/dev/null; then
    echo "nodes are still ready after kiln cluster down" >&2
    exit 1
fi
