#!/usr/bin/env bash
# Upgrades a local cluster under load in the worst order: every worker, and a minute later the other nodes.
# Usage: upgrade_under_load.sh OLD_BINARY NEW_BINARY [BENCH_OPTION...]
set -euo pipefail
old_binary=$(realpath "$1") new_binary=$(realpath "$2")
shift 2
directory=$(mktemp -d)
cd "$directory"
trap './kiln cluster down; rm -rf "$directory"' EXIT

cp "$old_binary" kiln
./kiln cluster up --calls 200
"$new_binary" bench --cluster .kiln/cluster.toml --calls 100 "$@" &
bench_pid=$!
sleep 60
cp "$new_binary" kiln.new
mv kiln.new kiln
# The supervisor starts each drained worker again, from the new binary.
for pid_path in .kiln/data/run/{reasoning,tool,asr,turn*,tts}-*.pid; do
    kill "$(cat "$pid_path")"
    sleep 1
done
echo "The workers are upgraded after $SECONDS s."
sleep 60
./kiln cluster restart
echo "All nodes are upgraded after $SECONDS s."
wait "$bench_pid"
