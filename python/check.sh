#!/usr/bin/env bash
# Builds and installs the wheel, then tests it against the binary in $PROOFGATE_BINARY.
# Arguments go to pytest.
set -euo pipefail
PROOFGATE_BINARY="$(realpath "${PROOFGATE_BINARY:?set it to the path of the proofgate binary}")"
export PROOFGATE_BINARY
source "$(dirname "$0")/environment.sh"

wheel_directory="$(mktemp -d)"
trap 'rm -rf "$wheel_directory"' EXIT
maturin build --quiet --strip --out "$wheel_directory"
pip install --quiet --force-reinstall --no-deps "$wheel_directory"/*.whl
pytest --numprocesses auto --maxprocesses 6 "$@"
