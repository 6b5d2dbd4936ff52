# W63: a slow service kept a repaired link's alarm open

**Found** by an independent model testing verdicts. The alarm was still open 700 s after the repair.

**Cause.** The slow flows of an alarmed link were never attributed again, so any of them counted as the fault.

**Fix.** Alarmed links keep a sample, which is attributed every six windows. Four consecutive wins of a slow service end the alarm as `relocalized`. A slow host or congestion does not: they leave no flows that show the link to be healthy.

**Cost.** Samples and fits for up to 128 alarms, when suspects do not need them.

**Test.** `BaselineMemoryTest.aSlowServiceEndsAnAlarmOnlyIfTheLinkIsRepaired`.
