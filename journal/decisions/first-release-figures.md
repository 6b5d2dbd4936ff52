# Performance before analysis on arrival

These were the published figures of the first release. All are for the full simulated fabric unless a row says otherwise, on AMD EPYC
virtual machines. [streaming-cluster.md](streaming-cluster.md) has the runs that followed.

## On one machine

Millions of records per CPU-second, in user and system time: the median and range of three runs of commit ed883ce, and of
the baseline commit 25d6621, which has no `bench` or `relay`. nfcapd only stores the records.

| Work | Input | Waveline | Baseline | nfcapd |
| --- | --- | --- | --- | --- |
| `analyze --threads 1` | 60 s, 237M records | 1.90 (1.82 to 1.91) | 0.91 (0.88 to 0.92) | |
| `analyze`, default threads | the same | 1.72 (1.70 to 1.75) | 0.83 (0.82 to 0.85) | |
| `analyze --threads 1` | 10 s, 39M records | 0.94 (0.93 to 1.00) | | 0.25 (0.23 to 0.25) |
| `analyze --threads 1` | `medium`, 150 s, 18M records | 0.75 (0.68 to 0.78) | 0.50 (0.49 to 0.59) | 3.31 (3.21 to 3.45) |
| `bench` and three nodes, after the first 30 s | 4M records/s for 90 s | 1.25 (1.25 to 1.28) | | |
| The same, whole run | the same | 1.06 (1.03 to 1.07) | | |
| `replay` and three new nodes | 60 s, 237M records, unpaced | 0.92 (0.92 to 0.98) | 0.49 (0.49 to 0.50) | |
| The same, with the nodes' start | the same | 0.89 (0.87 to 0.94) | 0.46 (0.45 to 0.47) | |
| `relay`, after the first 15 s | `medium` over UDP, 1M records/s for 45 s | 3.07 (2.91 to 3.15) | | 3.03 (3.02 to 3.05) |
| The same, whole run | the same | 2.16 (2.15 to 2.23) | | 2.96 (2.94 to 3.00) |
| `relay` and three nodes, after the first 15 s | the same | 0.69 (0.62 to 0.70) | | as for `relay` |
| The same, whole run | the same | 0.45 (0.43 to 0.46) | | as for `relay` |

- **`analyze` misses its target of 5M.** The 237M records take 59 s by default, and 103 s on one thread.
- **The cluster reaches its target of 1.25M only when warm**, through `bench`, and with no margin. It misses it from a cold
  start, through `replay` and through `relay`. All cluster rows include fsync, three copies and the analysis.
- **The alternative targets, twice nfcapd for `analyze` and half of it for the cluster, hold only on the full fabric**, where
  nfcapd is 13 times slower than on `medium`. It kept 85% to 89% of the records there, at 9,000 datagrams a second.
- In the UDP runs neither the relay nor nfcapd lost a record, with a 4 MiB socket buffer. On a busy machine both do, so
  raise `net.core.rmem_max` to 64 MiB on a relay's machine.

```
waveline simulate wavecrest --seed 6000077 --duration 60 --output full      # likewise short (10 s) and medium
benchmarks/scripts/measure-efficiency full analyze
benchmarks/scripts/measure-efficiency full replay
THREADS=1 benchmarks/scripts/compare-analyze short 3 9000
THREADS=1 BASELINE=OTHER_CHECKOUT benchmarks/scripts/compare-analyze medium 3 40000
waveline bench wavecrest --seed 6000077 --threads 4 --set duration_s=90
benchmarks/scripts/compare-udp medium 160 45
```

