# recheck-2: a fast inlet still made a Kafka backlog late if the rate rose

**Found by** an independent model testing the recent fixes.

**Cause.** At the low rate, the held records of the fast inlet covered every second up to their lead. An overflow then stepped through them, because each was within the tolerance of the previous one.

**Fix.** An overflow first discards what is ahead, and advances only if there is nothing to discard. See also [recheck-1](recheck-1-slow-inlet-at-a-first-start.md).

**Test.** `PartitionMergerTest.wrongClockMakesNothingLateAtAFirstStartOrARisingRate`.
