# Cables of dual-homed hosts block some flows, in part before any switch meters them. Expected: no alarm on a sibling.
version: 1
duration_s: 180
fabric: {regions: 1, pods_per_region: 3, racks_per_pod: 3, hosts_per_rack: 6, planes: 2, cabling: {rack_switches: 2}}
traffic: {min_rto_ms: 200, mss_bytes: 1448}
export: {records_per_host_second: 10}
routing: {changes_per_minute: 0}
events:
  - {type: blackhole, repeat: 2, start_s: 60, flow_fraction: {choice: [0.3, 0.6]}, direction: up, target: {tier: host}}
  - {type: blackhole, repeat: 2, start_s: 60, flow_fraction: {choice: [0.3, 0.6, 1]}, direction: {choice: [down, both]}, target: {tier: host}}
  - {type: flapping, start_s: 60, target: {tier: host}}
