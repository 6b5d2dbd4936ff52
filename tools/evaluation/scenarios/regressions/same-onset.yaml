# 25 faults of one kind and size in the same millisecond, on a few hundred hosts. Expected: all named.
version: 1
forbidden_errors: [false_alarm, false_confirmation, miss, unconfirmed, no_core_alarm]
extends: random
fabric: {regions: {choice: [1, 2]}, pods_per_region: 3, racks_per_pod: {integer: [4, 8]}, hosts_per_rack: {integer: [8, 16]}}
export: {records_per_host_second: {log_uniform: [4, 14]}}
events:
  - {type: loss, repeat: 25, start_s: 181, duration_s: 60, loss_rate: 0.04, direction: both, target: {tier: {choice: [host, host, host, rack, rack, spine]}}}
