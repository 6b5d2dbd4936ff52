apiVersion: v2
name: waveline
description: Names a degrading network link from the flow records that switches export.
type: application
version: 0.1.0
appVersion: 0.1.0
# StatefulSet start ordinals give each analyzer its node id.
kubeVersion: ">=1.28.0-0"
