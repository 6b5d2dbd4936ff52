# A restart's full tables left the prefixes of a late link event

Found by an independent model testing the derived feed.

**Symptom.** On a fabric of 25,000 switches, a `down` event arrived 30 s late, the feed ended, and the equally late `up` arrived in the downtime. After a restart with `--cluster`, 5 of 30 traces avoided the link for good.

**Cause.** `EventBacklog.findStartMs` compared the routes 10 s before the cluster's watermark. The `down` had not taken effect then and the two events cancel, so the routes agreed.
Both events went into the full tables, which withdraw nothing.

**Fix.** A time is rejected if a route in force was stated up to it but changed after it. The search then goes further back, to before the late event.

**Cost.** One pass over the cluster's routes for each time tried, and more events to derive after such a restart.

**Test.** `DerivedFeedResumeTest.restartWithdrawsThePrefixesOfALateEventThatWasRevertedInTheDowntime`.
