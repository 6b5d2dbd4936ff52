# A dead relay stopped publication for a whole rolling restart

Found by the cluster simulation: seed 2786 at `245aea60`.

**Symptom.** With 22 analyzers restarting continually and two dead relays, a window waited over 60 s (`P4_MAJORITY_PUBLISHES`).
Analysis versions were not the cause.

**Cause.** New attempts discarded the time that windows had waited for a dead or stalled sender, in three ways.

| Cause | Fix |
| --- | --- |
| A delay under 2 s was not passed to the next attempt | It is passed on if the sender has not delivered the open window |
| Every attempt left the sender another 2 s, so attempts under 2.5 s never expired it | Attempts share these 2 s until the sender advances or delivers the open window, unless the routes may have stopped |
| A leader that had just restarted reset the timeouts | A localizer that keeps its role uses its own |

A sender whose registration is not logged yet is omitted from the delays, because the next attempt would take it as expired.

**Cost.** A relay that holds back a window for 14 s of short attempts is now expired, and its messages for published windows are `late`.
Each relay that dies later has its own 10 s. [A later fix](restarted-leader-resets-sender-timeouts.md) covers a restarted leader that also replaces the localizer.

**Tests.** `SenderTimeoutTest.expiresSenderDuringARollingRestart` and `expiresDeadSenderWhileEveryLeaderIsANewProcess`, and
`SenderTrackerTest.expiresSenderAfterFourteenAttemptsOfOneSecond`. With the fix applied to `245aea60`, the seed passes and that window waits 30 s.
The planted bug `roles-for-any-version` is still caught, by seed 112 among others.
