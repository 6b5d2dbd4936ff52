# 4,608 hosts with one or two records a second each. Expected: only the faults.
version: 1
forbidden_errors: [false_alarm, false_confirmation, miss, unconfirmed, no_core_alarm]
extends: random
fabric: {regions: 3, pods_per_region: 8, racks_per_pod: 24, hosts_per_rack: 8, planes: 4, spines_per_plane: 8}
export: {records_per_host_second: {uniform: [1, 2]}}
events:
  - {type: {choice: [loss, reduced_rate, latency, blackhole, flapping]}, repeat: 10, start_s: {uniform: [180, 200]}}
  - {type: {choice: [incast, burst_incast, rack_incast, elephants, slow_service]}, repeat: 10, every_s: 8, duration_s: {uniform: [20, 60]}}
