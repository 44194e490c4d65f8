#!/usr/bin/env bash
# Checks the formatting, the lints and the types of all Python code, and of the native module.
set -euo pipefail
source "$(dirname "$0")/environment.sh"

ruff format --check
ruff check
mypy
cargo fmt --check --manifest-path python/Cargo.toml
cargo clippy --all-targets --manifest-path python/Cargo.toml -- -D warnings
