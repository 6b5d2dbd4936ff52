# Running MicroRaft on the event loop

## Problem

MicroRaft 0.9 assumes a thread of its own that may block in `fsync`. A node has one event loop for all protocol
state, and blocking it on a busy disk would stop heartbeats, receipts and acknowledgements with it.

## Options

| Option | Verdict |
| --- | --- |
| A second thread for MicroRaft | The state machine would need locks or hand-offs, and a seed would no longer replay. |
| Block the loop | A slow disk becomes a dead node for senders too, and the simulation cannot model it. |
| Write a Raft | About the size of the adapter, but gives up a tested core. Not built. |
| Let `flush` return at once, and hold what depends on it (chosen) | Responses and votes wait for the sync. The leader's requests do not, so its sync overlaps the followers'. |

Three in-process nodes with real sockets and files, 1 KB commands proposed one at a time from a follower, 2,000 in
each of three rounds, on a loaded machine: p50 2.2, 1.4 and 1.2 ms, p99 8.7, 6.8 and 5.7 ms. One append and sync alone
took 0.23 ms. A commit is four network hops and four hand-offs to the I/O pool besides, and is far below a window's
analysis, so it was not tuned further.

## What the adapter corrects

`ControlLogFaultTest` was run for 1,500 seeds with each correction removed by itself. With all in place, 6,000 pass.

| MicroRaft's behaviour | Correction | Seeds failing without it |
| --- | --- | --- |
| Answers as soon as `flush` returns | hold responses until synced | 121 |
| Counts the leader's own log as soon as `flush` returns | run its flush task only when synced | 156 |
| Never lowers a follower's match index, and steps back one entry per round trip | rewind to the end of the follower's log | 64 |
| Ignores the higher term in a refused pre-vote, so the best log can be refused forever | adopt the term | 0: found by reading, kept as it is three lines |
| With an even number of voters, commits and keeps leading with half of them | the leader needs a true majority to stay, to batch and to be ready | not run; `ControlLogTest.stopsWithoutMajority` covers it |
| Logs an exception from the state machine and applies the next entry | halt | not run |
| Allows two learners, and refuses to add an id from the initial list | build the membership entry directly | not run |

The adapter uses MicroRaft's `impl` package for this, so a new version needs these tests again. The tests' logging
backend turns any exception that MicroRaft only logs into a failure.

## Mistakes of our own

- The wire format left out "the sender is the leader" from snapshot requests, since snapshots from followers are
  switched off. But a deposed leader still answers a request for a chunk, and the receiver then believed in two
  leaders of one term. It took 884 seeds, and showed only as a logged assertion. Such requests are now dropped.
- A follower counted itself fresh when a heartbeat *arrived*. The whole-cluster simulation found a restarted node
  that was ready with a window missing, in 1% of seeds: the heartbeat had waited in a connect queue since before the
  node started. The leader now echoes the follower's own latest timestamp, which bounds the age of the message
  whatever queue or pause it went through.
- Replaying the log taught a node addresses that had since been replaced, and it then answered the leader at a dead
  one forever. What a live peer says about its own address now outranks the log.
