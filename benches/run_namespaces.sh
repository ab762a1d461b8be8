#!/usr/bin/env bash
# Plays `peak` over SIP between network namespaces, with packet loss or a bandwidth cap. Needs root,
# iproute2, nftables, and release builds of kiln and kiln-memory-store.
#
#   LOSS_PERCENT=1 benches/run_namespaces.sh 300 report.json     loss between all zones
#   WORKER_MBIT=5 benches/run_namespaces.sh 300 report.json      a cap on zone 0's workers
set -euo pipefail
call_count=$1 report_path=$(realpath "$2")
root=$(realpath "$(dirname "$0")/..")
binaries=${BINARIES:-$root/target/release}
directory=$(mktemp --directory)
prefix=kiln-$$
# The address is 10.0.ZONE.HOST. Zone 3 has the carrier, the archive and the claims system.
servers=(10.0.{0,1,2}.1) workers=(10.0.{0,1,2}.2) carrier=10.0.3.1
hosts=("${servers[@]}" "${workers[@]}" "$carrier")

run_in() { ip netns exec "$prefix-$1" "${@:2}"; }

run_step() {
    local process_ids=() status=0
    for host in "${hosts[@]}"; do
        run_in "$host" python3 "$root/benches/run_cluster.py" "$1" --host "$host" \
            --calls $((call_count * 3 / 2)) --tls "$directory/tls" --directory "$directory/$host" \
            --binaries "$binaries" --gateways "${servers[@]}" --controllers "${servers[@]}" \
            --logs "${servers[@]}" --workers "${workers[@]}" --stores $carrier --generators $carrier \
            -- "${@:2}" >/dev/null &
        process_ids+=($!)
    done
    for process_id in "${process_ids[@]}"; do wait "$process_id" || status=$?; done
    return $status
}

clean_up() {
    run_step stop || true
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

"$binaries/kiln" cluster certificates "$directory/tls"
run_step start
for host in "${servers[@]}" "${workers[@]}"; do
    run_in "$host" nft "table ip loss { chain input { type filter hook input priority 0;
        ip saddr != { ${host%.*}.0/24, $carrier, 127.0.0.0/8 } numgen random mod 100 < ${LOSS_PERCENT:-0} drop; }; }"
done
if [ -n "${WORKER_MBIT:-}" ]; then
    shaper=(root tbf rate "${WORKER_MBIT}mbit" burst 32kb latency 200ms)
    run_in "${workers[0]}" tc qdisc add dev eth0 "${shaper[@]}"
    run_in switch tc qdisc add dev "v${workers[0]}" "${shaper[@]}"
fi
run_step load --calls "$call_count" --transport sip --start-at $(($(date +%s) + 3)) \
    --measurements "$directory/part.json" "${@:3}" || true
"$binaries/kiln" bench --merge "$directory/part.json" --report "$report_path"
