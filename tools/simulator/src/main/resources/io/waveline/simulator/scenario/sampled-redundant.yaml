# No events. Like "sampled", on 240 dual-homed hosts, with bundles and with hashes that no inventory states.
version: 1
extends: sampled
fabric:
  pods_per_region: 3
  racks_per_pod: 4
  hosts_per_rack: 10
  planes: {choice: [2, 2, 3, 4]}
  spines_per_plane: 2
  cabling: {rack_switches: 2, rack_bundle: 2, core_bundle: 2, standby_fraction: 0.2}
  opaque_fraction: 1
  vendor_hashes:
    - {algorithm: crc16, key: {choice: [five_tuple, shuffled, symmetric, ingress]}, selection: {choice: [modulo, modulo, threshold, buckets]}}
    - {algorithm: crc32, key: {choice: [five_tuple, shuffled, symmetric, ingress]}, selection: {choice: [modulo, modulo, threshold, buckets]}}
    - {algorithm: {choice: [crc16, crc32, xor]}, key: {choice: [five_tuple, shuffled]}, selection: {choice: [modulo, threshold, resilient]}}
