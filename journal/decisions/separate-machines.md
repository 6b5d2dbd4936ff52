# Runs on separate machines

Virtual machines whose speeds differ by up to a factor of two, with a tunnelled network (207 to 398 MB/s each way for
an 8-core node, using 1.6 to 3.4 of its cores), disks that sync 206 to 364 MB/s, and TLS. One run each, full topology.

| Commit | Analyzers | What happened |
| --- | --- | --- |
| `9a25fda` | 8 of 8 cores | Held 16M records/s with a steady 7 s from watermark to publication. At 4M/s it still took 2.9 s and 2,350 ns per record: the first sign that the cost per *window*, not per record, is the limit |
| `fb24d7e` | 100 of 1 core | 5.3 s per window, so the backlog of the cold start (35 s) never drained. With 49 nodes, the leader and the localizer cut off, a new attempt began after 7 s |
| `da1138c` | 100 of 1 core | Decoding the checkpoint before the freeze and a balanced tree: 3.3 s in series plus 1.4 s to commit. The backlog drained by 1.3 s per window |
| `d104104` | 3 of 4 cores | Barely kept up while 45% idle; see [jvm-options.md](jvm-options.md) |
| `1327d53` | 16 of 4 cores | Offered 40M/s, took 8.8 s per window of 198M records. Stopped after 11 such windows, because the backlog only grew. Nodes were about 85% busy, more than one core of four in the tunnel |
| `8232cd0` | 3, 12, 48 of 1 core | 0.86M, 3.16M, 10.1M records/s unpaced |

A window on 100 one-core nodes at `da1138c`: checkpoint and first query 0.5 s, sample round 0.5 s, count round 1.7 s
(a 14.6 MB summary), evidence round 0.3 s, result 0.4 s (an 18 MB checkpoint, 8.4 MB compressed), commit 1.4 s.

## What we planned to try after these runs

1. Overlap windows: tracing and counting flows do not depend on the checkpoint; only scoring does. Today a node idles
   through the localizer's part, and the localizer through the nodes'.
2. Keep the detector's state decoded between windows, and send checkpoints as differences.
3. Merge link rows in fixed-width columns; varints were a quarter of the localizer's profile.
4. Warm the compiler at start-up with a synthetic window, or ship an ahead-of-time cache.

The run on 1,000 machines was put off. At 100 nodes the critical path was already 4.7 s of a 5 s window, and a deeper
tree lengthens it, so it would have measured a known limit at great cost.

## Failover under load

16 analyzers of 4 cores at 12M records/s; the leader, the localizer and five others cut off.

| Commit | Cut | Result |
| --- | --- | --- |
| `e5a6508` | 19 s after three faults began (mistimed) | Next window 19 s after the cut. Two faults had been named after 16.5 s; the third never was |
| `8232cd0` | 2 s before three faults began | One named after 36.9 s. The other two were filed as congestion, a detector regression under a fabric-wide surge |

In both, the nodes sampled on each side served identical windows after healing, and every record count was right.

## A mistake in the first fault run

The first checker run on nine machines restarted nodes from the newest build, so it became a mixed cluster when the
detector's state changed. It was abandoned after 15 minutes, with 8 false alarms on host links and no other violation.
Later runs pin the build.

## After the work on the fixed cost, the record loop and the data path

[window-cost.md](window-cost.md) and [record-loop.md](record-loop.md) have the changes; [first-release-figures.md](first-release-figures.md) has the last runs.

| Commit | Analyzers | What happened |
| --- | --- | --- |
| `5131456` | 100 of 1 core | 2.7 s per window instead of 4.7. With 49 cut off: a leader after 6 s, the next window after 18 s |
| `5131456` | 16 of 4 cores | 31M/s instead of 22M. Nodes were 25% to 50% idle while segment copies lagged by up to 19 s |
| `e343ed3` | 1,000 of 1 core | About 2.2 s per window, no more than on 100 |
| `ad4eb15` | 32 of 2 cores | 40M/s with a standing delay of 14 s, until the generators starved |

We had sized the surge by a node's bandwidth when it sends alone, about 300 MB/s. With all 16 sending to two neighbours,
plain TCP gave 66 to 253 MB/s (mean 146), and a window waits for its slowest copy. Twice the nodes with half the cores
halve each node's bytes, and then the copies were synced 0.6 s after the freeze. The count round is now the limit: 3.4 s of
a 5.3 s step. Next would be to deduplicate and decode while the window fills, and to give summaries priority over copies.

### Mistakes in these runs

