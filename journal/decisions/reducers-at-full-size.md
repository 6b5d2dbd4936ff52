# Reducers at full size

**Questions.** Where does a window's time go on the plain, redundant and million-host fabrics, before and after the partitions move to reducers? Does the delay at a million hosts fall from 6 to 12 to 24 analyzers?
One machine cannot answer them: generating, relaying and counting 20M records/s needs over 100 cores, and it has no distance between sites. The cluster is that of the
[earlier tables](redundant-fabric-at-full-size.md): 24 analyzers of 4 cores in three sites, and 12 machines of 8 cores for 36 relays and generators.

Do 1,000 analyzers still carry the full fabric with reducers, with no longer a delay than the 2.2 to 4.6 s before? They need twelve times one machine's memory, so twelve share each of 84 machines of 8 cores,
[as before](separate-machines.md).

## Result

**With reducers, all three fabrics stay in real time, and no window was skipped on 24 analyzers. No fabric meets its target for the delay.** Every figure is from one run. Each cluster had other virtual machines, whose speeds differ by up to
a factor of two, so the rows below show no single change's gain; [reducers](reducers.md), [partition blobs](partition-blobs.md), [the localizer's critical path](localizer-critical-path.md) and [parallel fits](parallel-fits.md) have those.

| Median delay in s, without the start's backlog | Plain, 3.9M/s | 39M/s | Redundant, 3.9M/s | 39M/s | Million, 20M/s | 59M/s |
| --- | --- | --- | --- | --- | --- | --- |
| e9d04f72 | 2.2 | 2.3 | 9.5 a step | | 17 a step; 33 of 39 skipped | |
| Partitions in one process (5e5774fd, 367c65ff) | | | 4.0 a step | | 6.4 a step; 13 of 28 skipped | |
| Reducers (f6f970d0) | 1.6 | 2.8 | 2.5 | 22 | 3.2 | |
| A shorter serial part (0e2956c8) | 1.3 | 1.6 | | | 2.8 | 6.2 |
| Parallel fits and confirmed advisories (4f67a776) | 1.7 | 4.2 | 2.3 | 17 | 2.8 | 13 |
| Target | 1 | 1 | 1.5 | 1.5 | 2 | 2 |

The last row's six clusters ran at the same time, and the tunnel and other tenants took 20% to 33% of their CPU time, against 6% to 26% before. That explains part of its higher figures. Another part is probably real: a link with a confirmed advisory
is refitted in every window, and the plain run had two. **The plain surge needs a paired run of the two commits.** The first three rows had 36 relays, and the later surges of the larger fabrics 54, as did the plain run of 0e2956c8.

## Where the time goes at 4f67a776

The seeds are 9720013, 9720012 and 9720011. The surges are `--surge 90 160 10`, `120 80 10` and `160 60 3`. Times are medians in ms, and three figures are the times at which half, 90% and all of the nodes had finished.

| Stage | Plain, 3.9M/s | 39M/s | Redundant, 3.9M/s | 39M/s | Million, 20M/s | 59M/s |
| --- | --- | --- | --- | --- | --- | --- |
| Windows | 9 | 30 | 12 | 14 | 14 | 11 |
| Watermark to the localizer | 87 | 94 | 102 | 546 | 106 | 874 |
| Preparation, if it is late | 1 | 1 | 0 | 270 | 0 | 315 |
| Counts, by owners | 57, 115, 206 | 92, 230, 375 | 126, 214, 304 | 210, 536, 1,524 | 126, 238, 396 | 229, 410, 627 |
| Merging them, then the reducers | 157 + 113 | 160 + 213 | 154 + 157 | 96 + 505 | 150 + 216 | 280 + 375 |
| Rates | 30 | 53 | 47 | 49 | 48 | 57 |
| Coverage and filter, by reducers | 68, 99, 152 | 86, 150, 192 | 82, 114, 148 | 132, 234, 296 | 81, 113, 169 | 145, 245, 298 |
| Candidates | 61 | 34 | 57 | 44 | 78 | 85 |
| Evidence, by owners | 15, 47, 70 | 28, 78, 133 | 38, 78, 134 | 144, 266, 436 | 47, 103, 188 | 223, 365, 458 |
| Merging it | 211 | 556 | 224 | 174 | 222 | 651 |
| Conclusion | 351 | 1,480 | 550 | 1,412 | 704 | 1,764 |
| Encoding, storage and commit | 231 | 342 | 242 | 251 | 277 | 343 |
| **A step** | **1,919** | **3,560** | **2,212** | **4,866** | **2,750** | **4,944** |
| Delay, with any backlog | 1,777 | 4,134 | 2,331 | 17,042 | 2,763 | 13,161 |
| The busiest owner's work | 261 | 2,051 | 580 | 5,276 | 1,701 | 5,133 |
| Limit | 430 | 450 | 430 | 450 | 440 | 460 |
| All cores: computing, sending, on disk | 4%, 3%, 1% | 15%, 6%, 1% | 13%, 4%, 1% | 37%, 6%, 1% | 26%, 5%, 1% | 33%, 6%, 1% |
| All cores: waiting; tunnel and other tenants | 72%; 20% | 46%; 32% | 60%; 23% | 27%; 30% | 44%; 24% | 27%; 33% |
| The localizer's cores computing in the conclusion | 57% | 49% | 56% | 58% | 59% | 61% |
| The busiest analyzer over the mean | 1.7 | 1.2 | 1.4 | 1.2 | 1.2 | 1.2 |
| The generator's lag in s | 0 | 0 | 0 | 0 | 0 | 3.9 |

