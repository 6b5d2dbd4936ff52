# connectors-9: a partition with only refused records stopped the Kafka connector

**Found by** an independent model testing the connectors with a real broker.

**How it showed.** A health check sent an empty datagram every 2 s to a partition of its own, and no window was published.

**Cause.** A refused record ended the partition's idleness without advancing its time, so all other partitions waited for it.

**Fix.** Refused and late records do not end idleness. `PartitionProber` also accepts that the end of the previous probe was reached, so a continuous stream of them leaves the partition idle too.

**Test.** `PartitionMergerTest.doesNotWaitForAPartitionWithOnlyRefusedRecords`.
