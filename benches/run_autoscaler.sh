#!/usr/bin/env bash
# examples/autoscaler.py follows `surge-and-decline` with 3 to MAX_HOSTS hosts (default 30), each in its own
# network namespace.
# Needs root, iproute2, nftables, and release builds of kiln and kiln-memory-store.
#
#   benches/run_autoscaler.sh CALLS OUTPUT_DIRECTORY DURATION_SCALE FAULTS [OPTIONS OF `kiln bench`]
#
# FAULTS is `none` or `all`, which uses these times of the unscaled workload:
#   at first      the first added host is killed 1.5 s after its start
#   180 to 220 s  zone 1 is cut off from the other zones
#   260 to 320 s  the archive drops every packet
#   from 400 s    the next host that leaves is killed after 3 s
#   then          the first host that has left returns with its disk, and leaves again after 60 s
set -euo pipefail
if [ "$1" = enter ]; then
    # Runs a command at the address $3, which is 10.0.ZONE.HOST, in the namespaces named $2-*.
    if [ ! -e "/run/netns/$2-$3" ]; then
        ip netns add "$2-$3"
        ip -n "$2-switch" link add "v$3" up master switch type veth peer eth0 netns "$2-$3"
        ip -n "$2-$3" address add "$3/16" dev eth0
        ip -n "$2-$3" link set eth0 up
        ip -n "$2-$3" link set lo up
    fi
    exec nsenter "--net=/run/netns/$2-$3" "${@:4}"
fi
call_count=$1 output_directory=$(realpath --canonicalize-missing "$2") scale=$3 faults=$4 max_hosts=${MAX_HOSTS:-30}
script=$(realpath "$0") root=$(realpath "$(dirname "$0")/..")
binaries=${BINARIES:-$root/target/release} directory=$(mktemp --directory) prefix=kiln-$$
carrier=10.0.3.1 store=10.0.3.2 events=$output_directory/autoscaler.txt pids=()
export KILN_CONFIG=$directory/cluster.toml KILN_METRICS_TOKEN=benchmark-metrics-token AWS_ALLOW_HTTP=true NO_PROXY='*'

run_at() { "$script" enter "$prefix" "$@"; }
start_at() { "$script" enter "$prefix" "$@" & pids+=($!); }
scale_time() { python3 -c "print(round($1 * $scale))"; }
sleep_until() { sleep "$(python3 -c "import time; print(max(0, $start_time + $1 * $scale - time.time()))")"; }
log_fault() { echo "$(date +%s.%1N) $*" >>"$output_directory/faults.txt"; }
find_pid() { awk -v name="$1" '$2 == "started" && $3 == name { pid = $NF } END { print pid }' "$events"; }

# Prints the host of the autoscaler's next event $1.
wait_for_event() {
    local count
    count=$(grep -c " $1 " "$events" || true)
    until [ "$(grep -c " $1 " "$events")" -gt "$count" ]; do sleep 0.1; done
    grep " $1 " "$events" | sed -n "$((count + 1))p" | cut -d ' ' -f 3
}

kill_after() {
    sleep "$2"
    kill -KILL "$(find_pid "$1")" && log_fault "killed $1"
}

# Drops the packets that the nftables rules $3 match on the switch, from second $1 to $2.
drop_packets() {
    sleep_until "$1"
    ip netns exec "$prefix-switch" nft "add table bridge fault { chain forward { type filter hook forward priority 0; $3 }; }"
    log_fault "$3"
    sleep_until "$2"
    ip netns exec "$prefix-switch" nft delete table bridge fault
    log_fault healed
}

apply_faults() {
    kill_after "$(wait_for_event started)" 1.5 &
    local zone=10.0.1.0/24 others='{ 10.0.0.0/24, 10.0.2.0/24 }' name
    drop_packets 180 220 "ip saddr $zone ip daddr $others drop; ip saddr $others ip daddr $zone drop;"
    drop_packets 260 320 "ip daddr $store drop;"
    sleep_until 400
    kill_after "$(wait_for_event stopping)" 3
    until name=$(grep -m 1 ' exited with 0' "$events"); do sleep 1; done
    name=$(cut -d ' ' -f 2 <<<"$name")
    IFS=- read -r _ zone number <<<"$name"
    log_fault "$name returns"
    run_at "10.0.$zone.$number" timeout --preserve-status "$(scale_time 60)" "$binaries/kiln" cluster run \
        --pool main --zone "$zone" --host "$name" --address "10.0.$zone.$number"
    log_fault "$name has left again"
}

