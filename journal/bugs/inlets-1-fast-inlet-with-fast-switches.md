# inlets-1: an inlet that shares a fast clock with its switches makes a Kafka backlog lose the other inlets' records

**Found by** an independent model testing the connectors with a real broker. The fix of links-1 caused it.

**How it showed.** An inlet and its switch were 15 s ahead, and wrote 30% of the datagrams. A partition's buffer held 6 s of them. After a connector
outage of 30 s, 57,990 of the healthy inlets' 334,320 records counted. All counted with right clocks, and with 9bc44e4c, which lacks the fix of links-1.

**Cause.** The switch's export times confirm the fast times, so `PartitionBuffer.addDatagram` advances `plausibleUs` to them, whatever their share.
`resolveOverflow` then discards none, and moves the progress to the buffer's head. The healthy records become late, and their offsets are committed.

**Fix.** Open.

**Test.** `PartitionMergerTest.inletWithTheFastClockOfItsSwitchesMakesNoOtherDatagramOfABacklogLate`, an expected failure.
