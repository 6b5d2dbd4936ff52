# recheck-1: beside an inlet with a slow clock, a Kafka backlog discarded the correct inlet's records

**Found by** an independent model testing the recent fixes.

**How it showed.** At a first start, with an overflowing buffer and half of the records 10 minutes behind, 1,200 of 87,600 correct records counted. The fix of [connectors-1](connectors-1-inlet-with-a-fast-clock.md) caused this.

**Cause.** Without a stored time, the slow clock set the progress, and the correct records looked like those of a fast inlet.

**Fix.** A datagram whose export time contradicts `time_received` proves no progress, and is the first to be discarded. Admission would refuse it anyway. For sFlow, which has no export time, the connector discards what is ahead at a first start only if that is at most a third of the records.

**Test.** `PartitionMergerTest.wrongClockMakesNothingLateAtAFirstStartOrARisingRate`.