clean_up() {
    for path in "$directory"/data/run/supervisor-*.pid; do
        [ ! -e "$path" ] || [ "$(readlink "/proc/$(cat "$path")/exe")" != "$(realpath "$binaries/kiln")" ] || pids+=("$(cat "$path")")
    done
    disown -a
    kill -KILL "${pids[@]}" 2>/dev/null || true
    cp -r "$directory/data/output" "$output_directory/nodes" || true
    for path in /run/netns/"$prefix"-*; do ip netns delete "${path##*/}"; done
    rm -rf "$directory"
}
trap clean_up EXIT

# MAX_HOSTS hosts carry CALLS with a zone lost.
host_call_count=$(((call_count * 3 / 2 + max_hosts - 1) / max_hosts))
workers=$(python3 -c "
import math, tomllib
fleet = tomllib.load(open('$root/profiles/reference.toml', 'rb'))['fleet']
print(', '.join(f'{stage} = {math.ceil(count * $host_call_count / 40000)}' for stage, count in fleet.items()))")
cat >"$KILN_CONFIG" <<END
models = "simulated"
tls_directory = "tls"
archive.s3 = { bucket = "kiln", region = "benchmark", endpoint = "http://$store:9000", access_key_id = "benchmark", secret_access_key = "benchmark" }
claims = { token = "benchmark-claims-token", max_in_flight = $((call_count / 10 + 4)) }
console.metrics_token = "$KILN_METRICS_TOKEN"
gateway.sip.allowed_networks = ["$carrier/32"]
host = [{ name = "claims", address = "$carrier", zone = 0, claims_server = true }]

[pool.main]
calls = $host_call_count
start_time_s = 10
gateways = 1
controllers = 1
log_replicas = 1
workers = { $workers }
END
mkdir -p "$output_directory"
"$binaries/kiln" cluster certificates "$directory/tls"
ip netns add "$prefix-switch"
ip -n "$prefix-switch" link add name switch up type bridge
run_at $carrier true
start_at $store "$binaries/kiln-memory-store" --listen=0.0.0.0:9000 --servers=http://$store:9000 --index=0
start_at $carrier "$binaries/kiln" cluster run --host claims 2>"$output_directory/claims.txt"
start_at $carrier python3 "$root/examples/autoscaler.py" --config "$KILN_CONFIG" --pool main --max-hosts "$max_hosts" \
    --shrink-delay "$(scale_time 60)" --kiln "$binaries/kiln" --address '10.0.{zone}.{number}' \
    --prefix "$script enter $prefix {address}" >"$events" 2>"$output_directory/supervisors.txt"
until run_at $carrier "$binaries/kiln" cluster status 2>&1 | grep -q '^controller-main.* ready$' &&
    run_at $carrier "$binaries/kiln" cluster status >/dev/null; do
    [ $SECONDS -lt 60 ] || { run_at $carrier "$binaries/kiln" cluster status; exit 2; }
    sleep 1
done

start_time=$(($(date +%s) + 10))
bench_options=(--cluster "$KILN_CONFIG" --workload "$root/workloads/surge-and-decline.toml" --calls "$call_count" --duration-scale "$scale"
    --start-at $start_time --report "$output_directory/report.json" --dump "$output_directory/histories" "${@:5}")
if [ "$faults" = all ]; then
    for window in 60-150 180-220 260-320; do
        bench_options+=(--fault-window "$(scale_time "${window%-*}")-$(scale_time "${window#*-}")")
    done
    # The first host is the first to leave. What the carrier has just sent to its gateway is lost with it.
    bench_options+=(--fault-window "$(scale_time 400)-$(scale_time 1200):gateway=gateway-main-0-1-0")
    apply_faults &
    pids+=($!)
fi
start_at $carrier python3 "$root/benches/watch_autoscaler.py" "$events" $carrier:7039 $start_time >"$output_directory/samples.txt"
exit_status=0
run_at $carrier "$binaries/kiln" bench "${bench_options[@]}" || exit_status=$?
run_at $carrier "$binaries/kiln" cluster status || true
run_at $carrier "$binaries/kiln" archive verify || exit_status=$?
if [ "$faults" = all ] && ! grep -q ' killed main-0-1$' "$output_directory/faults.txt"; then
    echo "Invalid run: main-0-1 is declared as killed, but had left before second 400. The killed host's lost frames count as violations." >&2
    exit_status=2
fi
grep ' after ' "$output_directory/samples.txt" || true
echo "Hosts started: $(grep -c ' started ' "$events"). Processes that were restarted: $(grep -c '"ERROR"' "$output_directory/supervisors.txt")."
exit $exit_status
