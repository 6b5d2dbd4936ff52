# A failing switch, and link faults elsewhere. Expected: the switch as one finding, and an alarm for each other link.
version: 1
forbidden_errors: [false_alarm, false_confirmation, miss, unconfirmed, no_core_alarm, life_cycle]
extends: random
fabric: {regions: {choice: [1, 2]}, pods_per_region: 3, racks_per_pod: {integer: [4, 8]}, hosts_per_rack: {integer: [8, 16]}}
export: {records_per_host_second: {log_uniform: [4, 14]}}
events:
  - {type: switch_failure, start_s: 185}
  - {type: {choice: [loss, reduced_rate, latency, blackhole, flapping]}, repeat: 4, start_s: {uniform: [180, 200]}}
