# Coverage of new racks that flush, and of switches after a transfer

| Bug | Cause | Fix |
| --- | --- | --- |
| Eight new racks of 32 flushed once and were then cut off. Every later window was `complete` with a coverage of 1.0, and the true one was 0.75 | A phase with one sample is no evidence of silence, and unobserved seconds counted only among sources that never pause | `ShortHistory` counts each overdue flush until the source has been observed for a whole cycle. The interval is its own if it has shown one, and otherwise the others' median, but at most 5 s |
| A window 47 s after a transfer had a coverage of 0.943 without loss | A transfer had raised a sparse switch's mean a thousandfold. The mean falls by a quarter in each window, so a small probability of silence still stood for many records | Once a source's deliveries show that its surge has ended, its forecast is at most the level of its peers |

**First attempt.** Counting overdue flushes only in unobserved seconds left every second window at 0.999, because the one observed phase was still not taken as silent.
Expecting flushes after any second with ten records gave an error of 1.75 points without loss in `CoverageEstimatorTest`; a flush now needs two messages.

**Not built.** Resetting the learned means at the end of a surge. The regression needs the peers' raised means to forecast a silent rack that had the same surge.

## Undecidable

A `sampled` fabric with 16 transfers had one incomplete window of 96 in two runs, at 0.945. Five switches had 55 to 120 records in each of four seconds, and 22 to 58 in the last.
A test now builds a transfer that ends 0.2 s into the last second, and a cut at that instant. Their messages are equal, so the window stays incomplete.
The same holds for a new rack with a timer of 10 s and one with 5 s that is cut off. Both are in `docs/limits.md`.

**Tests.** In `CoverageStatusTest`, those with `NewRacks` or `Transfer` in their names.
