#!/usr/bin/env bash
# Mutates the verification code of one scope, and lists the mutants that its tests do not notice.
#
#   scripts/mutate.sh proof|core|client|audit [options of cargo-mutants, such as --iterate or --re NAME]
#
# It needs cargo-mutants and cargo-nextest. The results are in target/mutants/SCOPE/mutants.out.
# scripts/equivalent-mutants/CRATE.txt excludes the mutants that no test can notice, with the reasons.
set -euo pipefail
cd "$(dirname "$0")/.."

scope=${1:-}
crate=$scope
options=()
opt_level=1
case $scope in
  proof)
    files=('verifier/*' aggregation/aggregate layout/{digits,parameters} protocol/{claim,encoding,link,lookup,opening,relation,seed,transcript})
    tests='not test(/large_update|released_shards|parallel_prover|every_coordinate_value/)'
    ;;
  core)
    files=(charter committee consortium receipt refusal signed statements submission state/round_orders)
    tests='test(/^(admission|formats|round_orders|signatures|trust|snapshots)::/)'
    options=(--cargo-arg --test=scenarios)
    opt_level=0
    ;;
  client)
    files=(chain reads refusal revocation submission)
    tests='test(/^(floor|wrong_[a-z]+)::/)'
    # These functions poll and upload, and verify nothing themselves.
    options=(--cargo-arg --test=client --exclude-re
      '::(await_round|await_end|commit|has_small_body|load_bytes|log_header|send_header|send_until_[a-z]+|sign_after_rotation|skip_preferred_coordinator|supply_body|to_poll)\b')
    opt_level=0
    ;;
  audit)
    crate=client
    files=(audit/verify)
    tests='test(/^audit::/)'
    options=(--cargo-arg --test=client)
    opt_level=0
    ;;
  *)
    echo "usage: $0 proof|core|client|audit [options of cargo-mutants]" >&2
    exit 2
    ;;
esac
shift

for file in "${files[@]}"; do
  options+=(--file "crates/proofgate-$crate/src/$file.rs")
done
while read -r pattern; do
  [[ -z $pattern || $pattern == '#'* ]] || options+=(--exclude-re "$pattern")
done <"scripts/equivalent-mutants/$crate.txt"

mkdir -p "target/mutants/$scope"
# Each mutant rebuilds the crate, which takes longer at the usual optimization level than its tests do.
exec cargo mutants --package "proofgate-$crate" --output "target/mutants/$scope" --test-tool nextest \
  --cargo-arg "--config=profile.dev.package.proofgate-$crate.opt-level=$opt_level" \
  --cargo-test-arg --max-fail=1:immediate --cargo-test-arg "--filterset=$tests" "${options[@]}" "$@"
