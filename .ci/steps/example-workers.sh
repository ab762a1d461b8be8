# Installs, type-checks and tests the Python package and its examples, and validates the claims API
# document. No model is downloaded.
set -euo pipefail
pip install --quiet --disable-pip-version-check ./python grpcio-tools hatchling pytest-xdist types-protobuf websockets openapi-spec-validator
openapi-spec-validator docs/openapi/claims.yaml
(cd python && mypy kiln_voice hatch_build.py ../examples/taxi_agent.py)
(cd examples/workers && mypy .)
pytest --quiet --numprocesses 4 python/tests
