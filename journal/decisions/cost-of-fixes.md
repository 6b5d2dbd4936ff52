# What the fixes cost in analysis time

The first sections are on the fixes since d35e9d7. `waveline analyze DATASET --threads 2` on an idle AMD EPYC machine, three alternating runs of each commit. Figures are the median and range in seconds.

| Dataset, seed 1 | d35e9d7 | 05f8915 |
| --- | --- | --- |
| `small` | 9.5 (8.6 to 9.8) | 11.1 (10.9 to 11.2) |
| `tiny` for 500 s at 10 records a host and second, with 36 host links that lose 10% for 60 s each | 10.5 (10.5 to 10.6) | 16.2 (15.6 to 16.2) |

## With many faults

The reviews of open alarms ([W63](../bugs/w63-alarm-review.md)) were the whole increase: 1,056 of 2,482 stack samples, where d35e9d7 had 1,384 in all. Each ran a whole attribution.
A review now begins with the likelihood of the alarm's own harm, and attributes only if some port's absence would refute it. No alarm is reviewed in its first minute.

The second dataset then took 9.7 s (9.2 to 10.1), against 9.4 s (8.9 to 9.6) for d35e9d7, with 9% more CPU time. Neither `small` nor a cluster's throughput has been measured again.
A cache of likelihoods between the causes' searches had 6% hits, and was dropped.

W74's second reproduction needs 110 alarm events published within 20 s. On four cores of a loaded machine, its control took 18.1 and 19.5 s for that, and with d35e9d7 18.7 and 20.1 s in alternating runs. Either can therefore still stop before the check.

## With many records

`waveline analyze` of `medium`, seed 9800001 (40.6M records), on four cores of such a machine, with three alternating runs. Both builds raise two alarms.

| Seconds | d35e9d7 | 44675faa |
| --- | --- | --- |
| Elapsed | 21.6 (20.8 to 21.7) | 28.7 (27.5 to 30.9) |
| CPU | 44.4 (42.7 to 44.5) | 60.4 (58.2 to 65.3) |

## The fixes since a712c322

`waveline analyze DATASET --threads 4` of `medium`, seed 9800013 (40.0M records), on an idle AMD EPYC machine, with three alternating runs. Both builds raise one alarm and two advisories.

| Commit | Elapsed seconds | Of a712c322 in the same series | CPU-seconds | Of a712c322 |
| --- | --- | --- | --- | --- |
| 447fbf53 (analysis version 13) | 28.1 (26.7 to 28.5) | 26.1 (23.6 to 29.1) | 58.8 (57.5 to 61.2) | 56.1 (50.9 to 60.9) |
| A commit of analysis version 14 | 26.9 (26.3 to 27.9) | 28.4 (25.4 to 28.9) | 56.9 (55.4 to 59.3) | 59.0 (53.9 to 60.9) |
| 9c0ad82d (analysis version 15) | 27.9 (27.8 to 29.4) | 25.3 (24.6 to 27.0) | 58.9 (58.6 to 60.9) | 54.4 (53.1 to 57.3) |

In the last series the medians are 10% and 8% higher, and lie above the release's ranges. The release's own median varies by as much between the series. The dataset has no sFlow, bundles or drains, so it leaves out the fixes for those.
