# 999,600 hosts, 133,430 switches, 3M links and 20M records/s. For `waveline bench --surge 320 100 3`:
# time to catch up after the start, two faults at the normal rate, then an incast and two faults in the surge.
version: 1
extends: wavecrest
duration_s: 440
fabric:
  regions: 10
  pods_per_region: 49
  racks_per_pod: 255
  planes: 16
  spines_per_plane: 4
events:
  - {type: loss, start_s: 270, direction: both, loss_rate: 0.08, target: {tier: spine}}
  - {type: loss, start_s: 280, direction: both, loss_rate: 0.08, target: {tier: rack}}
  - {type: loss, start_s: 335, direction: both, loss_rate: 0.05, target: {tier: spine}}
  - {type: incast, start_s: 350, duration_s: 60}
  - {type: blackhole, start_s: 370, direction: both, flow_fraction: 0.5, target: {tier: rack}}
