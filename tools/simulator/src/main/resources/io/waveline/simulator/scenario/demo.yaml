# 384 hosts: an incast, which is congestion, and then a lossy rack uplink, which is a fault.
version: 1
duration_s: 100
traffic: {min_rto_ms: 200, mss_bytes: 1448}
export: {max_delay_s: 1}
events:
  - {type: incast, start_s: 45, duration_s: 25, senders: 120, block_bytes: 1.0e+6}
  - {type: loss, start_s: 70, duration_s: 120, direction: both, loss_rate: 0.05, target: {tier: rack}}
