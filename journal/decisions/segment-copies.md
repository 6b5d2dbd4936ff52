# Storing three copies cheaply

## Problem

The cluster has 800 ns of CPU for each record, including senders and analysis. Each record is received once,
sent on twice, and written and synced three times.

All figures here are from one shared 32-core EPYC VM on ext4, with other work running, so CPU time is more
reliable than wall time. The load was one window of the `wavecrest` dataset, restamped and sent repeatedly at 4M
records/s to three nodes of four threads. A record took 21.5 bytes.

## Roofline

A network hop passes over the bytes five times: heap to direct buffer, into the kernel, out of it, zeroing the
frame, direct buffer to heap. That is 15 passes for three hops. Batching, stripping the header, hashing and three
checksums add about seven. At 10 GB/s, 22 passes over 21.5 bytes take 47 ns. Three synced writes at 0.3 CPU-s/GB
take 19 ns. The floor of this design is therefore about 70 ns a record.

At 0006913, when the step only deduplicated, the nodes took 230 ns a record and the sender 61 ns in the steady
state, and a window was published 129 ms (p50) after its watermark. A second run, measured from the fifth window
instead of the ninth, took 398 and 82 ns: until files are recycled and the heap has its size, this VM's page
faults cost more than the copying. With the detector the nodes took over 1,000 ns, so the work stopped at the
changes below.

## Files

A file for each segment needs a directory sync and an allocation for each, and small windows would pay both
many times. Segments are instead appended to 64 MiB files with one sync for everything that queued up, and
retention renames the oldest file to be the newest. Entries carry their file's number, which invalidates the
previous contents without zeroing them.

CPU-s/GB of the writing thread for 1 GiB in 4 MiB writes, each synced, range of three runs:

| Writes | New files | Recycled files |
| --- | --- | --- |
| buffered, 256 KiB calls (chosen) | 0.49 to 0.61 | 0.25 to 0.33 |
| `O_DIRECT`, 256 KiB calls | 0.46 to 0.53 | 0.41 to 0.48 |
| `O_DIRECT`, 1 MiB calls | 0.28 to 0.31 | 0.19 to 0.29 |

Recycling halves the cost and raised throughput from 0.9-1.1 to 1.6-1.8 GB/s. `O_DIRECT` was expected to win
clearly. It gains at most 0.1 CPU-s/GB, 6 ns a record, and would need aligned entries, so it was not built.

## Changes

Gains are computed from single-thread timings over 256 MiB, since they are below the noise of a cluster run.

| Change | CPU-s/GB | Gain for each record |
| --- | --- | --- |
| Send and write a segment's batches as they are, instead of concatenating them | 0.11 to 0.15, once | about 3 ns, and 21 bytes of allocation |
| Holders check CRC-32C instead of XXH3-128 | 0.05 to 0.07 three times, instead of 0.10 to 0.14 twice | about 1 ns |
| Zstandard level 1 on segments (rejected) | | 21.7 to 16.1 bytes, for 102 ns |

The profile had shown 8% in XXH3, so the checksum was expected to gain ten times as much. It stays because it
halves the time that a holder's event loop spends checking a copy. Compression would pay only where a byte on the wire
costs more than 9 ns.

Segments were first sealed on the compute pool. There they queue behind the previous window's workers, so on a
busy node nothing is copied for as long as a round runs, and network and disk must carry a window in the gaps.
Sealing takes about a millisecond and now runs on the event loop. A simulated test shows the difference; a
comparison of real runs on the overloaded VM showed none above its noise.

## Retention

Files with uncommitted windows were at first never deleted. Every failed attempt can store its windows again, so
a cluster in a crash loop would have filled its disks with files that only a commit could release, and then been
unable to commit. They now become deletable two attempts later.

## Garbage collector

Batches live for 5 to 10 s, long enough to be copied and promoted, and a holder receives 4 MiB frames that die
at once. Single runs of 80 s with the first detector; pauses are summed over the three nodes.

| Threads, heap | Collector | Nodes, ns/record | Pauses, s | Longest, s | Full collections |
| --- | --- | --- | --- | --- | --- |
| 4, up to 6 GiB | Parallel | 1,157 | 20.3 | 1.1 | 7 |
| | Parallel, never shrinking | 1,161 | 24.3 | 1.3 | 7 |
| | G1 | 1,170 | 11.3 | 0.7 | 0 |
| | G1, never shrinking | 1,184 | 10.9 | 0.8 | 0 |
| | ZGC | 1,265 | | | |
| 4, fixed 5 GiB (later code) | Parallel | 1,029 | 24.3 | 1.0 | 13 |
| | G1 | 1,064 | 9.3 | 0.4 | 0 |
| 1, up to 2.8 GiB, 1.2M records/s | Parallel | 1,377 | 15.6 | 0.8 | 7 |
| | G1, never shrinking | 1,469 | 8.1 | 0.4 | 0 |

Most of the pause time is system time: first touches of the pages into which survivors are copied. Fixing the
heap size was expected to remove it for the parallel collector and did not, because that still walks through
its whole old generation before reusing any. G1 costs 1 to 7% more CPU and halves the pauses. That matters more,
because a pause of 3 s looks like a dead node.

## The whole cluster against the baseline

