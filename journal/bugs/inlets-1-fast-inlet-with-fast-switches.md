# inlets-1: an inlet that shares a fast clock with its switches makes a Kafka backlog lose the other inlets' records

**Found by** an independent model testing the connectors with a real broker. The fix of links-1 caused it.

**How it showed.** An inlet and its switch were 15 s ahead, and wrote 30% of the datagrams. A partition's buffer held 6 s of them. After a connector
outage of 30 s, 57,990 of the healthy inlets' 334,320 records counted. All counted with right clocks, and with 9bc44e4c, which lacks the fix of links-1.

**Cause.** The switch's export times confirm the fast times, so `PartitionBuffer.addDatagram` advances `plausibleUs` to them, whatever their share.
`resolveOverflow` then discards none, and moves the progress to the buffer's head. The healthy records become late, and their offsets are committed.

**Fix.** An export time lets `plausibleUs` take a step of over `max_delay_ms` only while an inlet is seen to lag behind it. Otherwise the shares
of the two clocks decide, as for sFlow. All 336,000 healthy records of the same run now count. Ignoring export times altogether loses the records
of a punctual inlet that has a gap beside a lagging one.

**Fix for topics with `LogAppendTime`.** Only a clock that is independent of the inlets bounds the unread records: a punctual one was captured at most
`max_delay_ms` before the append time of the last record read. `AppendClock` confirms the times that agree with their append time, and marks those as doubtful that are over
`allowed_clock_offset_ms` ahead of it. With a real broker, an inlet 20 s ahead, one 20 s behind with its writes and an outage of 50 s,
15,960 of 15,960 healthy records count, instead of 8,540 of 15,080 (one run each).

`RandomBacklog` drew 50 backlogs for each of the 128 combinations of its faults. The table counts those in which the punctual inlet lost a record.

| Variant | Of 3,200 with stored progress | Of 3,200 at a first start |
| --- | --- | --- |
| Producers' timestamps, before and after | 639 | 1,370 |
| Append times | 2, from a fast inlet's queue | 502 |
| Append times, broker 30 s behind | 639 | 1,348 |
| Append times, broker 30 s ahead | 629 | 1,337 |
| Producers' timestamps, with the rejected rule below | 729 | 1,125 |

**Cost.** If a broker and an inlet share a fast clock, the connector follows them. With the broker 30 s ahead, three combinations with stored progress failed once or twice more in 50.

**Rejected.** A step of over `max_delay_ms` was allowed only after a whole block without a record near `plausibleUs`. Failures with a fast and a lagging inlet fell from
5 to 0 in 50. Those with a [gap](inlet-gap-taken-for-a-fast-clock.md) beside a lagging inlet rose from 23 to 29, and from 19 to 36 with a slow clock too.

No rule on the buffered records can be right in both. An inlet that appears 30 s ahead of a punctual one writes the same records as a punctual inlet that
appears while the other begins to lag by 30 s. Only a connector that keeps both series, on disk or by reading the topic again, could avoid the choice. That was not built.

**Still open,** with the producers' timestamps. The connector follows the fast clock if another inlet lags at the same time. By the rule of shares, it also does so if the fast inlet
has over two thirds of the records, or over a third at a group's first start. At a first start, the records of a punctual inlet beside one with a
constant lag equal those of a fast inlet beside a right one, so the same rule now decides for a punctual inlet with at most a third of the records.

**Test.** `AppendClockTest`. In `PartitionMergerTest`: `inletWithTheFastClockOfItsSwitchesMakesNoOtherDatagramOfABacklogLate`,
`punctualInletWithAGapLosesNothingBesideALaggingInlet`, and the expected failure `fastInletBesideALaggingInletMakesNoOtherDatagramOfABacklogLate`.
