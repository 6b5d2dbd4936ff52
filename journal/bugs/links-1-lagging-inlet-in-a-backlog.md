# links-1: an inlet that fell behind made a Kafka backlog lose a punctual inlet's records

**Found by** an independent model testing the connectors with a real broker. The fix of connectors-1 caused it.

**How it showed.** During a connector outage of 40 s, one of two inlets fell behind with its writes by 0.5 s a second. 558,030 of the other inlet's 897,600 records counted.

**Cause.** The partition's progress followed the lagging inlet. The punctual records filled the buffer, and were discarded like those of a fast clock.

**Fix.** `PartitionBuffer` tracks the latest time that cannot be of a fast clock: an export time confirms it, or the records have reached it in steps of at most `max_delay_ms`.
The second rule covers sFlow. A full buffer continues with such records, and the lagging inlet's become late.

**Cost.** If an inlet and its switches share the same fast clock, and the error exceeds the buffer, the connector follows them. Those records equal a punctual inlet's beside a stalled one.
The fix of inlets-1 reduces this cost.

**Test.** `PartitionMergerTest.inletThatFallsBehindMakesNoOtherDatagramOfABacklogLate`.
