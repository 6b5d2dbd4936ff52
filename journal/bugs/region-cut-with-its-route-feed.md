# A region that was cut off with its route feed lost its backlog

Found by an independent model testing the relay.

**Symptom.** After a cut of 50 s the relay returned 3 s after the feed, and ten windows lacked its records.

**Cause.** It had expired during the cut, although the windows were waiting for routes too.

**Fix.** The timeouts start again while the routes are what stops publication. Expiring only for windows that have their routes was not enough:
the grace period was used up when the routes came, and the last window before the cut usually has them. The routes must also have stood still for 6 s; without that, a feed that was steadily 5 s behind kept a dead relay waited for 26 s.

**Cost.** A sender that is really dead delays publication by 10 s after the routes return.

**Test.** `SenderTrackerTest.waitsForSenderThatReturnsShortlyAfterItsRouteFeed`.
