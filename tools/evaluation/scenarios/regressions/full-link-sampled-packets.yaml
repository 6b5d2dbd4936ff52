# Traffic that the records lack fills rack links, as their counters show. In the spans of sampled
# packets, the queues' delay also fits a stall. Expected: no alarm.
version: 1
duration_s: 200
fabric: {regions: 1, pods_per_region: 4, racks_per_pod: 8, hosts_per_rack: 8, planes: 4, host_gbps: 25}
traffic: {utilization: 0.05, mss_bytes: 1448}
export: {port_counters: true, sampling_mode: packet, sampling_interval: 2048}
events:
  - {type: priority_starvation, repeat: 20, start_s: 120, every_s: 1, duration_s: 70, class_of_service: 32, loss_rate: 0, flow_mbps: {log_uniform: [300, 3000]}, delay_ms: {uniform: [8, 30]}, target: {tier: rack}}
