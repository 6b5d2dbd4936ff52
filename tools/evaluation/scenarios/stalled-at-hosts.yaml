# Firewalls, idle timeouts, scans and single pauses stall a host's flows, but are no blackholes.
version: 1
extends: cloud
forbidden_errors: [false_alarm, false_confirmation]
duration_s: 300
fabric: {regions: 2, pods_per_region: 3, racks_per_pod: 6, hosts_per_rack: 10}
export: {records_per_host_second: 12}
events:
  - type: operations
    mix: uniform
    kinds: [conntrack_exhaustion, security_group_change, idle_timeout_change, filtered_port, host_sweep, host_pause, host_crash]
    repeat: 20
    start_s: {uniform: [180, 230]}
