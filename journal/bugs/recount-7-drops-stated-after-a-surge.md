# recount-7: the window after a rate-limited sFlow surge is incomplete without loss

**Found by** an independent model testing coverage.

**Symptom.** Sixteen agents dropped samples in a tenfold surge that ended 2 s before a window's end. The next window had a coverage of 0.91 to 0.94 at a true 1.0, which
delays an alarm by one window.

**Cause.** A port states its drops with its next sample, and they count in that sample's window.

**Undecidable.** sFlow does not date a drop. A port that is sampled at second 32 and again at second 36 sends the same bytes in both cases:

| Its drops happen | True coverage of the window from second 35 on |
| --- | --- |
| At second 32.5, in the surge | 1.0 |
| At second 35.5, in a burst that a limiter of that port drops | Below 1.0 by those drops |

Waveline counts the drops in the window that states them. They are measured loss, which no estimate may reduce, and the other choice could raise an alarm from an incomplete window.
The drops of the agent's other ports make one case more probable, but exclude neither. The price is a delay of one window.

**Test.** `BurstCoverageTest.windowAfterARateLimitedSurgeIsComplete` is an expected failure.
