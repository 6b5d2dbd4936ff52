# states-19: two stops of an aggregation switch raise alarms on its healthy links

**Found by** an independent model testing the states of links and drains.

**How it shows.** An aggregation switch with one uplink stops twice for about 4 s, 25 s apart. Its uplink and one rack's link to it get an alarm for `flapping`. Neither is safe to drain. This was 1 of 10 runs; in that run, only 2% of the flows stay within their pod. Commit a712c322 has the bug too.

**Control.** With the same seed and only the first stop, there is no alarm.

**Cause.** Not traced. Above the racks, [alarms-1](alarms-1-two-stops-blame-uplink.md) takes a second outage for proof of a flapping link if the switch's local flows do not stall, and this run has few such flows. That would not explain the alarm on the rack's link.

**Fix.** None was attempted. [repeated-stops](repeated-stops.md) is the same error for a rack switch.

**Test.** `aggregation-stops:9100005653` in `known-failures.txt`. The evaluator counts an alarm on a link of a failing switch as a `life_cycle` error.
