# Sampled packets, while ten link events a minute change a route on every rack switch.
# Expected: an alarm for each named fault.
version: 1
forbidden_errors: [false_alarm, no_alarm]
extends: sampled
duration_s: 260
fabric: {opaque_fraction: 1, host_gbps: 25, regions: 1, pods_per_region: 3, racks_per_pod: 8, hosts_per_rack: 8}
traffic: {utilization: 0.03}
export: {sampling_interval: 2048, every_hop: true, port_counters: false}
routing: {prefix_per_rack: true, switch_times: true, changes_per_minute: 0}
events:
  - {type: blackhole, direction: up, repeat: 3, start_s: {uniform: [140, 150]}, target: {tier: rack}}
  - {type: flapping, repeat: 2, start_s: {uniform: [140, 150]}, target: {tier: rack}}
  - {type: drain, repeat: 22, start_s: {uniform: [0, 250]}, duration_s: {uniform: [10, 60]}, target: {tier: rack}}
