# Three links with the same flows, one of which is masked as congested. Expected: no alarm on a healthy one.
version: 1
forbidden_errors: [false_alarm, false_confirmation]
extends: random
events:
  - {type: flapping, repeat: 5, start_s: {uniform: [180, 200]}}
