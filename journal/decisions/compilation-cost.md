# The cost of compilation in `analyze`

## Problem

On `small`, the optimizing compiler (C2) took 9.7 of 28.6 CPU-seconds, the first compiler (C1) 3.4, and code that was not yet optimized 6.3.
Three earlier rounds had tried compiler options one at a time and found nothing, because a run varies by more than an option gains.

## A factorial experiment

Each of 78 runs on `small` or `medium` had a random half of 16 changes, and the next run had the other half. The table has the regression's estimate of each change's own effect on
the CPU time of the process. The standard errors are 2 to 3 points, so no single row is certain. The runs had one core of a busy machine, with `ActiveProcessorCount=4`.

| Change | Effect | Adopted |
| --- | --- | --- |
| `InlineSmallCode=500` instead of 1500 | -5.5% | Yes |
| `FreqInlineSize=90` instead of 325 | -5.2% | Yes |
| A directives file that keeps C1 from inlining the `VarHandle` accessors | -4.8% | As `C1MaxInlineSize=8`, which is below their size and needs no file |
| No partial peeling and no profiled loop predicates | -3.3% | Yes |
| `C1MaxInlineSize=10` instead of 35 | -3.0% | With 8 |
| No register scheduling | -2.3% | Yes |
| Method profiles from `demo` in the ahead-of-time cache | -1.9% | No: it needs a second training run in every build |
| `Tier4InvocationThreshold=15000` instead of 50000 | +5.3% | The opposite, 100000, which was not measured alone |
| No feedback from the compile queues' length | +3.2% | No |
| Seven others: unswitching, split-if, higher loop thresholds, later C1, earlier stack replacement, no type profiles, no tier 2 | within 1.2% | No |

Less inlining had failed before, because it also stops the decoder's calls for each record from being inlined. `bin/analyze.options` now names those calls.
On 25 s of the full fabric, in one simultaneous pair of runs, C2 fell from 23.0 to 12.6 s and C1 from 4.0 to 3.0 s, while compiled code rose from 56.3 to 58.8 s.
The gain is a constant and the loss is not, so they would cancel at about two minutes of the full fabric. Nodes and relays run far longer, and keep their options.

## The nursery

`small` spent 1.0 s in full collections: its nursery was 2 GB, so the collection between windows always came first. The heap now starts small, and the nursery grows with the live data.
That left 0.2 s, and the resident size fell from 530 to 410 MB. A similar setting cost the full fabric 1.2 s more while its heap grew.

## The Vector API

With `--add-modules jdk.incubator.vector`, JDK 25 builds its ahead-of-time cache without the module graph and without linked classes, and warns at every start.
Vector code is also slow until C2 has compiled it, which is most of a small run. We did not build a loop with it.

## What is left

On `small`, the compilers still take 8.8 s and unoptimized code 6.6 s of 24. No method takes over 0.14 s to compile. Only a cache of machine code would remove that, and JDK 25 has none.
