# One service with little variance, so that any difference between hosts is significant. Expected: no alarm.
version: 1
forbidden_errors: [false_alarm, false_confirmation]
extends: small
duration_s: 340
traffic:
  host_speed_sigma: 0.45
  host_skew: 1.3
  slow_host_fraction: 0.04
  services:
    - {name: storage, port: 3260, host_fraction: 1, median_bytes: 4.0e+6, size_sigma: 0.3, rate_sigma: 0.1, paced_fraction: 0, slow_flow_fraction: 0}
events:
  - {type: burst_incast, start_s: 180, duration_s: 40, repeat: 10, every_s: 10}
  - {type: surge, start_s: 230, duration_s: 30}
