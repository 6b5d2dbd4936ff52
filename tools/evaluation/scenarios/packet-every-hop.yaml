# Packet sampling at every hop with a 30 s timeout. Expected: only the faults.
version: 1
forbidden_errors: [false_alarm, false_confirmation, miss, no_alarm]
extends: random
fabric: {regions: {choice: [1, 2]}, pods_per_region: 3, racks_per_pod: {integer: [4, 8]}, hosts_per_rack: {integer: [8, 16]}, host_gbps: 10}
export: {records_per_host_second: {log_uniform: [4, 14]}, sampling_mode: packet, sampling_interval: 4096, every_hop: true, active_timeout_s: 30}
traffic: {utilization: 0.03}
events:
  - {type: {choice: [loss, reduced_rate, latency, blackhole, flapping]}, repeat: 5, start_s: {uniform: [180, 200]}}
  - {type: {choice: [incast, burst_incast, rack_incast, elephants, slow_service]}, repeat: 8, every_s: 10, duration_s: {uniform: [20, 60]}}
