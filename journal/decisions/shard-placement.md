# Placing shards

## Problem

A window takes as long as its busiest worker. Exporters are uneven, tracing is about twice as fast when a
worker's exporters are close together in the fabric (a design-study figure), and every shard that moves is sent
again, at the moment when the cluster has just lost a node.

## Options

| Option | Why not |
| --- | --- |
| Hash exporters to nodes | no locality, and every worker's summary covers the whole fabric |
| One range of the locality order for each node | a failure shifts every boundary, so nearly everything is resent; and an owner must split each batch among its cores |
| Thousands of fixed shards | tiny batches, since a batch holds one shard of one window |
| Four ranges for each core, which move whole, and are cut anew only when moving cannot balance them | chosen |

A failure then moves only the failed node's shards. With the busiest 1% of 10,000 exporters sending 30% of the
records and exact weights, the busiest of 3 to 48 one-core nodes stays below 1.5 times the mean, before and after
a failure (`ShardBalancerTest`).

With real processes (`bench`, 12 one-core nodes, 2,048 exporters of which 20 adjacent ones sent 36% of 0.6M records/s,
through a simulator patched to make them so), the first placement had an imbalance of 4.5. Two rebalancings, 31 and 50 s
after the start, brought it to 1.27. In two runs the busiest node used 1.99 and 1.84 times the mean CPU. That node was
the localizer, whose fixed work stands out at so low a rate; once balanced, the other owners stayed within 1.4 times the mean.
With five times as many shards, one rebalancing reached 1.05.

Load is measured for each shard, from the manifests, rather than for each exporter: a report to the leader is a
few bytes a shard. The leader scales its per-switch weights to match, and keeps their proportions inside a shard,
so successive cuts narrow down a hot spot.

Rebalancing first ran on a timer, for a gain of 1.2. A new attempt discards the running step, so it now follows a
commit, when a cluster that keeps up has none. That made it cheap enough for a gain of 1.1. [work-on-arrival.md](work-on-arrival.md) has the later rules.

Segments are per owner and window, not per shard. Per shard they would survive a move, but a quiet window would
need 16 segments on a four-core node instead of one.
