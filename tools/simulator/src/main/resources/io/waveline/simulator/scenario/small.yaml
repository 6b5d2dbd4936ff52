# 384 hosts: three quiet minutes, an incast, one host link fault and one spine link fault.
version: 1
duration_s: 330
events:
  - {type: incast, start_s: 185, duration_s: 60}
  - {type: loss, start_s: 200, direction: both, loss_rate: 0.05, target: {tier: host, pick: random}}
  - {type: loss, start_s: 210, direction: up, loss_rate: 0.03, target: {tier: spine}}
