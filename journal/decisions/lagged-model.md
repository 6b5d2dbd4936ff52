# The lagged model, and work on arrival

## Problem

All analysis began at the freeze, because the count round needed thresholds from a sample of the same window. At 236a423, 32
two-core analyzers fell behind 40M records/s with 19 of 64 cores busy.

## Design

Masks, offsets and corrections already came from the window before. Only four inputs came from the window itself: the shift of each
peer group, the service ports, the trace stride and the rate of the duplication sketch. They are now measured in the count round and
applied later. The count query still contains the whole model, 0.4 MB, so sending it early is an optimization that may fail, and
needs no recovery rules.

| Question | Choice | Rejected |
| --- | --- | --- |
| When is a message traced? | When the routes pass its export second plus the bounds. A flow's span is cut there, so every later view gives the same path | Tracing at once and repeating after a route change: with several changes a minute, about a third of the windows would be counted twice |
| Which histograms show a shift? | Those of all unmasked records, in the count summary | Those that are learned, without the outliers of suspected links: the hosts of a slow service are suspects, so its shift would never be seen |
| Who removes the shift before learning? | The localizer, with the window's own shift | The workers, with the lagged one: a surge's first window, ten times the usual weight, would be learned slow |
| A copy with more records arrives after one was counted | The worker counts again at the freeze | Subtracting a message: maxima and truncated samples cannot be undone |
| sFlow | Counted at the freeze, since samples are joined over the window | |
| The very first window | A count round over a sample first | Scoring without ports, which adds a window to the warm-up and pollutes the groups of port 0 |

## Accuracy

Seeds from 1,000,000 on: 12 runs of `during-surge`, and 4 each of `surges`, `mixed`, `simultaneous` and `all-kinds`, with
`evaluate --no-oracle --settings FILE`. The commits are 946a49f and cb00023. Attribution was still being calibrated, so only the
differences matter. The delay is the mean over the faults that both named, with its standard error.

| | Sample round | Lag 1 | Lag 2 |
| --- | --- | --- | --- |
| Faults named, of 168 | 140 | 139 | 141 |
| p50, p90 | 13.0 s, 20.4 s | 13.2 s, 20.4 s | 13.2 s, 19.5 s |
| Delay | | 0.14 ± 0.09 s | 0.2 ± 0.6 s |
| Delay in `during-surge` alone | | 0.5 ± 0.25 s | 2.4 ± 1.7 s |
| False alarms | 7 | 7 | 8 |
| Stride forced to 16, 4 runs of each case with faults: named, of 138 | 113 | 113 | 114 |
| Its p50, p90 | 13.5 s, 21.3 s | 13.5 s, 22.1 s | 13.8 s, 27.9 s |

With lag 1 on those 12 runs, stride 16 against stride 1 named 113 against 112, with a delay of 0.0 ± 0.6 s.

On the full fabric (755645f, one run with 32 faults of 50 s), both lags raised the same 21 alarms and no false one. With lag 2, four
on host links came 5 to 10 s later, probably because workers learn a window later which hosts' records to retain.

### At the surge's density

Those fabrics have far fewer records for each core link than the full one. `benchmarks/dense-surge.yaml` has as many, on 6,144 hosts, and ten faults
that begin in the first 25 s of a tenfold surge. With `TraceSample.MIN_RECORD_COUNT` set to 1 it gets the full fabric's strides, and with `MAX_STRIDE`
set to 1 every record is traced. Commit fdb21f7, `evaluate --no-oracle --first-seed 8100000 --seeds 16`:

| | Stride 1, lag 1 | Sampled, lag 1 | Sampled, lag 2 |
| --- | --- | --- | --- |
| Faults named, of 160 | 98 | 98 | 96 |
| p50, p90 | 14.8 s, 31.1 s | 14.4 s, 30.7 s | 15.0 s, 35.3 s |
| Delay against the first column | | -0.3 ± 0.6 s | 2.4 ± 0.9 s |
| False alarms | 0 | 0 | 0 |

The stride costs nothing measurable. **Lag 2, the full fabric's default, delays such faults by half a window on average**, four of them by
25 to 35 s. We did not find out whether the second window with old thresholds or the later masks cause that.

## One window or two

We first made lag 1 the default. The routes of a window's first second arrive about when the step before has ended, so lag 2 seemed
to gain nothing in real time. That was wrong under load. On 32 two-core machines at 40M records/s (9f24688), once the cluster was 2 s
late the model came after the freeze, counting was serial again, and a window took 6.5 s for good.

The default now depends on the size of the latest window, which is in the checkpoint. The limit was first 40M records, so that a
surge's second window would have lag 1, and with it the new thresholds and stride. On the same machines (14c62cd) that window then
waited for the slow first one, and its count round took 9.4 s against 1.3 to 2 s for later ones. So the limit is 10M records, and the full
fabric always has lag 2. The price is two surge windows with the old model instead of one. With 8 workers on a busy machine:

