# Records per CPU-second, third round

## Problem

The target was twice the records per CPU-second of 236a423. A larger detector had instead put 3a4a5fa 15% below it.
**The target is missed.** At cdfeb79, `analyze` is 8% above the release, and the cluster equals it
([figures](../../docs/performance.md#on-one-machine)).

## Roofline

CPU-seconds by async-profiler, kernel time included, on a busy machine. One run each, after most of the changes below.

| Part | `analyze`, full fabric, 137M records | `replay` of those, three nodes | `relay`, `medium`, 29M records, three nodes |
| --- | --- | --- | --- |
| Compilers | 17 | 32 | 15 |
| Workers and merges | 34 | 40 | 11 |
| Reading and decoding | 11 | 10 | 2 |
| Localizer | 8 | 11 | 3 |
| Event loops and disk | | 19 | 9 |
| Collector | 7 | 11 | 4 |
| Start, inventory, routes, UDP | 3 | 10 | 8 |
| Sum | 80 | 132 | 52 |
| Of that, under frames that were not yet optimized | 8 | 23 | 13 |

Twice the release would be about 39 s in the first column. **Workers that cost nothing would leave 46 s.** In the other two columns
they would leave 70% and 80%. No single part can therefore close the gap. The difference between runs of 60 s and 150 s is
325 ns a record, or 3.1M records per CPU-second, against 355 ns in the release.

In C, on the same machine, a gather in the L1 cache takes 0.75 ns, and an independent load 1.7 ns from a table of 4 MB and 10.5 ns
from one of 16 MB. A record has four counter updates and about four such misses, so a worker's floor is roughly 40 ns of misses
and 50 ns for some 70 gathers. A warm worker takes 220 ns:

| Stage | ns a record |
| --- | --- |
| Counters and host profiles | 46 |
| Tracing, of 31% of the records | 42 |
| Deduplication, digest, expanding and checking rows | 37 |
| Scoring | 23 |
| Retaining outliers and samples | 11 |
| Host lookup and classification | 7 |
| A dozen smaller loops | 20 |
| Encoding the answers, and what the stage timers left out | 35 |

The machine code shows why. C2 needs 40 instructions for an iteration of the tracer's entry loop or of the counter loop, a third of them range
checks and moves of spilled array addresses. Doing without those means `Unsafe`, or the incubating Vector API.

## Each change

Worker changes were timed on one recorded window, with the versions in separate class loaders of one process, alternating on sixteenths of
it. Two copies of the same code differed by 2% to 10% there, so the single steps are rough. All answers were equal byte for byte.

| Change | Its own gain |
| --- | --- |
| A hop's counters in three words of narrow fields, with overflows in a sparse map; 15 MB instead of 45 MB | 5% of a worker |
| No hashing for hosts within one address range; loops of scoring and tracing split until they vectorize | 8% |
| Deduplication in one array for each domain; the loop over mantissas split, which had 142 instructions; paths copied at a fixed length | 7%, not timed apart |
| Chunks of 4,096 rows instead of 1,024 | 15% and 7% in two runs; 2% on `medium` |
| The first three passes over the links on one thread, since threads contend for profiling counters | The localizer of `analyze` 14.0 to 8.3 s |
| Methods with hot loops are compiled after 2 calls instead of 100 | `analyze`: 7% on `medium` (two runs), 5% on the full fabric (one) |
| The serial collector for `analyze`, with early tenuring | Collector 7.1 to 4.1 s, in a run that also had a larger nursery and compact headers |
| Some library methods and varints are not inlined | C2 8.0 to 7.4 s on `medium` |
| A coded fragment is hashed once; fewer workers on a node; a full collection only after growth | Not timed |

Digests were equal before and after the first four rows on 17 random scenarios, among them opaque hashes, sFlow, packet sampling and IPv6. That
check came too late: 0456dd5 read each bundle's counters twice although reading now cleared them, as its parent did, so healthy
siblings behind opaque hashes got alarms until d081532. The comparison has both sides fixed.

## What failed

- **Chunks of 256 rows** gained nothing, and 8,192, 16,384 and 65,536 lost 10%, 18% and 30% against 4,096. We had expected small chunks to win.
- **Collecting a message's bits as runs, and packing them in one short loop**: 54 ns a decoded record instead of 50.
- **Read buffers of 16 and 32 KiB**, to keep 64 captures in the L2 cache: no gain.
- **Prefetching host counters again before the addition** lost 4% to 5%. We had guessed that larger chunks evict them.
- **A path for constant attributes, and a search loop in the normalizer**: at most 2%, within the noise.
- **Options**, on an idle machine, three runs each: `UseAVX=2`, no spilling to vector registers, less inlining, no type profiles and no compressed
  references were all within 3% on the full fabric. Still higher thresholds lost 12% on `medium`.
- **Method profiles in the class cache**, trained on the very dataset, gained 7% on `medium`, and 4% on the full fabric. That training would add about 30 s to every build.

## Many nodes at a low rate

We had blamed the tables of all links for the 0.44M records per CPU-second of 32 nodes at 4M records/s. Six local nodes of the full fabric, at
the same 125,000 records/s each, show otherwise. An owner took 20 CPU-seconds in its first 50 s, and after 100 s this for each window:

| Part | Seconds |
| --- | --- |
| Records, all traced here | 0.37 |
| Event loop and disk | 0.21 |
| Compilers | 0.10 |
| Collector | 0.06 |
| Clearing and encoding the tables, and all other fixed work of a worker | 0.06 |
| Routing views | 0.04 |

The target of 1.2M leaves an owner about 0.43 s, and 0.47 s do not depend on the record loop.

## Left

- A batch is still copied out of its frame, under 1% of the cluster's time. All copies in user space are about 3%.
- sFlow is still joined and counted at the freeze.
- A stride of 8 at the normal rate would save an estimated 6%, but raises the variance of the mild band by a quarter.
- The localizer's cold code and the compilers are the largest part of a short run. JDK 25 cannot cache machine code.
