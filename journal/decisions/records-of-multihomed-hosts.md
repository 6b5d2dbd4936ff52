# The records of multihomed hosts

## Problem

A worker took four to six times as long for a record with dual-homed hosts and bundles as on the plain fabric, and that kept the full-size cluster from real time in a surge
([measurement](redundant-fabric-at-full-size.md)). Every record was traced in both directions, and its ACKs from two switches, because only a trace tells the destination's cable.
Each hop also looked up its bundle, its half on a branch and its arrival in tables of the whole fabric. The tracer had 41% of the profile, and the counters of core hops 9%.

## Options

| Option | Outcome |
| --- | --- |
| Find the cable by one hash, at the switch above the destination in the first uplink's plane | Not adopted. The prototype reads the latest routes, so a route change makes the answer depend on timing. It also assumes planes |
| Count an untraced record on both cables by half | Rejected on paper. Outliers count on the true cable, so any uneven split, such as a failed cable, would seem a fault |
| Estimate a cable's records from the trace sample | Rejected on paper. It raises the variance of the mild band by half on the links that have the fewest flows |
| A table that skips from a pod's switch to the one that selects the cable | Not built. It replaces two hops in cached tables by one lookup that misses, for an estimated 2% of a node's time |
| **Walk each untraced record in the direction of its connection's data, and keep only its first and last hop** | Chosen |

The walk is the tracer's own loop, with its exceptions for route changes, so it holds for any topology and for the routes of the record's time. The counts of host cables equal those of tracing everything.
`CableScan` and `NamedCables` now count all rows instead of the traced flows, so the comparison of siblings is exact too.

The bundles that the cabling determines have computed numbers (`FixedBundles`): a LAG, a hop on one of two ACK branches, and both cables of a host. A flow needs no table for them, a tracer no object,
and a summary gathers them for each block of 64 links. That removed a dense table of 150 MB from each summary.

## Each change

`WorkerBenchmark` had an eighth of window 10 of `record-cost/redundant.yaml`, seed 7. The machine's 32 cores had a load of about 30, under which equal code varied by a factor of two. Three builds therefore ran at once **on one core**, which
gives them the same neighbors and inflates all of them. Each figure is the median of four to six warm passes, and only those within a group of rows compare.

| Group | Build | ns a record | Its own gain | Answers |
| --- | --- | --- | --- | --- |
| 1 | 367c65ff | 1,728 | | |
| | Messages ordered by exporter, and hosts looked up once (6c8aab8c) | 1,508 | 1.15 | Equal |
| | Computed bundles, a host's cables in columns, and ports looked up once (2e18d0da, with all records traced) | 1,085 | 1.39 | Equal |
| 2 | That build | 1,091 | | |
| | The trace sample with stride 2, which the former rule gives | 928 | 1.18 | Change |
| | Stride 5 | 793 | 1.17 | Change |
| 3 | That build | 748 | | |
| | No core hops for untraced records, columnar prefix lookups and label hashes, and a bit set before the hop reports (ac65c8a6) | 685 | 1.09 | Equal |
| | Prefetched messages, and cached shares of bundles (6fa35f81) | 669 | 1.02 | Equal |

The product is 2.6, and the idle machine gave 2.5. The cached shares matter more to a small worker: with 1/24 of the window, encoding the link rows fell from 11.2% to 7.6% of its profile.
[The worker's cost](worker-cost.md) has its figures.

## Accuracy

The former rule divides the records by the core links, which a second switch in each rack doubles. The stride now ignores that doubling, so a core link keeps about 16 traced records in a window instead of 32.

`record-cost/accuracy-redundant.yaml` has 3,072 dual-homed hosts, with about the full fabric's records for each uplink. It is too small to be sampled, so the stride was forced.
Both columns have the same records: 68 runs from seed 6600000, and 68 from 6610000. The rule was chosen after the first 68. The intervals are 95% intervals of the paired differences.

| 2,040 faults | All traced | Stride 5 | Lost, gained | Difference in points | Delay |
| --- | --- | --- | --- | --- | --- |
| Named | 1,529 | 1,534 | 23, 28 | +0.25 ± 0.69 | +0.20 ± 0.21 s |
| Of the 816 on host cables | 490 | 496 | 5, 11 | +0.74 ± 0.96 | +0.19 ± 0.36 s |
| Of the 642 on rack uplinks | 556 | 554 | 9, 7 | -0.31 ± 1.22 | +0.42 ± 0.38 s |
| Of the 582 on members of bundles | 483 | 484 | 9, 10 | +0.17 ± 1.47 | -0.05 ± 0.36 s |
| With an alarm | 598 | 598 | 16, 16 | 0.00 ± 0.54 | -0.09 ± 0.28 s |
| False alarms, among 1,088 other events | 0 | 0 | | | |

The second 68 runs alone named 750 faults instead of 749 (+0.1 ± 1.0 points). A loss of half a point in naming is outside the interval; for alarms it is at its edge. Faults on rack uplinks may be named 0.4 s later.

The suite `redundancy` adds shutdowns of members, VXLAN, sFlow and everyday operations. In 48 paired runs from seed 6620000 with the same forced strides, 234 of 294 faults were named instead of 235, and 115 had an alarm
instead of 116. Neither had a false alarm. Several of those fabrics have too few records for the rule to allow stride 5.

**Loads.** Drains rest on them. In the recorded window of the full fabric, no host cable's load changed, and the sum over the core links changed by 0.006%. The largest understatement on any of the 450,000 directed core links
was 2.0% of its capacity, against 2.9% on the plain fabric, which has had stride 5 all along.

Mild outliers are still all traced in a surge. Thinning them would save an estimated 5% of a node at ten times the usual rate. It was not evaluated, because such runs cost ten times as much.

## What failed

| Attempt | Result |
| --- | --- |
| Looking ports up for a whole run of one exporter, without branches | 7.8 against 6.5 ns. Removed |
| Counters in blocks of eight hops, with the ACK words apart so that no row spans two cache lines | Core hops rose from 6.5% to 9.0% of the profile, and from 9.3% to 11.8% on the plain fabric. The index arithmetic seems to cost more than the lines. Removed |
| Prefetching in the sample of remote records | 6.3% to 5.3% of a small worker. Not worth three more loops |
