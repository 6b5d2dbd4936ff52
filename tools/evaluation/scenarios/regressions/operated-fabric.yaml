# Switches differ in timestamps, active timeout and the reporting of members. Faults are drained and repaired, among
# other drains, shutdowns and reboots. Expected: no alarm on a healthy link.
version: 1
extends: random
duration_s: 420
fabric:
  regions: 1
  pods_per_region: 3
  racks_per_pod: {integer: [3, 5]}
  hosts_per_rack: {integer: [6, 10]}
  planes: 2
  spines_per_plane: 2
  cabling: {rack_switches: {choice: [1, 2, 2]}, host_bundle: {choice: [1, 1, 2]}, rack_bundle: {choice: [1, 2]}, core_bundle: {choice: [1, 2]}, reports_members: {choice: [true, true, false]}}
export:
  interfaces: true
  every_hop: {choice: [false, false, true]}
  port_counters: {choice: [false, true]}
  records_per_host_second: {log_uniform: [5, 14]}
  variants: {second_timestamps: {choice: [0, 0.3]}, long_timeout: {choice: [0, 0.2]}, netflow9: 0.2, egress_metering: 0.2}
routing: {drain_on_alarm_s: {uniform: [40, 100]}}
events:
  - {type: {choice: [loss, loss, reduced_rate, latency, blackhole, flapping]}, repeat: 5, start_s: {uniform: [130, 190]}, duration_s: {log_uniform: [60, 280]}, target: {tier: {choice: [host, host, rack, spine]}}}
  - {type: drain, repeat: 6, start_s: {uniform: [130, 330]}, duration_s: {log_uniform: [20, 120]}, target: {tier: {choice: [rack, spine]}}}
  - {type: operations, kinds: [host_reboot, host_power_off, host_crash, exporter_reboot, in_service_upgrade], repeat: 10, start_s: {uniform: [130, 330]}}
