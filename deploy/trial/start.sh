#!/bin/sh
# Follows steps 5 and 6 of the operator guide, once. Each command waits until a majority is up.
set -eu
[ ! -e start-complete ] || exit 0
scripts="$(dirname "$0")"

for site in 1 2 3 4; do
    proofgate operator register --site "$site" "certificates/verifier/verifier-$site.crt"
done
python "$scripts/banks.py" --write-model initial.safetensors
proofgate operator load-model initial.safetensors
proofgate operator configure "$scripts/settings.toml"
proofgate operator enroll certificates/bank
proofgate operator resume
touch start-complete
