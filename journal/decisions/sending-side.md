# The cost of the sending side

## Problem

The target was twice the records per CPU-second of 236a423 for `replay` into three new nodes, and for a relay with three nodes. A
record is copied about eight times before replication and hashed more than once, so the guess was that copies are the cost.
**The guess was wrong, and the target is missed**; docs/performance.md has the figures.

## Where the time goes

async-profiler with kernel time, on a busy 32-core machine, without the class cache. CPU-seconds:

| | `replay`, 238M records (9f24688) | Relay, 44M records of `medium` (14c62cd) |
| --- | --- | --- |
| Sender: reading captures, or receiving UDP | 7 | 4.7 |
| Sender: decoding and packing | 15 | 2.7 |
| Sender: spool, batches and sockets | 13 | 4.1 |
| Sender: collection, compilation and start | 23 | 4.5 |
| Nodes: analysis | 156 | 38 |
| Nodes: event loop and disk | 42 | 13 |
| Nodes: compilation | 50 | 22 |
| Nodes: collection | 37 | 7 |
| Nodes: start | 14 | 5 |

The sender is a sixth of the total. The copies that could be removed are that of a finished batch (2.6 s, mostly the first touch
of pages) and that of a frame's payload on the node (2.0 s). A free sender and a free data path together would gain a factor of 1.4.

## Tried

`replay` into three new nodes; sender and nodes in CPU-seconds. The variants of one group ran at the same time, once.

| Group | Variant | Sender | Nodes |
| --- | --- | --- | --- |
| 1 | Unchanged | 54 | 282 |
| 1 | Batches of 1 MiB in regions of 1 MiB, which G1 never copies | 51 | 280 |
| 1 | `MaxTenuringThreshold=1`, regions of 4 MiB | 52 | 285 |
| 2 | Unchanged | 44 | 244 |
| 2 | Four processors for each JVM, a young generation of 512 MiB, and the options above | 42 | 213 |
| 3 | Four collector and three compiler threads, that young generation and threshold | 39 | 234 |
| 3 | Four processors for each JVM | 39 | 196 |

Only the number of analysis workers matters: each has tables of all links. None of the options was kept.

## Changed

- **Batches and replayed routes leave every second.** A sender held partly filled batches until 2 s before their window closed, and
  `bench` and `replay` sent a window's routes at once after its end. With 27 senders and 248 shards few batches fill, so work on
  arrival had 2 s of 5. This was not timed by itself.
- **The relay forwards a fresh chunk from memory** instead of opening its spool file, reading it and checking its CRC. It was not
  timed by itself either; waiting for and fetching chunks is now 1.7% of a relay's profile.

## Left

- `recvmmsg` could save part of the 16% that a relay spends in `recvfrom`, which is 2.5% of a relay with its nodes.
- Recycling batch arrays would save up to 6 of a `replay`'s 39 CPU-seconds. A batch that was sent twice can still be in a
  connection's queue when it is acknowledged, so it needs reference counts.
