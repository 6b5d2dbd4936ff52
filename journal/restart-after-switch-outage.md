# A past switch outage made every restart of `routes derive --live` fail

Found by an independent model testing the fix of link-event-burst.md.

**Symptom.** On the largest fabric, with one aggregation switch's outage in the events, a restart ran out of a 512 MiB heap. With two, it wrote a batch of
7,979,565 lines, which the analyzer refused.

**Cause.** `IntermediateRoutes` collected every route that changes within a group of events, without a bound.

**Fix.** It abandons a group that changes over 250,000 routes. Smaller batches were rejected: the analyzers would still have to store millions of withdrawals at each restart.

**Still open (split-large-burst).** If the input pauses within such a group, and the feed ends after writing the first part and before the rest, that part's prefixes stay.
Withdrawing only those needs the point at which the earlier run ended, which the feed does not store.

**Cost.** Not measured.

**Tests.** `LinkEventBurstTest.restartAfterALargeBurstWritesABoundedNumberOfLines`; `restartWithdrawsThePrefixesOfARunThatEndedWithinALargeBurst` is expected to fail.
