# pending-tied-route: an earlier run's late line replaced the routes of a tied event

Found by an independent model testing regional derived feeds.

**Symptom.** While one region's feed was stopped, the other's restarted between two late events that shared a time. The routes after the first event stayed for good.

**Cause.** Of lines with one stated time, the one that takes effect last is in force. The first run's line was dated after its watermark and waited for the other region.
The restarted feed dated its line after a replayed, earlier watermark.

**Fix.** `TiedUpdates` also writes a copy dated at the end of the previous run.

**Cost.** One more line for each such route at a restart. From the earlier run's late line until that copy, the routes are those after the first event.

**Still open.** A slower redundant feed does not know that the faster one ended between the events, and its line has the earlier time. Two fixes were rejected.
Ordering ties by arrival changes the effect of logged batches, on which published windows depend. A time of its own for every event moves a burst of thousands beyond `route_margin_ms`.
slower-feed-loses-tied-event.md has two more cases, which need no second region.

**Tests.** `DerivedFeedResumeTest.restartReplacesATiedRouteThatWaitsForAnotherRegion`. `slowerFeedReplacesATiedRouteThatWaitsForAnotherRegion` is expected to fail.
