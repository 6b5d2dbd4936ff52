# detector-1: a member that dropped everything in its maintenance got its sibling alarmed

Found by an independent model testing the detector. The exporters did not report members. The healthy sibling got a `blackhole` alarm with `safe_to_drain: true` in 2 of 6 runs.

## Cause

`CableComparison` counts the records that a member lacks against its baseline as stalled flows. Without reported members, all members have equal shares of the counted flows.
The baseline of the member in maintenance was frozen while its sibling's was not, and that difference added up to about 2 missing records in each window. After 30 s they ruled out the member in maintenance.

## Fix

A direction that has counted flows, none of which names its member, adds no missing records.

## Cost

None was measured.

## Test

`PlannedWorkTest.blackholedMemberInMaintenanceDoesNotBlameItsUnreportedSibling`.
