# Every second window of a gap is complete after one window of history

**Found by** an independent model testing backup and restore (O2, P3).

**Symptom.** After the restore of a backup with one window, every second window of the gap was `complete`, with coverage 1.0 and no records.

**Cause.** Activity is learned for each second of a 10 s cycle. Seconds without a sample have activity 0, so nothing is expected in them. They also count as idle samples,
which makes the silence of some exporters look like chance for several windows.

**Open** (`short-exporter-history`). An attempt let an unsampled second follow the other half of the cycle, and did not count it as an idle sample. All 8 empty windows of the restore became `incomplete`,
but it hid faults, so it was undone: see [idle-after-one-window](idle-after-one-window.md). Only the estimate for the window in which an outage ends still follows the other half.
For sources with under two messages a second, the attempt also raised the error without loss to 1.07 points, above the limit of 1 in `CoverageEstimatorTest.reportsNoLossWhenThereIsNone`.

**Tests.** Expected to fail: `CoverageStatusTest.countsAnOutageAfterOneWindowOfHistory` and `countsAPartialOutageAfterOneWindowOfSingleMessages`.
