# Hosts delay each packet briefly and limit each flow, while their ports have spare capacity. Expected: no alarm.
version: 1
extends: small
duration_s: 220
export: {port_counters: true}
events:
  - {type: offload_regression, repeat: 10, start_s: 120, every_s: 2, duration_s: 90, hosts: 1, flow_mbps: {uniform: [3000, 6000]}, delay_ms: {uniform: [0.15, 0.3]}}
