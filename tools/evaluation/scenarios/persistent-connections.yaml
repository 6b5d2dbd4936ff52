# Mostly long-lived paced connections, so that a link's records are slices of few flows. Expected: only the faults.
version: 1
forbidden_errors: [false_alarm, false_confirmation, miss, unconfirmed, no_core_alarm]
extends: small
duration_s: 340
traffic:
  services:
    - {name: replication, port: 5432, persistent: true, share: 80, paced_mbps: 20}
    - {name: rpc, port: 8443, share: 20, median_bytes: 5.0e+4}
events:
  - {type: blackhole, start_s: 185, repeat: 3, every_s: 5, flow_fraction: 0.3}
  - {type: loss, start_s: 190, repeat: 3, every_s: 5, loss_rate: 0.08}
  - {type: incast, start_s: 180, duration_s: 60, repeat: 5, every_s: 15}
