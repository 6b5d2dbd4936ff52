# recount-5: racks that missed whole flushes in a cluster's first 40 s left windows complete

**Found by** an independent model testing coverage.

**Symptom.** Three of 16 racks that flush every 5 s were cut off from second 15. Four windows were complete at a true 0.82.

**Cause.** A second of the cycle with few samples may have been active by chance, so its idle probability had two priors. Both outweighed the hazard of falling silent.

**Fix.** The priors do not apply to a source whose flushes have several messages, are evenly spaced, and have begun to repeat the cycle without exception. The idle
seconds that other sources have shown still count.

**Test.** `BurstCoverageTest.countsTheFlushesThatRacksMissInANewCluster` and `windowsOfANewClusterAreCompleteWithoutLoss`.

**Cost.** A new rack that becomes idle, or whose flush first slips into the next window, counts as silent, as an older rack does. With a 10 s timer and 300 ms of
jitter, 16 instead of 11 of 280 windows without loss were incomplete; seven other timers and jitters were unchanged. A flush that spans two seconds, or a
timer that does not divide 10 s, keeps the priors.
