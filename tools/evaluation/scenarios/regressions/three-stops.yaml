# A rack switch with one uplink stops three times, 10 to 15 s apart. Expected: no alarm on that uplink.
version: 1
duration_s: 110
fabric: {regions: 1, pods_per_region: 3, racks_per_pod: 3, hosts_per_rack: 6, planes: 1, spines_per_plane: 2}
traffic: {min_rto_ms: 200, mss_bytes: 1448, rack_local_fraction: {choice: [0.01, 0.05, 0.15, 0.3]}}
export: {records_per_host_second: {choice: [5, 10]}, every_hop: {choice: [false, true]}, both_directions: {choice: [false, true]}}
routing: {changes_per_minute: 0}
events:
  - type: in_service_upgrade
    start_s: {uniform: [50, 55]}
    duration_s: {uniform: [2, 5]}
    then:
      type: in_service_upgrade
      start_s: {uniform: [10, 15]}
      duration_s: {uniform: [2, 5]}
      then: {type: in_service_upgrade, start_s: {uniform: [10, 15]}, duration_s: {uniform: [2, 5]}}
