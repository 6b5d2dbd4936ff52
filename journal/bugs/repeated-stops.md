# repeated-stops: three brief stops of a rack switch raise an alarm on its only uplink (open)

**Found by** the fix of [alarms-1](alarms-1-two-stops-blame-uplink.md), as its remainder. An independent model measured it.

**How it shows.** A rack switch with one uplink stops three times for 2 to 5 s, 10 to 15 s apart. The healthy uplink got an alarm in 10 of 16 runs at e8a2e242
(`waveline evaluate tools/evaluation/scenarios/regressions/three-stops.yaml --seeds 16 --no-oracle`).

**Cause.** A fault that shows outside its two longest outages counts as flapping, unless the rack's local flows oppose it by 6 nats.

**Why it is a trade-off.** With few local flows, a flapping uplink has the same records. An advisory would be right for both, but would take the alarm from such uplinks. No fix was tried.

**Test.** `three-stops:1938` in `known-failures.txt`.
