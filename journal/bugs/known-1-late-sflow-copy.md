# known-1: an sFlow datagram could count twice after its agent's restart

Found by an independent model reviewing the limits of the previous release.

**Symptom.** After a proven restart, any datagram of the earlier boot counted again if it arrived over 10 minutes after its first copy.

**Cause.** A late token was enough for a number of a reused lease.

**Fix.** The datagram must also continue a lease that a differing hash has shown to be the new numbering, in number and in uptime. A relay with another clock
can take over, if it continues where that lease ended.

That rule alone failed for a capture that is replayed at 20 or 1,000 times its rate, because the replay passes the position of the live agent. A window in which
stray old datagrams have different delays now counts nothing by its token.

**What remains.** A copy counts if it arrives within seconds of when the new boot reaches its number and uptime, or continues a new boot that has just fallen
silent ([export-6](export-6-replay-becomes-successor.md) narrowed both cases). It then equals a new datagram in everything but its hash, and [a bounded state cannot keep all hashes](sflow-double-counts.md). For the same reason, the
lost test `countsARestartedAgentAtOnceIfItsNumbersAreADayOld` cannot return: its ten datagrams equal, except in their hashes, the copies that
`countsNoIsolatedCopyThatTheNetworkDelaysByMoreThanTheUptime` must refuse.

**Test.** `AgentLeasesTest.countsNoCopyOfAnEarlierBootThatArrivesOverTenMinutesLater`.

**Cost.** A restarted agent that repeats its numbers and uptimes is refused in windows with a replay. If a relay with another clock takes over after a gap of
over 5 s, it is refused up to the next retained hash.
