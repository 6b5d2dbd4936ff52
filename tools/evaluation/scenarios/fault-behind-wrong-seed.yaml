# Faults next to switches whose hash seed or routes are misstated. Expected: no alarm on another link.
version: 1
forbidden_errors: [false_alarm, false_confirmation, miss, unconfirmed, no_core_alarm]
extends: random
fabric: {regions: {choice: [1, 2]}, pods_per_region: 3, racks_per_pod: {integer: [4, 8]}, hosts_per_rack: {integer: [8, 16]}, planes: 4, spines_per_plane: 2}
export: {records_per_host_second: {log_uniform: [4, 14]}}
events:
  - {type: wrong_seed, label: seed, target: {tier: rack}}
  - {type: loss, loss_rate: 0.05, start_s: 185, target: {same_as: seed}}
  - {type: wrong_seed, label: upper, target: {tier: spine}}
  - {type: blackhole, start_s: 185, target: {same_as: upper}}
  - {type: missed_route_update, label: stale, target: {tier: rack}}
  - {type: latency, added_latency_ms: 20, start_s: 190, target: {same_as: stale, tier: rack}}
