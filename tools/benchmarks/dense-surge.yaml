# For `waveline evaluate`: ten faults begin with a surge, at the records for each core link of the full fabric.
version: 1
extends: medium
duration_s: 240
export: {records_per_host_second: 11.2}
events:
  - {type: surge, start_s: 150, duration_s: 60, factor: 10}
  - {type: {choice: [loss, reduced_rate, latency, blackhole]}, repeat: 10, start_s: {uniform: [148, 175]}, duration_s: 60}
