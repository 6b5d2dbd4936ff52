# Congestion with wider ranges of buffers, sampling, senders and loss than the suites. Expected: no alarm.
version: 1
forbidden_errors: [false_alarm, false_confirmation]
extends: random
duration_s: 380
fabric: {buffer_bytes: {log_uniform: [2.0e+5, 2.4e+7]}, racks_per_pod: {integer: [4, 6]}}
traffic: {utilization: {log_uniform: [0.02, 0.3]}}
export: {records_per_host_second: {log_uniform: [1.5, 30]}}
events:
  - {type: {choice: [incast, burst_incast, burst_incast, rack_incast]}, repeat: 40, every_s: 4, duration_s: {log_uniform: [3, 90]}, loss_rate: {log_uniform: [0.0005, 0.06]}, senders: {log_integer: [8, 600]}, block_bytes: {log_uniform: [3.0e+4, 3.0e+7]}}
  - {type: elephants, repeat: 25, every_s: 6, duration_s: {log_uniform: [5, 90]}, loss_rate: {log_uniform: [1.0e-5, 0.015]}, target: {tier: {choice: [host, host, rack, spine, inter_region]}}}
