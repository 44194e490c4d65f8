# The monitor has no authentication. Port 7400 has mutual TLS.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ .Release.Name }}
spec:
  podSelector:
    matchLabels: { app.kubernetes.io/name: proofgate, app.kubernetes.io/instance: {{ quote .Release.Name }} }
  policyTypes: [Ingress]
  ingress:
    - ports: [{ port: 7400 }]
    {{- with .Values.monitorClients }}
    - ports: [{ port: 7480 }]
      from: {{ toJson . }}
    {{- end }}
