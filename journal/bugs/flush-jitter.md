# flush-jitter: timers with 2 s of jitter made a fifth of the windows incomplete without loss

**Found by** an independent model testing the operator's tools and coverage. It is a regression of [recount-5](recount-5-missed-flushes-in-a-new-cluster.md).

**Symptom.** 16 racks flushed every 10 s, each flush up to 2 s late. 14 of 56 windows were incomplete, down to 0.83, and the errors did not end as the cluster aged.

**Cause.** Such a timer has intervals of 8 to 12 s. `FlushTimer` allows a range of 2 s, and started again beyond it. One interval that agreed with the peers then confirmed a deadline of 9 to 11 s.

**Fix.** A timer remembers for 32 flushes that its range was exceeded. While any timer of the common period has been 2 s early or late, all timers of that period may be 2 s late, except those with eight equal
intervals. Periods under 5 s are unchanged.

The scenarios have 16 racks, 28 checked windows, and timers of 5 to 15 s. About half have an outage. The same scenarios guided the fix.

| Jitter | Scenarios | Wrongly incomplete, before | After | Wrongly complete, before | After |
| --- | --- | --- | --- | --- | --- |
| 0.6 s and 1 s | 461 | 640 | 640 | 25 | 25 |
| 1.5 s | 213 | 520 | 379 | 17 | 32 |
| 2 s | 252 | 1,260 | 469 | 25 | 49 |
| 3 s | 274 | 1,395 | 583 | 122 | 144 |

With a 10 s timer, 2 s of jitter and no loss, 27 of the 1,225 windows after second 30 are incomplete, instead of 158.

[flushes-1](flushes-1-one-late-timer.md) later restricted that to clusters in which most timers have some jitter.

**Open.** Windows can be incomplete without loss until a timer has shown the jitter, as in [windows-5](windows-5-drifting-timers.md), and with jitter of over 2 s.

**Cost.** Among such timers, a missed flush passes for a late one until 2 s after its period. The first window of an outage is therefore complete more often. The lowest true coverage of such a window is 0.40, as before. Up to that
window's end, a late and a lost flush deliver the same datagrams.

**Test.** `BurstCoverageTest.windowsAreCompleteIfTimersHaveTwoSecondsOfJitter`. `countsAMissedFlushThatCouldBeTwoSecondsLate` is an expected failure.
