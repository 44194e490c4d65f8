apiVersion: v2
name: proofgate
description: One site of a proofgate consortium, with its coordinator, ingest nodes and verifiers
type: application
version: 0.1.0
kubeVersion: ">=1.25.0-0"
