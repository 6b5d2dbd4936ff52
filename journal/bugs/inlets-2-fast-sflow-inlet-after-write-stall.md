# inlets-2: the queue of a fast sFlow inlet makes a Kafka backlog lose the other inlets' records

**Found by** an independent model testing the connectors with a real broker.

**How it showed.** An sFlow inlet was 15 s ahead, and wrote 30% of the datagrams. During a connector outage of 45 s, all inlets queued their writes
for 13 s, and then wrote their queues one after the other. 192,360 of the healthy inlets' 459,480 records counted. The fix of links-1 did not cause it.

**Cause.** `PartitionBuffer.addDatagram` takes the earliest time of any quarter of a buffer of consecutive records as progress. The fast inlet's queue
fills such a block alone. All later healthy records are then late, although their export times confirm them.

**Fix.** Open.

**Test.** `PartitionMergerTest.fastSflowInletMakesNoOtherDatagramOfABacklogLateAfterAWriteStall`, an expected failure.
