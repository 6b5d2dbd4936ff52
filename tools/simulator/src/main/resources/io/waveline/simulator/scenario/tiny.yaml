# 96 hosts for one minute, with one blackhole: for tests that need a dataset within seconds.
version: 1
duration_s: 60
fabric: {regions: 1, pods_per_region: 3, racks_per_pod: 4, hosts_per_rack: 8, planes: 2}
events:
  - {type: blackhole, start_s: 35, duration_s: 60, direction: both, flow_fraction: 0.5, target: {tier: rack}}