- **A stale inventory.** It was written at a 200 times lower record rate, so it stated a sampling interval of 5,780 for
  records sampled 1 in 29. Loads came out at 30 times the capacity, and a spine fault was filed as congestion for 70 s. An
  operator can make the same mistake, so the detector now rescales the capacity when baselines are impossible (`8ab58e8`).
  The runs of `5131456` and `e343ed3` had that inventory.
- **A second run on a used cluster** named neither of its faults. They were on the same links as the first run's, whose
  alarms were probably still open; we did not check before the machines were gone.
- **The cut of 490 nodes took 20 s to take effect**, so it came after the onset of both faults meant for it, and one had
  already been named.
- **Two of four load processes never finished** while those 490 stayed cut off. The likely cause is a window that committed
  at the cut: its acknowledgements were lost, and every copy of some of its segments was on the other side, so the answer
  stays "retry". That is within the protocol, but it is not confirmed.
- **21 of 24 fault-free runs were stopped unfinished**, because an output file that exists from the start was taken as the
  sign of the end. They were repeated with other seeds.

## The surge over UDP, with copies within a site

**Question.** Do 32 analyzers of 2 cores in three sites take 40M records/s of UDP without losing a datagram, at what delay and traffic between sites, and do 17 of them catch up during the surge?

One machine of 32 cores cannot answer it: at d725d74 the analyzers alone used 19 cores, the relays 14 and the generators 48. Nine local processes
(`measure-local-surge`) check the scripts and the failover, but have no distance between sites, so shards do not follow their senders. The smallest cluster is
the 32 analyzers and 12 machines of 8 cores for relays and generators, for one run without a failure and one with it.

### On one machine first

Commit 8ae3520a, 32 cores of which other jobs used about ten, nine analyzers with `-XX:ActiveProcessorCount=4` and 1 GiB of retention, seed 7500001.

| Run | Result |
| --- | --- |
| 4M/s, then 8M/s, one generator thread for each relay | Discarded: a thread generates under 1M records/s, so the load fell 30 s behind. The script no longer fixes `--threads` |
| 2M/s, then 6M/s, 12 generator threads; four analyzers, with the leader and the localizer, suspended 2 s before three faults | None of 34.9M datagrams lost, counts and alarms correct. Delay 1.4 s at 2M/s, and 2.1 to 3.9 s in the surge until the machine was saturated. The next window came 16 s after the failure, the alarms 45, 59 and 67 s after their onset, and the backlog reached 41 s |

The machine had no idle time after the failure, so these delays are those of the machine, and 6M/s is its limit: 15% of the rate in question. The question above stands.
The first run on separate machines has both parts, a surge of 80 s and then the failure, with profiles of the localizer and of two owners.

### The first run with copies within a site

Commit 8ae3520a, seed 7500002, sites 60 to 80 ms apart, 24 relays, a surge from 60 to 240 s. At 138 s, five analyzers of each site were suspended, with the leader and the localizer.

| Figure | 32 analyzers | 17 analyzers |
| --- | --- | --- |
| Datagrams lost | 0 | 0, of 310M in all |
| Delay | 3.5 to 4.8 s, after 7.8 s at the surge's start | 27 s for the first window, then rising to 61 s |
| Busiest pair of sites, one direction | 67 Mbit/s | 459 Mbit/s |
| An owner's two cores | 0.65 analyzer, 0.45 tunnel and interrupts, 0.85 idle | 0.9 analyzer, 0.6 tunnel and interrupts, 0.2 stolen, 0.3 idle |
| Onset to published alarm | | 43, 54 and 60 s |

With 32, a window took 0.6 to 1.1 s for the counts, 0.3 s for the evidence, 2.0 s in the localizer and 0.5 s to commit. The logs of the 17 showed three faults of the pipeline.

| Fault | Evidence | Change |
| --- | --- | --- |
| The new localizer's first window took 15 s, so the limit of 10 s of frozen work stopped all overlap | The next two windows were frozen only at a commit, 2.6 and 1.3 s after the previous result, and their counts had not travelled | The three windows that a decision to skip needs as samples are frozen regardless. They could never be skipped |
| A rebalancing gave the site with four owners a third of all records, to keep them there | Those owners had 3% idle time and the others 45%; a window took 6.3 s instead of 5.2 s | A site takes more than its fair share only while its workers stay under half of their cores' time |
| Loads overshot. One owner went from 183 MB and 4.0 s of work to 256 MB and 10.9 s, another from 194 MB and 12.4 s to 108 MB and 4.5 s | Near saturation the work grows with about the 2.5th power of the load, and the correction used the power 0.7 of the work | The power is 0.4 while the average owner is busy |

