#!/usr/bin/env bash
# Mutates the verification code of one crate, and lists the mutants that its tests do not notice.
#
#   scripts/mutate.sh proof|core|client [options of cargo-mutants, such as --iterate or --re NAME]
#
# It needs cargo-mutants and cargo-nextest. The results are in target/mutants/CRATE/mutants.out.
# scripts/equivalent-mutants/CRATE.txt excludes the mutants that no test can notice, with the reasons.
set -euo pipefail
cd "$(dirname "$0")/.."

crate=${1:-}
case $crate in
  proof)
    files=('verifier/*' aggregate claim digits encoding link lookup opening parameters projection relation seed transcript)
    tests='not test(/largest_update|parallel_prover|every_coordinate_value/)'
    ;;
  core)
    files=(committee receipt registry signed statements submission state/{admission,evidence,order} signer/{chain,round})
    tests='not binary(simulation)'
    ;;
  client)
    files=(audit/verify chain reads submission)
    tests='all()'
    ;;
  *)
    echo "usage: $0 proof|core|client [options of cargo-mutants]" >&2
    exit 2
    ;;
esac
shift

options=()
for file in "${files[@]}"; do
  options+=(--file "crates/proofgate-$crate/src/$file.rs")
done
while read -r pattern; do
  [[ -z $pattern || $pattern == '#'* ]] || options+=(--exclude-re "$pattern")
done <"scripts/equivalent-mutants/$crate.txt"

mkdir -p "target/mutants/$crate"
# Each mutant rebuilds the crate, which takes longer at the usual optimization level than its tests do.
exec cargo mutants --package "proofgate-$crate" --output "target/mutants/$crate" --test-tool nextest \
  --cargo-arg "--config=profile.dev.package.proofgate-$crate.opt-level=1" \
  --cargo-test-arg "--filterset=$tests" "${options[@]}" "$@"