The seed was not used for tuning; `compare-udp` always uses seed 1. The captures were on tmpfs, and the nodes and nfcapd wrote
to disk. `bench` does not count its generator threads. The two commits ran alternately. Up to five runs shared an otherwise idle
32-core machine, pinned to disjoint cores: 12 for a cluster with its sender, 5 for `analyze`, and 3 for `analyze` of `medium`.
[Benchmark commands](../../docs/internals/bench.md#efficiency) describes the scripts.

## On separate machines

[`waveline bench`](../../docs/internals/bench.md) with TLS, fsync and three copies; one run each, of commit ad4eb15 unless another is named.
The machines' speeds differ by up to a factor of two. Their network is tunnelled: when 16 machines send at once, each
receives 66 to 253 MB/s, at a cost of about 1.7 cores that the figures below leave out. The watermark passes a window
3.1 s after its end.

### The surge

32 analyzers of 2 cores: 4M records/s, a step to 40M/s for five minutes, and back, with an incast and 11 faults. Every
record count was right, all faults were named, and there was no other alarm.

| Phase | Watermark to publication | Records per CPU-second, with senders | Onset to published alarm |
| --- | --- | --- | --- |
| 4M/s | p50 1.8 s, p99 2.5 s | 0.54M | 14 s (one fault) |
| 40M/s | p50 14 s, p99 51 s | 1.50M | 23 to 30 s (ten faults) |

- **The cluster has no headroom at 40M/s, and misses its target of 3 s.** The delay rose to 15 s in the first 45 s, and stayed
  there for the next 165 s. After that it rose to 51 s; the load generators were starved for up to 131 s in the run. The
  whole surge was carried at 34M/s. Analyzers used 18 cores and senders 5; a node had at most 3.9 GiB resident.
- **One window's step takes about 5 s at that rate**, two thirds of it in the count round, and steps cannot overlap.
- **16 analyzers of 4 cores carry about 31M/s** (commit 5131456). Each needs 118 MB/s, which the slowest did not get.

| Failure at 40M/s, at the onset of two faults | Onset to published alarms |
| --- | --- |
| The leader and the localizer are killed | 29 s and 40 s |
| The leader, the localizer and 13 others are cut off for 64 s | 47 s and 64 s; the target is 60 s |

The other 17 analyzers carry about 24M/s, so the delay grows while the cut lasts. After healing, all 32 nodes served the
digests that the offline analysis gives for the same 3.4 billion records.

### Scaling

`bench --speed 0` for 30 windows, with 1.7M records in each for each one-core analyzer. With 48, the single load process
was the limit for part of the time. The busiest node used at most 1.43 times the mean CPU.

| Analyzers | Records/s after the first six windows | Share of linear | Whole run | Share of linear |
| --- | --- | --- | --- | --- |
| 3 | 0.92M | 100% | 0.77M | 100% |
| 48 | 15.5M | 105% | 12.4M | 101% |

**1,000 machines** with one core for each analyzer, at 4M records/s (commit e343ed3):

| Figure | Value |
| --- | --- |
| From the start of the processes to the first attempt | about 45 s |
| Watermark to publication | 1.7 to 3.5 s, after a cold start that was 14 s behind for a moment and caught up in 40 s |
| Onset to published alarm, three faults | 11 s, 11 s and 19 s |
| The leader | 0.08 cores; sends 0.25 MB/s and receives 1.9 MB/s; 1,010 connections |
| The localizer | 0.32 cores |
| Connections to peers, on the localizer and three other nodes | 11 to 21 |
| 490 cut off, with the leader and the localizer | A leader after 21 s, and the next window after 44 s |
| A fault that began 13 s before the cut | Published after 57 s |

`bench` did not finish while the cut lasted, so that run's record counts were not checked.

### Small clusters

Three analyzers of 4 cores carry 4M records/s at 3.1 s from watermark to publication. One analyzer with one core and 4 GiB
carries 0.3M/s; in an hour its resident memory moved between 1.6 and 2.9 GiB without a trend. Its data directory reached
3.9 GiB after ten minutes and 4.4 GiB after the hour; the part that grew is the verdicts and manifests of the last 80 minutes.
Both runs are of builds before 6af825f, which used about twice the CPU time for a record.

## Waiting times

Seconds on four cores unless a row says otherwise: the median and range of three runs, with the commit, seed and machine of
[On one machine](#on-one-machine). `small` has 384 hosts and 520 links.

| Operation | Full fabric | `small` | Method |
| --- | --- | --- | --- |
| First start of a node | 3.9 (2.8 to 4.3) | 0.9 (0.9 to 1.1) | `waveline node` with the CSV files and no data directory, until `/api/v1/topology` answers |
| The same on one core | 7.8 (5.8 to 8.5) | 2.2 (1.9 to 2.3) | the same |
| Restart of one node of three | 3.0 (2.7 to 3.4) | 2.3 (2.3 to 2.4) | `benchmarks/scripts/cluster-start.sh` |
| Restart of a single node on one core | 3.8 (3.4 to 4.6) | 2.6 (2.2 to 3.2) | the same |
| `cluster start` of three nodes | 8.8 (6.7 to 9.6) | 3.0 (2.8 to 4.3) | the same |
| `cluster start` of one node on one core | 12.2 (10.5 to 12.6) | 4.0 (3.8 to 4.2) | the same |
| Commit of all routing tables | 1.2 (0.7 to 1.2) | 0.07 (0.06 to 0.09) | `POST /api/v1/routes` to a new single node; 138,000 routes at full size |
| Commit of 25,000 route updates | 0.11 (0.09 to 0.11) | 0.20 (0.20 to 0.22) | The next request. [Compiling them](../../docs/internals/bench.md#topology-and-tracing) is not included |
| The same on one core | 0.18 (0.16 to 0.22) | 0.49 (0.38 to 0.49) | the same |
| `simulate` | 10.0 (9.4 to 10.4) | 2.6 (1.9 to 2.6) | 39M and 2.5M records, to tmpfs |
| `simulate` on 32 cores | 9.1 (8.9 to 9.5) | | 237M records, to tmpfs |
| `decode` | 22.0 (21.7 to 25.5) | 2.6 (2.2 to 2.8) | 39M and 2.5M records, to `/dev/null` |

A node meets its target of 5 s at full size, except in a first start on one core. `cluster start` takes longer, because it
also checks the CSV files before it starts any node.

These are API queries to a node with a week of history, from `io.waveline.benchmarks.history.HistoryBenchmark`. Each run gives
the median of 21 requests.

| Query | Milliseconds | Slowest request |
| --- | --- | --- |
| All 120,960 windows | 267 (247 to 277) | 684 |
| 1,000 windows | 9 (8 to 12) | 401 |
| All 10,080 alarm events | 85 (74 to 89) | 118 |
| One link's alarm events | 4 (4 to 5) | 19 |

Console requests took 8 to 180 ms, and the first link page 650 ms, in one run of headless Chromium at an earlier commit.
