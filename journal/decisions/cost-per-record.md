# The cost of a record, sixth round

## Problem

UDP to publication carried 0.4 of nfcapd's records per CPU-second. The plan was to profile the whole path and remove the largest costs one at a time. **On the plain fabric we found
no cost that was both large and removable.** The gains below are for sFlow, multihomed hosts and opaque hashes. [Performance](../../docs/performance.md) has the current figures.

## Profile

async-profiler with kernel stacks, over the second half of `compare-udp medium 160 120`, on four cores of a busy Xeon. The total is 1,087 ns a record.

| Part | ns | Its largest pieces |
| --- | --- | --- |
| Workers | 350 | Tracing 82, scoring 48, core links' counters 24, unpacking 33 |
| Localizer | 150 | Audits of slow hosts 68, which are four attributions in each window |
| Relay | 234 | `recvmmsg` 43, reading fields 26, packing 39 |
| Nodes' event loops | 142 | No method above 7. About 60 are in code that is interpreted or still profiled |
| Compilers | 136 | |
| Nodes' disks | 43 | The scrubber's reads are 10 |
| Collectors | 22 | |

No leaf has over 22 ns. Idle threads and polling, which we had suspected, are under 20 ns in all.

## JVM options: none adopted

`bin/analyze.options` on relay and nodes, in three simultaneous pairs of 60 s on a quiet EPYC machine. The figures are millions of records per CPU-second.

| Input | Default | With those options |
| --- | --- | --- |
| `medium`, whole run | 0.50, 0.57, 0.56 | 0.52, 0.61, 0.59 |
| Its last 40 s | 0.83, 0.97, 0.85 | 0.85, 0.97, 0.87 |
| Full fabric, whole run | 0.68, 0.82, 0.80 | 0.70, 0.84, 0.83 |
| Its last 40 s | 0.70, 0.90, 0.80 | 0.71, 0.89, 0.82 |

The compilers fell by 30 to 57 ns, but the compute threads rose by 14 to 48 and the event loops by up to 25. The gain ends with compilation and the loss does not, so nodes keep their options.

Four runs of `analyze` under G1 shared four cores, on 99M records of the full fabric. The default took 106 CPU-seconds, no safepoints in counted loops 108, `UseAVX=2` 110, and `analyze.options` 102.

Two collector threads and no refinement threads took 13 to 18 ns, against 21 to 144. **That comparison is void:** the variant beside it failed to start, so it had a half-empty machine, and its
compute threads were a quarter faster too. It does show how much busy neighbors cost the same code.

## Each change

All keep the digests, except the first. Each figure is one simultaneous pair of runs of `analyze` on a busy machine.

| Change | Its own gain |
| --- | --- |
| The localizer merges sorted exporters, vectorizes its passes over links, and derives detectable loss in rotation | About 10% of the localizer before the rotation; see [its cost](localizer-cost.md#rotation) |
| A number above all retained sFlow fingerprints needs no search, and leases are visited without streams | 18.7 to 16.8 CPU-s on 4.8M samples |
| With cable choices: a pair of switches for each class in one word, LAGs and cables' counters in loops of their own, a record's cables looked up once, and uniform pages copied | The scan fell from 2,027 to 1,762 ns a record, and the run from 178 to 171 CPU-s. They were not timed apart |
| Frontiers survive a change of the view, except those of changed switches | Nothing in `analyze`, which has one view for a window. A node's worker had rebuilt them for each second of routes |
| Workers reuse tracers in later windows | Frontiers 9 to 3 CPU-s and the run 147 to 137, in 8 windows with 30 route changes a minute |
| A route probe is traced once if its path is the same at all of its times | Not timed. The probes were 0.12 s of a window on the plain fabric and 0.4 s with vendor hashes, in three traces each |
| A sorted list instead of a hash map for a distribution | Not timed |

The full dual-homed fabric has 25,000 frontiers, which cost a worker a CPU-second to build.

The tracer's changes together, on relay and nodes at 1M records/s, in three alternating runs of 45 s on a quiet EPYC machine. The figures are millions of records per CPU-second of the whole run.

| Full fabric | Without them | With them |
| --- | --- | --- |
| Dual-homed hosts with prefixes, and bundles | 0.08, 0.08, 0.08 | 0.12, 0.11, 0.11 |
| Opaque hashes, export at the racks | 0.18, 0.19, 0.17 | 0.23, 0.22, 0.21 |

All six dual-homed runs seemed to lack 0.3% of the records. The relay had read every datagram. The generator counted a record when it entered a datagram, and a rack's second switch never sends its last open one.
It now counts by datagram.

The localizer's change was checked on 19 paired runs of `evaluate faults coverage large --no-oracle --first-seed 7500001`. All results of their 114 faults, and all coverage figures, were equal. One fabric had over 4,096 links.

## What failed

| Attempt | Result |
| --- | --- |
| A loop that touches the nodes of the prefix index before the lookups | 160 to 209 ns. Hashing twice cost more than the overlapped misses gained |
| Sending a changed switch to the tracer's slow path instead of appending its new table | Correct, and landed in 6cc2de4a, but a reused tracer would keep such switches slow for minutes |

The final comparison of UDP rates with nfcapd and a09a53a7 gave no figures. `compare-udp` never started its cluster in any of the six runs, probably because that machine lacked nfcapd, and the driver waited until its timeout.
Only the runs of `analyze` beside it finished. A driver should first be tried once with the settings of its final run.

Those runs counted 490 fewer of 49.7M sFlow samples than a09a53a7. On the first 20 s of that scenario, the simulator delivered 10,132,410 samples. The release counted 10,131,850, and both 8ae3520a and the changed leases 10,131,810.
So the difference precedes this round. It is a multiple of a datagram's ten samples, which suggests refused datagrams; we did not confirm that.

## What is left

1. A dual-homed record is always traced, where a plain one is with a chance of 31%. Only the last hop needs that.
2. Behind bundles, each summary allocates a dense table of all links, about 150 MB on the full dual-homed fabric.
3. The tracer looks both hosts up again, at about 100 ns a record if hosts have prefixes.
4. Learned hashes cost 1,470 ns a record in the scan, of which no method has over 76.
5. The frontiers' limit of 64 MiB is three quarters used at 200,000 dual-homed hosts. A larger fabric of that kind would discard them within a window; that is not measured.
