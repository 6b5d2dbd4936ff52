# rejudge-1: an incast ended the alarm of a link that stayed faulty

**Found by** an independent model testing the detector's latest fixes. A host link lost 2% of its packets throughout. After an incast of 90 s, its alarm ended as `inconclusive`, and in some runs no alarm followed.

**Cause.** The fix of [known-26](known-26-alarm-behind-congestion.md) counted a fault as hidden whenever congestion fitted the flows better, even if they did not refute the fault. An unrepaired link under that load has the same records.

**Fix.** That part is undone. The flows, or those of the direction without the surge, must refute the fault.

**Test.** `loss-through-incast:1` in `regressions/runs.txt` failed before.

**Cost.** A repaired link keeps its alarm while congestion slows its flows as the fault did, so that part of known-26 is open again.
