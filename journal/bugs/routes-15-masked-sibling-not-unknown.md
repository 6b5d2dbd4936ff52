# routes-15: a link that a maintenance masks was not reported as unmonitored

Found by an independent model testing routes and maintenance. The records named only the bundle. One member was in maintenance and the other lost 10%. Nothing was raised, and the link was only `suspect`.

## Cause

These records equal those of a lossy member in maintenance, for which no neighbor may be blamed. The conclusion was rightly dropped, but nothing said so.

## Fix

`MaintenanceTies` keeps the links that are tied with a link in maintenance, or whose slow flows it explains. They are unmonitored with the cause `maintenance`, and so `unknown`.

## Cost

The fault is named only after the maintenance, or once port counters show that the other member is down.

## Test

`MaintainedCablesTest.siblingThatTheRecordsDoNotTellFromTheMemberIsUnmonitored`. The tester's script demands an alarm or advisory, which no method can give for these records.
