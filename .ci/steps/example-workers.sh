# Type-checks the example workers, tests their protocol module, and validates the claims API
# document. No model is downloaded.
set -euo pipefail
pip install --quiet --disable-pip-version-check grpcio-tools types-protobuf openai websockets openapi-spec-validator
openapi-spec-validator docs/openapi/claims.yaml
cd examples/workers
python -m grpc_tools.protoc -I ../../crates/kiln-protocol/proto --python_out=. --pyi_out=. \
    common.proto dialogue.proto node.proto worker.proto
mypy .
pytest --quiet
