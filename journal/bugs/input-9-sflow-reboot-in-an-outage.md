# input-9: an sFlow switch that rebooted during an outage of the cluster lost records

**Found by** an independent model testing a pair of relays.

**How it showed.** A switch rebooted 11 minutes after its previous boot, while the analyzer was down for 110 s. The cluster refused 5,351 of its 12,000 spooled records as possible copies.

**Cause.** A repeated number counts by its hash for 630 s of window time, and afterwards by a lease token that is 600 s later than its first count. A relay's token was that of the latest commit, so it stood still in the outage, while the hashes expired.

**Fix.** The relay advances its token by the time since the commit, as far as both its monotonic clock and its system clock allow. It keeps that lead while the cluster works off its backlog. A datagram still gets only a token from before its socket was last empty.

**Test.** `RelayTest.advancesItsLeaseTokenWhileTheClusterCommitsNothing` and `LeaseTokenClockTest`.

**Cost.** None in formats. A relay that restarts during the outage continues from its saved token, which is up to a minute older than its stop.

**Measured** with two relays and a killed analyzer: 6,379 of 12,000 records counted before the fix, and all after it (one run each).
