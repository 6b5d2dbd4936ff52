# Analysis on arrival, on separate machines

32 analyzers of 2 cores unless a row says otherwise, TLS, the full fabric, and a step from 4M to 40M records/s for 80 to 130 s.
One run each, on the same machines. Times are from the watermark to the commit's proposal, from the
debug log, which the [stage times](../../docs/internals/architecture.md#stage-times) have since replaced. docs/performance.md has the last runs.

| Commit | Setting | 4M/s | Surge | The limit |
| --- | --- | --- | --- | --- |
| 9f24688 | Lag 1, copies, default heap | 2.6 s | 14 s, rising to 46 s | Once the model is late, three quarters of the counting follow the freeze again: 6.5 s a window, with nodes 40% idle |
| f0c62d6 | Lag 2, `-Xms3g` pre-touched | 2.0 s | 9 s, rising to 45 s | Our own heap options; see below |
| 9b1a862 | Lag 1 then 2, erasure code, fixed heap | 1.5 s | 6 s, then 10 s | The leader, on a slow machine, needed 3 and 5 s in the first two windows. Later a generator starved |
| 14c62cd | The same with a growing heap | 1.9 s | 9 s, 17 s, then 0.3 s less each window | The second window at lag 1 took 9 s to count |
| 508b634 | Three sites, fixed heap | 1.9 s | 3.8 s at best, 11.6 s at worst | Two rebalancings on noisy speeds added 6 s each |
| 755645f | Always lag 2 | 1.5 s | 2.7 s at best | A machine slowed to a quarter added 20 s, and took two rebalancings |
| d127782 | 16 analyzers, 30M/s offered | 2.0 s | 24M/s carried | One owner needed 4 s in 13 windows in a row, the median 0.13 s, and no shard moved |

The tunnel of these machines used about as much CPU as the analyzer (0.55 cores each in the first run), so fewer bytes between peers
count twice. In a surge, three copies took 32 bytes a record between peers and 47 on disk, and the erasure code 20 and 24, at the same
CPU time in the analyzers (650 and 630 ns).

## The heap

The first touch of a page costs these machines seconds per GB, and a surge doubles the heap within two windows.

| Options | Longest pause | First two windows of the surge |
| --- | --- | --- |
| Default (9f24688) | 0.57 s on the two nodes examined | 14 and 18 s |
| `-Xms3g -XX:+AlwaysPreTouch` (f0c62d6) | 3.2 s | 9 and 24 s |
| `-XX:MaxNewSize=512m -XX:MaxTenuringThreshold=1` (14c62cd) | 0.36 s | 9 and 17 s |
| Those, with `-Xms5g -Xmx5g -XX:+AlwaysPreTouch` (9b1a862) | 0.38 s, at the start | 6 and 10 s |

The second row was a mistake: a pre-touched heap that can still grow is touched inside a pause, and four nodes were taken for dead.
The last row is the documented setting for a dedicated machine. It is not the launcher's default, because it takes all of that memory
at once, and the launcher cannot know that the machine is dedicated.

## Mistakes in these runs

- **Nine generator machines of 4 cores were too few.** One slow machine fell 12.6 s behind, which looked like a standing backlog of the
  cluster. Twelve kept up.
- **Relays on those twelve machines** (508b634) had 0.75 cores each beside their generators. They lost 4% of the datagrams at the socket,
  four generators fell up to 18 s behind, 17% of the surge's records were not counted, and none of three faults raised an alarm. We did
  not find out whether the receiver was starved or its queue was full. The queue held 0.6 s, and now holds up to four times as much.
- **No early run had an incast**, so the first five-minute run (3a4a5fa) was also the first to show that attribution outgrows a 2-core
  localizer. Three localizers in turn were excluded as stalled. Our first guess, from an offline profile, was the search for nearby
  queues. On the real localizer that took 5%, and attribution 53%, about 5 CPU-seconds a window.

## Left

[surge-recovery.md](surge-recovery.md) takes these up.

- Attribution has no limit on its work in a window. A limit on the suspects that are fitted would change verdicts, and needs an evaluation.
- A relay's buffer of unacknowledged records is a quarter of a sender's, 256 MiB at most. It probably caps a relay near 1.4M records/s
  during a surge, although its CPU would allow more than twice that. A larger one was not tried.
- A healthy localizer is never replaced by a larger machine.
- With 15 of 32 analyzers suspended, three of twelve load processes did not finish.
- The rule that relieves an owner that holds every window back (03f2bd1) came after the last runs, and has not run on separate machines
  at 40M records/s.
