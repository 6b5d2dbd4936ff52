# A wrong MTU on one node paused publication repeatedly

Found by an independent model testing recorded histories. While one node's packets above 1,400 bytes were dropped, publication paused for 20 to 35 s,
and again whenever that node's exclusion ended.

**Cause.** Heartbeats are small, so the node stayed live, or the leader, while all its bulk connections stalled.

**Fix.** Control connections pad the first frame in each direction, pings and pongs with 2 KiB. The node then counts as down until its path works.
With three real processes, a faulty follower paused publication for under 9 s instead of 21 s and 17 s, and a faulty leader for 13 s instead of 22 s.

**Jumbo frames.** A path that dropped only packets above 2 KiB still behaved as before. The first frames and every fourth ping and pong now have 9 KiB.
Not every ping has, because that takes seven packets at an MTU of 1,500, each of which may be lost. The jumbo mismatch was tested only in the simulation.
Three idle analyzers on loopback with that MTU kept their leader through 90 s each of 5% and 10% packet loss, and opened 3 connections, against 4 and 6 with 2 KiB
(two runs each). Loss with a long round trip was not measured.

**Cost.** About 4 KiB/s for each follower, 18 KiB for each control connection, and one more frame type in the peer protocol. The effect on large clusters was not measured.

**Test.** `MtuMismatchTest`.
