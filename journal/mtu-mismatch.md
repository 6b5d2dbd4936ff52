# A wrong MTU on one node paused publication repeatedly

Found by an independent model testing recorded histories. While one node's packets above 1,400 bytes were dropped, publication paused for 20 to 35 s,
and again whenever that node's exclusion ended.

**Cause.** Heartbeats are small, so the node stayed live, or the leader, while all its bulk connections stalled.

**Fix.** Control connections pad the first frame in each direction, pings and pongs with 2 KiB. The node then counts as down until its path works.
With three real processes, a faulty follower paused publication for under 9 s instead of 21 s and 17 s, and a faulty leader for 13 s instead of 22 s.

**Cost.** About 2 KiB/s for each follower, and one more frame type in the peer protocol.

**Open: jumbo-mtu-mismatch.** A path that drops only packets above 2 KiB behaves as before. Padding of 9 KiB also passed the tests at 1,400 bytes, but needs seven packets for
each ping, and its effect under packet loss and on large clusters was not measured.

**Test.** `MtuMismatchTest`.
