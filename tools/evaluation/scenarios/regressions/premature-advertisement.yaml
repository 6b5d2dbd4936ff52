# Switches attract traffic before they have programmed their routes. Expected: no alarm.
version: 1
extends: cloud
duration_s: 380
fabric: {pods_per_region: 3, racks_per_pod: 4, hosts_per_rack: 6}
events:
  - {type: premature_advertisement, repeat: 2, start_s: {uniform: [180, 220]}}