| Window | Stride | Worker, ns a record | Heap in use |
| --- | --- | --- | --- |
| 4M records/s | 5 | 280 to 320 | 2.0 GB |
| First of the surge, 150M records, old thresholds | 5 | 307 | 9.5 GB |
| With the new model, 195M records | 16 | 219 | 9.1 GB |

## Memory

Attribution's reference sample raised what a worker retains to about 40 bytes a record, twice the message, and a slowdown under old
thresholds can make it 100. A limit that drops records would depend on how exporters are split. So a worker over the limit keeps none
and scans again for the evidence round, with the same answer.

## The localizer

With attribution, a healthy full fabric cost the localizer 1.2 CPU-seconds a window on a busy machine, with 9.5 MB of evidence and
a 28 MB checkpoint. Some 600 hosts pause in each window, and each such burst gets a score of 8 to 50. Summaries were recorded once and
replayed. Sizes are exact; times varied by a third.

| Change | Its own gain |
| --- | --- |
| Sorted arrays in `CounterMap`, which holds several counters for each of 26,000 exporters | A merge of four count summaries 70 to 45 ms |
| 8 mild outliers a channel for weak candidates with a deep excess; samples for only the 128 strongest hosts below the alarm threshold | Evidence 10.4 to 5.9 MB, checkpoint 27.7 to 24.2 MB. Of 32 faults at full size, 21 links had an alarm instead of 20, and 6 were 5 to 25 s earlier, since their samples had been thinned to an eighth |
| Weak candidates are thinned by the surge's factor | Evidence in the first two surge windows 9.7 and 9.2 to 8.1 and 7.9 MB. Eight runs of `during-surge` named the same faults at the same times |
| Overlaps of causes only on the links that are compared | They were a tenth of a surge window's profile. Not timed by itself |
| Screen, learning and encoding by link range, and accumulation and attribution by candidate, on several threads | About half of the profile. Not timed by itself |

The selection of causes stays serial. The profile is flat after it.

In a long surge with open alarms on 32 two-core machines (508b634), the last stage grew from 1.5 to 3 or 4 s, 44% of it attribution,
and stayed there after the surge. Five surge windows without faults did not show that here. Attributing the weaker suspects only in every
fourth window would bound it, but delays marginal faults, and was not evaluated.

## The speed of `analyze`

**The target of twice the speed is missed.** CPU-seconds of the whole process with the default four threads, median and range of three
alternating runs on an idle 32-core AMD EPYC machine. Attribution, exporter corrections and packet deficits were added between the commits.

| Dataset | 236a423 | 755645f | Records per CPU-second |
| --- | --- | --- | --- |
| `wavecrest`, seed 1000012, 50 s, 197M records | 98.9 (93.6 to 100.3) | 112.9 (107.7 to 114.2) | 2.00M, 1.75M |
| `medium`, seed 1000005, 150 s, 18M records | 26.9 (26.9 to 27.9) | 29.9 (28.9 to 30.3) | 0.67M, 0.61M |

Streaming moves work and removes little: the sample round and deduplication were 7% of a worker. Of 125 CPU-seconds for 157M records on a busy
machine, the compilers take 20 and the collector 15. The rest is 74% workers, 15% reading and 11% localizer, and no loop has more than 4%.

## What failed or was not built

- **Dismissing hosts two windows after a burst** was meant to empty the watchlist. We had guessed 150 bursts a window; with 600 it
  stayed full. The checkpoint shrank by 1.5 MB, and one of 20 alarms at full size was lost. Not kept.
- **A smaller watchlist** would raise the score that a weak fault needs to stay on it. Time to name ranks higher than the step's time.
- **Keeping the state decoded between windows.** Decoding is 1.4% to 2.4% of the localizer and happens before the freeze, and any
  field that is not encoded exactly would make digests depend on failovers.
- **Caching thresholds.** Every histogram changes in every window. Ranking less often would need the densities in the checkpoint,
  which is on the critical path, while the ranking, 5% to 7%, is not.
- **Sparse counters for small shards.** Flows go everywhere, so a worker with 1/31 of the full fabric touches most blocks of the
  table. The tables are reused instead, and the pass over all links remains: about 55 ms to answer the count round on a two-core machine.
- **One lookup for the three scored bands in the screen**: 6.7% to 6.3% of the profile, within the noise. Not kept.
- **Reusing the buffers of messages and retained records** did not shorten the collector's pauses in a run of eight windows (10.5 s before and
  after), most of which fill the heap for the first time. It stays, since the memory limit counts those pages. Tenuring at once, one collector
  thread and a 1 GB nursery each moved 3 to 5 s from the collector to the other threads.
- **Finding a record's level without a branch** raised that loop from 3.5% to over 5% of a worker. Removed.
- **Compiler options**, again. On `medium`, user seconds against 25.4: no uncommon traps 26.5, no on-stack replacement 27.5,
  `LoopMaxUnroll=4` 26.7, no loop predication, peeling and unswitching 25.6, no tiers 32.1.
- **Sampling mild outliers in a surge** would halve the traced records at stride 16, an estimated fifth of a worker's time. It needs weights
  in the null model and in the explanation, and is the largest item left.
