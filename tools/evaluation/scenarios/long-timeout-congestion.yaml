# Elephants whose first records leave a minute after the harm. Expected: no alarm.
version: 1
forbidden_errors: [false_alarm, false_confirmation]
extends: random
fabric: {regions: {choice: [1, 2]}, pods_per_region: 3, racks_per_pod: {integer: [4, 8]}, hosts_per_rack: {integer: [8, 16]}}
export: {records_per_host_second: {log_uniform: [4, 14]}, active_timeout_s: {choice: [30, 60]}}
events:
  - {type: {choice: [elephants]}, repeat: 10, every_s: 10, duration_s: {uniform: [70, 120]}}
