# Weak faults behind opaque hashes, which raise the rates of the whole fabric. Expected: a link or a set for each.
version: 1
forbidden_errors: [false_alarm, false_confirmation, miss, no_alarm]
extends: random
duration_s: 260
export: {records_per_host_second: {log_uniform: [6, 20]}}
fabric: {regions: {choice: [1, 2]}, pods_per_region: {integer: [2, 3]}, racks_per_pod: {integer: [3, 6]}, hosts_per_rack: 8, opaque_fraction: {choice: [0.5, 1, 1]}}
events:
  - {type: {choice: [loss, loss, reduced_rate, latency]}, repeat: {choice: [1, 1, 2]}, start_s: {uniform: [120, 135]}, target: {tier: {choice: [rack, spine, spine, inter_region]}}}
