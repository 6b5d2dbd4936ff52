# A rack switch with one uplink stops once, and does not meter its blocked local flows. Expected: no alarm on that uplink.
version: 1
duration_s: 90
fabric: {regions: 1, pods_per_region: 3, racks_per_pod: 3, hosts_per_rack: 6, planes: 1, spines_per_plane: 2}
traffic: {min_rto_ms: 200, mss_bytes: 1448}
export: {records_per_host_second: 10, every_hop: true, both_directions: true}
routing: {changes_per_minute: 0}
events:
  - {type: in_service_upgrade, start_s: 53.8041, duration_s: 6.54656, target: {link: L41}}
