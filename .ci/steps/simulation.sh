#!/usr/bin/env bash
# Runs a fixed range of simulation seeds, and checks that the planted bugs still apply.
# phase: test
set -euo pipefail

nice "$KILN_BIN" simulate --seeds 400
nice "$KILN_BIN" simulate --stress-gateways --seeds 100
nice "$KILN_BIN" simulate --log-pool --seeds 100
nice "$KILN_BIN" simulate --noisy-machines --seeds 100
for patch in testing/kiln-sim/planted-bugs/*.patch; do
  git apply --check --unidiff-zero "$patch"
done
