# The full fabric with three models of switch whose hashes are unknown. Every switch exports, about 4M records a second in all.
version: 1
extends: wavecrest
fabric:
  opaque_fraction: 1
  vendor_hashes:
    - {algorithm: crc16, key: ingress, selection: modulo}
    - {algorithm: crc32, key: symmetric, selection: threshold}
    - {algorithm: crc32, key: five_tuple, selection: buckets}
export: {every_hop: true, interfaces: true, records_per_host_second: 5}
