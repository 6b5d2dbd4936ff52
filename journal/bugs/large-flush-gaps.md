# large-flush-gaps: racks that lost over 16 datagrams of every flush left windows complete

**Found by** an independent model testing the operator's tools and coverage.

**Symptom.** Racks lost the start or the end of each flush. Windows stayed complete for as long as that lasted, down to a true coverage of 0.50, and of 0.20 with `analyze`.

**Cause.** The fix of [windows-4](windows-4-flushes-that-lose-a-half.md) applied only to gaps of up to 16 messages. A larger gap was an outage, and its part in the window was a forecast. That is near 0 for
a flush that arrives on time, and no earlier window had counted the rest.

**Fix.** A gap between consecutive flushes counts wholly in the later one's window, whatever its size, and also with a counter for each template. A flush that ended with a full message by chance made the
next lost start pass for a loss of ends that had stopped. A stream now remembers that it has lost a start.

The figures are for this fix and [odd-flush-timers](odd-flush-timers.md) together, in generated scenarios of 16 racks and 28 checked windows, with timers of 0.25 to 15 s. A wrongly complete window has a true coverage below
0.93, and a wrongly incomplete one above 0.97. The same scenarios guided the fix.

| Loss | Scenarios | Wrongly complete, before | After | Wrongly incomplete, before | After |
| --- | --- | --- | --- | --- | --- |
| The start of each flush | 1,245 | 1,468 | 139 | 735 | 383 |
| The end of each flush | 1,255 | 2,042 | 633 | 754 | 802 |
| One cut | 855 | 36 | 35 | 170 | 170 |
| Recurring cuts | 403 | 72 | 74 | 46 | 50 |
| Random | 178 | 37 | 22 | 73 | 53 |
| None | 164 | 0 | 0 | 66 | 66 |

Without loss, every window's estimate is identical. Of the 2,500 scenarios of the first two rows, 25 have five or more wrongly complete windows, instead of 295.

**Tried and not kept.** Counting a large gap as ordinary loss stopped `learnOutageVolume`, and seed 10,273 of `TrueCoverageTest` failed. Counting it wholly after a missed flush too removed 9 wrongly complete
windows and added 9 wrongly incomplete ones.

**Open.** If a flush spans two windows and its lost part lies in one of them, the gap can count in the other one, or in neither. Of those 25 scenarios, 20 have flushes of 1 s or more. Four others have about
one to four datagrams in a flush. The window in which a loss of ends begins is still complete; see windows-4.

**Test.** `BurstCoverageTest.countsThePartThatEachFlushLoses`, `countsTheLostStartAfterAFlushThatEndsWithAFullMessage` and `SequenceVariantsTest.countsTheLostStartOfFlushesWithACounterForEachTemplate`.
`BurstCoverageTest.countsTheLostEndOfAFlushThatSpansTwoWindows` is an expected failure.

**Cost.** A lost end can make the next flush's window incomplete although that lacks nothing. The section `streams` has version 9, with 1 more byte for each stream.
