#!/usr/bin/env bash
# Checks that the documentation's relative links and anchors resolve.
# phase: test
set -euo pipefail
mypy --strict scripts/check_links.py
python scripts/check_links.py
