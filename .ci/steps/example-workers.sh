#!/usr/bin/env bash
# Type-checks and tests the Python package and its examples, and validates the claims API
# document. No model is downloaded.
# phase: quiet
# pip: ./python grpcio-tools hatchling pytest-xdist types-protobuf websockets openapi-spec-validator
set -euo pipefail
openapi-spec-validator docs/openapi/claims.yaml
(cd python && mypy kiln_voice hatch_build.py ../examples/taxi_agent.py)
(cd examples/workers && mypy .)
pytest --quiet --numprocesses 4 python/tests
