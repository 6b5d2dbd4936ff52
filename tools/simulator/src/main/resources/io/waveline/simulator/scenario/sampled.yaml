# No events. The traffic of "cloud" on 576 to 800 hosts. Each switch samples packets on its own, and exports
# their headers by sFlow.
version: 1
extends: cloud
fabric:
  regions: 2
  pods_per_region: 4
  racks_per_pod: {integer: [9, 10]}
  hosts_per_rack: {integer: [8, 10]}
  host_gbps: {choice: [10, 25]}
traffic:
  utilization: {log_uniform: [0.01, 0.1]}
export:
  protocol: sflow5
  sampling_mode: packet
  sampling_interval: {choice: [1024, 2048, 4096, 8192]}
  interfaces: true
  every_hop: {choice: [true, true, false]}
  both_rack_switches: true
  port_counters: true
