# A faulty link that has left the watchlist. Expected: no alarm on the next link of its flows.
version: 1
forbidden_errors: [false_alarm, false_confirmation]
extends: random
events:
  - {type: blackhole, repeat: 2, start_s: {uniform: [180, 200]}}
  - {type: blackhole, repeat: 4, start_s: {uniform: [180, 200]}, flow_fraction: {log_uniform: [0.01, 0.5]}}
