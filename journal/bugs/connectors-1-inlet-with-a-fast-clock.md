# connectors-1: an inlet with a fast clock made a Kafka backlog lose other records

**Found by** an independent model testing the connectors with a real broker.

**How it showed.** A second inlet was 30 s ahead. After an outage of 40 s, 4,770 of 11,240 valid records counted.

**Cause.** `time_received` was compared with the time of reading, which in a backlog is later than the time of writing. A record from the future then blocked its partition,
and counted as the partition's progress, so the watermark passed the records behind it.

**Fix.** `PartitionBuffer` releases a partition's datagrams by time, and one datagram's time proves no progress. There are two proofs. A probe of the partition's end, once reached, proves progress up to the
time of that probe. In a longer backlog, the earliest time in a block of a quarter of the buffer does. Records that are already late are left out, so a slow inlet delays nothing.
The resume point stores the latest released time for that purpose, in fields that earlier releases ignore.

**Rejected.** Kafka's record timestamp comes from the same inlet. The export time in the payload is missing in sFlow. Refusing each record that is ahead of the following ones loses all valid records beside a slow inlet.

**What remains undecided.** If the buffer overflows, the records alone cannot tell a fast clock from a gap that a slow clock follows. The connector then discards what is ahead, unless it is over two thirds of the latest records.

**Cost.** Each probe now covers all partitions, and a backlog is released a block later.

**Test.** `PartitionMergerTest.inletWithAWrongClockMakesNoOtherDatagramOfABacklogLate`.
