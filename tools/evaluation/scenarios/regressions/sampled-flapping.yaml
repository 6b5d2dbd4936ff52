# Flapping cables and partial blackholes under sFlow, with bundles and correlated hashes. The flows of an outage are sent
# after it, and that burst is no deficit of the cable's sibling.
version: 1
extends: sampled-redundant
duration_s: 250
events:
  - {type: flapping, repeat: 9, start_s: {uniform: [110, 125]}, target: {tier: {choice: [host, host, host, rack, rack, spine, spine, inter_region]}}}
  - {type: blackhole, repeat: 4, start_s: {uniform: [110, 125]}, flow_fraction: {log_uniform: [0.1, 0.5]}}
