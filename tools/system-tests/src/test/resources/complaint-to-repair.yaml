# A faulty uplink and a healthy one are drained, and return after the repair.
version: 1
duration_s: 310
fabric: {regions: 1, pods_per_region: 2, racks_per_pod: 3, hosts_per_rack: 8, planes: 4}
export: {records_per_host_second: 12}
routing: {changes_per_minute: 0}
events:
  - {type: loss, label: faulty, start_s: 45, duration_s: 90, loss_rate: 0.1, direction: both, target: {tier: rack}}
  - {type: drain, start_s: 115, duration_s: 70, target: {same_as: faulty}}
  - {type: drain, start_s: 115, duration_s: 70, target: {tier: rack}}
