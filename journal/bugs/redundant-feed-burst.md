# redundant-feed-burst: a surviving feed left the prefixes of one that ended within a burst

Found by an independent model testing the clients.

**Symptom.** Six links failed in one millisecond, and five of the events arrived 3 s late. One feed was killed in between. The other had a longer `--max-delay-ms`,
and after all links were up again, 5 of 30 traces were wrong.

**Cause.** The survivor derived the six events at once, so it never withdrew the prefixes that only the tables after the first event have.

**Fix.** A live feed derives a group event by event, and writes the final value of every route that any of them changed, if the half second's limit on derivations allows.

**Cost.** Up to twice the derivations of that limit, and withdrawals of prefixes that the cluster may never have had.

**Still open.** Beyond the limit, which is one derivation on the largest fabric, the group is derived at once. A feed cannot see whether another has ended, so it would have to restate
every burst, as a restart does. For a switch's outage that took about 200 s (split-burst-confirms-stale-routes.md), so it was not built.

**Tests.** `LinkEventBurstTest.redundantFeedWithdrawsThePrefixesOfOneThatEndedAmongEventsOfOneTime`; `redundantFeedWithdrawsThePrefixesOfOneThatEndedWithinASharedDerivation` is expected to fail.
