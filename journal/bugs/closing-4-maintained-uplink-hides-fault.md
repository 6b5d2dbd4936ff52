# closing-4: a healthy uplink in maintenance hides a one-way fault of another

**Found by** an independent model testing the latest fixes.

**How it shows.** The fabric has 1 region, 3 pods, 3 racks a pod, 6 hosts a rack, 2 planes and `cabling.rack_switches: 2`, with 10 records a second for each host. L99 (agg4 to spine2) is healthy, carries traffic and is in maintenance. L98 (agg4 to spine0) flaps downward, or drops 30% of the flows. Nothing is named in 130 s (seeds 201 and 2), against 10 s without the maintenance. Analysis version 12 names nothing either.

**Cause.** From the code, the stalled flows' ACKs may cross L99, whose own data flows are excluded and cannot clear it. `JointLocation` gives no location for a single cause.

**Open.** No fix has been tried, and it has no test yet.
