# A switch drops the packets to some hosts. Expected: one confirmed advisory of the switch, and no alarm.
forbidden_errors: [false_alarm, false_confirmation, switch_advisory]
version: 1
duration_s: 190
fabric: {regions: 1, pods_per_region: 4, racks_per_pod: 6, hosts_per_rack: 6}
export: {records_per_host_second: 10}
events:
  - {type: forwarding_table_failure, start_s: 100, target: {tier: rack}}
