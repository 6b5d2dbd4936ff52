# A blackhole that may touch most flows, behind opaque hashes without interfaces. Expected: one set of links.
version: 1
forbidden_errors: [false_alarm, false_confirmation, miss, no_alarm]
duration_s: 260
fabric: {regions: 1, pods_per_region: 2, racks_per_pod: 4, hosts_per_rack: 6, planes: 4, spines_per_plane: 2, opaque_fraction: 1}
traffic: {rack_local_fraction: 0.1, pod_local_fraction: 0.3}
export: {interfaces: false}
events:
  - {type: blackhole, start_s: 185, direction: both, flow_fraction: 0.5, target: {tier: spine}}
