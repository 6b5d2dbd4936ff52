# Cables of hosts with a bundle of two block some flows in both directions. Expected: no alarm on a sibling.
version: 1
duration_s: 170
fabric: {regions: 1, pods_per_region: 3, racks_per_pod: 4, hosts_per_rack: 8, planes: 2, cabling: {host_bundle: 2}}
traffic: {min_rto_ms: 200, mss_bytes: 1448}
export: {records_per_host_second: 10}
routing: {changes_per_minute: 0}
events:
  - {type: blackhole, repeat: 5, every_s: 5, start_s: 50, duration_s: 999, direction: both, flow_fraction: {choice: [0.2, 0.3, 0.5]}, target: {tier: host, pick: random}}
