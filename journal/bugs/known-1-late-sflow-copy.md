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

## Why the remainder has no fix

`AgentLeasesTest.bootsThatDifferInADiscardedHashLeaveTheSameState` builds two boots that differ in one hash, and compares the bytes of their states. The same later datagram
is a copy after one boot and new after the other, so every rule either counts a copy or refuses a new datagram. A larger state only moves the case: with fewer bits than
the hashes of a boot, two boots share a state.

Refusing all such datagrams would end known-1. It would also refuse a rebooted switch with a similar rate for as long as it had run before, which can be months, so that
an upgrade of a fabric's switches would stop all alarms. The leases therefore refuse whatever does not continue a numbering that a hash has shown to be new. known-2 is
the price of that refusal, and known-1 the price of its exception.

The numbers of the samples could expose many of these copies, since two boots rarely have equal numbers for each port. That check is not built. It would not end the case, because
an agent with one port and datagrams of one size repeats those numbers too.
