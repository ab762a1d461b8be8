#!/usr/bin/env bash
# Plays `peak` over SIP between network namespaces, with CUBIC, an MTU of 1,500 and one fault from
# second 35 to 85 of 90. Each zone has two gateways, two controllers, two log replicas and one host
# of workers. Needs root, iproute2, nftables, and release builds of kiln and kiln-memory-store.
#
#   benches/run_namespaces.sh CALLS OUTPUT_DIRECTORY FAULT [OPTIONS OF `kiln bench`]
#
# FAULT is one of:
#   none                  only the workload's, such as `--workload workloads/silent-zone-loss.toml`
#   all-zones=PERCENT     loss between all zones
#   two-zones=PERCENT     loss between zones 0 and 1
#   controller=PERCENT    loss of what one controller sends
#   workers=MBIT_S        a cap on the link of zone 0's workers
#
# With GROW='FROM TO', the second gateway, controller and replica of each zone join between those seconds.
# CALLBACKS=1 offers callbacks. RATED_CALLS is 1.5 times CALLS by default.
set -euo pipefail
call_count=$1 output_directory=$(realpath "$2") fault=${3%=*} fault_value=${3#*=}
root=$(realpath "$(dirname "$0")/..")
binaries=${BINARIES:-$root/target/release}
directory=$(mktemp --directory)
prefix=kiln-$$
fault_start_s=35 fault_end_s=85
# The address is 10.0.ZONE.HOST. Zone 3 has two generators, the archive and the claims system.
gateways=(10.0.{0,1,2}.1 10.0.{0,1,2}.2) controllers=(10.0.{0,1,2}.3 10.0.{0,1,2}.4)
logs=(10.0.{0,1,2}.5 10.0.{0,1,2}.6) workers=(10.0.{0,1,2}.7) carriers=(10.0.3.{1,2})
hosts=("${gateways[@]}" "${controllers[@]}" "${logs[@]}" "${workers[@]}" "${carriers[@]}")

case $fault in
none | workers) ;;
all-zones) lossy_paths=({0-1,0-2,1-0,1-2,2-0,2-1}) ;;
two-zones) lossy_paths=(0-1 1-0) ;;
controller) loss_matches=("ip saddr ${controllers[0]}") ;;
*) echo "unknown FAULT: $3" >&2 && exit 2 ;;
esac
for path in "${lossy_paths[@]}"; do
    loss_matches+=("ip saddr 10.0.${path%-*}.0/24 ip daddr 10.0.${path#*-}.0/24")
done

run_in() { ip netns exec "$prefix-$1" "${@:2}"; }

run_host() {
    run_in "$1" python3 "$root/benches/run_cluster.py" run --host "$1" --start-at $start_time \
        --calls "${RATED_CALLS:-$((call_count * 3 / 2))}" --tls "$directory/tls" --directory "$directory/$1" \
        --binaries "$binaries" --output "$output_directory/$1" --gateways "${gateways[@]}" \
        --controllers "${controllers[@]}" --logs "${logs[@]}" --workers "${workers[@]}" \
        --stores "${carriers[0]}" --generators "${carriers[@]}" ${GROW:+--grow $GROW} \
        ${CALLBACKS:+--callbacks} -- "${@:2}"
}

# The argument is `add` or `delete`.
change_fault() {
    if [ "$fault" = workers ]; then
        local shaper=(root tbf rate "${fault_value}mbit" burst 32kb latency 200ms)
        run_in "${workers[0]}" tc qdisc "$1" dev eth0 "${shaper[@]}"
        run_in switch tc qdisc "$1" dev "v${workers[0]}" "${shaper[@]}"
        return
    fi
    local rules=
    for match in "${loss_matches[@]}"; do rules+="$match numgen random mod 100 < $fault_value drop;"; done
    local body="{ chain input { type filter hook input priority 0; $rules }; }"
    [ "$1" = add ] || body=
    # The receiver drops the packet, because TCP would notice a drop on its own host.
    for host in "${hosts[@]}"; do run_in "$host" nft "$1 table ip loss $body"; done
}

sleep_until() { sleep $((start_time + $1 - $(date +%s))); }

clean_up() {
    for host in "${hosts[@]}"; do
        python3 "$root/benches/run_cluster.py" stop --binaries "$binaries" --directory "$directory/$host" || true
    done
    for name in "${hosts[@]}" switch; do ip netns delete "$prefix-$name" || true; done
    rm -rf "$directory"
}
trap clean_up EXIT

ip netns add "$prefix-switch"
run_in switch ip link add name switch up type bridge
for host in "${hosts[@]}"; do
    ip netns add "$prefix-$host"
    run_in switch ip link add "v$host" up master switch type veth peer eth0 netns "$prefix-$host"
    run_in "$host" ip address add "$host/16" dev eth0
    # One segment in each packet, so that a drop loses no more than a real network would.
    run_in "$host" ip link set eth0 up gso_max_segs 1
    run_in "$host" ip link set lo up
    run_in "$host" ip route change 10.0.0.0/16 dev eth0 congctl cubic
done

mkdir -p "$output_directory"
"$binaries/kiln" cluster certificates "$directory/tls"
start_time=$(($(date +%s) + 25))
bench_options=(--calls "$call_count" "${@:4}")
[[ "$*" == *--transport* ]] || bench_options+=(--transport sip)
[[ "$*" == *--duration-scale* ]] || bench_options+=(--duration-scale 0.75)
[ "$fault" = none ] || bench_options+=(--fault-window "$fault_start_s-$fault_end_s")
for host in "${hosts[@]}"; do run_host "$host" "${bench_options[@]}" & done
if [ "$fault" != none ]; then
    sleep_until $fault_start_s
    change_fault add
    sleep_until $fault_end_s
    change_fault delete
fi
wait
python3 "$root/benches/run_cluster.py" merge --binaries "$binaries" "$output_directory"
