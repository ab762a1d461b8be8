#!/usr/bin/env bash
# Runs the demo, and a two-shard benchmark on each transport against one running cluster.
# phase: quiet
set -euo pipefail

mypy --strict benches/compare_released_data.py benches/measure_published.py benches/run_cluster.py
work_directory=$(mktemp -d)
cd "$work_directory"
trap '"$KILN_BIN" cluster down; rm -rf "$work_directory"' EXIT

"$KILN_BIN" demo --record demo.wav
"$KILN_BIN" wav decode demo.wav > demo.txt
grep 'has been paid' demo.txt

"$KILN_BIN" cluster up --calls 60
printf '[[turn]]\npress = "4821930775#"\n' > keys.toml
"$KILN_BIN" call keys.toml --transport sip > keys.txt
grep 'What happened' keys.txt

start=$(($(date +%s) + 5))
process_ids=()
for transport in ingest twilio sip; do
  # Runs with different start times use different caller numbers.
  start=$((start + 1))
  for index in 0 1; do
    "$KILN_BIN" bench --cluster .kiln/cluster.toml --calls 10 --duration-scale 0.6 \
      --transport "$transport" --start-at "$start" --shard "$index/2" \
      --measurements "$transport-$index.json" &
    process_ids+=($!)
  done
  if [ "$transport" = ingest ]; then
    "$KILN_BIN" bench --cluster .kiln/cluster.toml --calls 10 --duration-scale 0.6 --start-at "$start" \
      --monitor z0m0 --measurements ingest-2.json &
    process_ids+=($!)
  fi
done
# The merged report is judged below, because a busy machine can miss the exit status's progress goals.
for process_id in "${process_ids[@]}"; do
  wait "$process_id" || (($? <= 2))
done

for transport in ingest twilio sip; do
  rm -f report.json
  "$KILN_BIN" bench --merge "$transport"-?.json --report report.json || (($? <= 2))
  python3 - <<'PYTHON'
import json
from pathlib import Path

report = json.loads(Path("report.json").read_text())
assert not any(report["violations"].values()), report["violations"]
reasons = report["invalid_reasons"]
assert all("inconclusive_" in reason for reason in reasons), reasons
assert report["calls"]["dropped"] == 0 and report["calls"]["mean_concurrent"] > 9.5, report["calls"]
assert report["turns"]["count"] > 10 and report["turns"]["unanswered_rate"] == 0, report["turns"]
assert report["checked"]["caller_frames"] > 25_000, report["checked"]
assert report["turn_phases_ms"]["typical"]["heard"] > 0, report["turn_phases_ms"]
if report["run"]["transport"] == "ingest":
    assert report["host_usage"]["steady"]["controller"]["hosts"] == 1, report["host_usage"]
PYTHON
done
