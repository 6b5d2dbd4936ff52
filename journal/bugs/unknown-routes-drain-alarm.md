# Unknown routes after a restore moved an alarm to a healthy link

Found by an independent model testing the route fixes.

## Symptom

A table differed from the backup. In the spooled windows, the alarm of the faulty uplink ended as `drained`, and its sibling got one.

## Cause

An unknown route had no next hops, so its links were not routed. Its flows were untraceable, and a flow whose ACK path is untraceable
still counts against its data path.

## Fix

An unknown route keeps the members of the backup and of the table routed. Its flows are ambiguous, and those count only as load.

## Cost

None.

## Test

`RouteRetentionTest.unknownRouteKeepsItsLinksRouted` and `routeThatChangedSinceTheBackupIsUnknownUntilTheDateOfTheTables`.
