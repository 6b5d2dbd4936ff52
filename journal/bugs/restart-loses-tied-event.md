# After a restart, an out-of-order link event never took effect

Found by an independent model testing the clients, in the fix of split-burst-confirms-stale-routes.md.

**Symptom.** A link's events arrived 8 s late: down, up, and down while `routes derive --live` was stopped. After a restart with `--cluster` the link stayed routed.

**Cause.** Events that are out of order share one time. The cluster takes a return to a replaced route of that time for a repeat, unless its batch has a later watermark.
That fix had moved the restated routes from a batch with a present watermark into one of the backlog.

**Fix.** `TiedUpdates` keeps the restated routes of such a time until a newer line replaces them. They are written again in the batch that reaches the cluster's watermark, and in the first of the present.

**Rejected.** A time of its own for each event, which lets a stream of late events postpone timely ones.

**Cost.** Those lines are written up to three times. With a short backlog that has such events, the feed downloads the cluster's routes once for their watermark.

**Test.** `DerivedFeedResumeTest.restartAppliesAnEventThatReturnsToARouteOfTheSameTime`.
