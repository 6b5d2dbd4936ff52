# Copies within a site

Copies within a site are now the option `copies_across_zones: false`; see [known-4](../bugs/known-4-zone-loss.md).

## Problem

Three sites exchanged 0.9 Gbit/s a pair at 40M records/s, mostly copies of records that only `verify` reads. The target is 100 Mbit/s.

## Options

| Option | Result |
| --- | --- |
| Copies in three zones | `verify` survives the loss of a site. Kept as `copies_across_zones` |
| Always the own zone first | With two analyzers in a zone it halves the traffic, but puts six fragments 3 + 2 + 1 into zones of three. Not built |
| In the zone if it has a member for each copy or fragment; otherwise as before | Chosen. Small clusters do not change |
| Indexes within the zone too | Saves 1 Mbit/s for each million records/s, but repeats could not be answered after a site's loss. It is the planted bug `index-in-one-site` |

## Measurements

`tools/benchmarks/scripts/measure-site-traffic wavecrest RATE` at be02efa0: nine local analyzers, TCP payload between them, one run each. Senders are left out.

| Records/s | Copies | Between two other sites, Mbit/s | To the localizer's site | From it |
| --- | --- | --- | --- | --- |
| 0.97M | across zones | 42 to 80 for all six directions, 59 on average | | |
| 0.97M | within the zone | 0.7 | 8.9 | 21.5 |
| 3.88M | within the zone | 3.7 | 13.9 | 25.1 |

A straight line gives 40, 76 and 70 Mbit/s at 40M records/s. That is a tenfold extrapolation from two points, and 32 analyzers send larger summaries. A run at 7.8M ended
early because its load process exited; the log was lost. The first column is the indexes, at 8 bytes a message.

## Fragments by default

Erasure coding was off because fragments do not survive two lost zones. Copies within a zone do not either, so zones of six or more now use fragments. A zone
with fewer healthy members falls back to three local copies instead of sending fragments to other sites.

## Replacing only lost fragments

A new attempt cancelled each segment's replication, and with it the knowledge of which fragments remained, so all six were written again. The replication now
outlasts attempts, keeps its synced and pending writes on intact holders, and gives each replacement a new index: one fragment instead of six for one failed holder.
A segment that loses both a holder and some of its shards is still sealed again.

The first test summed the bytes written after the failure, and failed on another seed: the failed owner's messages had filled the survivors' unsealed
segments, which are first writes. It now counts each segment's fragments.

## One store for blobs and segments

They now share `storage.erasure`. The rest was not merged. A blob is a file on every node, acknowledged by a majority, pushed down a tree and deleted by reference;
a segment is appended to a log on three nodes and deleted by age. One store would keep both file formats, both placements and both deletions behind a switch.
Scrubbing and the detection of vanished files are still written twice.
