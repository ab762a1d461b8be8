#!/usr/bin/env bash
# Copies Kiln's ready gateways to a dispatcher's list every second, and runs a command after each change.
#
#   KILN_METRICS_TOKEN=... follow-gateways.sh HOST:7039 LIST_FILE kamcmd dispatcher.reload
#
# HOST is any host of the cluster, or a DNS name of several. The script also asks the hosts that it has learned
# from that one, so it outlives it. While no host names a gateway, the last list stays.
set -uo pipefail
seed=$1 list_file=$2 hosts=()

fetch_page() {
    curl --silent --fail --max-time 1 --noproxy '*' --header @- "http://$1/$2" <<<"Authorization: Bearer ${KILN_METRICS_TOKEN:-}"
}

while true; do
    for host in "${hosts[@]}" "$seed"; do
        if list=$(fetch_page "$host" dispatcher.list) && [ -n "$list" ]; then
            mapfile -t hosts < <(sed -n 's/.*;supervisor=//p' <<<"$list" | sort --unique | shuf --head-count 5)
            if [ "$list" != "${applied_list:-}" ]; then
                echo "$list" >"$list_file.new" && mv "$list_file.new" "$list_file" && "${@:3}" && applied_list=$list
            fi
            break
        fi
    done
    sleep 1
done
