# The worker's cost for a record

## Problem

The targets from UDP to publication leave a worker about 150 ns for a record on the plain fabric, and 330 ns with dual-homed hosts and bundles. A prototype that computed paths from the coordinates of a three-tier
Clos fabric had taken 86 to 161 ns and 146 to 309 ns. It had no deduplication, route changes, masking, port checks, labels or summaries. The plan was to make it a second, short loop beside the general one.

## Decision

**There is still one loop.** The profile did not support a second. On the plain fabric, all that the prototype computes differently is the walk, which takes a seventh of the time. Its other savings were work that it omitted.
The checks that a short loop would have run on a sample take about 4% there. The walk already reads compiled tables, and leaves them only for exceptions.

What made the other fabrics slow was in that loop, and was removed there:

- [The records of multihomed hosts](records-of-multihomed-hosts.md) were all traced, through several tables at each hop.
- A learned hash allocated its key, and followed four references to its model.

## Result

**Both targets are missed, and the plain fabric is no faster.** `WorkerBenchmark` ran on an otherwise idle AMD EPYC virtual machine of 32 cores, on the recorded windows of `record-cost` with seed 7. The two commits alternated three times
on the same messages. Each figure is the median of a run's four to eight warm passes, in ns of the worker's thread for a record.

| Fabric, and the worker's share | 367c65ff | c1616277 | Gain | Bytes allocated | Target | Floor |
| --- | --- | --- | --- | --- | --- | --- |
| Plain, 1/4 | 251, 262, 232 | 232, 265, 236 | None | 40 to 41 | 150 | 71 |
| Redundant, 1/4 | 1,526, 1,593, 1,606 | 602, 642, 626 | 2.5 | 136 to 67 | 330 | 121 |
| Redundant, 1/24 | 2,179, 1,653, 1,726 | 705, 683, 753 | 2.4 | 445 to 144 | | |
| Vendor hashes, 1/4 | 515, 530, 505 | 501, 447, 471 | 1.1 | 142 to 51 | | 31 |
| sFlow, 1/4 | 857, 1,009, 972 | 923, 779, 696 | Within the noise | 832 to 526 | | 108 |

The floors are estimates from counts of instructions, bytes and cache misses. They include decoding, and for vendor hashes they assume that later hops are dropped. Both builds got their messages grouped by shard, which only the
second does on a node. The second also has other changes of that time, to summaries and to sFlow's history, which account for sFlow's allocation. The fastest passes on the development machine took 149 ns on the plain fabric and 348 ns
on the redundant one. They are not typical.

## Each change

The method is that of [the multihomed hosts](records-of-multihomed-hosts.md#each-change), which has the other changes. All of these keep the answers.

| Change | Plain | Redundant | Vendor hashes |
| --- | --- | --- | --- |
| Ordering a task's messages by exporter, if they are already grouped by shard | 247 to 257 ns | 690 to 600 ns | 731 to 678 ns |
| Prefetching those messages, as the share of unpacking in the profile | 11.7% to 9.9% | 8.0% to 8.3% | |
| Learned hashes in flat tables, without an object for the key; on two cores, and together with the next row | | | 671 to 541 ns, and 137 to 52 bytes allocated |
| Reusing the tables of cables and hop reports, and no key for an unused label | | 101 to 68 bytes allocated | |

A node now orders the batches of an export second by shard, and gives a worker up to 2 MiB of them together. That was not timed alone.

## Wrong guesses

- **Ordering by exporter was expected to gain a quarter on the plain fabric, and gains nothing there.** That figure compared it with the order of arrival over the whole fabric, but senders already group messages by shard.
- Our first benchmark seemed to confirm the quarter, with 265 and 185 ns. Its input was already in order of exporter, since IPFIX times are whole seconds, and the two runs had different neighbors.
- A node passed one batch at a time to its worker, so the first version ordered only within a batch.
- Sharing the models of learned hashes that differ only in their seed gained little, because their tables of ranks differ too. Only the selectors are shared now.
- Chunks of 1,024 and 2,048 rows are no faster than 4,096, on either fabric.

## What stands in the way

These are shares of profiles on a busy machine, for a quarter of a window.

| Part | Plain | Redundant |
| --- | --- | --- |
| Deduplicating, unpacking and normalizing | 15% | 9% |
| Finding the hosts, and scoring | 17% | 13% |
| Walking the untraced records to their cables | | 13% |
| Tracing 31% of the records | 20% | 16% |
| Counting them on core links, and retaining them | 14% | 10% |
| Counting on host links and cables | 5% | 7% |
| Ports, metering points, labels and other checks | 5% | 10% |
| Tallies, remote records, summaries and evidence | 16% | 16% |
| Other | 8% | 6% |

No leaf has over 6%. A large further gain needs fewer traces or sampled host counts. Stride 8 with a mild stride of 2 would save an estimated 14% on the plain fabric, but
[it lost alarms and a second of delay](record-loop-limits.md#tracing-fewer-records-at-normal-load), and detection ranks above speed.

The scan allocates about 10 bytes for a record. The rest is for each message in the deduplicator, and for the buffers of the summaries.
