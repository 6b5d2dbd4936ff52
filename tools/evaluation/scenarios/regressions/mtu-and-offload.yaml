# Four hosts have a wrong MTU, and later also an offload regression. Expected: no alarm.
version: 1
extends: cloud
duration_s: 420
fabric: {regions: 1, pods_per_region: 4, racks_per_pod: 4, hosts_per_rack: 6}
events:
  - type: mtu_misconfiguration
    repeat: 4
    start_s: 130
    duration_s: 290
    hosts: 1
    then: {type: offload_regression, start_s: {uniform: [20, 60]}, duration_s: 270, hosts: 1, flow_mbps: {uniform: [600, 1200]}}
