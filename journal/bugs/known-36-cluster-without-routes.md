# known-36: A cluster that had never received a route published nothing

**Found** by a model comparing the limits with the promise that windows wait at most 45 s for a feed.

**Cause.** The feed timer did not run before the first routes, so that spooled records would not be analyzed without them.

**Fix.** It runs from the first delivered window on. The windows are then published with unknown routes, and the feed is reported as expired.

**Test.** `RouteFeedTimeoutTest.newClusterPublishesWithUnknownRoutesIfNoFeedStarts`. The test beside it no longer expects 100 s without a window.
On real processes, a cluster without a feed had published after 62 s, and traced exactly once the feed had started.

**Cost.** Records that a new cluster receives over 45 s before its first routes are not traced.
