# The backlog on a redundant fabric

## Problem

With dual-homed hosts and bundles (624,384 links, 3.9M records/s), 24 analyzers of 4 cores in three sites published every window, but 25 s late for the
whole run (b9bba520). The [stage times](stage-times.md) showed three causes outside the inference. Times are in ms.

| Windows | Step | `counts` and `counts_merge` | Why |
| --- | --- | --- | --- |
| The first | 16,800 | Two count rounds, 8,000 | Nothing began before its freeze, not even the compilation of the routes |
| The next five | 5,600 to 9,800 | 3,600 to 4,600 | The warm-up needs the latest model, so counting and concluding are in series |
| The first after each of two moves of shards | 6,300 and 7,000 | 2,700 and 3,700 | No work ahead |
| Later ones | 4,300, and 5,300 in the surge | 1,400 and 2,100 | Half of the owners had answered after 130, but all counts waited for the last one, and then for two merges and a transfer |

With a lag of two windows, an owner gets a window's model one step before its query. Counting, encoding, merging and sending must fit into that step. The
busiest owner alone needed 2.5 s, so this chain, and not the localizer, set the pace.

## Changes

The runs had one analyzer on four cores of a busy shared machine, and the same fabric. Their wall times vary by a third.

| Change | Its own gain |
| --- | --- |
| A new cluster prepares its first window, and counts it on arrival, as soon as a sender names it. An earlier window can still replace it | At 0.3M records/s, in three alternating runs, the first delay fell from 18.8, 22.9 and 21.4 s to 13.5, 15.2 and 14.4 s. The fourth window's fell from 21.4, 30.5 and 25.8 s to 20.0, 20.2 and 19.9 s |
| A worker that is still counting when the query arrives leaves its partial summary empty. The others' counts then travel while it finishes, and it encodes once | Not measurable on one analyzer |
| The step does not wait for the localizer's merge of the partial counts, which is serial | Not measurable on one analyzer. `candidates` had taken about as long with ten unmerged summaries as with merged ones |
| A model lag of 2 above 500,000 links, at any rate | At 0.2M records/s and without a backlog, `counts` took a median of 960 before and 820 after, in one run each. That is within the noise. The reason for it is the table above: 3,600 in series against 1,400 |
| Partial counts from 500,000 links on, also with under five analyzers | With that lag, from 820 to 590 and 490 in two runs. A second run of the two other variants never left its backlog, because builds shared its cores |

The first window requests no partial counts. Owners send those once in an attempt, so they would be lost if an earlier window replaced it.

## Not adopted

| Idea | Finding |
| --- | --- |
| Compress the checkpoint on four threads | 79 MB took 84 to 188 ms on one and 60 to 129 ms on four, with the same size. That is 2% of a delay, and outside the step |
| A faster hash of the checkpoint | It takes 10 to 23 ms |
| Merge summaries in pairs on several threads | A merge's cost is mostly its output, which is nearly as large for two inputs as for eight. Not built |
| Freeze the second window before the first is committed | It would save about 1.6 s once. But a failure of the second step would be counted against the first window |
| More workers | The busiest owners already have one for each core |

## What stands in the way

- The first window still has two count rounds in code that is not yet optimized, and the next five are in series. Together they leave about 15 s of backlog.
- In the surge, the busiest owner needed 5.9 s for a window, while the owners' cores computed 44% of the time. No move of shards followed. Repeating a slow
  owner's work elsewhere, or a cheaper record, would help. Another move costs about 3 s.
- Storage takes 0.35 to 0.6 s. Each checkpoint is stored twice, as a blob and as the next window's input.
