# A restart of the derived route feed stopped publication for hours

**Found by** an independent model testing the clients. With a week of link events at 4 a minute on the full-size fabric, `routes derive --live` had handled 320 of 40,320
events after 120 s. Windows wait for its watermark.

**Cause.** The feed did not know what the cluster had, so it derived every past event again.

**Fix.** If the past events would need 500,000 tables or more, the feed downloads the cluster's routing history, and looks for a recent time at which it equals the routes that the
events give. It dates its full tables then. If there is none, or no cluster is configured, it derives everything as before.
With that week of events, a restart reached the present after 17 s.

**Rejected.** Skipping events by age is wrong after a longer outage. Skipping them up to the cluster's watermark leaves stale prefixes if the previous run missed events.
Withdrawing what the cluster has beyond the derived tables would remove routes that an operator posted.

**Cost.** Such a restart downloads the routing history, and waits for a ready node.

**Test.** `DerivedFeedResumeTest`.
