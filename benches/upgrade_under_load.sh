#!/usr/bin/env bash
# Upgrades three hosts on this machine under load, by the numbered steps of CHANGELOG.md.
# Usage: upgrade_under_load.sh [--workers-first] OLD_BINARY NEW_BINARY [BENCH_OPTION...]
# --workers-first replaces every worker a minute before any controller, which is the worst order.
set -euo pipefail
is_workers_first=false
[[ $1 != --workers-first ]] || { is_workers_first=true; shift; }
old_binary=$(realpath "$1") new_binary=$(realpath "$2")
shift 2
hosts=(host0 host1 host2)
directory=$(mktemp -d)
cd "$directory"
export KILN_CONFIG=$directory/cluster.toml

clean_up() {
    jobs -pr | xargs --no-run-if-empty kill || true
    for host in claims "${hosts[@]}"; do run_on_host "$host" down >/dev/null & done
    wait
    rm -rf "$directory"
}

run_on_host() {
    local host=$1
    shift
    "$host/kiln" cluster "$@" --host "$host"
}

install_binary() {
    mkdir -p "$1"
    cp "$2" "$1/kiln.new"
    mv "$1/kiln.new" "$1/kiln"
}

restart_service() {
    run_on_host "$1" down >/dev/null
    run_on_host "$1" up >/dev/null
}

report_step() {
    echo "After $SECONDS s: $1"
    kill -0 "$bench_pid" 2>/dev/null || { echo "The load ended first; raise --duration-scale." >&2; exit 2; }
}

cat >cluster.toml <<EOF
calls = 200
data_directory = "data"
console.token = "$(od -An -N16 -tx8 /dev/urandom | tr -d ' ')"
[[host]]
name = "claims"
address = "127.0.0.1"
zone = 0
first_port = 6000
claims_server = true
EOF
for zone in 0 1 2; do
    cat >>cluster.toml <<EOF
[[host]]
name = "host$zone"
address = "127.0.0.1"
zone = $zone
first_port = $((3000 + 1000 * zone))
gateways = 1
controllers = 1
log_groups = [0]
console = $([[ $zone == 0 ]] && echo true || echo false)
workers = { asr = 2, turn_detector = 1, reasoning = 2, tts = 2, tool = 1 }
EOF
done

trap clean_up EXIT
for host in claims "${hosts[@]}"; do
    install_binary "$host" "$old_binary"
    run_on_host "$host" up --no-wait >/dev/null
done
timeout 120 bash -c "until host0/kiln cluster status; do sleep 1; done" >/dev/null 2>&1
"$new_binary" bench --cluster cluster.toml --calls 100 --duration-scale 3.5 "$@" &
bench_pid=$!
sleep 105

install_binary claims "$new_binary"
restart_service claims
report_step "1. the claims system is upgraded"

"$new_binary" cluster check
report_step "2. the cluster file is valid"

for host in "${hosts[@]}"; do install_binary "$host" "$new_binary"; done
if $is_workers_first; then
    # The supervisor starts each drained worker again, from the new binary.
    for pid_path in data/run/{reasoning,tool,asr,turn*,tts}-*.pid; do
        kill "$(cat "$pid_path")"
        sleep 1
    done
    sleep 60
fi
for host in "${hosts[@]}"; do run_on_host "$host" restart --controllers; done
report_step "3. the controllers are upgraded"

for host in "${hosts[@]}"; do run_on_host "$host" restart; done
report_step "4. all nodes are upgraded"

for host in "${hosts[@]}"; do restart_service "$host"; done
report_step "5. the supervisors are upgraded"
wait "$bench_pid"
