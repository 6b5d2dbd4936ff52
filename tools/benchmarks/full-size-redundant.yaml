# The full fabric with two switches in each rack, a prefix for each host, and bundles between the upper tiers.
version: 1
extends: wavecrest
fabric:
  cabling: {rack_switches: 2, core_bundle: 2, standby_fraction: 0.2}
  pod_prefixes: true
