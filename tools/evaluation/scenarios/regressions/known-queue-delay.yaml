# A host link adds the delay of the full queues that other links had before. Expected: an alarm.
version: 1
forbidden_errors: [false_alarm, false_confirmation, miss, no_alarm]
extends: random
duration_s: 260
fabric: {regions: 1, pods_per_region: 2, racks_per_pod: 4, hosts_per_rack: 8, host_gbps: 10, buffer_bytes: 8000000}
export: {records_per_host_second: 15}
events:
  - {type: elephants, repeat: 2, start_s: 100, duration_s: 45, target: {tier: host}}
  - {type: latency, start_s: 180, duration_s: 75, added_latency_ms: 6.4, direction: up, target: {tier: host}}
