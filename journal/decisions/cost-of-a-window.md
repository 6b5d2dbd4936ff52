# What the analysis of a window costs in a cluster

## Problem

The analysis took 530 to 600 ns a record in a cluster, and a warm worker alone 236 ns ([ingest-cost.md](ingest-cost.md), [worker-cost.md](worker-cost.md)). The target from UDP to publication is 400 ns.
We expected the difference to be repeated work. **No large waste was found, and the target is still missed by a factor of two.** The scan is 62% of the compute threads' time, and no other part is above 6%.

## Method

`NFCAPD=no compare-udp wavecrest 20 90` ran at 8f0b6999: three nodes with heaps of 6 GiB, 3.9M records/s, no faults and no route changes. The nodes, the relay and the load generators had 8 cores of a busy virtual machine of 32.
Every record was published. async-profiler sampled each node every 2 ms in the last 60 s, and the shares of the 44,182 samples of compute threads are scaled to those threads' CPU time. The profiler's own cost is included.

All threads took 815 ns a record: 417 for the analysis, 152 in the relay, 121 for the nodes' event loops and disks, 60 for their collectors and 46 for their compilers. The earlier 530 to 600 ns were measured on another
commit under another load, so the lower figure is not a measured gain.

## Where the time goes

A window has 19.4M records, so 1 ns a record is 19 ms a window. The second run lasted 130 s, had the change below, started with a longer backlog, and lost 0.3% of its datagrams at the sockets. The last two columns are estimates and proposals.

| Part | ns a record | Of that, unoptimized code | Second run | Grows with | Could cost | What to change |
| --- | --- | --- | --- | --- | --- | --- |
| The scan, with deduplication | 257 | 6 | 268 | Records | 150 | See [below](#what-stands-in-the-way) |
| Repeated scans | 0 | | Not separated | Attempts, replaced messages | 0 | Nothing |
| A worker's setup: the model and the tables of peer groups | 11 | 1 | 9 | Workers | 2 | Decode the model and build the level tables once for each node |
| Encoding count summaries | 20 | 0 | 22 | Workers and links | 8 | Add a node's tables before encoding them, and write the deferred column apart instead of copying the others |
| Splitting, merging and compressing summaries | 14 | 1 | 16 | Workers and links | 5 | The same, since a node then has nothing to merge. Encode straight into the partitions' parts |
| Coverage's sample of remote records | 16 | 0 | 18 | Exporters | 4 | It unpacks 64 or more records of each domain again, and looks up their hosts. The scan could do it, if the sample did not depend on the complete list of messages |
| Tallies of streams | 7 | 1 | 8 | Messages | 5 | |
| Collecting evidence | 7 | 1 | 9 | Outliers | 5 | |
| Link partitions | 22 | 5 | 25 | Links | 12 | Diagnostics and loads take almost half. Running them less often changes the digests |
| Exporter partitions | 9 | 2 | 10 | Exporters | 5 | |
| The localizer | 25 | 8 | 33 | Candidates and peer groups | 15 | A third is code that is not yet optimized |
| Checkpoints: encoding | 8 | 2 | 9 | Links and exporters | 4 | Half is the link partitions', mostly their pending counts |
| Checkpoints: compression | 5 | | 5 | Links and exporters | 5 | |
| Checkpoints: decoding | 3 | 1 | 4 | Links and exporters | 3 | Nothing: [it keeps digests independent of failovers](window-cost.md#wrong-guesses-and-failures) |
| Checkpoints: hashing and the second copy | Under 1 | | Under 1 | | | The disk threads take another 3 ns for blobs |
| Routing views | 7 | 1 | 7 | Nodes and switches | 1 | Every node visits every switch each second. Keep a list of the switches that changed. The common pool takes another 3 ns |
| Drains, with none requested | 1 | 0 | 1 | Links | 1 | |
| Other, mostly the pool itself | 5 | 2 | 6 | Tasks | 3 | |
| All | 417 | 31 | 451 | | About 230 | |

The worker's parts, which are the first eight rows without splitting and merging, take 318 ns. The parts that a worker alone does not have take 99 ns.

In JFR profiles from a run of 24 analyzers with a surge, each owner spent 55% to 62% of all its samples in the scan, about 5% on its answers, and at most 2% on routing views.

## What was tried

| Change | Result | Kept |
| --- | --- | --- |
| The thresholds are in a hash table instead of a tree, and are sorted when written | About 3 ns. Their lookups fell from 2.8 to 0.7 times the unchanged filling of level tables, in both later profiles. It is too small to see in the total. Answers and digests are equal | Yes |
| No unpredictable branches in coverage's sample | Its sums took 2.7 instead of 2.9 times the unchanged unpacking. The cost is probably cache misses | No |
| A worker waits until it has 2 MiB of batches | The scan took 210 to 242 ns against 223 to 253, in six alternating windows each of one cluster. Tasks already average 1.6 MiB, since each second's routes release their batches together | No |
| Tasks of 8 MiB | 207 to 258 ns against 224 to 252, in four alternating windows each, in a backlog | No |
| One worker for each node instead of three to five | The answers took 28 to 42 ns against 39 to 53, in the same run; the saving in merges was not measured. The scan did not change. One thread would then be busy for a third of the time at the normal rate, so a surge would begin with a backlog | No |

## Wrong guesses

- **Unoptimized code** is only 7% of the analysis after the first 30 s. It is 38% of the event loops.
- **Checkpoints** take 4% altogether.
- **Small tasks** were expected to explain why the scan is slower in a cluster. They are not small.

## What stands in the way

1. The other threads take 398 ns, so the target would be barely met with no analysis at all. With every estimate above, the total would be about 630 ns.
2. The scan takes 257 ns in the cluster. Alone, on the same busy machine, the median of warm passes was 150 to 170 ns, and single passes took 125 to over 200. Its largest leaves wait for memory: the hop counters take 29 ns, host profiles 10, and
   groups and levels 17. A dozen workers with separate tables probably displace each other from the shared cache, but that was not shown. It needs an idle machine with cache counters.
3. The nodes ran 10 to 15 workers for a window in the later runs, where the size of the input asks for 9. `WorkerCounts` adds workers when their elapsed time is long, which on shared cores includes waiting for a core. Each one adds fixed cost.
4. In one run with a backlog of 30 s, the [speed probe](slow-work-or-slow-node.md) took another 27 ns, on cores that were already short.
