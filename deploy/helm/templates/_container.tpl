{{- define "proofgate.container" -}}
image: {{ required "image is empty; expected the image that the Dockerfile builds" .image | quote }}
workingDir: /etc/proofgate
resources: {{ toJson .node.resources }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: { drop: [ALL] }
volumeMounts:
  - { name: identity, mountPath: /etc/proofgate }
  - { name: config, mountPath: /config }
  - { name: certificates, mountPath: /certificates }
  {{- if .isServer }}
  - { name: data, mountPath: /var/lib/proofgate }
  {{- end }}
{{- end }}
