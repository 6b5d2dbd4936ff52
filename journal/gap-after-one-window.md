# Every second window of a gap was complete after one window of history

**Found by** an independent model testing backup and restore (O2, P3).

**Symptom.** After the restore of a backup with one window, every second window of the gap was `complete`, with coverage 1.0 and no records.

**Cause.** Activity is learned for each second of a 10 s cycle. Seconds without a sample had activity 0, so nothing was expected in them. They also counted as idle samples,
which made the silence of some exporters look like chance for several windows.

**Fix.** An unsampled second follows the other half of the cycle if the window is empty, the source is silent, it sent in every second of that half, or a sequence gap covers it.
This never enters the probability of silence, so a pause between flushes is still learned. Unsampled seconds are not idle samples for a source with several messages in each second of a window.

**Result.** All 8 empty windows of the restore are `incomplete`, and so is the partial one after them.

**Open** (`sparse-new-exporters`). The last rule does not cover sources with under two messages a second. Applying it to them raised the error of lossless sparse exporters to 1.07 points,
above the limit of 1 in `CoverageEstimatorTest.reportsNoLossWhenThereIsNone`.

**Cost.** The first pause of exporters that flush every 10 s can be `incomplete`, if all pause together or a flush fills a whole window. No format changes.

**Tests.** `CoverageStatusTest.countsAnOutageAfterOneWindowOfHistory` and `learnsThePausesOfFlushesThatFillAlternateWindows`; expected to fail: `countsAPartialOutageAfterOneWindowOfSingleMessages`.
