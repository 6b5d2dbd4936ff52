# Tracing speed

## Problem

`analyze` has 200 ns for a record. The budget for two host lookups, the data path and the ACK path
was 80 ns. **It is not met**: the best median was 100 to 134 ns on a lightly loaded machine.

Design-study figures, not ours: decoding, tracing and counting took 270 to 510 ns one record at a
time, 220 to 320 ns in stages over column batches, and 90 to 200 ns with exporters from four pods. We
took from them column batches, flat tables, and device numbers that follow the graph's locality.

## Roofline

Microbenchmarks in Java on a virtual AMD EPYC with AVX-512 and 1 MiB of L2 cache, in ns an element:

| Table size | Dependent load | Loop of independent loads | The same with compaction in the loop |
| --- | --- | --- | --- |
| 256 KiB | 4.9 | 1.0 | 1.3 |
| 4 MiB | 165 | 1.0 | 2.0 |
| 16 MiB | 170 | 3.8 | 14.0 |

A vectorized murmur3 of premixed blocks takes 0.3 ns, a remainder 1.8 ns by division and 0.6 ns by
multiplication. A flow has 6.7 switch hops of 4 loads, and 6 loads for its hosts. At 1 ns a load and
1 ns of arithmetic a hop, the bound is about 40 ns; when the shared L3 cache is lost, about 130 ns.

## Steps

`FabricBenchmark`, 25,992 switches, murmur3, no route changes; ns a flow, median of 7 rounds of 4M flows.
Each row adds one change. The machine was shared (load about 4), and one version varied from 270 to
403 ns between runs, so differences under a quarter are not established.

| Change | All racks | Sources in 1/16 of the racks |
| --- | --- | --- |
| Hop by hop over 256 flows, two loops a hop (2f08342) | 344 | 254 |
| Host lookup in one loop for each table | 246 | 180 |
| Hop tables in separate loops | 193 | 140 |
| Remainder by multiplication | 184 | 148 |
| Vectorized hashing of all flows, arrived or not | 134 | 100 |

A second series ran under `perf` with inlining of the stages turned off:

| Change | All racks | Sources in 1/16 of the racks |
| --- | --- | --- |
| The last row above | 190 | 157 |
| Host index of one word a rack: 0.4 MB instead of 6.8 MB (b5c04a4) | 134 | 115 |
| Headers, rows and pages each in their own loop (7a70b6a) | 122 | 103 |

Run at the same time on a machine at load 27, the first version took 552 ns, and three processes of the
last (e32adaf) 173, 203 and 204 ns.

## Wrong guesses

- We expected 45 ns from the first version, by counting instructions. Its iterations were independent,
  but with a hash in the loop body few misses overlap. A loop must do little but load.
- We expected hashing and division to dominate. Hashing is now 5% of the time, and removing the division
  gained nothing that we could measure by itself.

## Not tried

The members are 1.9 MB, most of the tables. Storing links and next switches relative to the switch would let
switches share them, but only where ports are cabled regularly. Hosts with random addresses, as from
IPv6 autoconfiguration, fall back to a hash table of hosts; that case has not been timed.
