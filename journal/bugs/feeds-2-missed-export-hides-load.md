# feeds-2: a drain overloaded a rack that exports in bursts, after an upgrade or one lost export

**Found by** an independent model testing the recent fixes.

**How it showed.** A rack at 70% exported its long flows every 60 s. A drain that took two uplinks to 106% was granted five windows after an upgrade, and 20 s after a relay's restart had lost one export.

**Cause.** The fix of routes-21 trusted its means after five windows, and an incomplete window entered them as nearly idle.

**Fix.** An incomplete window counts with each device's highest recent rate, and lowers no link's mean. A checkpoint that has other sections but no recent loads makes the load unknown for two minutes.

**Cost.** No drain is granted for two minutes after the upgrade. After incomplete windows, the load of a rack that exports in bursts is overstated for up to two minutes.

**Still open.** A new cluster trusts its load after five windows, before the first burst may have arrived. Until that burst, its records equal those of a rack without long flows, so no rule can refuse one and grant the other. The only fix is to refuse every drain in a cluster's first two minutes. The reproductions of the earlier drain bugs require a grant 40 to 50 s after the start, so that fix is not made. The case needs an exporter whose active timeout exceeds the required 10 s.

A narrower rule was examined, and not built: refuse only where the inputs cannot exclude a burst. Packet sampling excludes one, since it has no flow cache. A stated active timeout or port counters could. The reproductions that need an early grant export flow-sampled IPFIX with neither, like the rack with bursts, so that rule refuses them too. The first 20 windows of the failing test contain no record of its long flows, and the other tests of its class require safe advice after as many.

**Tests.** `DrainLoadsTest.countsTheLoadOfABurstThatAnIncompleteWindowLacks` and `awaitsAWholeExportPeriodAfterAnUpgrade`. `awaitsAWholeExportPeriodInANewCluster` is expected to fail.
