# Nearly identical bulk flows on identical hosts, as a simple generator writes them. Expected: only the faults.
version: 1
forbidden_errors: [false_alarm, false_confirmation, miss, unconfirmed, no_core_alarm]
extends: random
fabric: {regions: {choice: [1, 2]}, pods_per_region: 3, racks_per_pod: {integer: [4, 8]}, hosts_per_rack: {integer: [8, 16]}}
export: {records_per_host_second: {log_uniform: [4, 14]}}
traffic:
  host_skew: 0
  host_speed_sigma: 0
  slow_host_fraction: 0
  host_pause_probability: 0
  burstiness: 0
  background_loss_rate: 0
  services: [{name: bulk, port: 5001, host_fraction: 1, response_fraction: 0, median_bytes: 2.0e+7, size_sigma: 0.3, rate_sigma: 0.1, paced_fraction: 0, slow_flow_fraction: 0}]
events:
  - {type: {choice: [loss, reduced_rate, latency, blackhole, flapping]}, repeat: 5, start_s: {uniform: [180, 200]}}
  - {type: {choice: [incast, burst_incast, rack_incast, elephants]}, repeat: 8, every_s: 10, duration_s: {uniform: [20, 60]}}
