# Routing history and compiled tables

## Problem

A trace needs the routes of a flow's whole lifetime on 26,000 switches. Tables may be aggregated (a
few routes a switch) or not (millions of lines). A window must not recompile what has not changed,
and its result must not depend on how updates were batched, restored or discarded.

## Options

Those without a measurement were rejected on the sizes shown, which are computed, and not built.

| Option | Why not |
| --- | --- |
| A trie for each switch, searched at each hop | Several dependent misses a hop; one miss cost 160 ns here |
| A dense table of switch by rack | 26,000 x 22,000 entries are 2.3 GB |
| Classes cut at every prefix boundary in the fabric | One new prefix renumbers the classes and invalidates every table |
| One range of classes for each switch, and a default outside it | One load fewer, but one exception for a distant pod makes the range the whole fabric |
| A whole table for each version of a switch | 25,000 updates at distinct times on one large table are 25,000 compilations |
| **Chosen:** runs of classes with a timeline each, and a flat copy of the latest version | |

A class is a rack. If a prefix ever divides a rack, classes become hosts, once. One pass over a
switch's sorted prefixes resolves longest prefix match and time together. The flat copy has pages of
256 entries that are shared by content. Two details make the sharing work: group offsets are relative
to the switch, and a switch's own hosts may take any entry, since they are delivered directly.
The arrays are append-only, so earlier views stay valid, and are rebuilt when they have doubled.

With 5.3M routes the live heap, topology included, was 258 MiB (274 MiB with IPv6 host routes and
classes by host); with 144,000 routes, 191 MiB. Run-length coding of dictionary codes followed by
Zstandard put those 5.3M very regular routes into a batch of 53 KB.

## Ambiguity

Switches apply changes independently, so no global versions are enumerated. At each hop, all versions
of that one switch within the widened span must select the same link. The first hop at which they
disagree proves that two paths are possible, so the test is exact. It assumes that a switch applies
its own changes in order, and those of one millisecond together.

Updates that repeat the present value are dropped, and times before a view are erased from it. The
digest is therefore a function of the routes alone; a property test streams overlapping batches
through discards and snapshots and compares with one batch.

## What went wrong

- The default hash of the `Prefix` record put aligned addresses into a few buckets, which showed as
  `HashMap` tree nodes in a profile. It now has a mixing hash. Its gain was not measured by itself.
- Open-addressing maps with string keys were about a third of the CSV loading profile, since each collision
  dereferences a string. `java.util.HashMap` stores the hash. With the link-id map also made lazy,
  a cold start took 6.4, 7.3 and 8.0 user seconds against 6.4, 7.8 and 8.8, alternating on one core
  of a machine at load 40: a small gain at best. In that profile, 40% was JIT compilation and 20%
  the kernel clearing pages, so a faster parser would not change much.
- Saved variants of the files exposed silent misreads: `time_ms` in seconds, and an empty route file.
  Both are refused now. Data frames write `ecmp_seed` as `7.0` because hosts leave it empty; that is
  accepted. `4.29E+09` stays refused, because a spreadsheet has rounded it.

A change cost time in proportion to the switch's whole table, until [shared prefix sets](shared-prefix-sets.md).
