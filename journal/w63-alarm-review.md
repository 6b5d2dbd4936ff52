# W63: another cause kept a repaired link's alarm open

**Found** by an independent model testing verdicts. Beside a slow service, the alarm was still open 700 s after the repair. A slow host had the same effect.

**Cause.** The slow flows of an alarmed link were never examined again, so any of them counted as the fault.

**Fix.** Alarmed links keep a sample, which `RepairEvidence` reviews every six windows. Four consecutive reviews that refute the alarm's harm end it as `relocalized`.

- Beside a slow service, the [other ports](slow-service-closes-alarm.md) must refute it.
- Beside a slow host, a factor for each service must fit better than any fault, and better than the harm together with any smaller factors. The fitted factors alone would not do:
  they include a lasting delay, which would then count twice and be refuted. The slow host gets its advisory afterwards.

**Still open.** The alarm of a congested link stays open until the congestion ends. A queue has the harms of a fault, and delays the ACKs of the other direction.
Clearing the link by that direction's flows was rejected without being built: a fault of one direction can be fitted as one of both, and its alarm would end.

**Cost.** Samples for up to 128 alarms, when suspects do not need them ([time](cost-of-fixes.md)).

**Test.** `BaselineMemoryTest.aSlowServiceEndsAnAlarmOnlyIfTheLinkIsRepaired` and `SlowHostTest`; `AlarmReviewTest` for congestion.
