# Nine flows in ten are shorter than a millisecond timestamp. Expected: only the faults.
version: 1
forbidden_errors: [false_alarm, false_confirmation, miss, unconfirmed, no_core_alarm]
extends: random
fabric: {regions: {choice: [1, 2]}, pods_per_region: 3, racks_per_pod: {integer: [4, 8]}, hosts_per_rack: {integer: [8, 16]}, host_gbps: 100, region_latency_ms: 1}
export: {records_per_host_second: {log_uniform: [4, 14]}, timestamps: milliseconds}
traffic:
  host_latency_us: 20
  services:
    - {name: cache, port: 11211, share: 90, host_fraction: 1, median_bytes: 3000, reuse_fraction: 1, paced_fraction: 0}
    - {name: storage, port: 3260, share: 10, host_fraction: 1, median_bytes: 2.0e+6}
events:
  - {type: {choice: [loss, reduced_rate, latency, blackhole, flapping]}, repeat: 5, start_s: {uniform: [180, 200]}}
  - {type: {choice: [incast, burst_incast, rack_incast, elephants, slow_service]}, repeat: 8, every_s: 10, duration_s: {uniform: [20, 60]}}
