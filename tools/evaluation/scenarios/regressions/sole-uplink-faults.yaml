# The only uplinks of two racks block flows for 35 s. Expected: an alarm on each, although a switch could have stopped.
version: 1
forbidden_errors: [false_alarm, false_confirmation, miss, no_alarm]
duration_s: 170
fabric: {regions: 1, pods_per_region: 3, racks_per_pod: 3, hosts_per_rack: 6, planes: 1, spines_per_plane: 2}
traffic: {min_rto_ms: 200, mss_bytes: 1448}
export: {records_per_host_second: 10}
routing: {changes_per_minute: 0}
events:
  - {type: blackhole, start_s: 50, duration_s: 35, flow_fraction: {choice: [0.1, 0.3, 1]}, direction: {choice: [up, down, both]}, target: {tier: rack}}
  - {type: flapping, start_s: 50, duration_s: 35, target: {tier: rack}}
