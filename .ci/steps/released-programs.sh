#!/usr/bin/env bash
# Release 0.1.0's example agent, callers and Python worker module work with this build.
# Only the callers' turns change, to answer the claims agent's confirmations.
# phase: test
# pip: aiohttp grpcio-tools pytest-xdist uvloop websockets
set -euo pipefail
KILN_RELEASE_SOURCE=$(mktemp --directory)
trap 'rm -rf "$KILN_RELEASE_SOURCE"' EXIT
git archive da03fc8 | tar --extract --directory "$KILN_RELEASE_SOURCE"
(cd "$KILN_RELEASE_SOURCE/crates/kiln-protocol/proto" &&
    python -m grpc_tools.protoc -I . --python_out="$KILN_RELEASE_SOURCE" ./*.proto)
PYTHONPATH=tests/telephony$(printf ":$KILN_RELEASE_SOURCE/%s" . tests/independent examples/workers)
export KILN_RELEASE_SOURCE PYTHONPATH
pytest --quiet --numprocesses 4 tests/release "$@"
