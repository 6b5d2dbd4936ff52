# ingest-1: after a restore, relays' spools were refused as late, in complete windows

**Found by** an independent model testing the relay.

**How it showed.** Three of four relays were started after the backup. The analyzer was killed, and restored 30 s later. It published the backlog as soon
as the first relay had delivered. A relay that arrived 5 s later had its whole spool refused, and six windows were complete with half of their records.

**Cause.** Windows waited only for the sender ids in the backup. Its coverage model had never heard the other relays' switches, so none was missing.

**Fix.** `DiscoveryTimer` holds the first window of a restored history for 12 s, which exceeds every sender's discovery interval. Like a known sender's
grace period, it runs only while the cluster is ready and some sender has input, and it passes from attempt to attempt. Meanwhile no sender expires and
no window is skipped. A relay repeats a failed discovery after 1 s instead of 7 s. The replicated state is unchanged.

**Remaining.** The spool of a relay that arrives after those 12 s is late, as for any relay that is cut off alone. If the backup has never heard its
switches, coverage does not show that.

**Cost.** The first window after a restore is published up to 12 s later.

**Test.** `UnknownSendersTest.restoredClusterCountsTheBacklogOfALaterSender`, and `SenderTrackerTest` for short attempts.
