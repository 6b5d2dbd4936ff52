# Bulk copies that sampling misses, and that lose packets in shallow queues. Expected: no alarm.
version: 1
forbidden_errors: [false_alarm, false_confirmation]
extends: small
duration_s: 330
fabric: {buffer_bytes: 3.0e+5, host_gbps: 25}
traffic: {utilization: 0.2, min_rto_ms: 200}
export: {records_per_host_second: 10}
events:
  - {type: {choice: [incast, elephants]}, start_s: 150, repeat: 8, every_s: 3, duration_s: 30}
  - {type: core_bulk_copy, start_s: 215, repeat: 8, every_s: 2, duration_s: 95, flows: 4, loss_rate: {log_uniform: [0.001, 0.005]}}
