# relay-10: a switch's sFlow drops were capped, so windows were complete at a true 82%

Found by an independent model testing the relay.

**Symptom.** Four of 20 agents dropped 9 of 10 samples and said so. Coverage was 0.976.

**Cause.** A switch could lack at most as many samples as it delivered.

**Fix.** The cap is removed. `CoverageBuilder` sums measured loss apart from the signed forecasts, whose sum can no longer reduce it.

`SequenceVariantsTest` asserted the cap, and now asserts the full count.

**Undecidable.** A port states its drops with its next sample. In the window in which drops begin, a port that has dropped every sample since then equals an
idle one. With 48 ports and 90% drops, that window had 0.969 at a true 0.846. The property test exempts it.

**Test.** `TrueCoverageTest`, with `DROPPED_SAMPLES`.

**Cost.** One agent that drops over 5% of the fabric's samples makes windows incomplete, as P3 requires.
