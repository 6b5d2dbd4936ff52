# The localizer's fixed cost, and what sharding by pod would gain

## Problem

A window had a fixed cost of about 4.6 CPU-seconds on three nodes and the full fabric, and at 1.5M links it took longer than its 5 s. The plan was to shard the state
of host and rack links by pod, because they are 96% of the links.

## The profile contradicted the plan

`LocalizerBenchmark` replays recorded summaries. The full fabric had 0.4M records/s and two faults. The large one had 999,424 hosts, 133,248 switches, 3,031,296 links and
0.1M records/s; its column was taken after the first two rows of the next table. The machine was busy, and its speed varied by half between runs.

| Share of the localizer | Full fabric, 0.92 s | Large fabric, 4.3 s |
| --- | --- | --- |
| Baselines, candidate filter and counts, which the plan would shard | 12% | 26% |
| Diagnostics and other passes over links | 11% | 31% |
| Coverage, for each exporter | 23% | 23% |
| Models of the exporters | 15% | 5% |
| Inference and drain advice | 25% | 7% |

Most of the rest is peer groups and the checkpoint. So the planned shards would have moved an eighth of the work on the full fabric, and removed none. They would also have added a round,
because inference reads the counts and baselines of up to 1,024 siblings of each candidate, and drain advice those of whole tiers. We cut the total work first, and divided the passes among
the localizer's threads. **Sharding among nodes and incremental checkpoints are not built.**

## Changes

All keep the digests. The times are those of the second pass of runs that shared the machine at the same moment.

| Change | Its own gain |
| --- | --- |
| Coverage groups the sources once, in their stored order, instead of three times in hash order. Exporter models are in an array. Statistics are visited by range | 914 to 812 ms, and 610 to 547 MiB allocated. The three were not timed apart |
| Drain advice stops above the racks, and has no streams in its sums | 812 to 742 ms, and 547 to 445 MiB |
| Routed links are a bit set. Excess rates are sparse. The filter looks up one slot for three bands. Diagnostics keep 20 links instead of sorting all, and skip links without a parallel one | Not timed apart. In profiles of the large fabric, the filter fell from about 470 to 300 ms, the excess test from 170 to 110 ms, and `Positions.addProblems` from 430 to under 40 ms |
| Link classification, the excess test, the searches for floods and volume drops, and the checkpoint's sections run on all threads | No CPU time, but latency |
| Each zone is one subtree | Two edges of the tree cross between three sites, whatever the number of nodes. Bytes were not measured |

## Result

On a new seed of the full fabric, the localizer took 801, 839 and 867 ms a window, against 1,063, 1,084 and 1,017 ms before these changes, in simultaneous pairs. It allocated 553 MiB instead of 743.
The later commit also has new features. **The aim was 500 ms.** [Three analyzers with 3M links](separate-machines.md#the-figures-of-a-million-hosts-before-reducers) went from 6.8 to 4.6 s a window, which includes gains of the workers.

## Rotation

A later round joined the exporters' state by merging sorted lists, and vectorized the passes over links. Two passes over the full fabric took 1,106 and 989 ms instead of 1,197 and 1,199, in one busy run each.
Above 4,096 links, a window also derives the detectable loss of only a twelfth of the links, and repeats the tests of a link's records only when it is due or they are unusual. That part was not timed alone; diagnostics had been a fifth of the localizer.

The first version of the rotation had two defects. A link kept its cause for up to a minute after only a link set could name it, so that test runs in every window again.
Its page gave a loss that could be 110 s old as current, so the API and the console now state the age. Deriving all links in the listing window would have kept the age under a minute, but would put twelve windows' work into one.

## A thousand faults at once

With 500 host, 400 rack and 100 spine faults from one instant, the localizer took 4.1 to 6.8 CPU-seconds a window, of which attribution was 76%. That part runs on all cores.
Selecting the causes was 2%. We ran `analyze` on the 65 s after the onset, once for each limit. No run had a false alarm.

| Limit on attribution | CPU-seconds of the whole run | Alarms | Named |
| --- | --- | --- | --- |
| **None but the 2,048 candidates** | 157 | 691 | 935 |
| Suspects that can get an alarm share 15,000 flows | 152 | 508 | 900 |
| Contested suspects beyond the 64 strongest are fitted in every fourth window | 142 | 701 | 925 |
| The same, and so are those beyond 192 that can get an alarm | 139 | 668 | 910 |

We guessed that the cost follows the flows. A sample has only about 50 here, and a suspect costs about 8 ms whatever its size. Every limit named fewer faults, which ranks above speed, so none was kept.
Without a limit, three analyzers that shared four cores took 3.4 s a window in one run, and their last digest equaled that of `analyze`.
The third row is the one to take if a localizer of two cores must carry such an event.

## The checkpoint

It has 24.9 MB on the full fabric, and 12.6 MB compressed: baselines 6.2, exporter models 1.7, coverage 1.7, candidates 1.6. Only the reference offsets, 0.5 MB, stay the same from one window
to the next, so sending changed sections would gain 4%. Every mean moves in every window. Incremental checkpoints therefore need state that changes more rarely, which changes verdicts.

## What is left

The profile is now flat. Coverage and the exporter models wait for memory: each exporter has some 40 small objects, which are decoded, copied by the collector and encoded in every window.

1. Keep that state in columns by switch index.
2. Shard by exporter before sharding by link. An owner already has all messages of its exporters, so their tallies and rows need not travel. Coverage needs a few sums and medians
   over each region and tier, which could come from the window before, as the model does.
3. A link's counts come from exporters everywhere, so shards of link state need an exchange between all owners. That pays from about 3M links on.
