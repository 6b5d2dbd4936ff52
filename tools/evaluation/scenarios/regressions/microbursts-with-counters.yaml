# Bursts overflow the queues of rack links, whose ports count the drops as discards. Expected: no alarm.
version: 1
extends: small
duration_s: 300
export: {port_counters: true}
events:
  - {type: microbursts, repeat: 4, start_s: 180, every_s: 7, duration_s: 90, loss_rate: {log_uniform: [1.0e-4, 1.0e-2]}, delay_ms: 0.3, target: {tier: rack}}
