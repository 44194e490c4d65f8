# Sourced by check.sh and lint.sh: activates an environment with the development dependencies.
#
# PyTorch from PyPI brings gigabytes of CUDA libraries, so the CPU build of conda-forge is used
# where micromamba is installed.

cd "$(dirname "${BASH_SOURCE[0]}")/.."
environment="${PROOFGATE_PYTHON_ENVIRONMENT:-$PWD/.venv}"
if [[ ! -x "$environment/bin/python" ]]; then
    if command -v micromamba >/dev/null; then
        micromamba create --quiet --yes --prefix "$environment" --channel conda-forge \
            python=3.11 pip pytorch-cpu 'libblas=*=*openblas'
    else
        python3 -m venv "$environment"
    fi
fi
export PATH="$environment/bin:$PATH"
# The native module reuses the dependencies that the main workspace has compiled.
export CARGO_TARGET_DIR="${CARGO_TARGET_DIR:-$PWD/target}"
export PIP_DISABLE_PIP_VERSION_CHECK=1 PIP_ROOT_USER_ACTION=ignore FLWR_TELEMETRY_ENABLED=0
pip install --quiet --requirement python/requirements.txt
