{{- if not .Values.nodes }}{{ fail "nodes is empty; expected the site's nodes, such as coordinator-1" }}{{ end }}
{{- range $principal, $overrides := .Values.nodes }}
{{- $node := mergeOverwrite (deepCopy $.Values.defaults) $overrides }}
{{- /* A process sees only its limit, and keeps bodies in half of it. */}}
{{- with dig "resources" "requests" "memory" nil $node }}
{{- $_ := merge $node.resources (dict "limits" (dict "memory" .)) }}
{{- end }}
{{- $role := splitList "-" $principal | first }}
{{- $name := printf "%s-%s" $.Release.Name $principal }}
{{- $isServer := ne $role "verifier" }}
{{- if ne $isServer (hasKey $node "address") }}
{{- fail (printf "nodes.%s: a coordinator or an ingest node needs an address, and a verifier has none" $principal) }}
{{- end }}
{{- $selector := dict "app.kubernetes.io/name" "proofgate" "app.kubernetes.io/instance" $.Release.Name "proofgate/principal" $principal }}
{{- $config := merge (dict "monitor_address" "0.0.0.0:7480") (deepCopy (default dict $node.config)) }}
{{- if $isServer }}
{{- $config = merge (dict "data_directory" "/var/lib/proofgate/data" "listen_address" "0.0.0.0:7400" "advertised_address" $node.address) $config }}
{{- end }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}
  labels: {{ toJson $selector }}
data:
  {{- /* Helm reads every number as a float, and the file has only integers. */}}
  node.toml: {{ regexReplaceAll "(?m)( = [0-9]+)\\.0$" (toToml $config) "${1}" | quote }}
  prepare.sh: {{ $.Files.Get "prepare.sh" | quote }}
{{- if $isServer }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{ toJson $selector }}
  annotations: {{ toJson $node.serviceAnnotations }}
spec:
  type: {{ $node.serviceType }}
  selector: {{ toJson $selector }}
  # A coordinator becomes ready only once the others reach it.
  publishNotReadyAddresses: true
  ports:
    - { name: grpc, port: {{ splitList ":" $node.address | last }}, targetPort: grpc, appProtocol: tcp }
{{- end }}
---
# One set per node, since each has its own key, address and disk, and must never run twice.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{ toJson $selector }}
spec:
  replicas: 1
  serviceName: {{ $name }}
  # Otherwise a pod that is not ready for lack of a majority is never replaced by an upgrade.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{ toJson $selector }}
  template:
    metadata:
      labels: {{ toJson $selector }}
      annotations:
        checksum/config: {{ toJson $config | sha256sum }}
        prometheus.io/scrape: "true"
        prometheus.io/port: "7480"
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      nodeSelector: {{ toJson $node.nodeSelector }}
      tolerations: {{ toJson $node.tolerations }}
      affinity: {{ toJson $node.affinity }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      initContainers:
        - name: prepare
          command: {{ list "sh" "/config/prepare.sh" $principal "/config/node.toml" "/certificates" (default "" $node.address) | toJson }}
          {{- include "proofgate.container" (dict "image" $.Values.image "isServer" $isServer "node" $node) | nindent 10 }}
      containers:
        - name: node
          args: {{ list $role "--config" (printf "%s.toml" $role) "--log-format" "json" | toJson }}
          {{- include "proofgate.container" (dict "image" $.Values.image "isServer" $isServer "node" $node) | nindent 10 }}
          ports:
            - { name: monitor, containerPort: 7480 }
            {{- if $isServer }}
            - { name: grpc, containerPort: 7400 }
            {{- end }}
          # There is no liveness probe: a node exits on a fatal error, and a restart does not help a busy one.
          readinessProbe:
            httpGet: { path: /readyz, port: monitor }
            timeoutSeconds: 5
      volumes:
        - { name: config, configMap: { name: {{ $name }} } }
        - { name: certificates, configMap: { name: {{ quote $.Values.certificatesConfigMap }}, optional: true } }
  volumeClaimTemplates:
    {{- range $volume, $size := pick (dict "identity" "1Gi" "data" $node.dataSize) "identity" (ternary "data" "identity" $isServer) }}
    - metadata:
        name: {{ $volume }}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: {{ quote $size }} }
        {{- with $node.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
    {{- end }}
{{- end }}
