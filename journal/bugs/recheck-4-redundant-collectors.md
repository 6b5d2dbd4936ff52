# recheck-4: two gnmic collectors in one job removed all counters

**Found by** an independent model testing recent fixes. Errors on 1% of the frames raised no alarm.

**Cause.** The fix of connectors-10 took any two series of one port and job for two devices. With gNMI, `instance` is the
collector.

**Fix.** For the gNMI presets, series that differ only in a collector's labels are of one device, and the latest counts.
Accepting every series with another `instance` would mix two sites that each have a collector and a label `site`.

**Cost.** Collectors that differ in a label of the operator's own are still omitted with a warning, because nothing
distinguishes that label from `site`. Two sites whose series differ only in a collector's labels are mixed.

**Test.** `CounterConnectorTest.readsTheLatestScrapeOfRedundantCollectorsButNotOfTwoDevices`.
