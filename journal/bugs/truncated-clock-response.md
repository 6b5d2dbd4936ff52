# A truncated clock response blocks route batches forever

**Found by** an independent model testing a rolling upgrade from an unreleased build, in 2 of 2 runs.

**Symptom.** Two of three nodes never answered `POST /api/v1/routes`, also after the upgrade, while they were ready.

**Cause.** The older build's clock response has 8 bytes instead of 16. Reading it threw before `PeerClocks.finishRequest`, so the round of samples
never ended. No further round started, and route batches waited for it.

**Fix.** The request finishes in a `finally` block, so a response that cannot be read counts as a failed request. It has no cost.
In one rerun of the upgrade on real processes, all three nodes accepted routes and publication continued.

**Test.** `TiedClocksTest.truncatedClockResponseDoesNotBlockRouteBatches`.
