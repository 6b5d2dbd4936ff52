# Sampled packets, while the routes of two healthy links flap among drains. Expected: no alarm.
version: 1
extends: sampled
duration_s: 260
fabric: {opaque_fraction: 1, host_gbps: 25, regions: 1, pods_per_region: {choice: [2, 3]}, racks_per_pod: {choice: [2, 3, 6]}, hosts_per_rack: 8}
traffic: {utilization: 0.03}
export: {sampling_interval: 2048, every_hop: true, port_counters: false}
routing: {prefix_per_rack: true, switch_times: true, changes_per_minute: 0}
events:
  - {type: drain, label: a, start_s: 100, duration_s: 3, target: {tier: rack, pick: busiest}}
  - {type: drain, repeat: 16, every_s: 8, start_s: 108, duration_s: 3, target: {same_as: a}}
  - {type: drain, label: b, start_s: 103, duration_s: 4, target: {tier: spine}}
  - {type: drain, repeat: 10, every_s: 13, start_s: 116, duration_s: 4, target: {same_as: b}}
  - {type: rack_incast, start_s: 60, duration_s: 180, target: {same_as: a, tier: host}}
  - {type: {choice: [drain, link_drain, switch_drain, route_churn, elephants]}, repeat: 10, start_s: {uniform: [60, 220]}, duration_s: {uniform: [5, 40]}}
