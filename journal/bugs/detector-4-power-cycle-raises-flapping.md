# detector-4: one power cycle of a pausing host raised a `flapping` alarm

Found by an independent model testing the detector. Six hosts paused with their ports up, and were then powered off once for 15 to 40 s. Four or five of their healthy links got an alarm.

## Cause

`SwitchEvidence.hasFlappingPort` took the usual flows 5 to 20 s after a sample with the port down for flapping. The last sample of one long outage is followed by them too.

## Fix

The sample must lie in a gap between the link's successful flows that is at most twice as long as another gap (`Recurrence.isInRecurringGap`). That gives the `suspected_fault` advisory.
The alarm needs a second sample with the port down, and successful flows between the two. A port therefore remembers one such sample beyond its latest three, in version 7 of the section `port_counters`.

## What failed

The first fix had only the rule on the gap. A power cycle of 14 s among pauses of 9 s still raised alarms.

## Cost

A flapping link of a host that starts few flows waits for a second sample in an outage. It has the advisory meanwhile.

## Test

`PlannedWorkTest.singlePowerCycleOfAPausingHostRaisesNoAlarm` and `powerCycleAsShortAsThePausesOfAHostRaisesNoAlarm`.

## An earlier power cycle counted as the second outage

An independent model that read the code noticed that the remembered sample never expired. With one more power cycle three minutes earlier, 8 of 12 pausing hosts got a `flapping` alarm.

**Fix.** A sample with the port down counts only from one export latency before the link's earliest sampled flow. The sampled flows span up to two minutes.

**What failed.** The start of the episode is no bound, because the score of the earlier power cycle had not yet fallen to 0.

**Test.** `PlannedWorkTest.earlierPowerCycleIsNoSecondOutageOfAPausingHost`.

**Cost.** In 10 runs with 75 flapping host links and port counters, the same 74 got their alarms at the same times. Two power cycles within two minutes, each as short as the host's pauses, can still raise an alarm.
