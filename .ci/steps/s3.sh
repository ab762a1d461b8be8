#!/usr/bin/env bash
# The archive's conformance tests run against SeaweedFS on loopback.
# phase: test
set -euo pipefail
directory=$(mktemp --directory)
server_pid=
trap '[ -z "$server_pid" ] || kill -KILL "$server_pid"; rm -rf "$directory"' EXIT
if ! command -v weed >/dev/null; then
    micromamba create --yes --quiet --prefix "$directory/env" --channel conda-forge seaweedfs
    PATH="$directory/env/bin:$PATH"
fi

# Each server also uses its port plus 10000, for gRPC.
master_port=19333 volume_port=19334 filer_port=19335 s3_port=19336
export KILN_TEST_S3_ENDPOINT="http://127.0.0.1:$s3_port"
# The tests' identity is not an administrator, whose writes would create a missing bucket.
cat >"$directory/s3.json" <<JSON
{"identities": [
  {"name": "admin", "actions": ["Admin"],
   "credentials": [{"accessKey": "kiln-admin", "secretKey": "kiln-admin-secret"}]},
  {"name": "test", "actions": ["Read", "Write", "List"],
   "credentials": [{"accessKey": "kiln-test", "secretKey": "kiln-test-secret"}]}]}
JSON
weed server -dir="$directory" -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false \
    -master.port=$master_port -master.volumeSizeLimitMB=64 -volume.port=$volume_port -volume.max=100 \
    -filer.port=$filer_port -filer.localSocket="$directory/filer.sock" \
    -s3 -s3.ip.bind=127.0.0.1 -s3.port=$s3_port -s3.port.iceberg=0 \
    -s3.config="$directory/s3.json" -s3.localSocket="$directory/s3.sock" >"$directory/server.log" 2>&1 &
server_pid=$!
disown

# The server is ready once it has stored a bucket and an object.
send_put() {
    curl --silent --fail --output /dev/null --request PUT --noproxy '*' --max-time 10 \
        --retry 90 --retry-delay 1 --retry-all-errors --aws-sigv4 aws:amz:us-east-1:s3 \
        --user kiln-admin:kiln-admin-secret --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$@" ||
        { tail "$directory/server.log"; exit 1; }
}
send_put "$KILN_TEST_S3_ENDPOINT/kiln"
send_put "$KILN_TEST_S3_ENDPOINT/kiln/ready" --data ready
cargo test --quiet --workspace --test archive conformance
