# A host link loses packets before, during and after an incast. Expected: its confirmed advisory stays open.
version: 1
forbidden_errors: [false_alarm, false_confirmation, miss, unconfirmed, no_core_alarm, life_cycle]
duration_s: 270
fabric: {regions: 1, pods_per_region: 3, racks_per_pod: 4, hosts_per_rack: 8, planes: 4}
traffic: {min_rto_ms: 200, mss_bytes: 1448}
export: {records_per_host_second: 10}
routing: {changes_per_minute: 0}
events:
  - {type: loss, start_s: 50, duration_s: 100000, loss_rate: 0.02, direction: both, target: {link: L40}}
  - {type: incast, start_s: 110, duration_s: 90, senders: 58, block_bytes: 650000, loss_rate: 0.003, target: {link: L40}}
