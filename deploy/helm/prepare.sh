#!/bin/sh
# Usage: prepare.sh PRINCIPAL CONFIG_FILE CERTIFICATES_DIRECTORY [ADDRESS]
# The init container. It runs in the node's identity volume, where the keys are generated and stay.
set -eu
principal=$1 config=$2 certificates=$3 address=${4:-}
role=${principal%-*}

cp -f "$config" "$role.toml"
if [ ! -e identity/identity.crt ]; then
    proofgate setup request "$principal" ${address:+--address "$address"}
    for file in "$principal.crt" ca.crt consortium.toml; do
        [ -e "$certificates/$file" ] || echo "waiting for $file in the ConfigMap of the certificates"
        until [ -e "$certificates/$file" ]; do sleep 1; done
    done
fi

# `setup install` formats a founder that has never had a log. A later member joins by itself.
if [ "$role" = coordinator ] && [ ! -e consortium.toml ] && grep -qF "$(grep signing_key "$principal.toml")" "$certificates/consortium.toml"; then
    mkdir -p "received/$role"
    cp -f "$certificates/$principal.crt" "received/$role/"
    cp -f "$certificates/ca.crt" "$certificates/consortium.toml" received/
    # consortium.toml marks the end of this step, so a failed one is repeated.
    proofgate setup install "$principal" received || { rm -f consortium.toml; exit 1; }
    rm -r received
fi
# The node may have installed a published renewal, and the ConfigMap's certificate may have expired since.
proofgate identity install "$certificates/$principal.crt" --ca-certificate "$certificates/ca.crt" ||
    proofgate identity install identity/identity.crt --ca-certificate "$certificates/ca.crt"
cp -f "$certificates/consortium.toml" consortium.toml
