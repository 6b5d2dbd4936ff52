# first-paced-flushes: paced flushes make a new cluster's third window incomplete

**Found by** a model that ran further seeds of `BurstCoverageTest`.

**Symptom.** Sixteen racks flush every 10 s, and each flush lasts 1.5 s. In all of 12 seeds the third window is incomplete without loss, with 0.27 to 0.88. Analysis version 13 has the same figures.

**Cause.** A rack that has sent in three consecutive seconds passes for continuous, so `ShortHistory` counts its first pause as loss. No fix was tried.

**Test.** `BurstCoverageTest.windowsOfANewClusterAreCompleteWithPacedFlushes` is an expected failure.
