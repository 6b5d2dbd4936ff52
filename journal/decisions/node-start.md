# Node start

## Problem

A node should be ready within 5 s with 312,000 links. It loads 6,750 classes and parses 20 MB of CSV.

## Concurrent start-up (946dd55)

The topology, the HTTP server and the runtime now load side by side. `benchmarks/scripts/cluster-start.sh`,
alternating with 34c9e05 on an idle 32-core AMD EPYC machine; median (range) of three, in seconds:

| Case | Serial | Concurrent |
| --- | --- | --- |
| Full size, restart of a single node | 3.8 (3.8 to 4.1) | 3.4 (3.0 to 3.6) |
| Full size, restart of one node of three | 4.2 (4.2 to 4.2) | 4.2 (4.1 to 4.2) |
| Full size, a single node on one core | 8.6 (8.1 to 10.3) | 7.8 (7.7 to 8.2) |
| Full size, `cluster start` of three | 7.4 (7.3 to 7.4) | 6.4 (6.3 to 7.5) |
| 96 hosts, `cluster start` of three | 3.8 (3.6 to 4.1) | 4.1 (3.6 to 4.2) |

The gain was much smaller than expected, and one core misses the target. `cluster start` also parses the
topology itself before it writes anything.

## One core

Restart until a link query is answered, pinned to one core of a loaded machine, two runs:

| Variant | Run 1 | Run 2 | Outcome |
| --- | --- | --- | --- |
| Parse the CSV files | 12.9 | 8.0 | The JIT compiler takes about 40% of the CPU time |
| Decode the committed topology instead | 10.6 | 5.5 | Adopted for unchanged files, which a saved fingerprint identifies (352176c) |
| JDK AOT cache, 56 MB | 11.3 | 5.2 | Not adopted: it needs a training run in every build |
| Both | 6.0 | 3.5 | The way to the target on one core |
| C1 only | 7.0 | 5.4 | Rejected: the analysis needs C2 |

The second row was measured by leaving the files out of the configuration. The fingerprint adds reading and
hashing them, and was not timed by itself.

## Pid files

Comparing a process's command line with the configuration's path fails for relative paths. A node instead
holds a lock on its pid file, so `cluster stop` cannot signal a recycled pid.

## The class cache, and a cheaper decode

One node with the full topology on one core, until `/api/v1/topology` answers. The machine was busy (load average up to
70) and a core's speed varied by up to 1.7 times, so only variants of one run, which ran at the same time, compare.

| Run | Variant | First start, s | Restart, s |
| --- | --- | --- | --- |
| 1 | Default compiler options | 8.4 | |
| 1 | Higher compilation thresholds ([jvm-options.md](jvm-options.md)) | 8.4 | 7.6 |
| 2 | A cache with classes and method profiles, default options | 10.5 | |
| 2 | The same with the thresholds | 9.7 | 8.9 |
| 3 | Thresholds, no cache | 11.6 | 8.1 |
| 3 | Thresholds, a cache of classes only | 9.2 | 7.6 |
| 4 | Thresholds, direct decoding, one subcommand | 9.5 | 4.7 |
| 4 | That and the cache of classes (chosen) | 7.1 | 2.9 |

**Method profiles lost.** We expected them to be the main gain. With them the JVM seems to compile every method that was
hot in training, including start-up code that will not run again. Compiler time over a start and 12 windows was 26.9
CPU-seconds against 20.8 with default options, and 16.8 against 10.6 to 13.8 with the thresholds (runs 2 against 1 and
3), and no window was faster. JDK 25 stores no machine code. The launcher turns their replay off, so the training run can
be tiny: it only has to load the classes.

**Direct decoding.** Decoding the committed topology went through the builder again: two hash maps of names, all checks,
and the canonical sort of data that was canonical. The encoding is named by its hash and only this program writes it, so
it is now read straight into place, and its hash is kept instead of encoding it once more. The command line also built its
model of all 21 subcommands by reflection for every start. The two were not timed apart.

**Staleness.** The JVM refuses a cache whose jar has another name or time, and runs without it. The launcher also
requires the cache to have the jar's modification time. A heap of 30 GiB silently disabled the cache on a large
machine, because references were then not compressed; the default heap is now at most 28 GiB.

## No warm-up on synthetic windows

We planned to run the analysis on a made-up window while a node is idle. After the changes above a cold one-core node
with 0.3M records/s took 6.7 s for its first window and 4.2, 3.2 and 2.5 s for the next, so it falls 2 s behind once. A
warm-up would cost every node an estimated 10 CPU-seconds, also where 100 share a machine, and needs a traffic generator
inside the analyzer. A localizer compiles for 4 to 5 CPU-seconds more than other nodes, which a failover still pays.

## Result

Three alternating runs on an idle 32-core machine, `taskset -c 3 benchmarks/scripts/cluster-start.sh`: a restart with the
full topology on one core took 2.6 s (2.5 to 2.9) at 3c9f73c, against 5.6 s (5.4 to 5.9) at 6af825f.

## One parse for a local cluster

`cluster start` parsed the CSV files to check them, and then every node parsed them again. It now leaves their encoding
beside them. Three nodes on four cores of a busy machine, without the class cache, three alternating runs: 8.1 s (7.4 to
8.3) instead of 11.3 s (10.9 to 11.4), and about 4 CPU-seconds less for each node. Giving the files to only one node would
have been simpler, but a follower that has them waits several seconds before it proposes them.
