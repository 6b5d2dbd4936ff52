# After a restore, one route change was taken for a full table

Found by an independent model testing the fix of W34.

## Symptom

A feed kept running through a restore, and reported that an uplink had returned. The other routes of that switch were withdrawn, and a fault
was missed. A feed that repeated old changes had the same effect.

## Cause

Any line that repeated a restored route made the next batch of every device, in every region, a full table.

## Fix

`FullTableDetector` decides for each feed, from the lines of 10 minutes. A switch is covered if they restate half of its prefixes or aggregates
that contain them; accepting only a default route as an aggregate brought W34 back. Over half of the switches must be covered and repeat a route, or nine tenths covered and one repeat, as after a drained spine.
The analyzer logs the regions and their switch count with the batch, since the routing history has no topology.

## Cost

A few bytes in each logged batch. It remains an inference, as the feed format does not mark tables: changes that return most switches to
their restored routes within that time still pass for tables. Tables of a minority of the switches withdraw nothing.

`routes send` now ends at a restore (feed-follows-new-history.md), so only a program that keeps posting changes through a restore is affected.
Its request has the same bytes as the tables of a fabric whose longer prefixes were withdrawn, which is W34; no rule gets both right.
Restating the tables repairs it.

A later attempt required lines of every switch if they are dated after the backup. The expected failure passed, but W34 returned for tables that are dated at the feed's start and lack one failed
switch. `tablesDatedAfterTheBackupReplaceTheRestoredRoutesDespiteAMissingSwitch` has that case, with the same state and batch and the opposite result. It follows the restore procedure,
which the other does not, so the attempt was undone. Earlier watermarks do not settle it: a program that was left running may then be restarted with tables. A fix needs a mark on tables in the feed format.

## Test

`RouteRetentionTest.changeThatRepeatsARestoredRouteIsNoFullTable` and `tablesInSeveralBatchesReplaceOnlyTheRoutesOfTheirFeed`.
`changesThatReturnMostSwitchesToARestoredRouteAreNoFullTables` and `keepsRestoredRoutesAfterTwoRepeatedRoutesThatAre100SecondsApart` are the expected failures changes-taken-for-tables.
