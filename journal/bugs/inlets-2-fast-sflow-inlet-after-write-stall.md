# inlets-2: the queue of a fast sFlow inlet makes a Kafka backlog lose the other inlets' records

**Found by** an independent model testing the connectors with a real broker.

**How it showed.** An sFlow inlet was 15 s ahead, and wrote 30% of the datagrams. During a connector outage of 45 s, all inlets queued their writes
for 13 s, and then wrote their queues one after the other. 192,360 of the healthy inlets' 459,480 records counted. The fix of links-1 did not cause it.

**Cause.** `PartitionBuffer.addDatagram` takes the earliest time of any quarter of a buffer of consecutive records as progress. The fast inlet's queue
fills such a block alone. All later healthy records are then late, although their export times confirm them.

**Fix for topics with `LogAppendTime`.** The [check against the append time](inlets-1-fast-inlet-with-fast-switches.md) excludes the queue's records from the block.
With a real broker, an inlet 20 s ahead, a queue of 20 s and an outage of 50 s, 15,440 of 15,440 healthy records count, instead of 10,190 of 15,000 (one run each).
Records within `allowed_clock_offset_ms` of the append time still count as progress, so a few seconds of the others' records can be late.

**Still open,** with the producers' timestamps. Until the queue ends, its records equal those of a punctual sFlow inlet beside one that has stalled, which the connector must follow.
The queue can exceed any buffer.

**Test.** `AppendClockTest.punctualInletLosesNothingInARandomBacklog`, and `PartitionMergerTest.fastSflowInletMakesNoOtherDatagramOfABacklogLateAfterAWriteStall`, an expected failure.
