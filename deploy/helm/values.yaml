# See docs/kubernetes.md.

# The image that the Dockerfile builds, with its tag or digest.
image: ""
imagePullSecrets: []

# The site's nodes by principal. Each takes the keys of `defaults`, and these:
#   address: the host:port at which banks and other sites reach a coordinator or an ingest node
#   config: further keys of the node's configuration file
#
# coordinator-1: { address: "coordinator.bank-a.example:443" }
# ingest-1: { address: "ingest.bank-a.example:443", resources: { requests: { memory: 16Gi } } }
# verifier-1: { config: { verifier_threads: 4 } }
nodes: {}

# A ConfigMap of public files: ca.crt, consortium.toml, and PRINCIPAL.crt for each node. A pod waits until they are there.
certificatesConfigMap: proofgate-certificates

defaults:
  # limits.memory defaults to the request. A node keeps bodies in half of it, and spills the others.
  resources:
    requests: { cpu: "2", memory: 4Gi }
  dataSize: 100Gi
  # The default class if empty. Snapshots of a coordinator's identity volume must never be restored.
  storageClassName: ""
  # It must pass TCP through, since nodes check the certificates of their peers themselves.
  serviceType: LoadBalancer
  serviceAnnotations: {}
  nodeSelector: {}
  tolerations: []
  affinity: {}

# The pods that may read /metrics and the live page, as the `from` of a NetworkPolicy. `kubectl port-forward` needs none.
monitorClients:
  - namespaceSelector:
      matchLabels: { kubernetes.io/metadata.name: monitoring }
