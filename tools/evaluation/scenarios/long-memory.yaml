# Faults in an export gap, behind long events, between route flaps and across a drain. Expected: only the faults.
version: 1
forbidden_errors: [false_alarm, false_confirmation, miss, unconfirmed, no_core_alarm, life_cycle]
duration_s: 1200
fabric: {regions: 1, pods_per_region: 3, racks_per_pod: 8, hosts_per_rack: 4, planes: 4, parallel_cables: 2}
traffic: {min_rto_ms: 200}
export: {records_per_host_second: 8}
routing: {changes_per_minute: 0}
events:
  - {type: silent_exporters, start_s: 150, duration_s: 160, scope: rack, target: {link: L40}}
  - {type: loss, start_s: 300, duration_s: 200, loss_rate: 0.05, direction: both, target: {link: L40}}
  - {type: slow_service, start_s: 150, duration_s: 800, service: all, factor: 20, target: {link: L20}}
  - {type: loss, start_s: 1000, duration_s: 200, loss_rate: 0.05, direction: both, target: {link: L20}}
  - {type: incast, start_s: 150, duration_s: 800, senders: 60, block_bytes: 1000000, target: {link: L70}}
  - {type: loss, start_s: 950, duration_s: 250, loss_rate: 0.05, direction: both, target: {link: L70}}
  - {type: loss, label: flapping, start_s: 550, duration_s: 300, loss_rate: 0.03, direction: both, target: {tier: spine}}
  - {type: drain, start_s: 557, duration_s: 5, repeat: 15, every_s: 15, target: {same_as: flapping}}
  - {type: drain, start_s: 800, duration_s: 120, target: {same_as: flapping}}