Always allowing two frozen windows was rejected: under overload it postpones the first skip by a whole slow window.

### The runs after these changes

Commit 3ccf2bc8, which also has a cheaper localizer. The seeds and machines differ from the first run's, so no change's own gain is known. [Performance](../../docs/performance.md#on-separate-machines) has the figures.

- **With 15 lost** (seed 7500012), the first window came after 22 s instead of 27 s, and the 17 carried 37M/s instead of 29M/s. The three rebalancings cost 7, 3 and 2 s, and the windows between them made up about 4 s in all.
  The owners were 13% idle, and the tunnel, its interrupts and the hypervisor took as much CPU time as the analyzer. Fragments are an estimated 70% of an owner's bytes.
  Two datagrams were late by 43 ms: their generator was 0.7 s behind on a machine with 3.3 of its 8 cores stolen.
- **Without a failure** (seed 7500011), two of the twelve load machines ran out of CPU time, with 3.2 and 2.4 cores stolen. Their generators sent up to 7 s late, so 2.5M datagrams were refused as late, and one of their relays lost 17,456
  at its sockets. The other 20 relays lost nothing. Windows waited for those relays, and the delay rose from 3.4 s to 10.6 s for 85 s. All seven faults had their alarm, and there was no other.

**Question.** Is no datagram lost in that run if the relays' machines keep idle cores? It is repeated once, with the same seed and the same load on 18 machines instead of 12.

None was: all 519M datagrams were counted, and no generator fell 0.8 s behind. The median delay was 3.8 s, of which the localizer's two cores took 2.2 s, so the target of 2 s needs a cheaper or a larger localizer.
Neither run had a false alarm in 12 billion records. Some of this run's machines lacked AVX-512, which confirms the fix of the class cache.

## A million hosts at 20M and 60M records/s

On one machine, three analyzers that shared three cores took 8.1 s and 19.8 CPU-seconds for a window of `million-hosts.yaml` at 1M records/s (seed 7500003, `measure-window-cost`).
The localizer's own part was about 3 s of that, so a localizer with cores of its own may keep up. The first window came 96 s after the start, and the next one 10 s after a node was killed.

**Question.** Does that fabric run in real time at 20M records/s and in a surge of 60M, and are its faults named? The generators alone need about 30 and 85 cores for these rates.
At 2.5M records/s for each owner, the smallest cluster has 24 analyzers with 100 cores, and 16 machines of 8 cores for relays and generators. It is held for one run of 300 s.

The first try was lost to [a crash on other processors](../bugs/class-cache-on-another-processor.md). The second (seed 7500004) never left the detector's warm-up, and we stopped it after 200 s.

| What happened | Cause |
| --- | --- |
| The first window was published 59 s late | The localizer and then the owners compiled the routes, in 9 s each. One machine had 40% of its time stolen, took 24 s and was excluded |
| The next windows took 12 to 16 s each, although the analyzers were 80% idle | In the five windows of the warm-up, counting waits for the previous step. Each owner had one worker, which took 3 s, and 7 s on the two slowest machines |
| The only 8-core analyzer lost the localizer's role, and regained it 87 s later | It was 20 s behind through its own work |
| 18 windows were skipped as overload | The above |

An owner had one worker because a second one required 96 bytes of input for each link, but the summary was only 5% of the worker's time. Owners now also add a worker for each 1.5 s of measured work.
The question stands, since no window overlapped another. The next run has three analyzers of 8 cores, as the sizing table advises, and its faults begin after 200 s.

The third run (3ff68489, the same seed) had no lost datagram among 491M, named all four faults and raised no other alarm. It was stopped 8 s before its last window, so the record counts were not compared.

| Phase | A window took | Delay |
| --- | --- | --- |
| The first 150 s | 45 s for the first, then 4 to 13 s | Up to 76 s; nine windows were skipped as backlog |
| 20M/s, from 200 s on | 3.5 s | Falling from 52 to 38 s |
| 60M/s | 5.5 s, and 4.8 s at the end | 42 to 48 s |

So the backlog came from the start. Two of its causes were cheap to remove, and neither was timed by itself. Owners now compile the routes when the first window freezes, and not after the localizer has;
they had waited 10 s for that. The time of a cluster's first window no longer counts against its localizer; the replacement had cost about 12 s. A skipped window still takes 2.3 s at this size, because the
step passes over all links and writes the checkpoint.

**Question.** With those changes, does the cluster catch up without a skip, and what is its delay then? The same cluster, for one run of 440 s with a new seed.

It does not (3ccf2bc8, seed 7500013). The first window was 26 s late instead of 45 s, and the localizer kept its role until the surge had ended. But on these machines its part of a window was a third longer, so a window took 4 to 6 s
at 20M/s and 6.5 to 10 s at 60M/s. 28 windows were skipped, and the four alarms came after 56 to 107 s. We had expected the first run's 3.5 s; it was the faster of two draws of machines and seeds.

Skipping makes matters worse near the limit. Each skip drains the pipeline, the next windows have no overlap, and their longer time is the evidence for the next skip: 8 skipped windows saved about 20 s.
What would help, in the order of the expected gain:

1. Shorten the localizer's serial parts. It used 2 of its 8 cores.
2. Publish skipped windows without a pass over all links.
3. Overlap the windows of the warm-up, and those after a skip.
4. In a backlog, send a frozen window's counts in one round instead of two; the second takes about 1 s.

## 200 and 1,000 analyzers

200 processes on three cores of one machine, with the `tiny` fabric and heaps of 256 MiB, were ready after 187 s and used 0.8% of a core each when idle. With the leader and 98 others suspended at the onset of a fault,
the next window came after 21 s and the alarm after 28 s. After they resumed, all 200 had equal digests (seed 7500005).

**Question.** The tree, the early counts and the checkpoint's fragments have changed since the first release. Do 1,000 analyzers still publish the full fabric at 4M records/s, and fail over with 492 cut off?
They need about 1.5 GiB each with that topology, or twelve times one machine's memory. The control log and the tree depend on the number of processes and not of machines, so twelve share each of
84 machines of 8 cores. That takes a quarter of the machine time of 1,000 machines, which are slow to start. One run of 220 s.

They do (3ff68489, seed 7500006); [Performance](../../docs/performance.md#many-analyzers) has the figures. The failover took 35 s instead of 44 s, on fewer machines. The analyzers' logs were too large to fetch, so its parts are unknown.

## From 8 to 64 analyzers

**Question.** Does the highest rate grow with at least 80% efficiency from 8 to 64 analyzers of 2 cores? The larger cluster alone has four times one machine's cores, and its generators five times.
Each size gets one unpaced run of 30 windows with 7.5M records for each analyzer, from 3 and 20 machines of 8 cores.

It does (3ff68489, seed 7500007): 12.2M and 100.8M records/s over the 15 windows after the 13th, and 10.2M and 68.0M with the start. Neither cluster filled its owners' cores; the median owner was a third idle.
Of eight analyzers, the localizer also owns shards and was the only saturated one. Of 64, the step's chain took 4.7 s: 2.1 s in the localizer, 1.6 s for the slowest owner's counts and 0.7 s for the evidence.
We therefore expect larger windows to give both a higher rate, and equal windows a much lower efficiency. The 64 were 65 s behind after their start, since a cold start at 94M records/s has six windows without overlap.

## The figures of a million hosts, before reducers

**A fabric of a million hosts is at the limit of real time at 20M records/s, and beyond it at 60M.** It has 999,600 hosts, 133,430 switches, 3,033,040 links and 10 regions
(`tools/benchmarks/million-hosts.yaml`). 24 analyzers ran in one site, three with 8 cores and the others with 4, and had 4 GiB for each core. 32 relays received the UDP. The surge lasted 100 s.

| Figure | 3ff68489, seed 7500004 | 3ccf2bc8, seed 7500013 | Target |
| --- | --- | --- | --- |
| Time for a window at 20M/s, between skips | 3.5 to 4.8 s | 4 to 6 s | under 5 s |
| The same at 60M/s | 4.8 to 5.5 s | 6.5 to 10 s | under 5 s |
| Delay of the first window | 45 s | 26 s | |
| Later delay | 38 to 76 s | 34 to 71 s | |
| [Skipped](../../docs/overload.md) windows | 9 of 74 | 28 of 88 | none |
| Onset to published alarm, for all four faults | 61 to 69 s | 56 to 107 s | |
| Other alarms | none | none | none |
| Datagrams dropped at the sockets | none | none | none |

Neither run made up the backlog of its start. The first run began its faults and its surge 70 s earlier than the scenario does, and was stopped three windows before its end, so its record counts were not checked. In the second, two generators fell
up to 6 s behind, and 0.15% of the datagrams were refused as late.

One analyzer holds the state of all links. Its part of a window takes 2 to 3 s at 20M/s and 3.5 to 7 s at 60M/s, and further analyzers do not shorten it. The owners were a third or more idle. A skipped window still takes over 2 s.
