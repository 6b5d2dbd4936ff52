# closing-4: a healthy uplink in maintenance hides a one-way fault of another

**Found by** an independent model testing the latest fixes.

**How it shows.** The fabric has 1 region, 3 pods, 3 racks a pod, 6 hosts a rack, 2 planes and `cabling.rack_switches: 2`, with 10 records a second for each host. L99 (agg4 to spine2) is healthy, carries traffic and is in maintenance. L98 (agg4 to spine0) flaps downward, or drops 30% of the flows. Nothing is named in 130 s (seeds 201 and 2), against 10 s without the maintenance. Analysis version 12 names nothing either.

**Cause.** The stalled flows' ACKs may cross L99. A rival is cleared by the rate among the flows whose data certainly crosses it, and the maintenance excluded exactly those. The bound of L99's rate was therefore 1, against about 0.1 for the other rivals.

**Fix.** The excluded flows still count on no other link, but workers now count them and their outliers on the link in maintenance (`MaintainedFlows`). `MaintainedRateBound` limits that link's fitted rates, and its rate as a rival, to theirs plus two standard errors. A link that has lost its traffic, or has no such flows, has no bound.
Bounding only its rate as a rival was not enough: beside an aggregation switch in maintenance, a flapping uplink stayed tied. With the standard errors of the mild outliers in the rival's rate, so did a blackhole of a tenth of the flows.

**Result.** The reported faults get their alarm after 10 s. Random runs had a link or switch in maintenance, and a fault on it, beside it or both. In 120 such runs with dual-homed hosts, opaque hashes or unreported members, 90 of them with a fault on the maintained part, there was no false alarm before or after the fix,
and the same single false advisory. In 100 other runs, 7 faults were not named before the fix, and 2 without the maintenance. All five that the maintenance hid now get an alarm. Another 48 runs with a weak fault on the maintained link raised nothing.

**What remains.** A fault beside a link in maintenance that is itself impaired can still be hidden, as in 4 of 30 runs. Two links that a maintenance leaves in series get a `link_set`.

The tolerances of the impaired link's rate add up, so that its ACK channels explain the neighbor's stalls too. Dropping the tolerance of the joint fit for such a rival named both test cases, but was not kept, because it is a rule for one case
and changed nothing in 19 random runs with two faults. The fix of [maintained-ack-rate](maintained-ack-rate.md) names one of the two.

**Tests.** `PlannedWorkTest.uplinkInMaintenanceExplainsOnlyItsOwnFaults` and `MaintainedRateBoundTest`. `PlannedWorkTest.blackholeInMaintenanceHidesNoBlackholeOfTheOtherUplink` passes, and `flappingInMaintenanceHidesNoBlackholeOfTheOtherUplink` is expected to fail.

**Cost.** Up to ten counters for each link in maintenance in a worker's summary.
