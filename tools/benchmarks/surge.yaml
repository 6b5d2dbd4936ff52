# For `waveline bench --surge 90 300 10`: one fault at the normal rate, then an incast and six faults in the surge.
version: 1
extends: wavecrest
duration_s: 420
events:
  - {type: loss, start_s: 55, direction: both, loss_rate: 0.05, target: {tier: rack}}
  - {type: loss, start_s: 92, direction: up, loss_rate: 0.05, target: {tier: spine}}
  - {type: incast, start_s: 120, duration_s: 60}
  - {type: loss, start_s: 131, direction: both, loss_rate: 0.08, target: {tier: host}}
  - {type: loss, start_s: 183, direction: both, loss_rate: 0.05, target: {tier: rack}}
  - {type: blackhole, start_s: 234, direction: both, flow_fraction: 0.5, target: {tier: rack}}
  - {type: loss, start_s: 280, direction: up, loss_rate: 0.03, target: {tier: spine}}
  - {type: loss, start_s: 322, direction: both, loss_rate: 0.08, target: {tier: host}}
