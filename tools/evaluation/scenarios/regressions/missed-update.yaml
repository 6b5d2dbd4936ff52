# A fault or congestion beside a switch that reports no interfaces, and whose route update the feed has missed. Expected: no alarm on another link.
version: 1
forbidden_errors: [false_alarm, false_confirmation]
extends: random
duration_s: 240
fabric: {regions: 1, pods_per_region: 4, racks_per_pod: {integer: [3, 5]}, hosts_per_rack: {integer: [8, 12]}, planes: {choice: [2,3,4]}, spines_per_plane: 2}
export: {records_per_host_second: {log_uniform: [6, 14]}, interfaces: false}
events:
  - {type: missed_route_update, label: a, start_s: 110, target: {tier: rack}}
  - {type: {choice: [loss, latency, blackhole, reduced_rate]}, start_s: 130, duration_s: 90, target: {same_as: a, tier: {choice: [rack, spine]}}}
  - {type: missed_route_update, label: b, start_s: 110, target: {tier: {choice: [rack, spine]}}}
  - {type: elephants, start_s: 140, duration_s: 80, target: {same_as: b, tier: {choice: [rack, spine]}}}
