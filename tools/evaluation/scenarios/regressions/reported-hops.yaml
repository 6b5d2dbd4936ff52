# A spine link that carries one rack's flows only, and elephants beside flapping. Expected: no alarm on another link.
version: 1
forbidden_errors: [false_alarm, false_confirmation]
extends: random
fabric: {opaque_fraction: 1}
export: {every_hop: true, interfaces: true, records_per_host_second: {log_uniform: [6, 20]}}
events:
  - {type: {choice: [loss, loss, reduced_rate, latency, blackhole, flapping]}, repeat: 4, start_s: {uniform: [180, 200]}}
  - {type: blackhole, start_s: {uniform: [180, 200]}, flow_fraction: {log_uniform: [0.01, 0.5]}}
  - {type: {choice: [incast, burst_incast, elephants, slow_service]}, repeat: 3, start_s: {uniform: [180, 260]}, duration_s: {uniform: [20, 90]}}
