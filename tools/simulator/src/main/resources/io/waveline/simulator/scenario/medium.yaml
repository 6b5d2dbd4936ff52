# 6,144 hosts in three regions with border switches, and the events of "small".
version: 1
extends: small
fabric:
  regions: 3
  pods_per_region: 8
  racks_per_pod: 16
  hosts_per_rack: 16
  planes: 4
  spines_per_plane: 4
  border_switches: true
