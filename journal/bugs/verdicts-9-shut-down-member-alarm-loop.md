# verdicts-9: a member that was shut down got new blackhole alarms

Found by an independent model testing the detector's verdicts. Under packet sampling, a blackholed member was alarmed and shut down. It got a new alarm 5 to 10 s after `drained`.

## Cause

Closing the alarm discarded the counter samples that showed the port down, but kept the connection attempts from before the shutdown, which proved the silence.

## Fix

Closing an alarm keeps the samples of a port that is down, and discards the link's windows in `CableMonitor`. Only new attempts can then raise an alarm.

## Cost

None was measured.

## Test

`PlannedWorkTest.blackholedMemberGetsNoNewAlarmAfterItsShutdown`.
