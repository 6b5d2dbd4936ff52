# detector-5: an upgrade of a rack switch got its only uplink an alarm

**Found by** 120 runs of `regressions/operated-fabric.yaml` from seed 23000000. In `operated-fabric:23000074112`, a rack switch stopped forwarding for 5 s while one of its two uplinks was drained. The other uplink got a `flapping` alarm. In fabrics with one uplink for each switch, 15 of 48 upgrades did the same.

**Cause.** The only uplink explains nearly all stalls on the switch's other links, so their vote on the switch was near zero. That counted as no objection.

**Fix.** Blocking on such an uplink needs a window in which the flows within the rack show that the switch forwards, or 10 windows since its first win.

**Test.** That run and `sole-uplink-upgrade:3739` in `regressions/runs.txt`, which failed before, and `SignaturePolicyTest.delaysTheAlarmOfASoleUplinkUnlessItsSwitchForwards`.

**Cost.** Of 24 blackholes and flapping faults on such uplinks, 7 flapping ones got their alarm 5 to 50 s later, and `suspected_fault` meanwhile. The 48 upgrades now caused 17 advisories instead of 2, and one alarm, near two upgrades 72 s apart.

The test of the flows within the rack was later [replaced](closing-2-only-uplink.md).

## Nine alarms that were open two minutes after their fault

The same 120 runs had these. One no longer repeated, and none of the other eight is an error of logic.

| Alarms | Reason |
| --- | --- |
| 4 | Other faults explained some slow flows of the link. Such windows count a third toward recovery, and the count was still rising when the run ended |
| 3 | Exporters rebooted, and the last 24 windows of the run were incomplete |
| 1 | The link's host was powered off before the repair and stayed off, so no flow could show the repair |
