# W63: another cause kept a repaired link's alarm open

**Found** by an independent model testing verdicts. Beside a slow service, the alarm was still open 700 s after the repair. A slow host had the same effect.

**Cause.** The slow flows of an alarmed link were never examined again, so any of them counted as the fault.

**Fix.** Alarmed links keep a sample, which `RepairEvidence` reviews every six windows. Four consecutive reviews that refute the alarm's harm end it as `relocalized`.

- Beside a slow service, the [other ports](slow-service-closes-alarm.md) must refute it.
- Beside a slow host, a factor for each service must fit better than any fault, and better than the harm together with any smaller factors. The fitted factors alone would not do:
  they include a lasting delay, which would then count twice and be refuted. The slow host gets its advisory afterwards.
- On a congested link, each direction of the harm must refute it, since a fault of one direction can be fitted as one of both. A queue only adds time, so flows that are
  faster than the harm allows refute it. The small flows are also tested with a factor in place of the queue's delay.

Against a healthy link alone, the flows of a deep queue gave no evidence either way: both hypotheses took them for unrelated outliers. Leaving those flows out left none.

In three simulated runs, congestion followed the faults of 16 alarmed links. With the first of the two tests alone, 4 of the 7 repaired links' alarms ended within 300 s, and none of the 9 others.

An independent model showed that a fault which had become milder lost its alarm in an incast. Each halving of the harm, down to a 32nd, must now be refuted too, so fewer alarms end than in those runs.

**What stays ambiguous.** If the queue slows the flows as much as the fault did, no flow shows the repair, and the alarm stays open until the congestion ends.
A host that pauses every 60 s keeps it open too, since each pause restarts the wait for healthy flows. Ignoring such outages was rejected without a trial: it would close the alarm of a lossy link that has begun to flap.
A mute that ends in either state raises the alarm again. Extending it would withhold the alarm of a link that is still faulty for as long as the congestion lasts.
The expected failures are `OpenMemoryBugsTest.endsTheAlarmOfARepairedLink*` and `ClusterStateTest.raisesNoAlarmAtTheEndOfAMuteWhileCongestionHidesTheRepair`.

**Cost.** Samples for up to 128 alarms, when suspects do not need them ([time](../decisions/cost-of-fixes.md)).

**Test.** `BaselineMemoryTest.aSlowServiceEndsAnAlarmOnlyIfTheLinkIsRepaired` and `SlowHostTest`; `AlarmReviewTest` for congestion.
