# verdicts-13: powering off a pausing host alarmed its link

Found by an independent model testing the detector's verdicts. Five hosts paused repeatedly with their ports up, and were then powered off. Three links got a `flapping` alarm.

## Cause

Any counter sample with the port down counted as proof that the earlier outages were the link's.

## Fix

`SwitchEvidence.hasFlappingPort` also requires over half of the usual flows in a window that begins 5 to 20 s after that sample.

## What failed

Rejected on paper: a port that is down and then up again, since a reboot has the same samples.

## Cost

An alarm that rests on such a sample comes one or two windows later.

## Test

`PlannedWorkTest.powerOffOfAPausingHostRaisesNoAlarm`.
