# detector-4: one power cycle of a pausing host raised a `flapping` alarm

Found by an independent model testing the detector. Six hosts paused with their ports up, and were then powered off once for 15 to 40 s. Four or five of their healthy links got an alarm.

## Cause

`SwitchEvidence.hasFlappingPort` took the usual flows 5 to 20 s after a sample with the port down for flapping. The last sample of one long outage is followed by them too.

## Fix

The sample must also lie in a gap between the link's successful flows that is at most twice as long as another gap (`Recurrence.isInRecurringGap`).

## What failed

Rejected on paper: requiring two samples with the port down. A link that is down for a third of the time often has only one in two minutes.

## Cost

Five runs with six flapping host links each had the same alarms at the same times as before. A power cycle that is at most twice as long as the host's pauses still passes for flapping.

## Test

`PlannedWorkTest.singlePowerCycleOfAPausingHostRaisesNoAlarm`.
