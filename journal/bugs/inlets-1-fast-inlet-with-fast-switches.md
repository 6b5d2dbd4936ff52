# inlets-1: an inlet that shares a fast clock with its switches makes a Kafka backlog lose the other inlets' records

**Found by** an independent model testing the connectors with a real broker. The fix of links-1 caused it.

**How it showed.** An inlet and its switch were 15 s ahead, and wrote 30% of the datagrams. A partition's buffer held 6 s of them. After a connector
outage of 30 s, 57,990 of the healthy inlets' 334,320 records counted. All counted with right clocks, and with 9bc44e4c, which lacks the fix of links-1.

**Cause.** The switch's export times confirm the fast times, so `PartitionBuffer.addDatagram` advances `plausibleUs` to them, whatever their share.
`resolveOverflow` then discards none, and moves the progress to the buffer's head. The healthy records become late, and their offsets are committed.

**Fix.** An export time lets `plausibleUs` take a step of over `max_delay_ms` only while an inlet is seen to lag behind it. Otherwise the shares
of the two clocks decide, as for sFlow. All 336,000 healthy records of the same run now count. Ignoring export times altogether loses the records
of a punctual inlet that has a gap beside a lagging one.

**Still open.** The connector follows the fast clock if another inlet lags at the same time. By the rule of shares, it also does so if the fast inlet
has over two thirds of the records, or over a third at a group's first start. At a first start, the records of a punctual inlet beside one with a
constant lag equal those of a fast inlet beside a right one, so the same rule now decides for a punctual inlet with at most a third of the records.

**Test.** In `PartitionMergerTest`: `inletWithTheFastClockOfItsSwitchesMakesNoOtherDatagramOfABacklogLate`,
`punctualInletWithAGapLosesNothingBesideALaggingInlet`, and the expected failure `fastInletBesideALaggingInletMakesNoOtherDatagramOfABacklogLate`.
