# Three models of switch with unknown linear hashes, for HashLearningBenchmark. Every switch exports.
version: 1
extends: random
duration_s: 185
fabric:
  opaque_fraction: 1
  vendor_hashes:
    - {algorithm: crc16, key: {choice: [five_tuple, shuffled, symmetric, ingress]}, selection: {choice: [modulo, modulo, threshold, buckets]}}
    - {algorithm: crc32, key: {choice: [five_tuple, shuffled, symmetric, ingress]}, selection: {choice: [modulo, modulo, threshold, buckets]}}
    - {algorithm: {choice: [crc16, crc32, xor]}, key: {choice: [five_tuple, shuffled]}, selection: {choice: [modulo, threshold, resilient]}}
export: {every_hop: true, interfaces: true, records_per_host_second: {log_uniform: [6, 20]}}
