# detector-2: consecutive maintenance periods hid a fault on another link

Found by an independent model testing the detector. Behind opaque hashes, healthy spine links were in maintenance in turn, for 15 s each. Another link lost 5% and was never named. The fix of verdicts-4 had caused this.

## Cause

Each end of a maintenance excluded, for 15 s, every record that may have crossed the link. Behind an opaque hash those are all records of the ECMP group, and the exclusions left no gap.

## Fix

At an ECMP hop with an unknown link, a record that begins after the end is excluded only if it has no SYN and its packet gaps show a backoff.
Known links and the cables of a bundle or a host keep the 15 s for all records.

## What failed

- Exempting the records with a SYN at the cables of bundles too brought back the `suspected_fault` advisory of verdicts-4 in 1 of 3 runs.
- Exempting only the records with a SYN left the fault hidden when all connections were reused.

## Cost

Behind an opaque hash, some slices of flows that backed off during the maintenance are evidence again. They raised nothing in 11 runs with three repaired blackholes each.
In the reported case the alarm comes 10 to 15 s after the onset.

## Test

`PlannedWorkTest.consecutiveMaintenancePeriodsBehindOpaqueHashesHideNoOtherFault`.
