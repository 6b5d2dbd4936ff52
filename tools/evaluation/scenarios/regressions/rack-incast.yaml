# An incast that fills all uplinks of a rack during a missed route update. Expected: no alarm.
version: 1
forbidden_errors: [false_alarm, false_confirmation]
extends: random
duration_s: 480
events:
  - {type: wrong_seed, switch_fraction: {uniform: [0, 0.1]}}
  - {type: missed_route_update, repeat: 20, every_s: 13, duration_s: {uniform: [20, 120]}}
  - {type: {choice: [incast, burst_incast, rack_incast, elephants, slow_service]}, repeat: 60, every_s: 4.5, duration_s: {uniform: [10, 60]}}
