# known-20: coverage was too high in a cluster's first 10 s

**Found by** an independent model reviewing the limits of the previous release.

**Symptom.** Four of 16 racks were cut off after their first flush. The second window was complete at a true 0.75, although the other racks had flushed again.

**Cause.** A new rack is expected to flush at the others' interval, but only racks with a whole cycle before the window counted. A new cluster has none.

**Fix.** The intervals that the present window shows count too, and so does its evidence that most racks send continuously.

**Undecidable.** Each of these pairs delivers the same messages:

| Situations | Taken as |
| --- | --- |
| All racks flush every 10 s, or every 5 s with each second flush lost so far | The 10 s timer. These two windows raise no alarm |
| A new rack has a longer timer than the others, or is cut off after one flush | Loss |
| A rack has become idle, or its export is lost, and neither a template nor another switch tells | Loss |

**Test.** `CoverageStatusTest.countsTheLossOfRacksThatFlushOnlyOnceInTheFirstCycle` and `countsTheLossOfRacksThatFlushOnlyOnceInTheFirstWindow`.

**Cost.** In a new cluster, racks with a longer timer than most can make the first two windows incomplete.
