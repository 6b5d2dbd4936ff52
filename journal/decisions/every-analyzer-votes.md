# Every analyzer votes, and how 1,000 voters elect a leader

## Problem

P4 promises alarms while *any* majority of *all* analyzers is reachable. A committee of five fails when three
particular nodes do, and fixed groups of three when two do. So the consensus group must be the whole cluster, at a
size for which Raft is not usually run.

## Options (design-study figures, not ours)

1,001 voters on loopback, logs in memory, after losing the leader and 49% of the nodes:

| Library | Failover |
| --- | --- |
| Ratis | no leader elected |
| SOFAJRaft | 7 to 39 s |
| MicroRaft with a pre-vote gate | 3.6 to 4.8 s; the gate cut 3.3M election messages to 3,050 |

MicroRaft also takes an injected executor, clock and random source, which the simulation needs.

## The gate

The study held pre-vote requests back in the transport. Reading MicroRaft showed a flaw in that: it resets its count
of granted pre-votes every 2 s, so a request that is released just before loses its answers. Here MicroRaft's own
pre-votes and election timers are dropped, and `ElectionScheduler` starts each round itself. A candidate that times
out goes back to pre-voting; MicroRaft would raise its term every 2 s forever.

Simulated, control log only: power is cut on the leader and the next 49% of the ids. Five seeds; time to an
established leader, and all frames delivered meanwhile, including handshakes, pings and the first entry.

| Variant | Voters | Time | Frames |
| --- | --- | --- | --- |
| Delay uniform in 0 to 100 ms, no yielding | 301 | 2.4, 15.0, 22.2, 52.4, 53.0 s | 3,543 to 383,746 |
| Logarithmic delay, no yielding | 301 | 2.6 to 4.8 s | 2,400 |
| Logarithmic delay and yielding (chosen) | 301 | 2.6 to 4.8 s | 2,400 |
| The same | 1,001 | 2.5 to 4.8 s | 8,000 |

The delay is the whole gain here. Yielding gained nothing, because a simulated election takes milliseconds and ends
before a second candidate appears. It stays for real machines, where opening 1,000 connections takes longer than the
500 ms in which the expected number of candidates doubles; that case is not measured.

With 101 real processes the election took 4.2 to 4.6 s, of which 3 to 4 s is the heartbeat timeout (commit
`473d9fd`).

## Keeping the leader's load small

- One entry carries all proposals that arrive during a sync. MicroRaft sorts all match indexes on every response,
  so an entry costs O(N^2 log N) on the leader, and the number of entries is what matters.
- Process incarnations travel with Raft responses and not in the log. The first design logged a join for each start,
  which is 1,000 entries of 1,000 messages each when a cluster starts.
- Entries name blobs by hash. The study measured 165 Mbit/s on the leader for two entries a second of up to 20 KB;
  the 1,000-node simulation has 3 Mbit/s of log traffic, with small route changes.

## 1,000 voters with TLS, on one cold core

The simulation's connections cost nothing, so it could not show this. A new JVM, pinned to one core of a heavily loaded
machine, founded a cluster with 999 control logs in three other JVMs, over loopback with TLS. One run each.

| Code | Result |
| --- | --- |
| `6af825f` | Not founded after 55 s at 100% of the core, with 168 connections for most of that time. Peers gave up after 3 s and reconnected, so the core computed handshakes for closed sockets |
| Timeouts times four, and answers on the caller's connection | 1,998 handshakes took 26 s; ready after 29 s |
| Also BoringSSL instead of the JDK's TLS, and no ping timeout before a connection is established | The handshakes took 4 s; ready after 15 s, of which 6 s were spent waiting for the other JVMs |

The leader then used 20% of its core for 1.4 entries a second, committed each in 50 to 150 ms, and had 999 connections
instead of 1,998.

An election has the same problem in a worse form: the first candidate needs seconds to reach everybody, and the number
of candidates doubled every 500 ms meanwhile, each opening 1,000 connections. So the election's times scale as well.
Standby candidates with open connections were considered and dropped: with a bare majority only a node with the best log
can win, and a fixed few may not have it.

Three more storms were found by reading or with `--connection-delay-ms`:

- If the leader took over 5 s to replicate the first topology, two followers a second began to replicate it too. They now
  wait 100 ms for each member first.
- A blob push that had no receipt after 1 s was repeated to another node, at every level of the tree, each time over a
  new connection. That timeout scales too.
- A sender gave a connection 3 s. With first packets delayed by up to 5 s it reported owners as unreachable, and the
  first window came after 72 s. With 10 s it came after 47 s, and nobody was excluded.

The same option crashed a sender (it rotated spare sessions when it had none), and then showed where a failover's time
goes. 1,000 simulated analyzers with 150 racks, first packets delayed by up to 5 s, 499 cut off, one seed:

| Code | Leader | Attempt | Next window |
| --- | --- | --- | --- |
| `58dfa8b` | 21.6 s | 24.9 s | none before the partition ended at 55 s |
| `2e40041` | 19.5 s | 22.9 s | 46.4 s, and the alarm 0.3 s later |

A bare majority needs every node's report, so the first commit waited for the worst path of six new connections down
the blob tree and six more back up, after the analysis tree had opened its own level by level. Now reports return on
the parent's connection, both trees open when the attempt starts, and the root starts another round only when reports
have stopped. The three were not measured apart.

The price of the scaled timeouts, where connections cost nothing: with 1,000 simulated analyzers the alarm after losing
499 of them now comes after 19.6 s instead of 14.0 s.
