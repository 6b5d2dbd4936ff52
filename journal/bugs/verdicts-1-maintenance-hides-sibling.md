# verdicts-1: the maintenance of a bundle member hid a fault on its sibling

Found by an independent model testing the detector's verdicts. One member was shut down and in maintenance. The other lost 5% and hurt over 2,000 flows, got no alarm or advisory, and was `healthy`.

## Cause

`Lifecycle` dropped every conclusion whose location had a link in maintenance, even one that carried nothing. That link could also be selected as the cause in place of its sibling.

## Fix

`MaintenanceTies` finds the links in maintenance that are idle by the records, down by two counter samples, or unrouted. After 30 s, or the export time of long flows if that is longer,
such a link is no cause and leaves every location. The evidence of the links that were tied with it is discarded once at that time, because it may come from before the shutdown.

A cable that drops everything also looks idle at its far end. Idleness therefore counts only if the sending switch reports the members, or if the siblings' slow flows are not mainly stalled.

## What failed

One counter sample with the port down was taken as proof at first. In a random run a flapping member was sampled during an outage, and its healthy sibling got an alarm.

## Cost

The checkpoint has the new section `maintenance_ties`. The 30 s begin only when one of the cables is a candidate, so they can delay the sibling's alarm.

## Test

`MaintainedCablesTest.faultOnTheSiblingOfAShutDownMemberIsNamed`. `shutdownOfAFaultyMemberLeavesNoEvidenceAgainstItsSibling`, `blackholeThatLooksLikeAnIdleCableBlamesNoSibling` and
`PlannedWorkTest.flappingMemberInMaintenanceIsNotTakenForAShutDownOne` guard against the false alarms that this fix could cause.
