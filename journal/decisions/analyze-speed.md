# The speed of `analyze`

## Problem

The target is 5M records per CPU-second. The baseline (25d6621) did 0.9M on the full topology.
**The target is not met.** A first round reached 1.26M on one thread and 0.58M on sixteen; the
[second](#second-round) 1.63M and 1.37M, start-up included.

## Result

User plus system CPU-seconds of the whole process, start-up included; median and range of three alternating
runs on a 32-core AMD EPYC virtual machine. The two `wavecrest` runs ran at the same time. The
detector also gained features between these commits, so the difference is not only this work.

| Dataset | Threads | 25d6621 | e003436 with the JVM options below | Wall time, before and after |
| --- | --- | --- | --- | --- |
| `wavecrest`, seed 12, 25 s, 98.0M records | 1 | 112 (108 to 121) | 78 (75 to 88) | 85 s, 62 s |
| The same | 16 | 183 (149 to 190) | 168 (157 to 193) | 24 s, 25 s |
| `medium`, seed 5, 150 s, 18.5M records | 1 | 30 (28 to 31) | 27 (25 to 29) | 16 s, 17 s |
| The same | 16 | 57 (56 to 62) | 32 (31 to 34) | 7 s, 12 s |
| `small`, seed 5, 2.6M records | 1 | 16 (15 to 16) | 11 (10 to 13) | 5 s, 6 s |
| The same | 16 | 26 (24 to 29) | 14 (13 to 15) | 5 s, 6 s |

Fewer workers trade wall time for CPU time: `medium` on 16 threads now takes 5 s longer.

## Record loops

One window of 20M records, repeated in a warm JVM; ns a record for the whole step. The machine was
overloaded (load 25 to 60), and one version varied by 30%, so only rows that ran at the same time compare.
The window's digest or its checkpoint was identical before and after each change.

| Change | Before | After |
| --- | --- | --- |
| Counters and path classes in staged loops; full tables no longer mark every route as changed (23e26ce) | 745 | 559, 668 (a separate run) |
| That and scoring in staged, mostly branch-free loops (d9a0058) | 947 | 536 to 743 |
| A loop of only loads before the counter updates | 501 to 654 | 507 to 576 |
| Batches of 1,024 instead of 256 flows (both 0f66603) | 507 to 576 | 477 to 522 |
| Batches filled by column, one counting loop fewer (e003436) | 586 to 728 | 598 to 668: no measurable gain |

The route check was 12% of the baseline's profile. A switch's first routes counted as a change, so for the
first 180 s of every dataset each hop took the slow check. The tracer's own benchmark dates its tables 0 and
never showed it.

## The compiler is a third of a run

We had looked only at steady-state profiles. By thread, C2 took 18 of 50 CPU-seconds on `medium` (40M records)
and 27 of 81 on the full topology. Each stage loop was compiled on stack replacement, again as a method, and
again inside each caller; one caller took 6.6 s in four compilations. User CPU-seconds on a quiet machine, one
thread, all variants at the same time, median of three:

| Options | 2.5M records | 18M | 36M, full topology |
| --- | --- | --- | --- |
| Default | 17.7 | 29.5 | 47.6 |
| `InlineSmallCode=800` | 15.3 | 25.8 | 41.4 |
| That and tier 4 thresholds ten times higher | 12.8 | 21.7 | 35.1 |
| `InlineSmallCode=800` and an AOT cache trained on `demo` | 13.4 | 22.9 | 38.5 |
| `InlineSmallCode=800` and `MaxNewSize=384m` | 15.1 | 26.4 | 42.9 |

At 800 the decoder's generated readers no longer inlined their fields, so the launcher uses 1500.
`GCTimeRatio=12` kept the heap of `medium` at 0.7 GB instead of 4.6 GB; clearing new pages had been up to
17% of a profile. The AOT cache is not used, because it needs a training run at build time.

## Workers

With 16 threads `medium` took 135 CPU-seconds, against 50 on one, because every worker builds and
encodes its own group tables and link rows. A minimum of 200,000 records a worker, plus 4 a link, made it 69.
On the full topology one more worker costs about 70 ms a window.

## What failed

- Branch-free varints, since the link row codec was a quarter of a localizer's profile. On mixed values
  writing took 3.8 ns instead of 3.0 and reading 3.4 instead of 3.2; on one-byte values reading was four times slower,
  and under C1 writing was twice as slow. Removed.
- Hoisting the test for early flows out of the tracer's hop loop: no measurable gain. Removed.
- We designed a partition of records by destination, to keep the counters in the cache, and dropped it:
  `medium`, whose tables fit the cache, was not faster for each record. Instructions matter as much as misses.

## Second round

CPU-seconds, median and range of three alternating runs on an otherwise idle machine, with up to four commands at a time. The
record loop is in [record-loop.md](record-loop.md); the detector also grew between these commits.

| Dataset | Threads | 25d6621 | 2958702 | Wall time, before and after |
| --- | --- | --- | --- | --- |
| `wavecrest`, 98.0M records | 1 | 113 (104 to 120) | 60 (59 to 61) | 86 s, 45 s |
| The same | 16 | 166 (160 to 198) | 71 (70 to 76) | 21 s, 27 s |
| `medium`, 18.5M records | 1 | 27 (26 to 27) | 25 (25 to 26) | 14 s, 16 s |
| The same | Default: 16, then 4 | 65 (64 to 66) | 29 (28 to 30) | 8 s, 14 s |
| `small`, 2.6M records | 1 | 14 (13 to 15) | 13 (13 to 15) | 5 s, 7 s |

A warm window of the full fabric takes about 7.5 CPU-seconds, or 2.6M records per CPU-second: 4.8 s in the worker, 1.5 s
reading, 0.5 s in the localizer and 0.7 s collecting garbage. The other 22 s of the run are start-up and compilation.
Small fabrics gained nothing on one thread: they are not sampled, a quarter of `medium` is the compiler, and a quarter of the rest the localizer.

### Against nfcapd

`benchmarks/scripts/compare-analyze` at f2b873c on a busy machine, in records per CPU-second:

| Dataset | Runs | `analyze`, 1 thread | 4 threads | nfcapd 1.7.1 |
| --- | --- | --- | --- | --- |
| `medium` | 3 | 0.69M (0.69M to 0.75M) | 0.64M (0.57M to 0.65M) | 3.20M (3.14M to 3.58M) |
| `wavecrest` | 1 | 1.48M | 1.34M | 0.26M |

So `analyze` is above twice nfcapd on the full fabric only because nfcapd slows down with 25,000 exporters. It kept 89% of
the records at 10,000 datagrams a second, and 29% at 40,000, with 0.27M. We did not reproduce the design study's 1.7M for that case, and did not
profile nfcapd. About 9,000 of the exporters sent each datagram from a new port, because of the sender's descriptor limit.

### Why sixteen threads doubled the CPU time

With 16 workers from the first window, the pool took 158 CPU-seconds where one thread took 48, and the excess was in code that had been
discarded by the end of the run: the profiling tier. Every thread increments the same counters there, and all of them stay in that
tier until one compiler thread is done. The outlier paths first run in the second window, so it happens twice. With two workers in the
first window, at most 5 later, one decoder and 3 collector threads, the pool took 64 s (busy machine, one run each). Workers now double
with each window, from one. Each needs 8 records a link, and the default is 4 threads, because one decoder feeds no more.

Collector threads were second: the default number for 16 cores took 15.8 s, and 3 took 6.3 s. The launcher gives `analyze` two.

### Memory

The first touch of a page costs about 3 s per GB on these machines, and neither the parallel nor the serial collector collects the old
generation while it can grow. `wavecrest` on one thread, busy machine, one run each:

| Variant | Resident | System time |
| --- | --- | --- |
| Parallel | 6.0 GB | 20 s |
| Parallel, 200 MB nursery | 5.3 GB | 18 s |
| Serial, 96 MB nursery | 5.0 GB | 12 s |
| G1 | 2.7 GB | 6 s |
| Parallel with `System.gc()` between windows, 0.1 s each | 2.0 GB | 2 s |

The last is used, with a nursery of at most 256 MB, since its adaptive size still reached 4 GB in some runs. The first two rows also had a
`FlowRecord` allocated for each record, 63% of all allocation: one method was too large to inline, so escape analysis failed.

### Compiler options without gain

C2 compiles about 1,600 methods, none for more than 0.4 s, and scoring and counting are a tenth of its time. On `medium`, all within the
noise of 26 to 28 user seconds: `LoopOptsCount=6`; `MaxInlineLevel=6` with `FreqInlineSize=150`; lower tier 3 thresholds; and tier 4
thresholds 3 to 7 times higher again, which halved C2's time and lost as much in slower code. C1 alone saved 2 of 13 s on `small`.

### Other commands

One run each on three cores of a busy machine, in CPU-seconds and wall time:

| Records | `simulate` | `decode` |
| --- | --- | --- |
| 0.1M | 2.8, 1.6 s | 1.9, 1.2 s |
| 2.6M | 5.0, 2.3 s | 4.8, 3.4 s |
| 12M and 18.5M | 8.0, 3.3 s | 19.5, 17.9 s |

`decode` was the worse, with 1 µs a record, nearly all in the JSON generator. Rendering a message's own fields once took 10% off its
user time on 2.6M records (two runs each), with the same bytes. It stays on one thread.
