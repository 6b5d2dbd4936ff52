# For `waveline evaluate`: faults between switches and events that resemble them, at the full fabric's records for each core link.
version: 1
extends: medium
duration_s: 130
export: {records_per_host_second: 11.2}
events:
  - {type: {choice: [loss, reduced_rate, latency, blackhole]}, repeat: 7, start_s: {uniform: [55, 70]}, duration_s: 60, target: {tier: {choice: [rack, spine]}}}
  - {type: loss, loss_rate: {uniform: [0.005, 0.03]}, repeat: 5, start_s: {uniform: [55, 70]}, duration_s: 60, target: {tier: {choice: [rack, spine]}}}
  - {type: {choice: [loss, latency]}, repeat: 2, start_s: {uniform: [55, 70]}, duration_s: 60, target: {tier: rack, pick: quietest}}
  - {type: {choice: [elephants, rack_incast, core_bulk_copy, deep_buffer_elephants]}, repeat: 16, start_s: {uniform: [55, 70]}, duration_s: 60}
