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
duration_s: 140
events:
  - {type: loss, loss_rate: {uniform: [0.01, 0.06]}, repeat: 12, start_s: 75, duration_s: 60, target: {tier: host}}
  - {type: loss, loss_rate: {uniform: [0.01, 0.06]}, repeat: 12, start_s: 75, duration_s: 60, target: {tier: rack}}
  - {type: loss, loss_rate: {uniform: [0.01, 0.06]}, repeat: 12, start_s: 75, duration_s: 60, target: {tier: spine}}
  - {type: incast, repeat: 4, start_s: 75, duration_s: 60}
