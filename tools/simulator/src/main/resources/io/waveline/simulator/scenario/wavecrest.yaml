# The full fabric: 199,680 hosts, 25,932 switches, 312,192 links, 64 paths between pods, and 4M
# records a second. An incast, one host link fault and one spine link fault follow a quiet start.
version: 1
duration_s: 260
fabric:
  regions: 3
  pods_per_region: 65
  racks_per_pod: 128
  hosts_per_rack: 8
  planes: 4
  spines_per_plane: 16
traffic:
  inter_region_fraction: {uniform: [0.02, 0.05]}
events:
  - {type: incast, start_s: 182, duration_s: 60}
  - {type: loss, start_s: 190, direction: both, loss_rate: 0.08, target: {tier: host}}
  - {type: loss, start_s: 195, direction: up, loss_rate: 0.03, target: {tier: spine}}
