# A switch loses packets on all its links, and later a rack switch below it does. Expected: no alarm on their links.
forbidden_errors: [false_alarm, false_confirmation, life_cycle]
version: 1
duration_s: 170
fabric: {regions: 1, pods_per_region: 2, racks_per_pod: 4, hosts_per_rack: 6, planes: 2, spines_per_plane: 2}
export: {records_per_host_second: 10}
routing: {changes_per_minute: 0}
events:
  - {type: switch_failure, label: a, start_s: 45, duration_s: {choice: [40, 130]}, loss_rate: {choice: [0.03, 0.1]}, direction: both, target: {tier: rack}}
  - {type: switch_failure, start_s: {uniform: [90, 105]}, duration_s: 70, loss_rate: {choice: [0.03, 0.1]}, direction: both, target: {same_as: a, tier: host}}
