# A backlog on lossy links between sites keeps publication behind

Found by the black-box checker ([random faults on one machine](../decisions/three-site-check.md#random-faults-on-one-machine)), and reproduced by a model in the simulation. **Mostly fixed; the last section says what is left.**

**Reproduction.** The simulated network can limit the rate from each site to each other one. Connections share it equally. While it is saturated, a packet of 16 KiB is dropped
with a given probability, and its connection pauses for a retransmission timeout that doubles. There is no congestion window or fast retransmit, so the percentages are only indicative.

**Cause.** A few consecutive retransmission timeouts outlast the 3 to 4 s after which the leader, a parent or a sender suspects a member. Each suspicion starts an attempt and moves shards,
whose backlog is sent and copied again. That keeps the links saturated. Without drops, twelve such outages on saturated links caused no such series of attempts.

**Failed attempts.** Nine analyzers, three senders of 0.1 MB/s, links of 0.4 MB/s and an outage of 100 s. The ranges are over four seeds, for the 180 s after the restart.

| Drops | Change | Attempts in the run | Longest pause | Unpublished windows at the end |
| --- | --- | --- | --- | --- |
| 10% | none | 2 to 3 | 17 to 19 s | 0 |
| 20% | none | 7 to 16 | 23 to 28 s | 0 to 3 |
| 30% | none | 21 to 30 | 33 to 46 s | 7 to 41 |
| 30% | Copies in flight to intact holders survive a new attempt | 16 to 35 | 33 to 49 s | 14 to 43 |
| 30% | A peer connection's ping timeout is 10 s, not 3 s | 17 to 32 | 29 to 40 s | 27 to 45 |
| 30% | A peer connection may be as slow as 20 KB/s, not 2 MB/s | 26 to 42 | 39 to 123 s | 41 to 50 |
| 30% | Owners accept 4 small windows ahead, not 32 | 20 to 29 | 18 to 25 s | 18 to 31 |
| 30% | All four | 15 to 25 | 13 to 21 s | 16 to 18 |

None ends the backlog, so none was kept. Accepting fewer windows shortens the pauses, but gives up the overlap of latencies in every backlog of small windows.
A fix probably needs failure detection that adapts to loss, or senders that pace a backlog below the links' rate.

**Test.** `SaturatedSiteLinksTest`: it passes at 10% and is expected to fail at 30%.

## Failure detection that adapts to loss

While the leader's pings show retransmissions on the links to all other sites, a silent member keeps its roles for 12 s more, reports exclude nobody, and no shard is rebalanced.
The table has the unpublished windows 120 s after the restart, by seed. The links alone need about 88 s for this backlog, and the test allows two windows.

| Change, at 30% drops | Attempts | Unpublished windows |
| --- | --- | --- |
| None | 17 | 30 |
| Congestion inferred from members that drop out and return | 11 to 14 | 15, 28, 13 |
| Congestion always assumed, as a bound | 6 to 8 | at most 2, 6, 3 |
| The same, and owners accept 6 windows ahead | 6 to 7 | 5, 10, 9 |
| The same with 3 | 6 to 8 | 15, 14, 16 |
| **Congestion inferred from pings** | 4 to 11 | 12, 11, 4, 1, 6, 1 |
| Also 6 s more before a peer connection is replaced | 4 to 5 | 11, 7, 8, 12 |
| Also 15 s more | 4 to 7 | at most 2, 21, 10, 6 |
| Also copies in flight survive a new attempt | 6 to 9 | 12, 7, at most 2, at most 2 |
| **Pings, and live senders, which may skip** | 6 to 10 | 9, 0, 10, 0, 5, 3 |

Members that return are too late a sign: by the second one, shards have moved four times. Pacing by fewer accepted windows was a wrong guess: it made the backlog longer.

**Cost.** A member that really stops during congestion is replaced 12 s later. That breaks C9, and is open as `congested-failover`.

**Left.** Publication goes on, at most a minute behind in these runs, but the backlog is not reliably gone after 120 s. The first timeouts come before the pings show congestion, and each
reset tree connection still costs an attempt. `publishesABacklogOverLinksThatDropThreeTenthsOfThePackets` is still expected to fail.

## A member that drops out before congestion is detected

`keepsAllOwnersWhileTheLinksDropThreeTenthsOfThePackets` began to fail after unrelated changes of message sizes. The leader's trace showed why. Node 1 was missing from the liveness view for 0.5 s,
2.5 s before the pings showed congestion, and lost its shards. Its readmission delay ended 20 s later, but rebalancing is suspended during congestion, so no attempt gave it shards again.
The test of `congested-failover` then passed, probably because it cut the power of that node. It now asserts that the node owns shards.

| Change, seeds 1 to 20 | Seeds with fewer than nine owners in the last minute | Mean unpublished windows |
| --- | --- | --- |
| None | 3 | 9.5 |
| **During congestion, the first commit after a readmission starts an attempt** | 0 | 9.75 |
| Also the start of congestion cancels readmission delays | 1 | 11.35 |

**Cost.** The attempt moves shards over saturated links. It changed the unpublished windows of four seeds: 5 to 14, 14 to 1, 2 to 7 and 3 to 7.

**Left.** A healthy member can still lose its shards for its readmission delay if it times out before the pings show congestion. The backlog is no shorter than before.

## Witnesses and repeated requests

Congestion lies between sites, so a member's own site can tell whether it has failed, as with the indirect pings of SWIM. The trace of the attempts then showed that nearly
all of the remaining ones followed one replaced tree connection, and that each cost about 8 s. The others came in the first seconds, before pings showed the congestion.

| Change, at 30% drops; each row adds to the one above | Seeds | Mean unpublished windows | Seeds with at most 2 | The same mean with live senders |
| --- | --- | --- | --- | --- |
| None, from the table above | 20 | 9.75 | | |
| A silent member keeps its roles only if witnesses in its site reach it | 12 | 10.9 | 2 | 14.9 |
| A parent repeats its requests on a new connection, and the child caches its answers | 12 | 4.4 | 7 | 5.2 |
| **Both also apply for 20 s after an election** | 20 | 1.15 | 19 | 3.7 |

With all three, a member that loses power during the congestion has lost its shards after 2.75 to 4.5 s in 18 seeds and after 7 s in one, against 15 s. In one it owned none.

**Cost.** In a cluster of several sites, a member that is cut off from the leader alone keeps its roles for 12 s more in the 20 s after an election.

**Left.** If all members of a site are silent at once, they lose their shards: 2 of the 20 seeds had fewer than nine owners at some time in the last minute.

## A sender's report in the first seconds

Once copies stayed within a site, this workload saturated the links only briefly, and pings seldom showed congestion. In seed 1 a sender then reported two healthy owners
as unreachable, 8 s after the restart, and both were excluded. Within 20 s of an election, one late ping on any link now counts as congestion. A cut link loses pings
and delays none, so it does not start this.

## A backlog that was sent more than once

With the full load restored, the links were 80% to 97% busy, but one carried about 38 MB of batches where 33 MB were needed. A trace of the batches showed two causes:

- A restarted node reported the former attempt with room for 32 windows, and answered each batch with Retry. Senders filled each connection with 1.25 MB of those, so nothing
  was delivered for 15 s. Such a node now accepts no window.
- A sender that replaced a silent connection sent all its batches again, even with receipts. It now keeps these, and states its id, so that the node answers on the new connection.

| Change, at 30% drops | Seeds | Unpublished windows after 120 s |
| --- | --- | --- |
| None, with the experiments' dispatch order | 1 to 8 | 0, 0, 0, 2, 8, 3, 4, 0 |
| One connection for each site sends at a time. The links were only about 80% busy | 1 to 8 | 4, 2, 5, 5, 3, 2, 8, 3 |
| No connection sends four windows ahead of another | 1 to 8 | 16, 9, 3, 0, 0, 0, 0, 10 |
| Receipts are kept, as a prototype without answers | 1 to 8 | 0, 0, 0, 0, 0, 0, 5, 0 |
| The last two together | 1 to 8 | 22, 1, 0, 0, 0, 0, 0, 0 |
| **Receipts are kept** | 11 to 22 | 9, 2, and ten times 0 |
| Also **restarted nodes accept nothing**, and a backlog's connection is replaced after 3.5 s, which was removed again | 31 to 42 | 9, 5, 2, and nine times 0 |
| The final code | 51 to 62 | 9, 1, and ten times 0 |

The gain from restarted nodes that accept nothing is within the noise of this figure.

**Stalled members.** During congestion, a report now counts if it is repeated 12 s later with no commit in between. Counting any two reports of senders excluded healthy owners,
so those must be continuous. The test allows 75 s for the exclusion.

## known-32: the cause of the remaining slow runs

In seeds 1 to 24, three runs had 4, 8 and 9 unpublished windows after 120 s. Their traces show no new attempt and no exclusion after the first seconds. Instead, one connection of a
sender falls behind the others by chance, through retransmission timeouts of 6 to 10 s. Once the others have delivered their backlog, every window waits for that one. It does
not get the link's rate, because the live traffic of the others still causes drops, and it cleared only one to four windows in 5 s. This is the throughput of one TCP connection under loss.

| Change, seeds 1 to 24 | Unpublished windows in the runs with over two |
| --- | --- |
| None | 4, 8, 9 |
| No tunnel for 4 s after a silent connection is replaced although its probe was answered | 4, 5, 7 |
| Also, that connection is replaced after 6 s instead of 10 s | 5, 6, 8, 13 |

Neither was kept. A batch takes about 5 s on such a link, so silence does not tell a stalled connection from a slow one. A fix needs several connections to one owner.
Live senders bound the delay by skipping.

**Test.** `SaturatedSiteLinksTest.publishesABacklogOverLinksThatDropTwoFifthsOfThePackets` is expected to fail.

## Around slow connections

With reducers, most runs at 30% drops were delayed. The windows' stage times and the leader's log showed three waits:

- **Rounds.** A step took about 3 s of retransmission timeouts on the connections to reducers and in the tree, which is too slow to clear a backlog. Copies were not the cause: they have their own connections, and this workload keeps them in their site.
- **A silent site.** In the worst seed without reducers, the control connections of all three members of one site paused together. No witness was live, so their shards moved twice.
- **One connection of a sender**, as in the section above.

A run is *delayed* if over two windows are unpublished 120 s after the restart. The seeds start at 1, and the designs were chosen on the first 32 of them. Each row adds to the one above, except for the rejected one.

| Change, at 30% drops | Delayed without reducers | Worst | Delayed with reducers | Worst |
| --- | --- | --- | --- | --- |
| None | 6 of 60 at 9c814a26 | 31 | 9 of 12 | 22 |
| Small requests travel on three connections, and an answer on any channel makes a member a witness | 2 of 16 | 13 | 1 of 12 | 4 |
| Rejected: four further connections for batches, each with a full socket buffer, and replaced when stalled | 8 of 8 | 23 | | |
| Four further connections, each with half a second of deliveries in flight | 5 of 32 | 13 | 3 of 16 | 9 |
| **The sender's first connection is replaced once those are in use, and is not filled again** | 3 of 60 | 18 | 2 of 24 | 8 |

One of the last two delayed runs with reducers, seed 19, was already three windows behind before the outage, and was not traced.
With full buffers, 30% of the link carried batches for the second time, because a closed connection still sends what its kernel has. In the fourth row, the oldest five windows stayed in the first
connection, which then had a thirteenth of the link. The samples are small: only the gain with reducers is beyond doubt, and it comes from the second row. It was not measured on real links.

**Cost.** After one late ping, small requests between sites take three times their bytes for at least 8 s. A sender whose owner pauses for 1.5 s may open four connections, and send the batches in flight again.

**Left.** The backlog needs about three quarters of the links' capacity in those 120 s, so there is little slack. In seed 17 the leader lost its majority's control connections, and a member dropped out after the election.
The control log has no second connection, and neither have messages over 32 KiB. The tests of all 32 seeds and of 40% drops are still expected to fail.
