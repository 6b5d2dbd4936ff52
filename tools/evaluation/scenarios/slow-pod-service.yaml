# One service is slow on every host of a rack, a pod or the fabric, next to faults. Expected: only the faults.
version: 1
forbidden_errors: [false_alarm, false_confirmation, miss, unconfirmed, no_core_alarm]
extends: random
fabric: {regions: {choice: [1, 2]}, pods_per_region: 3, racks_per_pod: {integer: [4, 8]}, hosts_per_rack: {integer: [8, 16]}}
export: {records_per_host_second: {log_uniform: [4, 14]}}
events:
  - {type: {choice: [slow_service]}, repeat: 3, every_s: 15, duration_s: {uniform: [80, 120]}, scope: {choice: [rack, pod, fabric]}}
  - {type: {choice: [loss, reduced_rate, latency, blackhole, flapping]}, repeat: 4, start_s: {uniform: [180, 200]}}
