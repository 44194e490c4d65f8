# `docker build --build-arg PROOFGATE_COMMIT="$(git rev-parse HEAD)" --tag proofgate .` gives the image of a
# node. docs/trial.md uses the stage `trial` too.

FROM rust:1.95.0-bookworm AS binary
WORKDIR /source
COPY . .
# The commit that `proofgate --version` names. An unpacked source archive needs none.
ARG PROOFGATE_COMMIT
RUN cargo build --locked --release --package proofgate --no-default-features

FROM binary AS wheel
ENV CARGO_TARGET_DIR=/source/target
RUN apt-get update && apt-get install --yes --no-install-recommends python3-pip
RUN pip wheel --no-deps --wheel-dir /wheels .

# The operator, the banks and the setup of the trial.
FROM python:3.11-slim-bookworm AS trial
COPY --from=wheel /wheels /wheels
RUN pip install --no-cache-dir /wheels/*.whl
COPY --from=binary /source/target/release/proofgate /usr/local/bin/
COPY deploy/trial /opt/trial
# A new volume takes its owner from the directory on which it is mounted.
RUN groupadd --gid 10001 proofgate && useradd --uid 10001 --gid 10001 proofgate && for name in operator banks coordinator-1 coordinator-2 coordinator-3 coordinator-4 \
    verifier-1 verifier-2 verifier-3 verifier-4; do install -d -o proofgate -m 700 "/trial/$name"; done
USER 10001:10001

FROM debian:bookworm-slim AS node
# The client of an S3 archive does not start without root certificates.
RUN apt-get update && apt-get install --yes --no-install-recommends ca-certificates && rm -r /var/lib/apt/lists/*
COPY --from=binary /source/target/release/proofgate /usr/local/bin/
RUN groupadd --gid 10001 proofgate && useradd --uid 10001 --gid 10001 proofgate && install -d -o proofgate -m 700 /etc/proofgate /var/lib/proofgate
# Kubernetes can check `runAsNonRoot` only for a numeric user.
USER 10001:10001
WORKDIR /etc/proofgate
ENTRYPOINT ["proofgate"]
