# A fault on a link whose incast has just ended. Expected: the past congestion does not excuse it.
version: 1
forbidden_errors: [false_alarm, false_confirmation, miss, unconfirmed, no_core_alarm]
extends: small
duration_s: 340
events:
  - {type: incast, label: victim, start_s: 180, duration_s: 30}
  - {type: loss, start_s: 215, loss_rate: 0.05, direction: down, target: {same_as: victim}}
  - {type: elephants, label: core, start_s: 180, duration_s: 30, direction: up, target: {tier: rack}}
  - {type: latency, start_s: 215, added_latency_ms: 20, direction: up, target: {same_as: core}}