An otherwise idle 32-core EPYC VM. Three nodes share 12 cores (`taskset -c 0-11 bin/waveline cluster start`).
`replay --speed 0` sends `simulate wavecrest --seed 21 --duration 60`, 238M records, from a RAM disk on 4 other
cores. CPU is user and system time of the nodes and the sender from the start of `replay`, JIT compilation
included. The commits ran alternately.

| Commit | Records per CPU-second | Nodes, CPU-s | Sender, CPU-s | Wall time, s |
| --- | --- | --- | --- | --- |
| 25d6621 (baseline) | 476,000, 677,000, 573,000 | 441, 309, 368 | 59, 43, 48 | 64, 46, 53 |
| 3051acd | 720,000, 706,000, 673,000 | 288, 292, 307 | 43, 45, 47 | 44, 45, 48 |

The median gained a factor of 1.23, but the ranges touch. Much of the 433,000 first recorded for the baseline was
the busy machine.

`bench wavecrest --threads 5 --set duration_s=65` on the same 12 cores at 3051acd held 4.1M records/s with correct
counts and alarms. After the warm-up it reached 956,000, 967,000 and 1,019,000 records per CPU-second (nodes 893
to 952 ns, senders 89 to 94 ns), and published 2.2 to 2.4 s (p50) and 2.7 to 2.9 s (p99) after the watermark.
The target of 1.25M is missed by a fifth. The data path measured 230 ns of the nodes' time, so the rest has to come
from the step.

## Direct writes after all

The table above made `O_DIRECT` look worthless, but a profile of three nodes showed 63 ns a record in the writing
threads. Until retention starts recycling, every write takes new page cache, and memory that the virtual machine has not
used lately is very expensive. `dd` of 1 GiB in synced 4 MiB writes, system seconds:

| Writes | New file | The same file again |
| --- | --- | --- |
| Buffered | 4.56 | 0.29 |
| Direct | 0.16 | 0.14 |

Entries need no alignment: a write reads the partly filled last block, and pads its own end with zeros, which end a scan
like a torn header. A node's writing threads went from 8.2 CPU-s for 7.1 GB to 4.9 for 9.8 GB, or 25 ns a record for three
copies.

## Where the time goes now

Three nodes with TLS on four cores, 585M records in windows of 65M, before the change of allocator in
[transport.md](transport.md). Nanoseconds a record over all nodes, start-up included:

| Threads | User | System |
| --- | --- | --- |
| Event loops: three hops, TLS, validation, hashes | 73 | 57 |
| Disk writes | 11 | 14 |
| Garbage collection | 36 | 23 |

That is three times the design study's 66 ns, which had no TLS. Each pass that was suspected of being redundant is small:
validation and the identity index about 8 ns together, the hash 4 ns. None was removed.

## What grew after an hour

A node's directory was still growing after an hour. Four simulated hours of `small` with a 128 MiB limit showed segments
constant once full, and indexes constant after the first hour. Blobs hold the verdict and manifest of the last 720
windows, released in pages of 240, so they grow for 80 minutes. An unreferenced blob also stays for a minute of real
time, so in that unpaced run they rose to 310 MB and fell to 200 MB with its speed.

## A cold cluster through `replay`

`benchmarks/scripts/measure-efficiency DATASET replay` with `simulate wavecrest --seed 21 --duration 40` (159M records) on
an idle 32-core machine, without pinning, three alternating runs. The later commit includes the analysis's own gains.

| Commit | Records per CPU-second, sender and nodes | With the nodes' start | `replay` alone, CPU-s |
| --- | --- | --- | --- |
| 6af825f | 377,000, 504,000, 502,000 | 340,000, 452,000, 451,000 | 58, 36, 35 |
| 3c9f73c | 925,000, 1,019,000, 976,000 | 827,000, 901,000, 868,000 | 30, 28, 29 |

## Holders chosen by delay

At 40M records/s on 16 separate machines, each node needed 118 MB/s inbound, two thirds of it copies, and the machines
gave 66 to 253. The slowest one's copies lagged by 6 to 19 s and set the whole cluster's rate, since a holder was replaced
only after lagging 5 s on one segment.

An origin now estimates each neighbour's delay from its recent and pending copies, and takes the fastest of the next
eight, still in three zones. Estimates under 250 ms count as equal, so a healthy cluster uses the same holders and
connections as before. Counting only pending copies was rejected, because it keeps the slow node's link full, and that
link also carries the node's own ingest. Repair would have fetched the avoided copies again at full speed, so a fetch that
takes over 150 ms is now followed by a pause of a second.

Nine local nodes at 2M records/s, one of them stopped for 0.7 s of every second from the 12th second on; one run each:

| Holders | Copies received by the slow node, MB | Peer bytes a record | Publication after warm-up, p50 |
| --- | --- | --- | --- |
| Fixed | 437 | 32.3 | 1.7 s |
| By delay | 316 | 33.7 | 1.5 s |

At this rate an origin sends one segment a second, so retrying the slow node is a large share; the extra bytes are
probably repair. This shows that copies move, not the gain under a real bandwidth limit. A slow *owner* still has to send
two copies of everything: forwarding along a chain of holders, or fewer shards for it, is not built.
