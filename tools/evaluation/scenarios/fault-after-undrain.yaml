# Links that were drained through the quiet start return, and some of them are faulty. Expected: only the faults.
version: 1
forbidden_errors: [false_alarm, false_confirmation, miss, no_alarm]
extends: random
fabric: {regions: {choice: [1, 2]}, pods_per_region: 3, racks_per_pod: {integer: [4, 8]}, hosts_per_rack: {integer: [8, 16]}, planes: 4}
export: {records_per_host_second: {log_uniform: [4, 14]}}
events:
  - {type: drain, label: link0, start_s: -30, duration_s: 215, target: {tier: rack}}
  - {type: {choice: [loss, latency, blackhole]}, start_s: 185, target: {same_as: link0}}
  - {type: drain, label: link1, start_s: -30, duration_s: 215, target: {tier: spine}}
  - {type: {choice: [loss, latency, blackhole]}, start_s: 185, target: {same_as: link1}}
  - {type: drain, repeat: 3, start_s: -30, duration_s: 230}
