# inlet-gap: after a gap, a Kafka backlog takes a punctual inlet for a fast one

**Found by** a model's seeded property test of the merge, `RandomBacklog`. It was not reproduced with a real broker.

**How it showed.** In a backlog that overflowed the buffer, one inlet received nothing for 4 to 20 s while another fell behind with its writes.
The first lost records in 23 of 50 backlogs. It did so in 8 of 50 beside a fast clock, and in 1 of 50 beside a slow one. Alone, it lost none.

**Cause.** During the gap, `PartitionBuffer.plausibleUs` follows the other inlet. The punctual inlet returns over `max_delay_ms` ahead of it, as a fast one would, and its records are discarded.
If a fast inlet alone fills a block during the gap, the punctual records are late instead.

**Fix for topics with `LogAppendTime`.** The [append time](inlets-1-fast-inlet-with-fast-switches.md) confirms the punctual records. None of those 150 backlogs then loses one.

**Still open,** with the producers' timestamps, for the same reason as inlets-1.

**Test.** `AppendClockTest.punctualInletLosesNothingInARandomBacklog`, and the expected failure `PartitionMergerTest.punctualInletLosesNothingAfterARandomGapBesideALaggingInlet`.
