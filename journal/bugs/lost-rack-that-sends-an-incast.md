# Coverage ignored the incast that a lost rack sent

**Found by** the evaluation: `events-with-partial-data` seed 9900000281 had a window whose coverage was 12.9 points too high.

**Symptom.** That window was `incomplete`, but 16 others with a true coverage of 86% to 92% were `complete`.

**Causes.** An incast raised the records of nearly all racks, and so the forecast of a silent one. The other racks' records of its hosts did not rise, because only senders export the flows.
`RackSurge` took that for the end of a surge, and cut the forecast to the base volume, a fifth of the truth.
Separately, when an incast ended, the regression subtracted the peers' excess from a silent rack that had had no part in it: 63 records instead of about 580.

**Fix.** The end of a rack's own surge leaves its base volume plus the rise of its median peer. The forecast of an unobserved source is at least its usual volume, scaled by any fall of the median peer below its base.

**Result.** That run has no `complete` window below 93% and no `incomplete` one above 97%. Its windows beyond 2 points fell from 31 to 5, and the worst error to 5.1.
In 12 calibration runs of the case (`--first-seed 500`) they fell from 28 to 14 of 1,152, with the same single false alarm. In 14 runs of `coverage`, `partial-data` and the scenarios with
silent exporters, the results of all 22 faults and the numbers of incomplete windows are unchanged, without a false alarm.

**Cost.** If a silent rack has no part in an incast that most peers send, coverage is too low, [which can hide a fault](silent-rack-beside-incast.md). No format changes. Speed: not measured.

**Tests.** `CoverageStatusTest.countsALostRackThatSendsAnIncastLikeItsPeers` and `countsALostRackAfterAnIncastThatOnlyItsPeersSent`.
