# The peers' traffic decided the loss in the window in which an outage ended

**Found by** an independent model testing recorded histories against the promises (P3, B6, E9).

**Symptom.** The export of 20 steady racks resumed within a window, just as a surge of the 12 others ended. With 47% to 87% of its records, the window was `complete` with coverage 1.0.
696fc94d had removed that case, but not its cause: if the others fell to 15% of their usual traffic, windows with 82%, 63% and 26% still had coverage 1.0.
Conversely, a window with all its records had coverage 0.79 if the others' surge began as the outage ended.

**Cause.** The share of a long sequence gap that lies in its last window came from the forecast alone, which follows the peers. A forecast below the records of the resume second cancelled the earlier seconds.

**Fix.** `OutageEstimate` takes the median of the forecast, the gap's mean volume and the source's volume after the outage, and at least the lower of the last two.

**Result.** With `analyze`, those four windows have 0.825, 0.632, 0.260 and 0.995. In 6 paired runs of `evaluate coverage --seeds 2 --first-seed 700`, with the
[since undone change for short histories](gap-after-one-window.md), the counts of incomplete windows, the worst errors and the 0 false alarms are unchanged. The mean error of `collector-crash` rose from 0.12 to 0.13 points.

**Open** (`unshared-traffic-change`). Before the export resumes, no sequence number shows the loss, and the forecast still follows the peers. Not attempted: without the peers,
a fall of all traffic would make whole windows incomplete. A source that delivers only in the resume second cannot refute a forecast that is too high.

**Cost.** No format changes. Speed: not measured.

**Tests.** `CoverageStatusTest.countsTheEndOfAnOutageWhile...`; expected to fail: `countsLostRacksWhileOnlyOtherRacksFallBelowTheirBase`.
