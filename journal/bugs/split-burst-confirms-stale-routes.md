# After a restart within a burst of link events, watermarks confirmed stale routes for minutes

Found by an independent model testing the fix of restart-after-switch-outage.md.

**Symptom.** On the largest fabric, the feed was killed after 60 of a switch's 144 ports had failed in random order. For 200 to 230 s after its restart with `--cluster`,
watermarks advanced over 1,004,100 stale prefixes, and 1.2% of the region's traces were wrong.

**Cause.** `IntermediateRoutes` ran only between watermarks.

**Fix.** If the cluster may have only a part of a group of events, the feed completes the withdrawals before its next watermark. That applies to a group that spans the cluster's watermark,
and to all before it if the cluster lacks a route that the events give at that time, or if the backlog is too short to be worth comparing.
In the same case the watermark now stays where the killed feed left it. In the first sample after it advanced, 0 of 1,000 traces differed.

**Cost.** Windows wait instead: between 175 and 220 s in that case, on 4 shared cores, which exceeds the 120 s of P4. A past burst that the cluster has completely delays nothing, unless the backlog is short.

**Still open (split-large-burst).** Without the cluster's routes, the withdrawals still run between watermarks: waiting would stall every restart for each past burst.
By the code, so do those of a group after the cluster's watermark, which the cluster can hold while another region's feed lags; no test covers that.

**Tests.** `LinkEventBurstTest.restartWithdrawsStalePrefixesBeforeItsWatermark` and `completelyCommittedBurstDoesNotDelayTheWatermark`;
`restartWithoutAClusterWithdrawsStalePrefixesBeforeItsWatermark` is expected to fail.
