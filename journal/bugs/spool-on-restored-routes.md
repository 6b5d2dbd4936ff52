# After a restore, spooled windows were traced on the backup's routes

Found by an independent model testing backup and restore.

## Symptom

A route changed after the backup, and the feed dated its full tables at its own start. A link failed during the outage, and its healthy sibling got the alarm.

## Cause

The first watermark declared the backup's routes valid up to the date of the tables.

## Fix

Where a table differs from the backup, the route is unknown from the backup to that date, and its flows are ambiguous. A withdrawal would not do, since a
shorter prefix would take over. Making all routes unknown was rejected: it would end every open alarm as drained, and hide faults in the spooled windows.

That alone left the reproduction failing: `replay` wrote watermarks of its own before it reached the tables. Its first batch now includes them.

## Cost

A route that changed and changed back between the backup and the tables leaves no trace, so its flows are still traced on the restored route.

## Test

`RouteRetentionTest.routeThatChangedSinceTheBackupIsUnknownUntilTheDateOfTheTables`, `RouteFeedTest.firstBatchHasTablesThatAreDatedAfterItsWatermark`.
