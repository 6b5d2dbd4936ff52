# One deterministic step per window, as rounds on opaque bytes

## Problem

The same records must give the same verdict in `analyze` and on 1 to 1,000 nodes, after any failover. The
detector was also certain to change weekly, while the cluster's correctness had to be established once.

## Options

1. **Continuous per-link state on the shard owners**, as a stream processor would keep it. A failover then needs
   state transfer or replay from a log, and a verdict depends on where state lived. Rejected in the design study:
   any majority must be able to compute the next window from a checkpoint that a majority holds.
2. **One fixed summary type that the cluster merges.** Simple, but scoring needs this window's group medians
   before counting, and explaining needs the outlier paths of candidates that are known only after counting. The
   cluster would have to know all three message types.
3. **Rounds of query and summary, both opaque to the cluster.** Chosen. The cluster has three calls: `answer`,
   `merge` and `accept`. The detector decides the number of rounds (three; one for an incomplete window). Only the
   localizer reads the checkpoint, so workers need no state and a shard can move between any two windows.

The price of option 3: a worker cannot start before the previous window's checkpoint exists, because the first
query carries thresholds. Work of consecutive windows therefore does not overlap, except for ingest and copying.

## Deduplication and digest

Sorting each exporter's messages by sequence number serves both deduplication (copies become adjacent) and
coverage (gaps become visible), so there is no hash set of identities. The digest of the input is the *sum* of the
messages' 128-bit hashes, so neither order nor sharding can matter. Hashing happens during the one sequential pass
over the batches, and copies are subtracted afterwards; hashing after the sort would read memory at random.

XXH3-128 rather than SHA-256: peers are authenticated, so the hash only has to detect corruption, and every record
is hashed several times. This was a judgement, not a measurement.

A first version keyed the grouping by source port, as sequence spaces are. Two relays behind a replicator can see
different ports for one datagram, which would then count twice; grouping is by domain, and only the tally is by port.

sFlow has no export time, so two relays can put one datagram in adjacent windows. Remembering only the last
counted sequence would drop a datagram that was merely reordered across the boundary, so the checkpoint keeps the
runs of counted sequences of two windows.

## Operator actions

Sequence numbers and operator supersessions live in `AlarmFeed`, outside the checkpoint. Putting them inside would
make the digest depend on when somebody pressed a button, and `analyze` could no longer reproduce a cluster.
