# Guests exceed the MTU of their virtual switch, which drops their full segments. Expected: no alarm.
version: 1
extends: small
duration_s: 300
events:
  - {type: mtu_misconfiguration, repeat: 4, start_s: 180, every_s: 7, duration_s: 90}
