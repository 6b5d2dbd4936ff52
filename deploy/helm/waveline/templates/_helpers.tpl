{{- define "waveline.labels" -}}
app.kubernetes.io/name: waveline
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .component | quote }}
{{- end }}

{{/* The members of node.yaml, as a JSON array. */}}
{{- define "waveline.members" -}}
{{- $members := list }}
{{- $ids := list }}
{{- range $zone := .Values.analyzers.zones }}
{{- range $index := until (int $zone.replicas) }}
{{- $id := add $zone.firstId $index }}
{{- if has $id $ids }}{{ fail (printf "analyzers.zones: two zones have the id %d; correct firstId" $id) }}{{ end }}
{{- $ids = append $ids $id }}
{{- $host := printf "%s-%s-%d.%s-analyzers.%s.svc" $.Release.Name $zone.name $id $.Release.Name $.Release.Namespace }}
{{- $members = append $members (dict "id" $id "zone" $zone.name "host" $host) }}
{{- end }}
{{- end }}
{{- toJson $members }}
{{- end }}

{{/* The configuration of a relay or a connector, given root, config and metricsPort. */}}
{{- define "waveline.senderConfig" -}}
{{- $urls := list }}
{{- range include "waveline.members" .root | fromJsonArray }}
{{- $urls = append $urls (printf "https://%s:7400" .host) }}
{{- end }}
{{- $own := dict "cluster" (join "," $urls) "credentials" "/etc/waveline/credentials" "http_listen" (printf "0.0.0.0:%d" (int .metricsPort)) }}
{{- mergeOverwrite (deepCopy .config) $own | toYaml }}
{{- end }}

{{/*
A pod's specification, given root, component, values, arguments, credentialsSecret, httpPort, scheme,
readinessPath and hasData. Its ConfigMap is named after the component.
*/}}
{{- define "waveline.podSpec" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .root.Values.imagePullSecrets }}
nodeSelector: {{ .values.nodeSelector | default dict | toJson }}
{{- if .values.hostNetwork }}
hostNetwork: true
dnsPolicy: ClusterFirstWithHostNet
{{- end }}
securityContext:
  runAsNonRoot: true
  fsGroup: 7400
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          matchLabels: {{- include "waveline.labels" . | nindent 12 }}
containers:
  - name: waveline
    image: {{ required "image is required: build it from deploy/container/Containerfile" .root.Values.image | quote }}
    args: {{ concat .arguments (list "--config" "/etc/waveline/config/config.yaml") | toJson }}
    env:
      - name: POD_INDEX
        valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
      # A restarted pod has a new address.
      - {name: WAVELINE_JAVA_OPTIONS, value: -Dsun.net.inetaddr.ttl=2 -Dsun.net.inetaddr.negative.ttl=1}
    ports:
      - {name: http, containerPort: {{ int .httpPort }}}
    readinessProbe:
      httpGet: {path: {{ .readinessPath }}, port: http, scheme: {{ .scheme }}}
      periodSeconds: 5
      timeoutSeconds: 5
    resources: {{ toJson .values.resources }}
    securityContext:
      allowPrivilegeEscalation: false
      readOnlyRootFilesystem: true
      capabilities: {drop: [ALL]}
    volumeMounts:
      - {name: config, mountPath: /etc/waveline/config}
      - {name: credentials, mountPath: /etc/waveline/credentials}
      - {name: temporary, mountPath: /tmp}
      {{- if .values.secret }}
      - {name: secrets, mountPath: /etc/waveline/secrets}
      {{- end }}
      {{- if .hasData }}
      - {name: data, mountPath: /var/lib/waveline}
      {{- end }}
volumes:
  - {name: config, configMap: {name: {{ printf "%s-%s" .root.Release.Name .component | quote }}}}
  - {name: credentials, secret: {secretName: {{ quote .credentialsSecret }}, defaultMode: 0440}}
  - {name: temporary, emptyDir: {}}
  {{- if .values.secret }}
  - {name: secrets, secret: {secretName: {{ quote .values.secret }}, defaultMode: 0440}}
  {{- end }}
{{- end }}

{{/* A ConfigMap, given root, component and config. */}}
{{- define "waveline.configMap" -}}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ printf "%s-%s" .root.Release.Name .component | quote }}
  labels: {{- include "waveline.labels" . | nindent 4 }}
data:
  config.yaml: | {{- .config | nindent 4 }}
{{- end }}

{{- define "waveline.volumeClaim" -}}
- metadata: {name: data}
  spec:
    accessModes: [ReadWriteOnce]
    {{- with .className }}
    storageClassName: {{ quote . }}
    {{- end }}
    resources: {requests: {storage: {{ quote .size }}}}
{{- end }}
