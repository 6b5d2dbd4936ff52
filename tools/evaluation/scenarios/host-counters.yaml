# The hosts' own counters tell links that deliver nothing from hosts that have crashed or paused.
version: 1
duration_s: 200
forbidden_errors: [false_alarm, false_confirmation, miss, no_alarm]
fabric: {regions: 1, pods_per_region: 2, racks_per_pod: 6, hosts_per_rack: 8}
export: {records_per_host_second: 30, port_counters: true, host_counters: true}
events:
  - {type: blackhole, start_s: 70, direction: both, target: {link: L3}}
  - {type: blackhole, start_s: 70, direction: up, target: {link: L20}}
  - {type: host_crash, start_s: 70, duration_s: 130, detection_s: 600, target: {link: L45}}
  - {type: host_pause, start_s: 70, duration_s: 45, pause_s: 45, target: {link: L70}}
