# A switch loses packets on all its links, and later another link does. Expected: no alarm on the switch's links.
forbidden_errors: [false_alarm, false_confirmation, life_cycle]
version: 1
duration_s: 170
fabric: {regions: 1, pods_per_region: 3, racks_per_pod: 3, hosts_per_rack: 6, planes: {choice: [2, 2, 4]}, spines_per_plane: {choice: [1, 2]}, opaque_fraction: {choice: [0, 0, 1]}, cabling: {rack_switches: {choice: [1, 1, 2]}}}
traffic: {min_rto_ms: 200, mss_bytes: 1448}
export: {records_per_host_second: 10}
routing: {changes_per_minute: 0}
events:
  - {type: switch_failure, start_s: 50, duration_s: 120, loss_rate: {choice: [0.03, 0.1, 0.3, 1]}, direction: both, target: {tier: {choice: [host, rack, spine]}}}
  - {type: loss, start_s: 85, duration_s: 90, loss_rate: {choice: [0.02, 0.05]}, target: {tier: {choice: [rack, rack, spine]}}}
