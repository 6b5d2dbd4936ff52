# duty-6: a link in maintenance hid the loss on its spine's other links

Found by an independent model testing operations. A spine of three links lost 10% on each, and one was in maintenance. With dual-homed hosts, one of the other two got an alarm, and the second was `healthy`. Behind opaque hashes nothing was named.

**Causes.**

- The two links were in series. One had a margin over the other only from flows whose ACKs would cross both it and the link in maintenance. Those flows are not excluded, because they have other possible paths.
- Each cause is located given the others. The link in maintenance could replace either of the two, so both were withheld, although it could not replace both.

**Fix.** `MaintenanceTies.isInSeries` takes the former flows out of the margin. `JointLocation` tests the slow flows that cannot cross the maintenance, and gives one `link_set` for the tied causes. The three reported runs get a `link_set` with both links after 25 s.

**Test.** `PlannedWorkTest.lossInSeriesBesideALinkInMaintenanceGetsALinkSet`. Since both ACK branches are traced, the run with dual-homed hosts names the spine itself.

## A failing rack switch

In one of three seeds, a failing rack switch behind opaque hashes with a host link in maintenance got an alarm on one of its lossy uplinks, 20 s before its `switch` advisory.

**Cause.** The maintenance was incidental. One uplink, its ACK channels and two host links together explained all slow flows, each with its tolerance. The other three uplinks then had no excess of their own, and voted as certainly healthy, although 86% to 92% of the data flows were slow on all four. A healthy minority rules out the switch.

**Fix.** If other causes explain a sibling of the same tier, its evidence for health is at most the evidence that the candidate's data flows are slow over 1.25 times as often as its own.

**Test.** `PlannedWorkTest.lossyRackSwitchWithAHostLinkInMaintenanceGetsOnlyItsAdvisory`, and `failing-switches:32684` in `regressions/runs.txt`, which is a failing aggregation switch without maintenance. Both failed before.

**Still open.** In `failing-switches:14684`, a rack switch of dual-homed hosts loses 3% on all its links, and one of its two uplinks gets an alarm before the `switch` advisory. That uplink's data and ACK channels alone explain the slow flows of all other links, so the other uplink cannot vote, and the host links vote as healthy. It was the only one of 40 failing switches with such an alarm after the fix, and is in `known-failures.txt`.
