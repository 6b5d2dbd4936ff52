# odd-flush-timers: gaps between the flushes of a 7 s timer were undercounted

**Found by** an independent model testing the operator's tools and coverage.

**Symptom.** Five of 16 racks lost the first half of each flush, on a timer of 7 s or 10.1 s. Windows were complete at a true coverage of 0.83 to 0.92.

**Cause.** The interval between flushes came from the phases of the 10 s cycle. Such a timer visits all phases, so the interval shrank, and no gap lay between consecutive flushes. `FlushTimer` had the interval,
but ignored pauses with a gap, so it learned nothing of a rack that had always lost a part.

**Fix.** The interval comes from `FlushTimer`, if the source pauses for at least half of the time. A source that has never had a window with a gapless start learns it from pauses with a gap. Such a timer decides
where a gap counts. It predicts pauses only if most other timers have its interval, because recurring outages deliver the same messages. That also fixes the incomplete windows between flushes of
[windows-4](windows-4-flushes-that-lose-a-half.md). [large-flush-gaps](large-flush-gaps.md) has the figures.

**Tried and not kept.** Without the condition on pauses, a source that skips one second in 11 passed for a timer: 88 instead of 70 windows of 800 scenarios with cuts were wrongly incomplete. Learning from
pauses with a gap for every source counted recurring outages twice, with 85 such windows.

**Test.** `BurstCoverageTest.countsThePartThatEachFlushLoses` and `windowsBetweenFlushesThatHaveAlwaysLostAHalfAreComplete`.

**Cost.** If a source has had recurring outages from its start, or all racks have always lost a part of each flush, the loss counts both in the pauses and with the next message. The coverage of those windows is
too low, and the window after the last outage can be incomplete. The section `exporter_activity` has version 5, with 2 more bytes for a source with a timer, one of them for [flush-jitter](flush-jitter.md).
