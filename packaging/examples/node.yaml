# All analyzers share this file, except for node_id. See docs/configuration.md.
# When those of a new cluster are all running, run 'waveline cluster init' once.
cluster_id: production
node_id: 1
data_directory: /var/lib/waveline-node
credentials: credentials/node
members:
  - {id: 1, host: analyzer1, zone: a}
  - {id: 2, host: analyzer2, zone: b}
  - {id: 3, host: analyzer3, zone: c}
# Where to send alarms; see docs/alerting.md.
# receivers:
#   - {name: alertmanager, type: alertmanager, url: "http://alertmanager:9093"}