The limit is six round trips of 70 ms, plus the conclusion's CPU time divided over 96 cores. "Computing" includes the collector and the compiler. The shares of the cores cover each whole phase, with the start's backlog.

The plain run's counts were exact. In the redundant surge a relay's machine sent up to 2.3 s late, 17 datagrams were refused as late, and one window lacked 241 records. In the million-host surge 68,660 were late, and six windows were short;
at 0e2956c8 that surge was exact, with 7,091,880,155 records. The redundant surge of f6f970d0, with 36 relays, also dropped 90,918 datagrams at the sockets, which is unexplained.

## Other sizes

| Run | Result |
| --- | --- |
| Million hosts at 20M/s on 6, 12 and 24 analyzers | A window takes 8 to 11, 6.0 and 2.75 s. The first two skip windows, and were stopped before their counts were checked. One of the twelve was twice taken for failed, with nothing in its log |
| 1,000 analyzers, fbbb6fe0, seed 9720006, 150 s | Exact counts, both alarms after 20 s. The delay is 2.8 s at the median, and 1.9 to 3.0 s except for three windows of 4.3 to 6.7 s. Half of the owners count in 19 ms, 90% in 74 ms, and the last in 429 ms. The analyzers used 143 cores, against 81 in the earlier, longer run |
| `wavecrest-bgp` on 6 analyzers, seed 9720014, 260 s | Exact counts, both faults paged within 36 s. The delay is 2.0 s at the median, and at most 2.9 s after the first 45 s |

## What stands in the way

- **The conclusion** is the largest stage: 0.35 to 0.7 s at the normal rate, and 1.4 to 1.8 s in a surge with faults. It takes about three times as long as in a warm replay, and the compiler has 7% to 16% of the localizer's cores in it at the normal rate.
  The other 92 cores wait, so the next step is to share its fits, and to stop refitting confirmed links.
- **Tails.** In each round, the last node takes two to seven times as long as the median one. At 0e2956c8, merging at a zone's root took only 7 to 9 ms, so a round costs its slowest node and a round trip. Repeating slow work elsewhere would cut that.
- **Records.** In the two larger surges the busiest owner works 5 s on a window, and the analyzers need 1,270 and 820 ns a record. That needs cheaper records or more owners.
- **A surge's first window** adds 4 to 11 s on those fabrics, which does not clear before the surge ends. Owners size their workers by the previous window, which is the likely cause.
- **The start.** The first seven windows count and conclude in series, because the model changes in each, and take 6 s each at a million hosts.
- **Rebalancing** starts a new attempt, which resends and recounts the moved shards of every open window. It cost 4 to 9 s, and the plain run had three on uneven machines. A move should start at a future window.

## Wrong guesses

- We expected the merges in the tree to be slow because of their bytes or CPU time. They were 1% to 2.5% of the samples. Most of their time was the owners' splitting, which that stage included, and waiting for the slowest owner.
- We suspected TCP's slow start after idle periods. The machines use BBR, and we did not test that setting.
