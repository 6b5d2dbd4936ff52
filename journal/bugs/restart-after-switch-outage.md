# A past switch outage made every restart of `routes derive --live` fail

Found by an independent model testing the fix of link-event-burst.md.

**Symptom.** On the largest fabric, with one aggregation switch's outage in the events, a restart ran out of a 512 MiB heap. With two, it wrote a batch of
7,979,565 lines, which the analyzer refused.

**Cause.** `IntermediateRoutes` collected every route that changes within a group of events, without a bound.

**Fix.** It abandons a group that changes over 250,000 routes. Smaller batches were rejected: the analyzers would still have to store millions of withdrawals at each restart.

**That left split-large-burst.** If the input paused within such a group, and the feed ended before the rest, the first part's prefixes stayed: 50,190 wrong
routes of 163,375 on the largest fabric, after a run that ended at 60 of a switch's 144 ports. The feed does not store where a run ended, but the cluster has the result.
Above the limit, the feed now loads the cluster's routes, goes on through the group, and keeps only the changed routes that differ from them. That is at most two sets of tables,
and touches no prefix that the derivation never produces. The same case now has no wrong route, with a heap of 512 MiB.

**Cost.** One download of the cluster's routes, and a derivation for each event of the group while the feed is idle. In that case the withdrawals came 45 s after the restart,
with watermarks at most 2.5 s apart. Since split-burst-confirms-stale-routes.md, watermarks wait for them.

**Still open.** Without `--cluster` or `WAVELINE_CLUSTER`, or if the cluster does not answer then, the group is abandoned with a warning. The events are the same
wherever the earlier run ended, so only withdrawing every prefix of every intermediate state would do, which is the first bug.

**Tests.** `LinkEventBurstTest.restartAfterALargeBurstWritesABoundedNumberOfLines` and `restartWithTheClustersRoutesWithdrawsThePrefixesOfALargeBurst`.
`restartWithdrawsThePrefixesOfARunThatEndedWithinALargeBurst` has no cluster, and is expected to fail.
