# A quarter of the flows are up to 300 times slower for no reason, and fill the tail. Expected: all faults named.
version: 1
forbidden_errors: [false_alarm, false_confirmation, miss, unconfirmed, no_core_alarm]
extends: small
duration_s: 340
traffic:
  services:
    - {name: storage, port: 3260, median_bytes: 1.0e+6, slow_flow_fraction: 0.25}
    - {name: shuffle, port: 7337, median_bytes: 4.0e+6, slow_flow_fraction: 0.25}
events:
  - {type: loss, start_s: 185, repeat: 3, every_s: 5, loss_rate: {log_uniform: [0.01, 0.05]}}
  - {type: latency, start_s: 190, repeat: 3, every_s: 5, added_latency_ms: {log_uniform: [2, 10]}}
