# For `waveline bench --surge 60 120 10`: three faults begin together, one minute into the surge.
version: 1
extends: wavecrest
duration_s: 190
events:
  - {type: loss, start_s: 120, direction: both, loss_rate: 0.08, target: {tier: host}}
  - {type: loss, start_s: 120, direction: up, loss_rate: 0.05, target: {tier: spine}}
  - {type: loss, start_s: 120, direction: both, loss_rate: 0.05, target: {tier: rack}}
