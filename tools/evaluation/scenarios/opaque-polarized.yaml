# CRC hashes that the inventory calls opaque load parallel links unevenly. Expected: no alarm on another link.
version: 1
forbidden_errors: [false_alarm, false_confirmation, miss, no_alarm]
duration_s: 260
fabric: {regions: 1, pods_per_region: 3, racks_per_pod: 3, hosts_per_rack: 8, planes: 4, spines_per_plane: 4, ecmp_hash: crc32, opaque_fraction: 1}
export: {every_hop: true, interfaces: true}
events:
  - {type: blackhole, start_s: 185, direction: both, target: {tier: spine, pick: busiest}}
