# Congestion while 1.5% to 40% of the exporters are silent. Expected: no alarm.
version: 1
forbidden_errors: [false_alarm, false_confirmation]
extends: random
duration_s: 400
events:
  - {type: {choice: [incast, incast, burst_incast, rack_incast, elephants]}, repeat: 50, every_s: 4, duration_s: {uniform: [15, 80]}}
  - {type: silent_exporters, repeat: 4, every_s: 50, start_s: {uniform: [180, 200]}, duration_s: {uniform: [8, 45]}, scope: fabric, exporter_fraction: {log_uniform: [0.015, 0.4]}, reboot: {choice: [false, true]}}
