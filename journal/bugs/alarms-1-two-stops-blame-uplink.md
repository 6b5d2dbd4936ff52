# alarms-1: two brief stops of a rack switch raised an alarm on its only uplink

**Found by** an independent model testing the alarms, as a regression from the fix of [closing-3](closing-2-only-uplink.md).

**How it showed.** A rack switch with one uplink stopped twice for 3 to 8 s, 15 to 30 s apart. The healthy uplink got an alarm in 12 of 14 runs, and in 5 of them with analysis version 13.

**Cause.** A second outage counted as proof of a flapping link, unless the rack's local flows opposed it by 6 nats, which few racks reach. The older alarms had another cause: the wait of 10 windows also expired after the last outage had ended, because the sampled flows of past outages still won.

**Fix.** The fault must show outside its two longest outages. The wait counts only up to 10 s after the latest stalled flow.

**What failed.** Requiring a third outage everywhere delayed the alarm of an aggregation switch's flapping uplink in `mice:1294`, until a second fault made its spine the suspect. Above the racks, other switches meter the local flows, so a second outage suffices if those flows do not stall.

**Test.** `two-stops:5100664` in `regressions/runs.txt`, which failed before, and `SignaturePolicyTest.raisesNoAlarmOnASoleUplinkForOutagesThatEndedDuringTheWait`.

**Cost.** In 44 runs of `regressions/two-stops.yaml`, false alarms fell from 27 to 0; analysis version 13 had 16. Of 56 blackholes and flapping faults of 30 to 62 s on only uplinks, 53 got an alarm instead of 55, on average 2.5 s later; analysis version 13 had 46. The fix was developed on these runs. On 12 fresh seeds each, false alarms were 0 against 5 of analysis version 13, and all 24 faults got an alarm in both, on average 5 s later now.

**Limit.** Without enough local flows, a switch that stops three times within 30 s, or again when the wait expires, has the records of a flapping uplink.
