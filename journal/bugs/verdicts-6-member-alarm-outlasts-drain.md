# verdicts-6: a member's alarm never ended as drained during its maintenance

Found by an independent model testing the detector's verdicts. An alarmed member was put into maintenance and shut down. Its alarm was still open 200 s later.

## Cause

The test for a cable that has left its bundle excluded links in maintenance, and a shutdown changes no route.

## Fix

In maintenance, `Lifecycle.hasLeftBundle` asks `MaintenanceTies`, which tells an idle cable from one that drops everything.
Conversely, an alarm in maintenance no longer ends as `drained` while its faulty direction is routed: its excluded flows had passed for none.

## Cost

None was measured.

## Test

`MaintainedCablesTest.alarmEndsAsDrainedOnceTheCableIsShutDown`.
