#!/usr/bin/env bash
# Checks every promise under faults with a client and a checker that share no code with Kiln.
# phase: quiet
# pip: aiohttp grpcio-tools mfusepy types-protobuf uvloop
# apt: strace
set -euo pipefail
cd tests/independent
python -m grpc_tools.protoc -I ../../crates/kiln-protocol/proto --python_out=. --pyi_out=. \
    common.proto dialogue.proto ingest.proto node.proto record.proto
mypy .
pytest --quiet --tb=short
