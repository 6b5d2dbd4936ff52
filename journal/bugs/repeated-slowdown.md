# A repaired link's advisory stayed open, and the next fault got no event

**Found** by the [checker's random-fault run](../decisions/three-site-check.md#random-faults-on-one-machine), which failed `P4`. In `analyze` of its 1,800 s of traffic,
repaired links stayed open for up to 253 s, and 12 alarms and advisories ended as `relocalized`. The missed event itself did not repeat there: its start time differs from the run's.

| Cause | Fix | Test |
| --- | --- | --- |
| Any fault in the fabric slows a few flows of a busy link. Such a window counted as explained by another cause, and so as a third of a healthy one | It counts fully if it refutes the named fault by 15 nats even with all slow flows charged to the link | `RecoveryTest.endsAnAdvisoryAsRecoveredWhileOtherHostsAreSlow` |
| A link stays a candidate for minutes after a strong fault, so the frozen windows of separate faults added up. After 100, the next fault was learned at once, and a learned advisory ignores healthy flows | An advisory that ends as `recovered` resets the count | `RecoveryTest.raisesAnAdvisoryForEachOfRepeatedSlowdowns`, which misses the third event without the fix |
| After the repair, stale slow flows of the sample passed for a second outage of the host, which suspends recovery for 150 s | Flows that were sampled before the recovery are no new outage | `OutageHistoryTest.countsNoSecondOutageAmongTheFlowsBeforeTheRecovery` |

**Result.** On the same traffic all 52 faults get their own event, and no other link gets one. Of the 49 that end in time, 48 are `recovered`, 43 to 103 s after the repair.
One ceiling ends as `relocalized` after 103 s, because its host's remaining mild outliers are attributed to the host. With seed 2, all 52 get their event and all 48 ends are `recovered`. The run on a cluster was not repeated.

**Cost.** Version 4 of the section `watchlist`. A host that slows periodically gets an advisory each time, instead of being learned. Time was not measured.
