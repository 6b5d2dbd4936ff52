# maintained-ack-rate: a partial blackhole in maintenance gets a healthy link named

**Found by** a model that ran random faults on links in maintenance.

**How it shows.** In a fabric with dual-homed hosts, a spine link in maintenance drops 30% or 60% of its flows. A healthy uplink gets a `blackhole` alarm, or two healthy ones an advisory. Analysis version 13 has both reported cases too.

**Cause.** `WindowEvidence.fitRates` limits the rate of a link's ACK channels by the fitted rate of its data channels, unless the link has lost its traffic. Maintenance excludes the flows whose data certainly crosses the link, so that rate is too low.
The ACK channels were held at 15% while 60% of the flows were blocked, and a healthy link explained the rest.

**Fix.** No link in maintenance gets that limit, since `MaintainedRateBound` has the rate of the excluded flows. Alone, this hid a neighbor's blackhole in 1 of 19 runs with two faults.
So `MaintainedRateBound.limitRates` also drops its factor of 1.2, which the flows' own tolerance repeats. That names the blackhole again. These runs of 110 s had fresh seeds, and were paired with commit efdfb3ca:

| Runs | Before | With both changes |
| --- | --- | --- |
| 38 with a fault only on the link in maintenance | 1 false alarm and 1 false advisory | Nothing |
| 18 with a fault only on a neighbor | 14 alarms | The same |
| 38 with both | 26 alarms, and 1 further fault in a `link_set` | The same alarms, and no `link_set` |

One run each of `week-stratified`, `mixed`, `loss`, `blackhole`, `dual-homed` and `bundles` had equal results. They have no maintenance.

**Cost.** One fault is no longer named: a blackhole of a tenth of the flows, beside one of 60% in maintenance (seed 42400043). Without that fault, the unchanged code gives the same seed a `switch` advisory
for the healthy links with which the `link_set` had paired it.

**Test.** `PlannedWorkTest.partialBlackholeInMaintenanceBlamesNoOtherUplink`.
