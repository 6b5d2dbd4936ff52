# A clock that is behind delays the backlog of an outage

Found by an independent model testing clock offsets, in 2 of 2 runs. It is a regression of [the fix for tied clocks](tied-clocks.md), which stays because it prevents a wrong alarm.

**Symptom.** After an outage, two of three analyzers returned, one with its clock 110 s behind. Nothing was published for 105 s, instead of 5 to 10 s (C4). No record was lost.

**Cause.** The feed's batch has updates after the earlier clock's time, and is deferred. Export times cannot refute that clock, because owners accept
only 32 windows beyond the oldest, which waits for the routes.

**Failed fix.** Heartbeats ended with the latest export time that the sender had read. The simulated case passed. On real processes, with a relay, an outage of 230 s and a clock 45 s behind,
publication still waited about 35 s, in one run whose cause was not found. The change was dropped: it also lets a message that is dated far ahead decide ties.

Rejected, without being built: committing the part of a batch that the earlier clock confirms. The repeat of the whole batch would then overlap it.

**Still open** as `tied-clocks-backlog`. Correcting the clock or starting the third analyzer ends the tie.

**Test**, expected to fail: `TiedClocksTest.exportTimesOfALongBacklogRefuteAClockThatIsBehind`.
