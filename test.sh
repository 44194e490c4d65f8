#!/usr/bin/env bash
# Tests the Rust workspace, then the Python package against the binary.
set -euo pipefail
cd "$(dirname "$0")"

cargo test --workspace --no-fail-fast
PROOFGATE_BINARY="${CARGO_TARGET_DIR:-$PWD/target}/debug/proofgate" python/check.sh
