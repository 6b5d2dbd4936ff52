# Seven days of link states

Verdicts, routes and topologies were kept for an hour. A full-size verdict with 1,500 alarms has 380 KB, so keeping all would take 46 GB a week.
Past open events were found by undoing a feed from its end, which grows with the 24,500 advisories of a week.

The leader now archives pages of reduced verdicts, a slice of the routes, the open events and a topology delta. Queries decode them on the request's thread.
No alternative was built, and the gain of each encoding was not measured apart.

One run of `ArchiveBenchmark` had three hours of the full topology, 100 route changes a second and a new topology every hour, on three cores under a profiler.
The archive grew by 7.4 MB an hour, which extrapolates to 1.2 GB a week. The first window's commit was refused, so **no alarm was open** in this run.

| Query | Random times: median, worst | Minute by minute |
| --- | --- | --- |
| Path report | 605 ms, 1,380 ms | 122 ms, 951 ms |
| Overview | 616 ms, 1,096 ms | 121 ms, 833 ms |
| Link | 630 ms, 1,149 ms | 92 ms, 445 ms |

## Queries for another topology

A second profile, with 1,237 open alarms, put 44% of the queries' time in compiling tables, 18% in decoding the topology, 14% in decoding the routes and 10% in the verdicts. Within those parts it was flat.
Compiling only the switches on the paths would need lazy tables in the tracer, and a cache of topologies does not help the first query. The parts now run in parallel.

| Path report at random times, three cores | Median | Worst |
| --- | --- | --- |
| In sequence, three runs | 667, 577, 569 ms | 1,225, 1,111, 1,038 ms |
| Tables compiled in parallel, routes decoded beside the topology; one run | 382 ms | 882 ms |
| Also the verdicts beside the routes; three runs that alternated with the first row | 428, 438, 393 ms | 903, 890, 926 ms |

The last step gained nothing measurable at random times. Minute by minute, it lowered the median from 111 ms to between 82 and 102 ms. The overview's worst time fell from 975 to 1,101 ms to 774 to 892 ms.
The CPU time is the same, so a node with one core gains nothing.
