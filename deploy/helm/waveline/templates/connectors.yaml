{{- range .Values.connectors }}
{{- $defaults := dict "replicas" 2 "metricsPort" 7404 "config" dict "resources" (dict "limits" (dict "memory" "4Gi")) }}
{{- $values := mergeOverwrite $defaults (deepCopy .) }}
{{- if not (has $values.kind (list "routes" "counters" "kafka")) }}{{ fail "a connector's kind must be routes, counters or kafka" }}{{ end }}
{{- $component := printf "connector-%s" (required "a connector needs a name" $values.name) }}
{{- $config := include "waveline.senderConfig" (dict "root" $ "metricsPort" $values.metricsPort "config" $values.config) }}
{{- $part := dict "root" $ "component" $component "config" $config "values" $values "arguments" (list "connect" $values.kind) "credentialsSecret" $.Values.credentials.writeSecret "httpPort" $values.metricsPort "scheme" "HTTP" "readinessPath" "/healthz" }}
---
{{ include "waveline.configMap" $part }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ printf "%s-%s" $.Release.Name $component | quote }}
  labels: {{- include "waveline.labels" $part | nindent 4 }}
spec:
  replicas: {{ int $values.replicas }}
  strategy:
    rollingUpdate: {maxSurge: 0, maxUnavailable: 1}
  selector:
    matchLabels: {{- include "waveline.labels" $part | nindent 6 }}
  template:
    metadata:
      labels: {{- include "waveline.labels" $part | nindent 8 }}
      annotations: {checksum/config: {{ sha256sum $config | quote }}}
    spec: {{- include "waveline.podSpec" $part | nindent 6 }}
{{- end }}
