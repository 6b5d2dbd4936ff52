# An aggregation switch with one uplink stops twice. Expected: no alarm on its links.
forbidden_errors: [false_alarm, false_confirmation, life_cycle]
version: 1
duration_s: 130
fabric: {regions: 1, pods_per_region: 3, racks_per_pod: {choice: [2, 4]}, hosts_per_rack: 6, planes: {choice: [1, 2]}, spines_per_plane: 1}
traffic: {min_rto_ms: 200, mss_bytes: 1448, pod_local_fraction: {choice: [0.02, 0.1, 0.3]}}
export: {records_per_host_second: {choice: [5, 10]}, every_hop: {choice: [false, true]}, both_directions: {choice: [false, true]}}
routing: {changes_per_minute: 0}
events:
  - {type: switch_failure, label: a, loss_rate: 1, direction: both, target: {tier: rack}, start_s: {uniform: [50, 55]}, duration_s: {uniform: [3, 12]}}
  - {type: switch_failure, loss_rate: 1, direction: both, target: {same_as: a}, start_s: {uniform: [70, 90]}, duration_s: {uniform: [3, 12]}}
