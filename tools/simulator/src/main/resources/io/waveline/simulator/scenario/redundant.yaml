# Hosts with a link to each of two rack switches and a prefix for their pods, and bundles between
# switches. One host cable and one member fail, and a host slows down on both of its cables.
version: 1
fabric:
  regions: 1
  pods_per_region: 3
  planes: 2
  cabling: {rack_switches: 2, rack_bundle: 2, core_bundle: 4, standby_fraction: 0.2}
  pod_prefixes: true
events:
  - {type: slow_service, service: all, start_s: 182, factor: 10}
  - {type: loss, start_s: 190, direction: both, loss_rate: 0.05, target: {tier: host, pick: busiest}}
  - {type: loss, start_s: 195, direction: up, loss_rate: 0.03, target: {tier: rack}}
