# Faults on 3,072 hosts behind three unknown vendor hashes. Every switch exports.
version: 1
extends: medium
duration_s: 110
export: {every_hop: true, interfaces: true, records_per_host_second: 8}
events:
  - {type: {choice: [loss, reduced_rate, latency, blackhole]}, repeat: 5, start_s: {uniform: [50, 60]}, duration_s: 50, target: {tier: {choice: [rack, spine]}}}
  - {type: loss, loss_rate: {uniform: [0.005, 0.03]}, repeat: 4, start_s: {uniform: [50, 60]}, duration_s: 50, target: {tier: {choice: [rack, spine]}}}
  - {type: {choice: [loss, loss, latency, blackhole]}, repeat: 6, start_s: {uniform: [50, 60]}, duration_s: 50, target: {tier: host}}
  - {type: {choice: [elephants, rack_incast, core_bulk_copy, deep_buffer_elephants]}, repeat: 8, start_s: {uniform: [50, 60]}, duration_s: 50}
fabric:
  pods_per_region: 4
  opaque_fraction: 1
  vendor_hashes:
    - {algorithm: crc16, key: ingress, selection: modulo}
    - {algorithm: crc32, key: symmetric, selection: threshold}
    - {algorithm: crc32, key: five_tuple, selection: buckets}
