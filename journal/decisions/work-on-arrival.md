# The cluster's side of work on arrival

## Problem

All work started at the freeze, and a commit waited for every copy and for the slowest owner. [lagged-model.md](lagged-model.md)
has the analysis side.

## Models and batches

The localizer sends a window's model down the tree when it has it. Workers get batches in tasks of 1 MiB, and a new routing view for
each second. The first query still carries the model, so a lost one costs only time.

The setup of [erasure-codes.md](erasure-codes.md), three runs each:

| Variant | Count round, ms | Watermark to publication, p50 and p99, s | Analyzers, ns a record |
| --- | --- | --- | --- |
| No model before the freeze | 1,125, 973, 987 | 2.14, 2.03, 1.71 and 2.45, 2.30, 2.09 | 953, 829, 850 |
| On arrival | 187, 172, 165 | 1.16, 1.46, 0.92 and 1.41, 1.64, 1.05 | 1,010, 845, 907 |

It gains 0.8 s for 2% to 7% more CPU. The first 30 s of a cold cluster still reach 8 to 11 s in both.

In a backlog on 32 machines, the evidence round then took 0.7 to 1.4 s where owners needed 0.2 s, because it queued behind later
windows. Those now pause during a query; the gain was not measured by itself. Workers grow with the square root of the input: three
nodes took 196 CPU-s for 238M records with 4 workers each, and 234 with 14.

## Publication before the copies

A commit needs the indexes only. The owner acknowledges each segment when it has its copies. If the owner fails first, the node that
answers the repeated batch stores it, and `verify` searches all members for such batches. Logging them was rejected: it adds entries
exactly during a failover. The copies get 250 ms first, so that a healthy window's manifest lists all holders as before.

Seven simulated nodes, with one owner cut from four of its peers just before a window:

| Variant | Published after | Acknowledged after |
| --- | --- | --- |
| Not waiting for copies | 6.7 s | 6.8 s |
| And one more holder for the index every 300 ms | 1.2 s | 6.7 s |

The first row was a surprise: the index went to the same unreachable holders as the data.

## Placement

**Sites.** Region names in the inventory would need no protocol, but say nothing about where a relay runs. Senders measure round
trips instead. The first try, timing a status after a ping, was dropped on paper: statuses are also pushed, and one early sample
spoils a minimum. With nine simulated nodes in three sites, 34 of 64 exporters had a remote owner at first, and 1 after one
rebalancing, in the fourth window. On 32 machines in three sites at 40M records/s, 99.6% of the records went to an owner in their site.

**Speed.** An owner reports its workers' time and bytes. The first version averaged two windows and allowed speeds of 0.2 to 1.5. In
surges on 32 machines it rebalanced on noise up to three times in 50 s, at 5 to 7 s each. Now the cheapest of three windows counts, no
owner counts as faster than the median, and a backlog that the owners do not cause needs a gain of 1.5. Large windows are not rebalanced at all while the count round takes under 2 s.

**The cost of an attempt.** Those 5 to 7 s, and 11 s after losing 15 of 32 nodes, led to five changes, which were not measured one by one:

- A segment mixes shards, so moving one shard stored all of its owner's open windows again. The segment now stays, and readers select
  messages by the index.
- Senders regrouped every message of a moved shard, although its exporters were the same.
- They resent all windows at once. Owners now accept the oldest first.
- Every owner repeated its early work on two windows. One that loses no shard now keeps it.
- A returning node started an attempt even while it could have no role.

Repair also made a fourth copy of whatever had gone to a faster holder, 2% of a node's CPU in reads alone, and the dedicated localizer
spent 0.6 of its 2 cores on other nodes' copies. Both have stopped.

## Noticed and left

- An owner that gives up one shard repeats its early work on the others.
- An owner at a quarter of its speed added 20 s in the surge (755645f), against a target of 2 s: a speed needs three windows. An owner that
  added 4 s to 13 windows was never relieved (d127782). The thresholds for busy owners were lowered after that, but not measured again.
- Keeping early work first gave a worker the model of another topology, in 5 of 10,010 simulation seeds.
- Speeds and sites are not logged, so a new leader measures them again.
- A localizer without shards is not measured, so a slow machine can keep that role.
- The root receives 16 to 29 MB of summaries in each window, about 0.35 s on two-core machines.
