# Delay and recovery in a surge

## Problem

At 3a4a5fa a window took 1.5 s at 4M records/s and 2.3 s or more in a surge. After the loss of 15 of 32 analyzers, the rest carried 25M/s,
alarms took up to 68 s, and three senders never finished. [attribution-budget.md](attribution-budget.md) covers the localizer's backlog,
and docs/performance.md has the last runs. Each row below is one run on 32 machines of 2 cores; machines and seeds differ between rows.

## Counts before the freeze

The root received 16 to 30 MB of counts after each freeze, although a window's routes are complete 1.85 s earlier.

| Option | Result |
| --- | --- |
| A deeper tree | Not built: the same bytes on the longest path, and one more merge |
| One tree for each range of links | Not built: about 0.2 s, for several times the connections |
| Run the whole step early, and confirm it at the freeze | Not built: one late message voids it, and 26,000 switches nearly always have one |
| Send the counts early and the rest after the freeze | Chosen. The count round fell from 0.40 to 0.17 s at 4M/s, and from about 0.7 to 0.3 s in a surge |

If a worker must count again after sending, it sends the negation of its early counts. In a backlog, the next window's counts travel during
the conclusion; that was not measured by itself.

## Senders that never finished

Their batches were in a committed window, and we concluded from the code that all three holders of its index were among the lost 15. The answer
was then `retry` for good. Putting a hash of each batch in the manifest would take 350 KB a window here, and more with more shards. The manifest
now lists the senders that the window waited for, and a sender marks the batches that preceded its watermark. All senders finished in the six
later runs with such a loss. Late batches, and those of a restarted relay, still need the index.

## Rebalancing

| Commit | Change | Rate of 17 nodes | Slowest alarm | The limit |
| --- | --- | --- | --- | --- |
| 3a4a5fa | | 25M/s | 68 s | One slow owner, and four windows received ahead of the oldest |
| Before 6b84ee8 | Two windows ahead; a new leader knows the speeds; workers outlast an attempt; a faster record loop | 33M/s, then 29M/s | 37 s | Four rebalancings: a task's wait for a thread counted as its cost |
| 23fa008 | That wait left out; copies avoid owners that are behind | 39M/s | 40 s | Owners 7% idle |
| 05f91fe | Another seed and other machines | about 29M/s | 43 s; one missed | Three rebalancings: each measured the repeated work of the last |
| 24f0f83 | The median of three later windows; a gain of 1.5 in a backlog | 33M/s | 40 s | One overrated owner was never relieved |
| d725d74 | A gain of 1.2 while windows wait for an owner | 33 and 35M/s | 52 and 45 s | Owners 9% and 4% idle; each rebalancing still costs about 3 s |

The last change gained nothing measurable on the same seed and machines. An interrupted step was first allowed for any long count round. That
added 7 s at the start of a surge, when a few owners recompiled code, and 9 s at a time among cold processes in a backlog.

## Other results

- With a sender's whole buffer, relays no longer hold windows back: the delay stayed under 6 s, where it had risen to 21 s.
- Half of the time, the localizer's first thread waited while the second ran inference alone. The caller now takes the first task.
- Other compiler thresholds, a larger young generation, compact headers and the parallel collector made no difference to the localizer
  beyond the noise of a busy machine.

## Mistakes in these runs

- One run through relays started 45 s late and was discarded. In one surge run, two load processes had a later start than the others.
- The runs were not all repeated three times, and 64 analyzers were never run: repeated failure runs and idle machines used up the machine time.

## Left

- The localizer's computation is over half of the delay, and is spread thinly over code that follows pointers through 100,000 fetched flows.
  Fetching fewer for links whose cause is settled is the next step, and needs an evaluation at full size. Storing the checkpoint takes 0.3 s.
- Seed 7100003 of `surge.yaml`, with `start_ms` 1799396850000, raised a false alarm on L216380 after 345 s. Its cause is unknown, and the
  budget of attribution is not ruled out (detector B8). It did not repeat on 576 links (3 regions, 2 pods of 6 racks, 4 planes of 4 spines) with the
  events of `surge.yaml` and a tenfold surge from 90 to 390 s: no false alarm in 26 runs, 20 of them with the benchmark's load factor and slowdown, and all 182 faults
  were named. Those runs have 460 million records, and may be too small to reach the limits on candidates and fits.
- With seed 7100001, 8% loss on host link L159005 was named in one of three runs. In the run that we examined, a shaper was not ruled out.
  That cause has changed since (b9e25a8), and the runs were not repeated.
- Relays lost 29,000 datagrams at their sockets. They shared their machines with the generators; we did not find out why.
- Moving a shard takes effect at once, and sends its open windows again. A move from a future window on would cost nothing, but changes the protocol.
- After a loss, all open coded segments are written again, even those with enough fragments left.
- A localizer that is slow from its start is not noticed.
