# No events. Like "random", on 576 to 4,320 hosts, with the traffic of a cloud: pooled connections, UDP,
# an overlay and outside addresses. Both directions of a connection are exported, with their drops.
version: 1
extends: random
fabric:
  regions: {choice: [2, 2, 3]}
  pods_per_region: {integer: [4, 6]}
  racks_per_pod: {integer: [9, 12]}
  hosts_per_rack: {log_integer: [8, 20]}
  planes: {choice: [2, 3, 4, 4, 4]}
  spines_per_plane: {choice: [2, 3, 4, 8]}
  buffer_bytes: {log_uniform: [2.0e+5, 1.3e+8]}
export:
  both_directions: true
  records_per_host_second: {log_uniform: [5, 25]}
traffic:
  utilization: {log_uniform: [0.01, 0.25]}
  services:
    - name: rpc
      port: 8443
      share: {uniform: [15, 45]}
      median_bytes: {log_uniform: [2.0e+3, 6.0e+4]}
      think_time_ms: {log_uniform: [0.1, 5]}
      host_fraction: {uniform: [0.5, 1]}
    - {name: cache, port: 11211, share: {uniform: [3, 15]}, median_bytes: {log_uniform: [500, 2.0e+4]}, reuse_fraction: {uniform: [0.6, 1]}}
    - {name: storage, port: 3260, class_of_service: 40, share: {uniform: [10, 35]}, median_bytes: {log_uniform: [1.0e+5, 2.0e+6]}}
    - {name: shuffle, port: 7337, class_of_service: 32, share: {uniform: [2, 15]}, median_bytes: {log_uniform: [5.0e+5, 8.0e+6]}}
    - name: web
      port: 443
      share: {uniform: [5, 20]}
      median_bytes: {log_uniform: [2.0e+4, 3.0e+5]}
      paced_fraction: {uniform: [0.1, 0.5]}
      think_time_ms: {log_uniform: [0.2, 20]}
      outside_fraction: {uniform: [0.05, 0.8]}
    - {name: replication, port: 5432, persistent: true, share: {uniform: [1, 8]}, paced_mbps: {log_uniform: [0.3, 10]}}
    - name: database-pool
      port: 3306
      persistent: true
      share: {log_uniform: [3, 30]}
      request_interval_s: {log_uniform: [1.5, 20]}
      median_bytes: {log_uniform: [500, 1.0e+5]}
      think_time_ms: {log_uniform: [0.1, 10]}
    - {name: dns, port: 53, transport: udp, share: {uniform: [1, 8]}, host_fraction: 0.1, response_fraction: 1, median_bytes: 150, max_bytes: 1200, paced_fraction: 0}
    - {name: telemetry, port: 8125, transport: udp, persistent: true, share: {uniform: [0.5, 4]}, response_fraction: 0, paced_mbps: {log_uniform: [0.01, 5]}}
    - {name: overlay, transport: vxlan, share: {log_uniform: [3, 40]}, think_time_ms: {log_uniform: [0.1, 5]}}
