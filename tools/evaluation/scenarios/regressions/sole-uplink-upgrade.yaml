# Rack switches with one uplink stop forwarding for some seconds. Expected: no alarm on that uplink.
version: 1
extends: random
duration_s: 260
fabric:
  regions: 1
  pods_per_region: 3
  racks_per_pod: {integer: [3, 4]}
  hosts_per_rack: {integer: [6, 10]}
  planes: 1
  spines_per_plane: 2
  cabling: {rack_switches: {choice: [1, 2]}}
export:
  interfaces: true
  records_per_host_second: {log_uniform: [5, 14]}
events:
  - {type: in_service_upgrade, repeat: 4, start_s: {uniform: [130, 220]}}
