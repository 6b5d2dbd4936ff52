# Unlike faults on both links of a border switch to other regions. Expected: an alarm for each.
version: 1
forbidden_errors: [false_alarm, miss]
duration_s: 210
fabric: {regions: 3, pods_per_region: 2, racks_per_pod: 3, hosts_per_rack: 8, planes: 4, spines_per_plane: 2, border_switches: true}
traffic: {inter_region_fraction: 0.2}
events:
  - {type: flapping, start_s: 130, duration_s: 75, target: {link: L288}}
  - {type: loss, loss_rate: 0.005, direction: both, start_s: 130, duration_s: 75, target: {link: L289}}
