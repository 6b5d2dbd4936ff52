# CRC32 sends only some racks' flows up each spine link, which drops a part of them. Expected: an alarm on each, and no switch advisory.
forbidden_errors: [false_alarm, false_confirmation, miss, no_alarm]
version: 1
duration_s: 160
fabric: {regions: 1, pods_per_region: 3, racks_per_pod: 10, hosts_per_rack: 4, planes: 4, spines_per_plane: 2, ecmp_hash: crc32, opaque_fraction: 0}
export: {records_per_host_second: 20}
events:
  - {type: blackhole, repeat: 2, start_s: 90, duration_s: 70, direction: {choice: [up, up, both]}, flow_fraction: {uniform: [0.05, 0.4]}, target: {tier: spine}}
