# Link partitions, sparse tables and deferred learning

## Problem

One localizer decoded the counts of every link, ran every pass over them, learned every baseline, and wrote all of that into its own checkpoint.
More analyzers changed nothing. An earlier objection to dividing it was that inference reads arbitrary links: siblings, parallel links, and the hops of slow flows.
[The manual](../../docs/internals/link-partitions.md) describes the result.

## Method

The scenarios are `wavecrest` with three faults and an incast, for 90 s and seed 7600001. The workers' merged answers of the last six windows were recorded, and then replayed on
one thread through `Localizer` and `LocalPartitions`. The figures are that thread's CPU time for a window, in the last of three or four passes. The machine was shared, with a load of 50 to 110 on 32 cores,
so equal runs differ by up to 20%.

## Results

| 312,192 links, 1M records/s | Before (8f98492a) | After (11878fce) |
| --- | --- | --- |
| Localizer, three alternating runs | 655, 620, 700 ms | 319, 380, 339 ms |
| All partitions together | 56, 52, 60 ms | 408, 471, 439 ms |
| Localizer's checkpoint | 26.1 MB | 3.4 MB |
| Whole checkpoint, compressed | 14.2 MB | 19.9 MB |
| Replies of the link partitions: prepare, count, filter, evidence | none | 0.4, 3.0, 0.1, 4.5 MB |
| Windows with a miss | | 0 of 18 |

"After" also has the diagnostics, the drain loads and the coverage in partitions, and the bounds on inference. Each change of this entry by itself:

| Change | Gain or cost |
| --- | --- |
| Counts, filter, scans and learning in the partitions | About 70 ms leave the localizer (10% of the samples of a profile before), and 14.6 MB of its checkpoint. It is the precondition for moving the other passes |
| Rows for the localizer | It spends about 10 ms on decoding them, and the partitions 45 ms on encoding them |
| Deferred learning | About 25 ms of the 70 ms leave the critical path, and the partitions' checkpoints no longer wait for inference. The pods store 5.1 MB of counts (4.0 MB compressed), for about 60 ms of encoding and decoding |
| A checkpoint for each pod | The baselines compress to 7.6 MB instead of 6.1 MB, probably because their byte planes are now short |
| One sample of links instead of several | Removes a miss from every window, which fetched 7.9 MB and cost 75 ms on the localizer |

**In one process the division is a cost, not a gain.** The sum of all CPU time rose by about a tenth, and the compressed checkpoint by 40%. The gain is that 55% of the time now
runs on any number of threads, and later on other machines.

Other fabrics, after the change, in two runs each:

| Fabric | Localizer | All partitions | Localizer's checkpoint | Pods' checkpoints | Evidence replies | Windows with a miss |
| --- | --- | --- | --- | --- | --- | --- |
| Redundant, 624,384 links, 0.6M records/s | 716, 922 ms | 1,419, 1,635 ms | 4.8 MB | 63 MB | 19 MB | 0 of 18 |
| A million hosts, 3,033,040 links, 1M records/s, 60 s | 973, 978 ms | 3,376, 4,200 ms | 5.8 MB | 208 MB | 23 MB | 0 of 12 |

A fabric of 45,000 hosts with port counters, opaque hashes, blackholes, drains and reboots had a miss in 1 of 30 windows.

## What a miss does

| Option | Outcome |
| --- | --- |
| Fetch inside the read | Blocks the localizer's event loop once partitions are remote. Rejected |
| Prove that the prefetch is complete | About 60 classes read links, and they change. A forgotten one would give a wrong verdict without any sign |
| Return zeros, record the miss, and repeat the window from the checkpoint and the kept replies | Chosen. Inference needs no change and no undo log. The prefetch becomes a matter of speed, and a test can remove it altogether |

A read that wrongly gets zeros can throw, so an exception in a pass with a miss is discarded with that pass.

The readers outside the candidates' neighborhoods were found by logging the stack of each read that was not prefetched, on ten scenarios and then at full size.

| Reader | Solution |
| --- | --- |
| The ages of all hops of slow flows | The prepare round returns the young links as runs |
| Full, flooded and dropped links | The partitions evaluate the predicate and return lists. Scanning the fetched rows instead would have depended on the prefetch without any miss |
| Central switches | Integer sums by switch, decoded only in the few windows that need them |
| The most significant link behind opaque hashes, which depends on the fabric's totals | Each partition returns the Pareto front of outliers and exposure |
| The medians of parallel links, which can be in several pods | The localizer computes them for the learn command |
| Sampled ACKs, the rotating check of port counters, tracked drops, contradicted hosts | Each lists its links before the evidence round |
| Ports that the evidence round reports as abnormal | A fetch round before inference, without repeating anything |

One miss remains by design: the first window with port counters.

## Equal verdicts

Verdicts without their digests were compared before and after the first commit: all 18 windows at full size were equal, with a miss in each. So were those of 505 of the 519 detector tests that run whole windows.
The search for the other 14 found four differences:

- **A shadowed variable.** The condition for learning the dispersion used a local set of slow hosts with the name of a field, and the rewrite took the field. Corrected. The next two points were
  suspected first, and eight tests still differed after both were ruled out. Comparing the checkpoints section by section found it in one run.
- **Flags that are not stored.** The restart of a candidate reads two flags that last for one window, and it now happens in the next. The learn command carries them.
- **The hosts' tail rate** no longer leaves out a link in the one window in which its partition restores it. Exactness would need a second prepare round. With the same change in the old code,
  the nine tests about learned hosts that had differed give equal verdicts.
- **An overstated speed** is reported one window later, in five tests.

The medians of parallel links are now taken before any link of the window is restored. No test showed a difference. Above 2,000 links of a class, the smaller samples are
now subsets of the large one, so verdicts of large fabrics differ in their noise.

## What did not work

- **The filter without its cache.** Skipping idle sums and computing the rest directly was simpler, but took the filter round from 48 to 79 ms on the plain fabric. The cache stays, and only weighted rows, which never
  hit it, skip their idle sums.
- **Counts without branches.** Packing varints with `Long.expand` gave no gain above the noise: 82 to 98 ms for encoding all checkpoints before, and 107 ms after, with the coverage added.

## What remains

- The evidence round fetches the neighborhoods of all 2,048 candidates, although only those with enough evidence are compared with their siblings.
- With sampled headers, the lossy flows cross most links, so most rows are fetched.
- The localizer still joins and compresses the host offsets, two bytes a host, before the freeze.
