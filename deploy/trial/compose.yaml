# A trial with four sites, each a coordinator and a verifier, and eight banks. See docs/trial.md.
name: proofgate-trial

# Docker can add the host's proxy to every container, but the trial's host names are not behind it.
x-environment: &environment
  NO_PROXY: "*"
  no_proxy: "*"

x-tools: &tools
  build: { context: ../.., target: trial }
  init: true
  environment: *environment

x-node: &node
  build: { context: ../.., target: node }
  init: true
  environment: *environment
  restart: unless-stopped
  depends_on:
    setup: { condition: service_completed_successfully }

services:
  setup:
    <<: *tools
    working_dir: /trial
    command: [sh, /opt/trial/setup.sh]
    volumes:
      - operator:/trial/operator
      - banks:/trial/banks
      - coordinator-1:/trial/coordinator-1
      - coordinator-2:/trial/coordinator-2
      - coordinator-3:/trial/coordinator-3
      - coordinator-4:/trial/coordinator-4
      - verifier-1:/trial/verifier-1
      - verifier-2:/trial/verifier-2
      - verifier-3:/trial/verifier-3
      - verifier-4:/trial/verifier-4

  coordinator-1:
    <<: *node
    command: [coordinator, --config, node.toml]
    volumes: [coordinator-1:/etc/proofgate]
    ports: ["127.0.0.1:7481:7480"]
  verifier-1:
    <<: *node
    command: [verifier, --config, node.toml]
    volumes: [verifier-1:/etc/proofgate]

  coordinator-2:
    <<: *node
    command: [coordinator, --config, node.toml]
    volumes: [coordinator-2:/etc/proofgate]
    ports: ["127.0.0.1:7482:7480"]
  verifier-2:
    <<: *node
    command: [verifier, --config, node.toml]
    volumes: [verifier-2:/etc/proofgate]

  coordinator-3:
    <<: *node
    command: [coordinator, --config, node.toml]
    volumes: [coordinator-3:/etc/proofgate]
    ports: ["127.0.0.1:7483:7480"]
  verifier-3:
    <<: *node
    command: [verifier, --config, node.toml]
    volumes: [verifier-3:/etc/proofgate]

  coordinator-4:
    <<: *node
    command: [coordinator, --config, node.toml]
    volumes: [coordinator-4:/etc/proofgate]
    ports: ["127.0.0.1:7484:7480"]
  verifier-4:
    <<: *node
    command: [verifier, --config, node.toml]
    volumes: [verifier-4:/etc/proofgate]

  operator:
    <<: *tools
    working_dir: /trial/operator
    command: [sh, /opt/trial/start.sh]
    volumes: [operator:/trial/operator]
    depends_on: [coordinator-1, coordinator-2, coordinator-3, coordinator-4]
  banks:
    <<: *tools
    working_dir: /trial/banks
    command: [python, /opt/trial/banks.py]
    volumes: [banks:/trial/banks]
    restart: unless-stopped
    depends_on:
      operator: { condition: service_completed_successfully }

volumes:
  operator:
  banks:
  coordinator-1:
  coordinator-2:
  coordinator-3:
  coordinator-4:
  verifier-1:
  verifier-2:
  verifier-3:
  verifier-4:
