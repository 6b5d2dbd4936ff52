# The redundant fabric at full size

**Question.** With bounded inference, drains off the critical path and link partitions, does the fabric with dual-homed hosts and bundles (624,384 links) stay in real time at
3.9M records/s and in a fivefold surge, and where does a window's time go? One machine cannot answer that: generating, relaying and counting 20M records/s needs over 100 cores, and it has no distance between sites.
The cluster is that of the measurements of e9d04f72, so that the tables compare: 24 analyzers of 4 cores in three sites, and 12 machines of 8 cores for 36 relays and generators.

**Second question.** The first run kept its backlog. Do the changes that followed from its table clear it?

## Result

**Both runs published every window with exact counts, and named the three faults within 58 s. Neither reached a short delay.** The first windows after the start left a backlog of
25 to 35 s, which shrinks by about 1 s a window at the normal rate, and stays or grows in the surge. e9d04f72 took 9.5 s a window on this input, and published nothing in the surge.

The scenario has `rack_switches: 2`, `core_bundle: 2` and `standby_fraction: 0.2`, and runs for 220 s with `--surge 120 80 5`, through relays, with TLS and default settings. The sites were 60 to 80 ms apart.
The machines are virtual, with a tunnelled network, and their speeds differ by up to a factor of two. Each run had other machines, so **the two runs do not show the gain of the changes between them**. The figures come from
`measure-surge report`. Times are medians in ms, and three figures are the times at which half, 90% and all of the owners had finished.

| Stage | b9bba520, 3.9M/s | Surge | 5e5774fd, 3.9M/s | Surge |
| --- | --- | --- | --- | --- |
| Seed; windows | 9710001; 18 | 16 | 9710002; 18 | 16 |
| Preparation | 205 | 195 | 242 | 258 |
| Counts | 131, 624, 1,115 | 135, 510, 1,143 | 129, 478, 895 | 134, 458, 1,595 |
| Merging them | 262 | 973 | 340 | 346 |
| Candidates | 825 | 567 | 820 | 933 |
| Evidence | 50, 98, 185 | 157, 248, 365 | 58, 121, 204 | 216, 294, 423 |
| Merging it | 136 | 226 | 76 | 279 |
| Conclusion | 1,172 | 1,696 | 1,059 | 2,100 |
| Encoding | 239 | 231 | 410 | 441 |
| Storage and commit, beside the next step | 586 | 479 | 875 | 1,010 |
| **A step, mean** | **4,300** | **5,330** | **3,960** | **6,310** |
| Limit | 400 | 420 | 400 | 420 |
| Delay with the backlog, p50 and p99 in s | 29.6, 32.9 | 23.6, 25.2 | 29.2, 40.9 | 31.7, 40.9 |
| All cores: computing, sending, on disk | 20%, 3%, 1% | 46%, 4%, 1% | 22%, 4%, 1% | 40%, 5%, 1% |
| All cores: waiting; tunnel and other tenants | 61%; 14% | 29%; 19% | 60%; 14% | 35%; 19% |
| The localizer's cores computing in the conclusion | 39% | 42% | 46% | 41% |
| Count summaries, checkpoint in MB | 29, 44 | 34, 49 | 51, 42 | 67, 46 |
| The generator's lag in s | 0 | 0 | 0 | 0 |

The limit is five round trips of 70 ms, plus the localizer's CPU time divided over 96 cores. That time is estimated from its four stages and the share of its cores that computed. "Computing" includes the collector and the compiler.

| Check | b9bba520 | 5e5774fd |
| --- | --- | --- |
| Skipped windows; dropped datagrams; records counted once | 0; 0; 2,138,980,035 | 0; 0; 2,116,403,026 |
| Rack fault, by alarm | 48 s | 44 s |
| Spine fault, by the `link_set` of its bundle | 50 s | 57 s |
| Host fault, by alarm | 41 s | 48 s |
| Localizers replaced; rebalancings | 0; 2 | 0; 1 |

## Three analyzers at 1M records/s

`bench` ran the same fabric with `--set export.records_per_host_second=5 --surge 120 80 3` and seed 9710012, on three local analyzers with heaps of 12 GiB and 32 otherwise idle cores. The two commits alternated.
The target is a median delay of 2 s and a p99 of 5 s in both phases, and **no run met it**.

| Run | e9d04f72 | f07881f6 |
| --- | --- | --- |
| 1 | No report within 330 s | p50 3.4 s, p99 6.4 s; counts and faults correct |
| 2 | The same | **No report.** Publication stopped about 200 s in, and two analyzers refused connections at the end |
| 3 | The same | p50 5.5 s, p99 7.6 s; counts and faults correct |

**The stall was a lack of heap.** It recurred in three of six further runs, and in a seventh that kept its logs, where two analyzers ended with `OutOfMemoryError` in the surge. An owner had up to one worker for each
of the 32 cores, in up to three windows, and each worker had about 95 MB of tables and built a dense table of 150 MB for its summary. No limit counted those. The dense table is gone, idle tables are soft references, and
`WorkerLimit` gives the workers' tables a quarter of the heap. Before that limit, cheaper records had already cut the workers to 5 to 14, and the live heap in the surge to between 2.4 and 2.9 GB. On 16 cores of a loaded machine, a616d9a9 had a p50 of 27.5 s, with correct counts and faults.

## What stands in the way

- **The partitions still run on the localizer's four cores.** Preparation, candidates, conclusion and encoding take 2.5 s in series, and 2.7 to 3.7 s in the surge, while most other cores wait. Reducers take the
  partitions' share, which is about two thirds of that CPU time on this fabric ([link partitions](link-partitions.md)).
- **The tail of the counts.** Half of the owners answer in 0.13 s, and the last in 0.9 to 1.6 s. In a backlog, back-pressure delivers a window only shortly before its step, so the last owners are still counting.
  They need 2.8 to 3.0 µs a record in the surge, and the busiest works about 6 s on a window, which alone is slower than real time. The surge needs cheaper records or more owners, whatever the localizer does.
- **The start.** The first six steps take 8.6 and 9.6 s on average, with cold code and a model that changes in each, so that no owner can count ahead.
- **Count summaries** grew from 29 to 51 MB between the runs. The likely cause, not checked, is that partial counts and the late owners' remainders now travel separately.
