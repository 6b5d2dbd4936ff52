# Where a window's time goes

**The job** is one 5 s window of the full fabric (25,932 switches, 312,192 links) at 3.9M records/s, from its watermark to its publication. That is 19.4M records.

**The size.** This is one run of commit 9df2139c on one otherwise idle machine with 32 Intel Xeon cores. Each "machine" is one of six analyzers, pinned to four cores.
They share one disk and talk over loopback without TLS. The generator, on seven other cores, sends directly, without relays. Separate machines and the surge of 40M records/s were not measured.

**A window takes 1.20 s at the median, and 2.17 s at the 99th percentile. The limit is about 0.13 s, so it takes nine times the limit.**
The limit is the window's records times the [floor of 165 ns](../../docs/performance.md#on-one-machine) for a node's network, disk, unpacking and tracing, divided over the 24 cores.
That floor is an estimate from another processor, and has no work for each link. The analyzers used 725 ns for a record, which is 2.8 of their 24 cores.

Times are medians of 15 windows, from the start of each phase. With six analyzers, 90% means all of them, so the last column has the tail after the median one.

| Phase | Who | Half finished | 90% and last | Computing | Sending | On disk | Waiting | The other analyzers | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Counts | All six | 85 ms | 93 ms | 70% | 13% | 8% | 10% | | No single cause in 8 ms: four analyzers took turns |
| Candidates | Localizer | | 209 ms | 88% | 4% | 6% | 3% | Computing 50%, waiting 36% | It has all the work |
| Evidence | All six | 24 ms | 27 ms | 88% | 2% | 1% | 9% | | No single cause in 3 ms: five took turns |
| Conclusion | Localizer | | 577 ms | 98% | 0% | 0% | 2% | Waiting 84% | It has all the work |
| Storage, up to the proposal | Localizer | | 238 ms | 60% | 14% | 14% | 12% | Waiting 43%, on disk 26%, sending 18% | It encodes a checkpoint of 29 MB, and waits for its copies |
| Sum | | | 1,144 ms | | | | | | |

The shares are of samples of the threads' states, about 40 a second, and a phase has 90 to 334 of them. An analyzer is *computing* if an analysis or garbage collection thread is runnable,
else *sending* if its event loop is, else *on disk* if an I/O thread is runnable or blocked, and else *waiting*. Computing does not say that all four cores were busy.
What a waiting analyzer waits for follows from the protocol: the next query, or the acknowledgement of a copy.

For single records, the time from export to acknowledgement is 7.4 s at the median and 9.7 s at the 99th percentile. Most of it is the rest of the window, and the watermark's 3.1 s.

**What stands in the way.** The localizer's three phases are 90% of the time, and in the longest one the other five analyzers mostly wait. There is no long tail among the workers,
because they process records as they arrive. More analyzers would not help. The localizer's work on each link has to be divided or reduced, the conclusion first. No speed was changed for this entry.

**At a higher rate.** The run ended with a threefold surge, but the generator reached only 9.5M records/s and fell 16 s behind, so its delays say nothing about the cluster.
In its seven sampled windows the phases took 161, 204, 46, 824 and 293 ms, and the localizer's share was 86%. All record counts were right. The scenario's two faults began in the last 15 s, and were not yet named.

```
waveline simulate wavecrest --seed 7500056 --duration 1 --record-rate 0.01 --output dataset
export WAVELINE_JAVA_OPTIONS="-Xmx8g -XX:ActiveProcessorCount=4 -Dorg.slf4j.simpleLogger.log.io.waveline.cluster.pipeline=debug"
waveline cluster start --nodes 6 --dataset dataset --directory cluster
# Set "threads: 4" in each node.yaml, restart the cluster, and pin each process with taskset -a.
tools/benchmarks/scripts/measure_phases.py cluster 68 76 &
WAVELINE_JAVA_OPTIONS=-Xmx10g waveline bench wavecrest --seed 7500056 --cluster cluster --set duration_s=205 --surge 145 60 3 --threads 7
```
