#!/usr/bin/env bash
# Unpacks the release archive outside the checkout, then resizes and restarts a cluster under load.
# phase: quiet
set -euo pipefail
directory=$(mktemp -d)
clean_up() {
    jobs -pr | xargs --no-run-if-empty kill || true
    (cd "$directory" && ./kiln cluster down) >/dev/null 2>&1 || true
    rm -rf "$directory"
}
trap clean_up EXIT
archive_path=$(BUILD_PROFILE=release scripts/build-release.sh "$directory")
tar --extract --strip-components=1 --directory "$directory" --file "$archive_path"
cd "$directory"

wait_until() {
    timeout 300 bash -c "until $1; do sleep 0.2; done" >/dev/null ||
        { echo "timed out waiting until: $1" >&2; exit 1; }
}

expect_failure() {
    local expected_text=$1 output
    shift
    if output=$("$@" 2>&1) || [[ $output != *"$expected_text"* ]]; then
        echo "expected '$*' to fail with '$expected_text', got: $output" >&2
        exit 1
    fi
}

./kiln cluster certificates deploy/tls
expect_failure console.token ./kiln cluster check --config deploy/cluster.toml
sed --in-place 's/^# token = ""/token = "a-token-for-this-test"/' deploy/cluster.toml
./kiln cluster check --config deploy/cluster.toml

expect_failure "mount the directory" ./kiln cluster up --calls 50 --set "archive.directory=$PWD/archive"
mkdir archive
touch archive/kiln-archive
# A removed log group must outlast this drain timeout, for as long as it has calls.
./kiln cluster up --calls 50 --set "archive.directory=$PWD/archive" \
    --set "tls_directory=$PWD/deploy/tls" --set log.drain_timeout_ms=2000
expect_failure "no host with this name" ./kiln cluster status --host missing
expect_failure "--host must match" ./kiln cluster down --host z0m0

./kiln bench --cluster .kiln/cluster.toml --calls 30 --duration-scale 0.8 --report report.json &
bench_pid=$!
wait_until "./kiln calls list | grep live"

cp .kiln/cluster.toml original.toml
sed --in-place --regexp-extended .kiln/cluster.toml \
    --expression 's/^(gateways|controllers|asr|tts) = 1$/\1 = 2/' \
    --expression 's/^log_groups = \[0\]$/log_groups = [0, 1]/'
./kiln cluster reload
wait_until "./kiln cluster status"
# Waits for three calls in the new group. Digits 13 to 16 of a call id are its log group.
wait_until "./kiln calls list | grep -E '^[0-9a-f]{12}0001.* live' | tail --lines=+3 | grep ."

cp original.toml .kiln/cluster.toml
./kiln cluster reload
wait_until "! compgen -G '.kiln/data/run/controller-*-1.pid'"
./kiln cluster restart
# Status 1 may be a refusal during the restart, so the report is judged instead.
wait "$bench_pid" || (($? == 1))
python3 -c 'import json; counts = json.load(open("report.json"))["violations"]; assert not any(counts.values()), counts'
python3 -c 'import json; calls = json.load(open("report.json"))["calls"]; assert calls["dropped"] == 0, calls'
wait_until "! compgen -G '.kiln/data/run/*-1.pid'"

# On a busy machine, a worker that was late under the load stays listed for up to 25 s.
wait_until "./kiln cluster status"
./kiln cluster down
expect_failure unreachable ./kiln cluster status
