# routes-21: a rack that exported in bursts seemed idle

Found by an independent model testing routes, drains and maintenance.

Between two exports a drain was granted "at about 11%", and the uplinks went to 105%.

**Cause.** The baselines discount each burst as a surge.

**Fix.** `RecentLoads` keeps two minutes of the totals of racks and busy hosts, and a plain mean for each link between switches.

**Tests.** `DrainLoadsTest.countsTheLoadBetweenTwoBurstsOfExport`, and `DrainGrantPropertyTest`.

The design, its failed variants and its costs are in ../decisions/drain-proof.md.
