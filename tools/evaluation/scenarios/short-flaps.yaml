# Links that are down for one or two seconds in every 10 to 25. Expected: one alarm for each link.
version: 1
forbidden_errors: [false_alarm, false_confirmation, miss, no_alarm, life_cycle]
extends: small
duration_s: 340
events:
  - {type: flapping, start_s: 185, duration_s: 150, repeat: 6, every_s: 3, period_s: {uniform: [10, 25]}, duty_cycle: 0.1}
