# Some ports of one switch lose packets. Expected: one confirmed advisory of the switch, and no alarm.
forbidden_errors: [false_alarm, false_confirmation, switch_advisory]
version: 1
duration_s: 190
fabric: {regions: 1, pods_per_region: 4, racks_per_pod: 6, hosts_per_rack: 6}
export: {records_per_host_second: 10}
events:
  - {type: line_card_failure, start_s: 100, target: {tier: rack}}
