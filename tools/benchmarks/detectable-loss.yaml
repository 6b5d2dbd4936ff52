# Losses in one direction over a wide range of rates, for DetectableLossBenchmark.
version: 1
duration_s: 250
fabric: {regions: 2, pods_per_region: 3, racks_per_pod: 4, hosts_per_rack: 8}
export: {records_per_host_second: {log_uniform: [1, 20]}}
events:
  - {type: loss, repeat: 10, start_s: {uniform: [120, 125]}, duration_s: 130, direction: {choice: [up, down]}, loss_rate: {log_uniform: [0.0005, 0.2]}, target: {tier: {choice: [host, host, host, rack, spine]}}}
