# What the fixes since d35e9d7 cost in analysis time

`waveline analyze DATASET --threads 2` on an idle AMD EPYC machine, three alternating runs of each commit. Figures are the median and range in seconds.

| Dataset, seed 1 | d35e9d7 | 05f8915 |
| --- | --- | --- |
| `small` | 9.5 (8.6 to 9.8) | 11.1 (10.9 to 11.2) |
| `tiny` for 500 s at 10 records a host and second, with 36 host links that lose 10% for 60 s each | 10.5 (10.5 to 10.6) | 16.2 (15.6 to 16.2) |

Stack samples with many faults are mostly in attribution's `HarmSearch` and `FlowModel`. The increase is not divided among the fixes. A cluster's throughput has not been measured again.

W74's second reproduction needs 110 alarm events published within 20 s. On a loaded machine this build is too slow for that, so it stops before its check.
