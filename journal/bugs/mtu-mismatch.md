# A wrong MTU on one node paused publication repeatedly

Found by an independent model testing recorded histories. While one node's packets above 1,400 bytes were dropped, publication paused for 20 to 35 s,
and again whenever that node's exclusion ended.

**Cause.** Heartbeats are small, so the node stayed live, or the leader, while all its bulk connections stalled.

**Fix.** Control connections pad the first frame in each direction, pings and pongs with 2 KiB. The node then counts as down until its path works.
With three real processes, a faulty follower paused publication for under 9 s instead of 21 s and 17 s, and a faulty leader for 13 s instead of 22 s.

**Jumbo frames.** A path that dropped only packets above 2 KiB still behaved as before. The first frames and every fourth ping and pong now have 9 KiB.
Not every ping has, because that takes seven packets at an MTU of 1,500, each of which may be lost.
Three idle analyzers on loopback with that MTU kept their leader through 90 s each of 5% and 10% packet loss, and opened 3 connections, against 4 and 6 with 2 KiB
(two runs each). Loss with a long round trip was not measured.

**known-34: the leader's jumbo frames.** A leader's mismatch was noticed only at the next large ping, after up to 8 s, and an election followed. With three real processes on busy cores, an MTU of 9,000
and the leader's packets above 4,000 bytes dropped, publications were once 18.5, 22.1, 21.8 and 23.8 s apart in four faults (C19). In 220 simulated faults a window waited up to 19.6 s,
to which the window's length adds 5 s. Padding every ping would save up to 6 s. It was not adopted, because it exposes every control connection to more packet loss, and that effect is unmeasured.

A node now sends a large ping on its control connections as soon as any of its pings has been unanswered for a second, at most once in 10 s. In 89 simulated faults with different seeds
and phases, publications were at most 19.0 s apart. Sending it only after a connection had failed gave up to 20.1 s in 43 faults. This was not measured on real processes.
Under constant congestion, large pings are up to twice as frequent.

**Cost.** About 4 KiB/s for each follower, 18 KiB for each control connection, and one more frame type in the peer protocol. The effect on large clusters was not measured.

**Test.** `MtuMismatchTest`. `pausesOnceForUnderTwentySecondsWhileTheLeadersJumboFramesAreDropped` took up to 22.9 s before the last change.
