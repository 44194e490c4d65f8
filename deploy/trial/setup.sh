#!/bin/sh
# Follows steps 1 to 4 of the operator guide for every party of the trial, each in its own directory.
set -eu
[ ! -e operator/setup-complete ] || exit 0
operator="$PWD/operator"

# Arguments: the directory, the role and the id.
issue_identity() (
    mkdir -p "$1" && cd "$1"
    proofgate identity request "$2-$3" > "$2-$3.csr"
    proofgate ca sign --authority "$operator/authority" --role "$2" --output "$operator/certificates/$2" "$2-$3.csr"
    proofgate identity install "$operator/certificates/$2/$2-$3.crt" --ca-certificate "$operator/authority/ca.crt"
)

proofgate ca create --authority operator/authority
issue_identity operator operator 1
for bank in 1 2 3 4 5 6 7 8; do
    issue_identity "banks/$bank" bank "$bank"
    echo 'consortium = "../consortium.toml"' > "banks/$bank/bank.toml"
done
for site in 1 2 3 4; do
    issue_identity "coordinator-$site" coordinator "$site"
    issue_identity "verifier-$site" verifier "$site"
    proofgate identity describe-coordinator --identity "coordinator-$site/identity" \
        --address "coordinator-$site:7400" > "operator/coordinator-$site.toml"
    : > "verifier-$site/node.toml"
    cat > "coordinator-$site/node.toml" <<END
listen_address = "0.0.0.0:7400"
# Compose publishes this port on the host's loopback only, but its connections come from another address.
monitor_address = "0.0.0.0:7480"
monitor_bank_outcomes = "all"
END
done

(cd operator && proofgate consortium create coordinator-*.toml --participant-floor 3 --approval-threshold 1 > consortium.toml)
for directory in banks coordinator-* verifier-*; do
    cp operator/consortium.toml "$directory"
done
for site in 1 2 3 4; do
    proofgate coordinator --config "coordinator-$site/node.toml" --format
done
touch operator/setup-complete
