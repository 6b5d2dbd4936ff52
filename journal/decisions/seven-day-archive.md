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

The slow queries probably decode another topology and compile all tables. That was not confirmed from the profile.
