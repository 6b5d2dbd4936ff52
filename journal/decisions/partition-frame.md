# The frame of a partitioned step

**Problem.** One analyzer held the state of every link and exporter. On 24 analyzers a window of a million hosts took 17 s, while 71% of all cores waited. Before that work can move to other
machines, it has to be cut into pieces that share nothing, in a way that changes no verdict. This page covers the frame, the exporters, the checkpoints and the diagnostics of links; [another](link-partitions.md) covers the links' own state.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How is the digest made independent of the partitions' size? | The unit of checkpoints and hashes is the pod. A partition is only a run of pods, so even the stored bytes are equal for any size | A hash for each partition depends on the size. Hashing pods but storing partitions needs two encodings |
| Who owns the links above the spines? | Link partitions, like all others. The core switches form pods of their own | The localizer, as first planned. That is a second copy of every pass |
| Who owns exporters outside the inventory? | One more exporter partition | The localizer, for the same reason |
| How are the parts stored? | As sections of the existing checkpoint format. Readers of open alarms and learned hashes, backups and recovery needed no new format | A manifest is needed only once the parts are on several machines |
| `IntervalCheck` needs the medians of all racks | A partition computes in the count round what each rack's sums would become, and learns them in the filter round, when the medians arrive. There is no lag and no further round, for 23 bytes a rack | Medians of the previous window would correct a wrong interval one window later, and the baselines would learn that window. A sample of racks could miss the few that sample |
| `SliceLatencies` needs the fabric's timeout, and the switches below a core switch | It stays on the localizer, and reads a few bytes for each exporter. It was 0.6% of the profile at a million hosts | In a partition it needs a lag, and is wrong for a region of only core switches |
| The diagnostics of links read results of inference | Maintenance ties and down ports are applied on the localizer after the merge. Open alarms, contradicted ports and the rate of sampled ACKs lag one window | Running them after inference is one more round trip on the critical path |
| `MissingTraffic` | Only its scan over all links runs in the partitions. Its few drops stay central, because links in series lie in different pods | |

The rounds are those of the design: prepare, count, coverage, filter and evidence. A first window has one more count, and a miss adds a fetch.

Two results differ from before. For tunnelled flows, a link's detectable loss now follows from its own sampled ACKs and not from the mean of its parallel links, which can lie in other pods.
And a cable whose port is up in the very window in which its records count as stopped is a standby at once, instead of at the next counter sample.

## Measurements

`SummaryRecorder` and `LocalizerBenchmark` replayed the last six windows on one thread, with three faults and an incast (seed 4102). The machine was shared, with a load of 30 to 100 on 32 cores,
and passes differ by up to 26% after the first. The figures are CPU ms a window. The record rates are a quarter and a tenth of the targets, to keep the runs short, so inference is understated.

| Million hosts, 2M records/s | Localizer | Exporter partitions | Link partitions | Their checkpoints | Splitting and packing | Sum |
| --- | --- | --- | --- | --- | --- | --- |
| Coverage and drain loads still central (2be79606) | 3,548 | 221 | 2,252 | 627 | 169 | 6,817 |
| Both in partitions (d66c1bc1) | 1,407 to 1,432 | 634 to 672 | 2,450 | 926 to 998 | 250 to 273 | 5,665 to 5,826 |
| No miss, and remote records split by region (ce276781) | 781 to 824 | 397 to 435 | 1,814 to 1,861 | 669 to 737 | 119 to 132 | 3,827 to 3,942 |

Other changes landed between the rows, and the load differed, so the profiles say more about each change by itself:

- Coverage was 17% of the first profile, all on the localizer. Its move, together with its rewrite, cut the localizer's count round from 892 to 27 ms, and its checkpoint from 281 to 23 ms. Joining the regions' results costs 40 to 60 ms.
- The diagnostics are 5% of the profile, now in the link partitions. With the drain loads, their move cut the messages of the evidence round from 145 MB to 26 MB.
- At first every region received the remote records of all racks, which was simplest. Encoding them eleven times was half of the splitting, and a region needs only its own racks and two totals.
- Misses cost 284 to 321 ms a window in the second row, since a miss repeats the localizer's work.

The last row by round, in its last pass:

| Round | Localizer, 1M hosts | All partitions | Messages, MB | Localizer, full fabric at 1M records/s | All partitions | Messages, MB |
| --- | --- | --- | --- | --- | --- | --- |
| Load and prepare | 59 | 473 | 2.0 | 39 | 86 | 0.4 |
| Count | 26 | 473 | 9.3 | 5 | 80 | 3.7 |
| Coverage | 36 | 94 | 3.0 | 12 | 11 | 0.6 |
| Filter | 117 | 393 | 1.7 | 35 | 38 | 0.3 |
| Evidence and inference | 521 | 954 | 25.6 | 271 | 101 | 6.4 |
| Store | 17 | 536 | | 12 | 91 | |
| **Share of all CPU time** | **20%** | **76%** | | **46%** | **50%** | |

The messages are those to and from the localizer, uncompressed, including its part of the workers' summaries.

**One process is not slower.** ce276781 and e9d04f72 replayed the full fabric at 1M records/s (seed 4103) in turns, each on its own recording. This includes the bounds on inference and on drain advice.

| ms a window | e9d04f72 | ce276781 |
| --- | --- | --- |
| CPU time before the freeze | 62, 48, 51 | 110, 123, 97 |
| CPU time after it | 1,084, 947, 1,095 | 707, 799, 685 |
| Wall time after it, on four threads of the loaded machine | 1,157, 1,058, 980 | 494, 600, 464 |
| Uncompressed checkpoint, MiB | 27.6 | 32.4 |

## What stands in the way

- All partitions still run on the localizer's machine, and `Summaries.split` runs there too, once for each child of the tree. It belongs on the owners. Only the localizer's part of a split summary has a merge function.
- After the freeze, the localizer still takes 0.7 s of CPU time at a million hosts. Siblings, the peer groups and passes over all switches (routes, local coverage, slice latencies) are the largest parts.
- The evidence round brings 26 MB to the localizer at a million hosts, twice the estimate.
- An exporter partition runs on one thread, so a fabric of one region has serial coverage.
- `LocalizerShareTest` still fails as expected: 0.66 of the allocated bytes remain, against bounds of 0.32 and 0.29. Its fabric has only 1,024 hosts, where the localizer's fixed work dominates.
