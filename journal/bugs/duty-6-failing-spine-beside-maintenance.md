# duty-6: a link in maintenance hid the loss on its spine's other links

Found by an independent model testing operations. A spine of three links lost 10% on each, and one was in maintenance. With dual-homed hosts, one of the other two got an alarm, and the second was `healthy`. Behind opaque hashes nothing was named.

**Causes.**

- The two links were in series. One had a margin over the other only from flows whose ACKs would cross both it and the link in maintenance. Those flows are not excluded, because they have other possible paths.
- Each cause is located given the others. The link in maintenance could replace either of the two, so both were withheld, although it could not replace both.

**Fix.** `MaintenanceTies.isInSeries` takes the former flows out of the margin. `JointLocation` tests the slow flows that cannot cross the maintenance, and gives one `link_set` for the tied causes. The three reported runs get a `link_set` with both links after 25 s.

**Not changed.** In one of three seeds, a failing rack switch behind opaque hashes with a host link in maintenance gets an alarm on one of its lossy uplinks, 20 s before its `switch` advisory.

**Test.** `PlannedWorkTest.lossySpineWithALinkInMaintenanceGetsALinkSet`.
