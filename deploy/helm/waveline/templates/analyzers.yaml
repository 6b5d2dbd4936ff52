{{- $own := dict "data_directory" "/var/lib/waveline/data" "credentials" "/etc/waveline/credentials" "listen_host" "0.0.0.0" "members" (include "waveline.members" . | fromJsonArray) }}
{{- $config := mergeOverwrite (dict "cluster_id" .Release.Name) (deepCopy .Values.analyzers.config) $own | toYaml }}
{{- $part := dict "root" . "component" "analyzer" "config" $config "arguments" (list "node" "--node-id" "$(POD_INDEX)") "credentialsSecret" .Values.credentials.nodeSecret "httpPort" 7400 "scheme" "HTTPS" "readinessPath" "/readyz" "hasData" true }}
{{- include "waveline.configMap" $part }}
---
# Analyzers become ready only after they have reached each other.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-analyzers
  labels: {{- include "waveline.labels" $part | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "waveline.labels" $part | nindent 4 }}
  ports:
    - {name: https, port: 7400}
    - {name: ingest, port: 7401}
    - {name: peer, port: 7402}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "waveline.labels" $part | nindent 4 }}
spec:
  selector: {{- include "waveline.labels" $part | nindent 4 }}
  ports:
    - {name: https, port: 7400}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-analyzers
  labels: {{- include "waveline.labels" $part | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "waveline.labels" $part | nindent 6 }}
{{- range $zone := .Values.analyzers.zones }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ printf "%s-%s" $.Release.Name $zone.name | quote }}
  labels: {{- include "waveline.labels" $part | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}-analyzers
  replicas: {{ int $zone.replicas }}
  ordinals: {start: {{ int $zone.firstId }}}
  podManagementPolicy: Parallel
  # Rolling updates of the zones would run at the same time, and could stop a majority.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- include "waveline.labels" $part | nindent 6 }}
      zone: {{ quote $zone.name }}
  template:
    metadata:
      labels: {{- include "waveline.labels" $part | nindent 8 }}
        zone: {{ quote $zone.name }}
    spec: {{- include "waveline.podSpec" (set $part "values" (set (deepCopy $.Values.analyzers) "nodeSelector" $zone.nodeSelector)) | nindent 6 }}
  volumeClaimTemplates: {{- include "waveline.volumeClaim" $.Values.analyzers.storage | nindent 4 }}
{{- end }}
