# Moving and deleting blobs

## Problem

Each window's checkpoint, a few MB, must be on a majority before its commit. Through the log, the leader would send
it 1,000 times.

## The tree

| Option | Verdict |
| --- | --- |
| The producer sends to everybody | 3 GB a window from one node at 1,000 nodes. |
| Every node pulls after a notice | The first holders are the bottleneck, and connections are unbounded. |
| A tree whose nodes answer once, for their whole subtree | One slow disk in each top-level subtree delays every window until a timeout. |
| A tree that streams sets of ids upwards (chosen) | The root finishes at the first majority. Repeats are harmless, so it can resend blindly. |

Non-leaders have no liveness view, and gossip for it would be a second protocol. Each log entry carries the set of
silent members instead, which is empty in a healthy cluster. When the set is stale, a child that sends no receipt is
replaced by a node from the middle of its range, since neighbouring ids tend to fail together.

Three in-process nodes with real sockets and files, one 3 MB blob and two small ones in one call, 40 times in each of
three rounds: p50 21, 17 and 17 ms to a majority, worst 166 ms in the first round. The files of one call share a
directory sync, and need no temporary name because the name is the checksum.

### Pieces

At first each node received all blobs before it sent four copies, so at 1,000 nodes the five levels took 20 sends of a 9 MB
checkpoint in series; the commit took 1.4 s on 100 one-core machines. Now the blobs of one call are cut into pieces of
256 KiB, and a node forwards each piece as it arrives. The time is then that of one inner node, which receives one copy
and sends three, plus three pieces for each level. A fan-out of 2 would cost a quarter less, but one slow child of the root
would then hold back half of the members, and the majority with them. A child that misses any receipt is replaced for
the whole transfer, so a member always gets all pieces from one parent.

The leader is put last, where it is a leaf.

## Garbage collection

A blob is on disk before any command names it, so "not referenced" does not mean garbage.

| Option | Verdict |
| --- | --- |
| A grace period by the clock | A proposer that pauses between replicating and proposing commits the hash of a checkpoint that everybody has deleted. The cluster then stops for good. |
| A lease of so many log entries | Entries come at 1 a second live and hundreds in a replay: either gigabytes linger, or leases end during replication. |
| A lease in log time (chosen) | Each entry advances a logged clock by the leader's elapsed time, at most 1 s. All nodes agree on whether a command beat its lease. |

The cap of 1 s keeps the first entry after an idle period or an outage from ending every lease.
