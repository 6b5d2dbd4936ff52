# The image that you built from deploy/container/Containerfile, with its tag. Required.
image: ""
imagePullSecrets: []

# Secrets that hold the directories "node" and "write" of "waveline credentials".
credentials:
  nodeSecret: waveline-node
  writeSecret: waveline-write

analyzers:
  # Each zone is a StatefulSet, whose analyzers have the ids from firstId on. Ids must not overlap.
  zones:
    - {name: default, firstId: 0, replicas: 3, nodeSelector: {}}
  # The heap is 70% of the memory limit. A CPU limit would throttle the analysis of a window.
  resources:
    requests: {cpu: 2, memory: 8Gi}
    limits: {memory: 8Gi}
  storage: {size: 50Gi, className: null}
  # Further keys of node.yaml, such as receivers.
  config: {}
  # A Secret whose files appear in /etc/waveline/secrets, such as a receiver's authorization_file.
  secret: ""

# Relays use the network of their machines, which keeps the switches' source addresses. Select the
# machines that the switches export to. Without relays, the Kafka connector must supply the records.
relays:
  replicas: 0
  nodeSelector: {}
  metricsPort: 7403
  resources:
    requests: {cpu: 2, memory: 4Gi}
    limits: {memory: 4Gi}
  storage: {size: 10Gi, className: null}
  config:
    listen: ["0.0.0.0:4739", "0.0.0.0:2055", "0.0.0.0:6343"]

# Each entry runs "waveline connect KIND". The chart adds cluster, credentials and http_listen.
#   - name: flows
#     kind: kafka          # or routes, or counters
#     replicas: 2
#     config: {bootstrap_servers: "kafka:9092", topic: flows-v5}
#     secret: ""           # its files appear in /etc/waveline/secrets
#     hostNetwork: false   # true for FPM, which tells switches by their source addresses
#     metricsPort: 7404
#     nodeSelector: {}
#     resources: {}
connectors: []
