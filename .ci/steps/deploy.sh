#!/usr/bin/env bash
# Lints the files in deploy/, and runs the example autoscaler with Kamailio and Prometheus.
# phase: calls
# pip: dockerfile-parse kubernetes-validate
# apt: curl kamailio shellcheck
set -euo pipefail
directory=$(mktemp --directory)
trap 'rm -rf "$directory"' EXIT
source .ci/unpack-prometheus.sh
if ! command -v helm >/dev/null; then
    micromamba create --yes --quiet --prefix "$directory/helm" --channel conda-forge kubernetes-helm
    PATH="$PATH:$directory/helm/bin"
fi
values=(deploy/helm/kiln --set image=kiln --set 'zones={a,b,c}' --set pools.main.maxHostsPerZone=10)
helm lint --strict "${values[@]}"
helm template kiln "${values[@]}" >"$directory/manifests.yaml"
kubernetes-validate --strict "$directory/manifests.yaml"
shellcheck deploy/backup.sh deploy/kamailio/follow-gateways.sh
export PYTHONPATH=tests/telephony MYPYPATH=tests/telephony
mypy --strict tests/deploy examples/autoscaler.py benches/watch_autoscaler.py
pytest --quiet tests/deploy "$@"
