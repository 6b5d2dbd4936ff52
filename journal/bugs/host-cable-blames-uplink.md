# A flapping cable of a busy host raised an alarm on a rack's uplink

**Found by** 80 runs of `regressions/operated-fabric.yaml`. In `operated-fabric:22000050112`, one of a host's four cables flapped. A healthy uplink of that cable's switch got a `flapping` alarm, and the cable was not named.

**Cause.** No record named the cable toward the host, while the uplink was traced. Drains and a blackhole elsewhere left that uplink the only one with unexplained slow flows, and it outscored the cable. No check asked whether its slow flows all had one host.

**Fix.** If nine tenths of an uplink's slow flows are those of one host with several cables, the location includes that host's cables to the switch, and is published as a `link_set`.

**What failed.** Doing this only for a switch's sole routed uplink did not help, because the second uplink was routed.

**Test.** That run, in `regressions/runs.txt`.

**Cost.** A true fault of an uplink whose slow flows are nearly all of one such host gets a `link_set` instead of an alarm.
