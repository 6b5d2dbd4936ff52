{{- if .Values.relays.replicas }}
{{- $values := set (deepCopy .Values.relays) "hostNetwork" true }}
{{- if not $values.nodeSelector }}{{ fail "relays.nodeSelector must select the machines that the switches export to" }}{{ end }}
{{- $config := include "waveline.senderConfig" (dict "root" . "metricsPort" $values.metricsPort "config" (set $values.config "data_directory" "/var/lib/waveline/data")) }}
{{- $part := dict "root" . "component" "relay" "config" $config "values" $values "arguments" (list "relay") "credentialsSecret" .Values.credentials.writeSecret "httpPort" $values.metricsPort "scheme" "HTTP" "readinessPath" "/healthz" "hasData" true }}
{{- include "waveline.configMap" $part }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-relay
  labels: {{- include "waveline.labels" $part | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-relay
  replicas: {{ int $values.replicas }}
  selector:
    matchLabels: {{- include "waveline.labels" $part | nindent 6 }}
  template:
    metadata:
      labels: {{- include "waveline.labels" $part | nindent 8 }}
      annotations: {checksum/config: {{ sha256sum $config | quote }}}
    spec: {{- include "waveline.podSpec" $part | nindent 6 }}
  volumeClaimTemplates: {{- include "waveline.volumeClaim" $values.storage | nindent 4 }}
{{- end }}
