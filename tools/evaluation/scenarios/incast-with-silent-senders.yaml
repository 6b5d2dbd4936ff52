# Incasts and elephants while 3% of the racks, or their datagrams, go missing. Expected: only the faults.
version: 1
forbidden_errors: [false_alarm, false_confirmation, miss, no_alarm]
extends: random
fabric: {regions: 1, pods_per_region: 6, racks_per_pod: 12, hosts_per_rack: 8}
export: {records_per_host_second: {log_uniform: [4, 14]}}
events:
  - {type: {choice: [incast, rack_incast, elephants, elephants]}, repeat: 14, every_s: 5, duration_s: {uniform: [40, 90]}}
  - {type: silent_exporters, duration_s: 140, scope: fabric, exporter_fraction: 0.035}
  - {type: {choice: [loss, reduced_rate, latency, blackhole, flapping]}, repeat: 3, start_s: {uniform: [180, 200]}}
