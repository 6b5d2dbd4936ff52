# flushes-1: one late timer delayed the detection of every other missed flush

**Found by** an independent model testing the fix of [flush-jitter](flush-jitter.md), of which it is a regression.

**Symptom.** One of 16 timers of 10 s was delayed by 2 s, once. When three other racks later missed a flush, the window was complete at a true coverage of 0.64 to 0.74.

**Cause.** One interval that was 2 s off extended the deadline of all timers of that period, except those with eight equal intervals. A timer keeps its longest interval, so the extension did not end.

**Fix.** Such an interval extends the deadline of its own timer. It extends that of the others only if most timers have had an interval other than the period.

The table has 4,000 generated scenarios of 16 racks and 27 checked windows, on seeds that did not guide the fix. Each cell has the wrongly complete and the wrongly incomplete windows.

| Scenarios | Before flush-jitter | After it | After this fix |
| --- | --- | --- | --- |
| 216 with one delay of one timer, and a cut | 20, 104 | 37, 102 | 23, 103 |
| 286 with one timer that can have 2 s of jitter, and a cut | 28, 104 | 37, 78 | 31, 82 |
| 216 in which all timers have 2 s of jitter | 32, 859 | 49, 295 | 49, 295 |
| All | 1,135, 3,728 | 909, 2,811 | 889, 2,818 |

**Tried and not kept.** Requiring such an interval of an eighth of the timers, and of at least two, gave 882 and 2,866 in all. `windowsAreCompleteIfTimersHaveTwoSecondsOfJitter` then failed, because a new cluster learns the jitter later.

**Open.** If most timers have some jitter or drift, one delay still extends their deadlines. The known issue flush-jitter covers that.

**Test.** `BurstCoverageTest.countsMissedFlushesAfterOneOtherTimerWasTwoSecondsLate` failed before.
