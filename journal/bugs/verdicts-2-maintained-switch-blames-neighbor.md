# verdicts-2: a dead switch in maintenance got its neighbors named

Found by an independent model testing the detector's verdicts. With dual-homed hosts, the partner of a rack switch in maintenance got a `switch` advisory or an alarm on its uplink. With bundles, the rack switches below an aggregation switch were named.
routes-13 is the same with opaque hashes.

## Cause

A hop with several possible cables was never excluded, even if all were in maintenance, and `SWITCH` conclusions skipped the test for maintenance.
With dual-homed hosts, half of the replies leave by the dead switch. Its links could explain those flows only through their ACKs, and lost to the partner's links, which carry the data.

## Fix

`MaintainedLinks.findExclusionEndMs` is the rule for every hop, for flow records and sampled headers alike. Every kind of conclusion is tested for maintenance.
A link in maintenance that has lost its own traffic is a presumed cause: `Explainer` fits it before all links without an alarm, and it yields only to causes with mostly flows of their own.
A candidate that links in maintenance explain gains no score in that window.

## What failed

- The rule for hops and the test of `SWITCH` fixed bundles and opaque hashes, but dual-homed hosts still failed on 2 of 3 seeds.
- With the links in maintenance fitted first, the refit returned the flows to the partner: 2 of 2 seeds failed.
- Without the refit, about 3% of the partner's evidence remained in each window, and added up to an advisory on 1 of 4 seeds.
- Presuming every link in maintenance to be a cause hid real faults beside a healthy one: 3 of 6 that a712c322 had named.
- `AckRateBound` limited a presumed cause to a tenth of its rate, by the few data flows that only may have crossed it. The partner was named on 1 of 5 fresh seeds until the bound was dropped for such causes.

## Cost

A real fault that the links in maintenance can explain is `unknown` until they are drained or the maintenance ends.

## Test

`PlannedWorkTest.deadRackSwitchInMaintenanceDoesNotBlameItsPartner` and `deadSwitchInMaintenanceDoesNotBlameTheOtherEndsOfItsBundles`.
`workingRackSwitchInMaintenanceHidesNoBlackholeOfItsPartner` guards against the last failure above.
