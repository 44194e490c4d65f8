#!/usr/bin/env bash
# Checks the formatting, the lints and the types of all Python code.
set -euo pipefail
source "$(dirname "$0")/environment.sh"

ruff format --check
ruff check
mypy
