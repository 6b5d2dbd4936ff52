# The full fabric with a route for each rack on every switch, 647M in all. Five links a minute go
# down and return, which makes ten link events, and a spine reboots. The faults are wavecrest's.
version: 1
extends: wavecrest
routing:
  prefix_per_rack: true
  switch_times: true
  changes_per_minute: 0
events:
  - {type: incast, start_s: 182, duration_s: 60}
  - {type: loss, start_s: 190, direction: both, loss_rate: 0.08, target: {tier: host}}
  - {type: loss, start_s: 195, direction: up, loss_rate: 0.03, target: {tier: spine}}
  - type: drain
    repeat: 22
    start_s: {uniform: [0, 240]}
    duration_s: {uniform: [10, 60]}
    target: {tier: {choice: [rack, rack, spine]}}
  - {type: switch_drain, start_s: 120, duration_s: 40, target: {tier: spine}}
