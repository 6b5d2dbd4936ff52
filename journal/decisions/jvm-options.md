# JVM options for nodes, relays and batch commands

## Problem

Everything began on the parallel collector, for its throughput. On three 4-core machines at 4M records/s the nodes
were 45% idle and still only just kept up: each paused for 0.6 to 1.2 s every 6 s, copying batches that live about
10 s, and since a round waits for every node, the pauses of all nodes add up on the critical path.

## Nodes

`bench`, full topology, 4M records/s, three analyzers of 4 cores and TLS, commit `d104104`. One run each, on different
virtual machines whose speed may differ.

| Collector | Window end to publication after 100 s | Backlog of the first windows |
| --- | --- | --- |
| Parallel | 23 s | Drains by 0.2 s per window |
| G1 | 6.2 s | Gone after 80 s |
| G1 with higher compilation thresholds | 6.4 s | The same |
| ZGC with those thresholds | 47 s | Grew to 55 s |

G1 frees the large frame arrays without copying them. On one machine (five runs each) it halved the total pause time at
the same CPU within noise, and had no full collections; the parallel collector's reached 2.8 s on a small heap, close to
the 3 s failure timeout. ZGC's result was not investigated. Nodes use G1.

## Relays

The guess was that collection pauses overflow the socket buffer, and that ZGC would cure it.
`compare-udp medium 160 30`, about 1M records/s, alternating, on a machine with other load:

| Collector | Load average | Records acknowledged of 29.04M | Records per CPU-second, steady |
| --- | --- | --- | --- |
| ZGC | 14 | 29.04M | 1.72M |
| Parallel | 12 | 28.67M | 1.93M |
| ZGC | 32 | 28.56M | 1.19M |
| Parallel | 50 | 28.97M | 2.48M |

Both lost datagrams in one run of two, and so did nfcapd (2.8M to 3.2M records per CPU-second), which has no collector.
The loss is scheduling delay against a 4 MiB socket buffer. ZGC only costs CPU, so relays share the nodes' options.

## Batch commands

They keep the parallel collector, except `replay`, which holds batches as a relay does.

## Compilation on nodes

The thresholds of [analyze-speed.md](analyze-speed.md) had shown no gain on four cores. On one core they do. A new node,
the full topology, 12 windows of 1.5M records, unpaced; variants at the same time, one run each:

| Options | Compiler, CPU-s | Analysis threads, CPU-s | Last window, s |
| --- | --- | --- | --- |
| Default | 20.8 | 24.1 | 2.4 |
| Tenfold thresholds and `InlineSmallCode=1500` (chosen for all commands) | 10.6 | 19.6 | 1.5 |
| C1 only | 1.5 | 30.2 | 2.7 |

What remains is spread over 1,300 compilations; the largest method takes 1 s. The serial collector on one core was no
faster than G1.

## Heap growth

On these virtual machines the first touch of a page costs 1.5 to 3.5 CPU-seconds per GB. That lengthens G1's pauses, G1
answers long pauses by growing the heap, and it starts marking only at a share of the grown heap, so dead batches are
never reused and every promotion touches new pages. `replay` of 119M records into three new nodes on four cores, with
16 GiB limits; ranges over the nodes, one run each:

| Options | Peak resident, GB | System time, s |
| --- | --- | --- |
| Initial heap 2 GiB | 2.8 to 3.8 | 12.2 to 16.5 |
| 600 MiB, young generation at most 400 MiB, 16 MiB regions | 2.9 to 4.2 | 12.1 to 15.3 |
| 600 MiB, young at most 256 MiB, 4 MiB regions, `GCTimeRatio=4` | 1.9 to 2.4 | 7.4 to 9.3 |
| The same without huge pages | 1.9 to 2.3 | 3.9 to 6.1 |
| 600 MiB, 4 MiB regions, `GCTimeRatio=4` | 2.1 to 2.4 | 5.9 to 6.8 |

The time ratio is what matters, and the launcher sets it with a 512 MiB initial heap. Huge pages stay: their cost is paid
once, and the tracer's tables are large. A tighter heap marks more often, so the topology's two million host and link
objects became a few arrays; marking then took 0.2 to 0.3 s of such a run instead of 0.5 to 0.9.

That was not enough: a later run reached 4 GB again with 1.1 GB live, because each expansion may double the heap, and
marking never began. `G1ExpandByPercentOfAvailable=1` makes the steps small. Two clusters at the same time on four cores,
windows of 22M records for each node, 11 GiB limits:

| Step | Peak resident, GB | Pauses, share of the time | Longest pause, s | Nodes, ns a record |
| --- | --- | --- | --- | --- |
| Default | 5.0 | 9.1% | 2.3 | 618 |
| 1% of the remaining heap (chosen) | 3.5 | 4.2% | 0.8 | 528 |

`GCTimeRatio=1` did as well on `replay` (1.7 GB for both), but would accept pauses for half of the time.

## Workers of a new node

As in [analyze-speed.md](analyze-speed.md), threads that run profiled code at the same time contend for its counters. A
node now starts with two workers, and from its third window adds two with each. `replay` of 119M records into three new
nodes of 14 threads on a busy machine, one run each: the analysis threads took 63 CPU-seconds instead of 86 in user time,
and 9 instead of 17 in system time, since fewer workers also touch less memory.

## Options without effect

Three new nodes and `replay` of 18.6M records of `medium`; five clusters at the same time on four cores. The nodes' user
time was 51.3 s with the launcher's options, 51.8 with `MaxInlineLevel=6` and `InlineSmallCode=1000`, 51.5 without loop
unrolling, 51.5 with four times higher thresholds again, and 48.5 with C1 only. What the compiler saves, the code loses.
